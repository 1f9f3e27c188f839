package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// lastRoundMax bounds the round that follows a signal.
	lastRoundMax = 5 * time.Second
	// complainEvery spaces the warnings of one outage.
	complainEvery = 30 * time.Second
	// A write of the head that has failed may still arrive, over later ones. The segments since are then copied again.
	// S3 refuses a request after 15 minutes, so an older head was put back, and going on from it would give up too much.
	lateSegmentsMax = 900
)

// Source is a cluster. Its methods are those of a cluster.Node, and fail if it has another epoch.
type Source interface {
	Logs(ctx context.Context, request *cluster.LogRequest) (*cluster.Logs, error)
	State(ctx context.Context, epoch uint64, group fsm.Group, packed io.Writer) (last fsm.Stamp, err error)
	History(ctx context.Context, epoch uint64, group fsm.Group, after, through uint64, packed io.Writer) error
}

// ErrTakenOver ends the earlier of two followers. If it were started again, neither might run for long enough to complete a base.
var ErrTakenOver = errors.New("another follower has taken this backup over")

// finalError is a failure that waiting cannot mend.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// Follower copies a cluster to a store.
//
// Its head is always one whose segment is stored. Only that head and the store decide what it does next, so a new
// process goes on where any other has stopped. Of two followers, the one that began later goes on.
type Follower struct {
	Source     Source
	Store      objects.Store
	Recipients Recipients
	SigningKey SigningKey
	// Every is the time between two segments, and Retention how long each moment stays restorable.
	Every, Retention time.Duration
	Logger           *slog.Logger

	head *Head
	// unsent is a segment that the store has yet to take. A write that has failed may still arrive, so the same bytes are sent again.
	unsent *sealedSegment
	upkeep upkeep
	// mounts is the store's, as of this follower's first head there.
	mounts int
	// headsToPruning counts down to the next dropOldHeads.
	headsToPruning int
	// headAt is when the last write of a head ended, and readyAt when the last head was ready to be written. See paceHead.
	headAt, readyAt time.Time
	// mustRotate is set once the store has refused that, and rotating while head.json leads to this follower's rotated heads.
	mustRotate, rotating bool
}

type sealedSegment struct {
	failures int
	head     Head
	bytes    []byte
}

// Run follows until ctx ends, and then stores a last segment. It waits out any failure of the cluster or the store, once it has
// reached the store. It fails if it is refused, or if another follower takes over.
func (f *Follower) Run(ctx context.Context) error {
	// A signal that comes while the head is read must not cost the last segment.
	resuming, endResuming := context.WithCancel(context.WithoutCancel(ctx))
	defer endResuming()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastRoundMax, endResuming) })()
	if err := f.Resume(resuming); err != nil {
		return err
	}
	defer f.Close()
	var complainedAt time.Time
	for ctx.Err() == nil {
		began := time.Now()
		err := f.Round(ctx)
		next := time.After(f.Every - time.Since(began))
		if err == nil && f.readyAt.After(began) { // so that the next head is ready just when it may be written
			next = time.After(f.Every - time.Since(f.headAt) - f.readyAt.Sub(began))
		}
		switch _, final := errors.AsType[finalError](err); {
		case final:
			return err
		case err != nil && ctx.Err() == nil && time.Since(complainedAt) > complainEvery:
			complainedAt = time.Now()
			f.Logger.Warn("the backup is falling behind", "error", err)
		case err == nil && !complainedAt.IsZero():
			complainedAt = time.Time{}
			f.Logger.Info("the backup goes on")
		}
		if err == nil && f.upkeep.copied != nil && f.head.confirmedMs() == f.head.MomentMs {
			continue // a base waits only for the next segment
		}
		select {
		case <-next:
		case finish := <-f.upkeep.ended:
			finish()
		case <-ctx.Done():
		}
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastRoundMax)
	defer cancel()
	if err := f.Round(last); err != nil {
		f.Logger.Warn("the last segment was not stored", "error", err)
	}
	if ms := f.head.storedMs(); ms != 0 {
		f.Logger.Info("stopped", "restorable_to", FormatMoment(ms))
	}
	return nil
}

