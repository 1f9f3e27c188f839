package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/cut"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Point is a continuous backup at one moment, as the founders of a new cluster begin with it.
// It holds every group's snapshot on disk, and the history since the base. The rest stays in the store.
type Point struct {
	Manifest
	// AuditEntries is the length of the audit log.
	AuditEntries uint64

	move  *move
	ports directory.PortsByNode
	// mu guards groups during the replay.
	mu      sync.Mutex
	groups  map[fsm.Group]*pointGroup
	recent  *archive.Store
	release func()
	read    func(continuous.Ref, func(io.Reader) error) error

	// These are what checkHistory found.
	summary *Summary
	whole   []fsm.Group
	lacks   error
	lost    lostParts
}

type pointGroup struct {
	stored *continuous.GroupCopy
	recent *archive.Group
	// state is as the log has left it, and owed is cut.Copy's.
	state *disk.Spool
	owed  [][]outbox.Batch
}

// replayFrom makes the Point just before a limit from one of its bases.
func replayFrom(ctx context.Context, reader *continuous.Reader, base *continuous.Base, limit replica.CausalTime) (_ *Point, err error) {
	p := &Point{
		Manifest: Manifest{Cluster: clusterName(reader.Head.Cluster), TakenAt: time.UnixMilli((limit - 1).UnixMs()).UTC(), Layout: base.Layout, Shards: map[string]Position{}},
		groups:   map[fsm.Group]*pointGroup{},
		read:     func(ref continuous.Ref, read func(io.Reader) error) error { return reader.Read(ctx, ref, read) },
	}
	p.setEpoch(reader.Head.Epoch)
	p.move = newMove(&p.Manifest)
	if p.recent, p.release, err = openScratch(); err != nil {
		return nil, err
	}
	if err = p.replay(ctx, reader, base, limit); err == nil {
		err = p.checkHistory()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Point) replay(ctx context.Context, reader *continuous.Reader, base *continuous.Base, limit replica.CausalTime) error {
	if err := together(groupsAtOnceMax, groupsInOrder(p.Layout), func(group fsm.Group) error {
		g, err := p.addGroup(group, base.Copy(group))
		if err != nil {
			return err
		}
		return fetchState(ctx, reader, base, group, g.state)
	}); err != nil {
		return err
	}
	var copies []*cut.Copy
	var largest int
	for _, group := range groupsInOrder(p.Layout) {
		if copies = append(copies, &cut.Copy{Group: group, Last: p.groups[group].stored.Stamp()}); group != fsm.Directory {
			largest = max(largest, p.groups[group].state.Len())
		}
	}
	replay := cut.New(p.Layout, limit, copies, pointStates{p, p.Layout, ctx.Err})
	defer replay.Close()
	if err := addSegments(ctx, reader, base, replay); err != nil {
		return err
	}
	if err := replay.Finish(groupsAtOnce(largest)); err != nil {
		return err
	}
	p.noteEnds(replay.Copies(), min(limit, replica.StartOf(base.End.MomentMs+1)))
	return nil
}

func (p *Point) addGroup(group fsm.Group, stored *continuous.GroupCopy) (_ *pointGroup, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := &pointGroup{stored: stored, state: newSpool()}
	g.recent, err = p.recent.Group(group)
	p.groups[group] = g
	return g, err
}

func (p *Point) group(group fsm.Group) *pointGroup {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.groups[group]
}

// pointStates implements cut.States.
type pointStates struct {
	*Point
	base        fsm.Layout
	interrupted func() error
}

func (p pointStates) Load(group fsm.Group) (fsm.StateMachine, cut.Archive, error) {
	if err := p.interrupted(); err != nil {
		return nil, nil, err
	}
	g := p.group(group)
	m, err := loadParked(p.base, group, g.state, g.recent)
	return m, g.recent, err
}

func (p pointStates) Park(group fsm.Group, m fsm.StateMachine) error {
	park(p.group(group).state, fsm.LazySnapshot(m))
	if d, is := m.(*directory.Directory); is {
		p.ports, p.AuditEntries = d.PortSettings(), d.LogLength()
	}
	return p.move.note(group, m)
}

func (p pointStates) Begin(child fsm.Group, snapshot []byte) error {
	p.Layout = p.Layout.Including(child) // splits come one at a time
	g, err := p.addGroup(child, new(continuous.GroupCopy))
	park(g.state, fsm.Whole(snapshot))
	return err
}

func (pointStates) Spool() *disk.Spool { return newSpool() }

// fetchState copies a group's snapshot from a base.
func fetchState(ctx context.Context, reader *continuous.Reader, base *continuous.Base, group fsm.Group, state *disk.Spool) error {
	stored := base.Copy(group)
	switch {
	case base.Level > model.LevelMax:
		return fmt.Errorf("the backup has feature level %d, and this build has %d", base.Level, model.LevelMax)
	case stored == nil:
		return fmt.Errorf("base %d lacks %v", base.Number, group)
	}
	return reader.Read(ctx, stored.Snapshot, func(r io.Reader) error {
		state.Reset()
		bytes, err := openState(r, true)
		if err == nil {
			_, err = io.CopyN(state, r, int64(bytes))
		}
		return err
	})
}

// loadDirectory returns that of a base, without its history.
func loadDirectory(ctx context.Context, reader *continuous.Reader, base *continuous.Base) (*directory.Directory, error) {
	state := newSpool()
	defer state.Reset()
	if err := fetchState(ctx, reader, base, fsm.Directory, state); err != nil {
		return nil, err
	}
	m, err := loadParked(base.Layout, fsm.Directory, state, new(fsm.MemoryArchive))
	if err != nil {
		return nil, err
	}
	return m.(*directory.Directory), nil
}

// logError is a segment that cannot be read. No base before it gets past it.
type logError struct{ error }

func (e logError) Unwrap() error { return e.error }

func addSegments(ctx context.Context, reader *continuous.Reader, base *continuous.Base, replay *cut.Replay) error {
	var soundToMs int64
	for segment, err := range reader.Segments(ctx, base.FirstSegment, base.End.Segment) {
		switch {
		case err == nil:
		case !continuous.IsFault(err):
			return err
		case soundToMs >= base.FromMs:
			return logError{fmt.Errorf("%w; --until %s restores the last moment before it", err, continuous.FormatMoment(soundToMs))}
		default:
			return logError{fmt.Errorf("%w; only a moment of another base can be restored, with --until", err)}
		}
		done, err := replay.Add(segment.Head.ClosedMs, segment.Excerpts)
		if err != nil {
			return err
		}
		if soundToMs = segment.Head.MomentMs; done {
			break
		}
	}
	return nil
}

// noteEnds records where the groups stand, and names those that may end before the limit.
func (p *Point) noteEnds(copies []*cut.Copy, limit replica.CausalTime) {
	var short []string
	since := limit
	for _, c := range copies {
		p.Shards[c.Group.String()], p.groups[c.Group].owed = Position{Index: c.Last.Index, AtMs: c.Last.AtMs}, c.Owed
		if c.WholeBefore < limit {
			short, since = append(short, c.Group.String()), min(since, c.WholeBefore)
		}
	}
	if len(short) > 0 {
		p.MayLack = append(p.MayLack, fmt.Sprintf("At the end the follower did not reach every leader. The backup may lack what %s acknowledged after %s, "+
			"although other shards have what followed from it. With that time, --until restores all shards to one moment.",
			strings.Join(short, ", "), continuous.FormatMoment(since.UnixMs()-1)))
	}
}

// Close frees the disk.
func (p *Point) Close() error {
	for _, g := range p.groups {
		g.state.Reset()
	}
	p.release()
	return nil
}

// Policy returns the policy that was in force.
func (p *Point) Policy() (model.Policy, error) { return p.move.policies[fsm.Directory], nil }

// PortSettings returns those of the cluster's nodes.
func (p *Point) PortSettings() (directory.PortsByNode, error) { return p.ports, nil }

// History implements cluster.Source.
func (p *Point) History(group fsm.Group, read func(io.Reader) error) error {
	return p.lost.history(p.historyParts(group), read)
}

func (p *Point) historyParts(group fsm.Group) (parts []historyPart) {
	g := p.groups[group]
	for _, part := range g.stored.History {
		parts = append(parts, historyPart{part.Name, func(read func(io.Reader) error) error { return p.read(part.Ref, read) }, continuous.IsFault})
	}
	return append(parts, historyPart{read: g.readRecent, isDamage: continuous.IsFault})
}

func (g *pointGroup) readRecent(read func(io.Reader) error) error {
	recent, w := io.Pipe()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		w.CloseWithError(g.recent.Export(w, archive.Since(0)))
	}()
	err := errors.Join(read(recent), recent.Close())
	<-exported
	return err
}

