package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/cut"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unpackedPerPacked is about how much a snapshot expands. Room for that spares its buffer most copies.
const unpackedPerPacked = 2

// Point is a continuous backup at one moment, as the founders of a new cluster begin with it.
// It holds every group's snapshot in memory, and the history since the base. The rest stays in the store.
type Point struct {
	Manifest
	// AuditEntries is the length of the audit log.
	AuditEntries uint64

	move   *move
	ports  directory.PortsByNode
	groups map[fsm.Group]*pointGroup
	recent *archive.Store
	read   func(continuous.Ref, func(io.Reader) error) error

	// These are what checkHistory found.
	summary *Summary
	whole   []fsm.Group
	lacks   error
	lost    lostParts
}

// pointGroup has a machine until it is settled, and the last two fields from then on.
type pointGroup struct {
	*cut.Copy
	stored    *continuous.GroupCopy
	recent    *archive.Group
	snapshot  []byte
	inventory fsm.Inventory
}

// replayFrom makes the Point just before a limit from one of its bases.
func replayFrom(ctx context.Context, reader *continuous.Reader, base *continuous.Base, limit replica.CausalTime) (_ *Point, err error) {
	p := &Point{
		Manifest: Manifest{Cluster: clusterName(reader.Head.Cluster), TakenAt: time.UnixMilli((limit - 1).UnixMs()).UTC(), Layout: base.Layout, Shards: map[string]Position{}},
		groups:   map[fsm.Group]*pointGroup{},
		read:     func(ref continuous.Ref, read func(io.Reader) error) error { return reader.Read(ctx, ref, read) },
	}
	p.setEpoch(reader.Head.Epoch)
	if p.recent, err = archive.Open(vfs.NewMem(), "recent", slog.New(slog.DiscardHandler), archive.Serving); err != nil {
		return nil, err
	}
	copies, err := p.load(ctx, reader, base)
	if err == nil {
		replay := cut.New(p.Layout, limit, copies)
		replay.LoadChild = p.loadChild
		err = replaySegments(ctx, reader, base, replay)
		p.Layout, copies = replay.Layout(), replay.Copies()
	}
	if err == nil {
		p.noteEnds(copies, min(limit, replica.StartOf(base.End.MomentMs+1)))
		err = p.settle()
	}
	if err == nil {
		err = p.checkHistory()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Point) load(ctx context.Context, reader *continuous.Reader, base *continuous.Base) (copies []*cut.Copy, err error) {
	for _, group := range groupsInOrder(p.Layout) {
		g := &pointGroup{stored: base.Copy(group)}
		if g.recent, err = p.recent.Group(group); err != nil {
			return nil, err
		}
		g.Copy = &cut.Copy{Group: group, Archive: g.recent}
		p.groups[group], copies = g, append(copies, g.Copy)
	}
	// The directory is the largest, so it goes first.
	return copies, together(runtime.GOMAXPROCS(0)+1, append([]fsm.Group{fsm.Directory}, shardsInOrder(p.Layout)...), func(group fsm.Group) (err error) {
		g := p.groups[group]
		g.Machine, g.Last, err = loadFromBase(ctx, reader, base, group, g.recent)
		return err
	})
}

func (p *Point) loadChild(c *cut.Copy, snapshot []byte) (err error) {
	g := &pointGroup{Copy: c, stored: new(continuous.GroupCopy)}
	if g.recent, err = p.recent.Group(c.Group); err != nil {
		return err
	}
	p.groups[c.Group], c.Archive = g, g.recent
	c.Machine, err = restoreMachine(p.Layout.Including(c.Group), c.Group, snapshot, g.recent)
	return err
}

func loadFromBase(ctx context.Context, reader *continuous.Reader, base *continuous.Base, group fsm.Group, history fsm.Archive) (fsm.StateMachine, fsm.Stamp, error) {
	stored := base.Copy(group)
	switch {
	case base.Level > model.LevelMax:
		return nil, fsm.Stamp{}, fmt.Errorf("the backup has feature level %d, and this build has %d", base.Level, model.LevelMax)
	case stored == nil:
		return nil, fsm.Stamp{}, fmt.Errorf("base %d lacks %v", base.Number, group)
	}
	var snapshot []byte
	if err := reader.Read(ctx, stored.Snapshot, func(r io.Reader) (err error) {
		snapshot, err = readState(r, true)
		return err
	}); err != nil {
		return nil, fsm.Stamp{}, err
	}
	m, err := restoreMachine(base.Layout, group, snapshot, history)
	return m, stored.Stamp(), err
}

// logError is a segment that cannot be read. No base before it gets past it.
type logError struct{ error }

func (e logError) Unwrap() error { return e.error }

func replaySegments(ctx context.Context, reader *continuous.Reader, base *continuous.Base, replay *cut.Replay) error {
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
	return replay.Finish()
}

// noteEnds records where the groups stand, and names those that may end before the limit.
func (p *Point) noteEnds(copies []*cut.Copy, limit replica.CausalTime) {
	var short []string
	since := limit
	for _, c := range copies {
		p.Shards[c.Group.String()] = Position{Index: c.Last.Index, AtMs: c.Last.AtMs}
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

// settle replaces each machine with its snapshot.
func (p *Point) settle() error {
	d := p.groups[fsm.Directory].Machine.(*directory.Directory)
	p.ports, p.AuditEntries, p.move = d.PortSettings(), d.LogLength(), newMove(&p.Manifest)
	settleGroup := func(group fsm.Group) error {
		g := p.groups[group]
		m := g.Machine
		g.inventory = m.(fsm.Inventoried).Inventory()
		g.snapshot, g.Copy = m.Snapshot(make([]byte, 0, unpackedPerPacked*g.stored.Snapshot.Bytes)), nil
		return p.move.note(group, m)
	}
	if err := together(groupsAtOnce(), shardsInOrder(p.Layout), settleGroup); err != nil {
		return err
	}
	return settleGroup(fsm.Directory)
}

// Close releases the memory.
func (p *Point) Close() error { return p.recent.Close() }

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
func (p *Point) State(group fsm.Group, history fsm.Archive) ([]byte, error) {
	return p.move.state(group, p.groups[group].snapshot, history)
}

// checkHistory finds the lost parts, so that another base can be tried. Verify reports what it lacks.
func (p *Point) checkHistory() (err error) {
	noteWhole := func(group fsm.Group) { p.whole = append(p.whole, group) }
	p.summary, err = p.verify(noteWhole, func(group fsm.Group) (groupContents, error) {
		g := p.groups[group]
		return groupContents{g.inventory, len(g.snapshot), p.stamp(group).Index}, nil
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