// Resume reads the store's head. It comes before the first Round, and changes nothing.
func (f *Follower) Resume(ctx context.Context) error {
	head, beyond, err := readCurrentHead(ctx, f.Store)
	if errors.Is(err, errOldHead) && beyond.FromSegment-head.Segment <= lateSegmentsMax {
		err = nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		if empty, unlisted := isEmpty(ctx, f.Store); unlisted != nil {
			return unlisted
		} else if empty {
			head, err = &Head{Version: formatVersion, Recipients: f.Recipients.hash}, nil
		}
	}
	switch damaged := errors.Is(err, fs.ErrNotExist) || errors.Is(err, errAltered) || errors.Is(err, errOldHead); {
	case damaged:
		return fmt.Errorf("%w; keep this backup as it is, and follow to a new place", err)
	case err != nil:
		return err
	case strings.TrimSuffix(head.Recipients, signedSuffix) != f.Recipients.hash:
		return errors.New("this backup is encrypted to other recipients; follow to a new place to change them")
	case head.Segment > 0 && (!f.SigningKey.accepts(head, nil) || head.Signed() && len(f.SigningKey) == 0):
		return errors.New("this backup and this follower do not have the same signing key; give it the backup's, or follow to a new place")
	}
	if head.Recipients = f.Recipients.hash; len(f.SigningKey) > 0 {
		head.Recipients += signedSuffix
	}
	var generation uint64
	if len(head.Writers) > 0 {
		_, _ = fmt.Sscanf(max(head.writer(), beyond.Name), "%d-", &generation) // a follower has made that name
	}
	head.Writers = append(head.Writers, Writer{fmt.Sprintf("%08d-%08x", generation+1, rand.Uint32()), head.Segment + 1})
	f.head, f.rotating, f.upkeep = head, false, upkeep{ended: make(chan func(), 1), catalog: catalog{}}
	return nil
}

// hasTakenOver reports whether this process has stored a head. Until then an earlier one may go on.
func (f *Follower) hasTakenOver() bool {
	return f.head.Segment >= f.head.Writers[len(f.head.Writers)-1].FromSegment
}

// isEmpty reports whether a store holds no base.
func isEmpty(ctx context.Context, store objects.Store) (bool, error) {
	for _, err := range store.List(ctx, basesFolder) {
		if err != nil {
			return false, fmt.Errorf("listing %s: %w", basesFolder, err)
		}
		return false, nil
	}
	return true, nil
}

// Round stores one segment, and starts any upkeep that is due.
func (f *Follower) Round(ctx context.Context) error {
	if err := f.send(ctx); err != nil {
		return err
	}
	if !f.hasTakenOver() {
		if err := f.Resume(ctx); err != nil {
			return err
		}
	}
	f.upkeep.collect()
	request := cluster.LogRequest{After: map[fsm.Group]fsm.Stamp{}, StoredMs: f.head.storedMs(), Padded: f.head.Level.Follows(model.PaddedLogs)}
	for _, g := range f.head.Groups {
		request.After[g.Group] = g.Stamp()
	}
	if f.head.Level.Follows(model.KeptSurroundings) {
		request.Epoch = f.head.Epoch
	}
	logs, err := f.Source.Logs(ctx, &request)
	if err != nil {
		return err
	}
	segment, err := f.segmentOf(logs)
	if err != nil {
		return err
	}
	if err := f.noteUpkeep(ctx, &segment.Head); err != nil {
		return err
	}
	sealed, err := segment.seal(f.Recipients, f.SigningKey)
	if err != nil {
		return err
	}
	segment.Head.SHA256 = hashOf(sealed)
	segment.Head.LoggedBytes += int64(len(sealed))
	f.unsent = &sealedSegment{head: segment.Head, bytes: sealed}
	if err := f.send(ctx); err != nil {
		return err
	}
	f.startUpkeep(ctx, logs)
	return nil
}

