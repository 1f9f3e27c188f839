package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Moment chooses what a continuous backup restores. The zero value is its last moment.
type Moment struct {
	UntilMs int64
	// BeforeEntry is the number of an entry in the whole audit log. No step of that change is restored.
	BeforeEntry uint64
}

// Found is a Point, and what was met on the way to it.
type Found struct {
	*Point
	// Before is the entry that Moment.BeforeEntry names.
	Before *directory.LogEntry
	// Faults are those of later bases, in whose place an earlier one has given the same state.
	Faults []error
}

// Find replays a continuous backup to a moment.
func Find(ctx context.Context, reader *continuous.Reader, moment Moment) (found Found, err error) {
	coveredMs := cmp.Or(moment.UntilMs, reader.LastMomentMs())
	limit := replica.StartOf(coveredMs + 1)
	if moment.BeforeEntry != 0 {
		search := entrySearch{wanted: moment.BeforeEntry}
		endMs, err := search.run(ctx, reader, reader.Bases)
		if err != nil {
			return found, err
		}
		search.directory = nil // so that it is freed
		found.Before, limit, coveredMs = search.entry, search.limit, min(search.limit.UnixMs()-1, endMs)
	}
	bases, err := reader.BasesFor(coveredMs)
	if err != nil {
		return found, err
	}
	if err := found.replay(ctx, reader, bases, limit); err != nil {
		return found, err
	}
	if moment == (Moment{}) && reader.Bases[len(reader.Bases)-1].End.MomentMs < reader.Head.MomentMs {
		found.MayLack = append(found.MayLack, fmt.Sprintf("The cluster ran until %s or longer, but the follower had fallen behind, and did not complete a new base.",
			continuous.FormatMoment(reader.Head.MomentMs)))
	}
	return found, nil
}

// replay uses the first base whose objects are all sound, or else the first that lacks only history.
func (f *Found) replay(ctx context.Context, reader *continuous.Reader, bases []*continuous.Base, limit replica.CausalTime) (err error) {
	var lacking *continuous.Base
	var faultsBefore int
	for len(bases) > 0 {
		base := bases[0]
		f.Point, err = replayFrom(ctx, reader, base, limit)
		if _, ofLog := errors.AsType[logError](err); ofLog && lacking != nil {
			break
		} else if ofLog || err != nil && !continuous.IsFault(err) {
			return err
		}
		faults := []error{err}
		if err == nil {
			if faults = f.lost.faults(); len(faults) == 0 {
				return nil
			} else if lacking == nil {
				lacking, faultsBefore = base, len(f.Faults)
			}
		}
		if bases = withoutFaults(bases[1:], faults); len(bases) == 0 && lacking == base {
			return nil
		}
		// Only one Point is held at a time, since each has every shard on disk.
		if f.Faults = append(f.Faults, faults...); err == nil {
			if err := f.Close(); err != nil {
				return err
			}
		}
	}
	if lacking == nil {
		return f.Faults[0]
	}
	f.Faults = f.Faults[:faultsBefore]
	f.Point, err = replayFrom(ctx, reader, lacking, limit)
	return err
}

// withoutFaults drops the bases that need a damaged object.
func withoutFaults(bases []*continuous.Base, faults []error) []*continuous.Base {
	for _, fault := range faults {
		object, _ := errors.AsType[*continuous.ObjectError](fault)
		bases = slices.DeleteFunc(bases, func(base *continuous.Base) bool { return base.Uses(object.Name) })
	}
	return bases
}

// entrySearch replays the directory alone, until its audit log has an entry.
type entrySearch struct {
	wanted    uint64
	directory *directory.Directory
	last      fsm.Stamp
	// begun has the first step of each act that another group makes, since such an act is logged only after that.
	// It is zero for an act that began before the base.
	begun map[uint64]replica.CausalTime

	entry *directory.LogEntry
	limit replica.CausalTime
}

// run returns the last moment of the run that has the entry.
func (s *entrySearch) run(ctx context.Context, reader *continuous.Reader, bases []*continuous.Base) (endMs int64, err error) {
	// A base that cannot be read counts as too late, since an earlier one may serve.
	var base *continuous.Base
	sort.Search(len(bases), func(i int) bool {
		d, fault := loadDirectory(ctx, reader, bases[i])
		if err = cmp.Or(err, fault); fault != nil || d.LogLength() >= s.wanted {
			return true
		}
		base, s.directory, s.last = bases[i], d, bases[i].Copy(fsm.Directory).Stamp()
		return false
	})
	notFound := cmp.Or(err, reader.Lacks(fmt.Sprintf("the time of an entry %d in the audit log", s.wanted)))
	if base == nil {
		return 0, notFound
	}
	s.entry, s.begun = nil, map[uint64]replica.CausalTime{}
	for _, intent := range s.directory.Intents() {
		s.begun[intent.Act.ID] = 0
	}
	for segment, err := range reader.Segments(ctx, base.FirstSegment, base.End.Segment) {
		for i := 0; err == nil && i < len(segment.Excerpts); i++ {
			if x := &segment.Excerpts[i]; x.Group == fsm.Directory {
				err = s.apply(x.Entries)
			}
		}
		if err == nil && s.entry != nil && s.limit == 0 {
			return s.run(ctx, reader, bases[:slices.Index(bases, base)])
		}
		if err != nil || s.entry != nil {
			return base.End.MomentMs, err
		}
	}
	return 0, notFound
}

// beginning returns the time of an act's first step, given that of any step.
func (s *entrySearch) beginning(act uint64, step replica.CausalTime) replica.CausalTime {
	if first, known := s.begun[act]; known {
		return first
	}
	return step
}

func (s *entrySearch) apply(entries []replica.Entry) error {
	for _, entry := range entries {
		if entry.Index <= s.last.Index {
			continue
		}
		for command := range entry.Commands() {
			if intent, begins := directory.Begin.Request(command); begins {
				s.begun[intent.Act.ID] = s.beginning(intent.Act.ID, entry.Causal)
			}
			s.directory.Apply(entry.Stamp, command, false)
		}
		if s.directory.LogLength() < s.wanted {
			continue
		}
		page, err := directory.ReadLog.Call(offline{machine: s.directory}, fsm.Directory, &directory.Page{After: s.wanted - 1, Limit: 1})
		if err == nil {
			s.entry, s.limit = &page.Entries[0], s.beginning(page.Entries[0].ID, entry.Causal)
		}
		return err
	}
	return nil
}