// State implements cluster.Source.
func (p *Point) State(group fsm.Group, history fsm.Archive) (iter.Seq[[]byte], error) {
	g := p.groups[group]
	m, err := loadParked(p.Layout, group, g.state, history)
	if err != nil {
		return nil, err
	}
	for i, batches := range g.owed {
		m.(*torrent.Shard).Outbox().Requeue(fsm.NewGroup(fsm.KindMember, i), batches)
	}
	return p.move.state(group, m, nil)
}

// checkHistory finds the lost parts, so that another base can be tried. Verify reports what it lacks.
func (p *Point) checkHistory() (err error) {
	noteWhole := func(group fsm.Group) { p.whole = append(p.whole, group) }
	p.summary, err = p.verify(noteWhole, func(group fsm.Group) (groupContents, error) {
		state, m := p.groups[group].state, emptyMachine(p.Layout, group, nowhere{})
		inventory, err := checkSnapshot(m, stateDecoder(state.Reader(), state.Len()))
		return groupContents{inventory, state.Len(), p.stamp(group).Index}, cmp.Or(err, checkSplit(p.Layout, group, m))
	}, p.historyParts, &p.lost)
	if errors.Is(err, ErrIncomplete) {
		p.lacks, err = err, nil
	}
	return err
}

// Verify is File's.
func (p *Point) Verify(checked func(fsm.Group)) (*Summary, error) {
	for _, group := range p.whole {
		checked(group)
	}
	p.summary.MayLack = p.MayLack
	return p.summary, p.lacks
}

// Restore is File's.
func (p *Point) Restore(config cluster.Config) error {
	if err := p.checkTarget(config); err != nil {
		return err
	}
	return p.found(config, p)
}

// Rehearse is File's.
func (p *Point) Rehearse() error { return p.rehearse(p) }