// segmentOf returns the segment that follows the head.
func (f *Follower) segmentOf(logs *cluster.Logs) (*Segment, error) {
	if f.head.Segment > 0 && logs.Epoch != f.head.Epoch {
		return nil, finalError{errors.New("this is the backup of another cluster, or of the time before a restore; follow to a new place")}
	}
	s := &Segment{Head: *f.head}
	head := &s.Head
	head.Cluster, head.Epoch, head.Groups = logs.Cluster, logs.Epoch, slices.Clone(head.Groups)
	head.Rotates = f.mustRotate
	if logs.Level.Follows(model.KeptSurroundings) {
		head.Level = logs.Level
	}
	head.Mark = Mark{head.Segment + 1, max(logs.ClosedMs, head.MomentMs+1, head.ReachedMs)}
	head.ClosedMs, head.ReachedMs = logs.ClosedMs, max(head.ReachedMs, logs.Reached().UnixMs())
	if len(logs.Excerpts) < len(head.Groups) {
		return nil, fmt.Errorf("%w: this node has not heard of the latest split yet", fsm.ErrUnavailable)
	}
	f.followSplits(head, logs)
	sameGroups := slices.EqualFunc(head.Groups, logs.Excerpts, func(g Progress, x replica.Excerpt) bool { return g.Group == x.Group })
	if !sameGroups || anyFinds(logs, replica.Dropped, replica.Behind, replica.Forked) {
		return s, f.beginRun(head, logs)
	}
	for i, x := range logs.Excerpts {
		if x.Finding != replica.Continued {
			continue
		}
		g := &head.Groups[i]
		if x.After != g.Stamp() {
			return nil, fmt.Errorf("the entries of %v do not follow entry %d", x.Group, g.Index)
		}
		if g.Position = positionOf(x.Group, x.Last()); x.Confirmed {
			g.ConfirmedMs = head.MomentMs
		}
		s.Excerpts = append(s.Excerpts, x)
	}
	return s, nil
}

// followSplits begins the log of each shard that was split off. Its first state follows from its parent's
// log, so the run goes on. A base that is being copied may have a parent without its child, and starts again.
func (f *Follower) followSplits(head *Head, logs *cluster.Logs) {
	for i, x := range logs.Excerpts {
		if i < len(head.Groups) && head.Groups[i].Group != x.Group && logs.Layout.SplitOf(x.Group) > 0 {
			head.Groups = slices.Insert(head.Groups, i, Progress{positionOf(x.Group, replica.ChildStart()), f.head.confirmedMs()})
			f.upkeep.abandon()
		}
	}
}

func anyFinds(logs *cluster.Logs, findings ...replica.Finding) bool {
	return slices.ContainsFunc(logs.Excerpts, func(x replica.Excerpt) bool { return x.Confirmed && slices.Contains(findings, x.Finding) })
}

// beginRun ends the head's run, and begins one at the groups' last entries.
func (f *Follower) beginRun(head *Head, logs *cluster.Logs) error {
	head.Groups = nil
	for _, x := range logs.Excerpts {
		if !x.Confirmed {
			return fmt.Errorf("%w: a base is needed, and %v has no leader", fsm.ErrUnavailable, x.Group)
		}
		head.Groups = append(head.Groups, Progress{positionOf(x.Group, x.Last()), head.MomentMs})
	}
	f.upkeep.abandon()
	if head.Base == nil {
		return nil
	}
	ended := *head.Base
	if ended.End == nil {
		ended.End = new(f.head.Mark)
		f.Logger.Warn("the cluster no longer has the next entries, so no moment can be restored until a new base is complete", "after", FormatMoment(f.head.MomentMs))
	}
	if anyFinds(logs, replica.Behind, replica.Forked) {
		f.Logger.Error("the cluster has gone back to old disks, and lacks acknowledged writes that this backup has", "restore_until", FormatMoment(ended.End.MomentMs))
	}
	head.Base = &ended
	return nil
}
