package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/cut"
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
	limit := cut.Limit{MomentMs: cmp.Or(moment.UntilMs, reader.Bases[len(reader.Bases)-1].End.MomentMs)}
	coveredMs := limit.MomentMs
	if moment.BeforeEntry != 0 {
		search := entrySearch{wanted: moment.BeforeEntry, begun: map[uint64]cut.Limit{}}
		endMs, err := search.run(ctx, reader)
		if err != nil {
			return found, err
		}
		found.Before, limit, coveredMs = search.entry, search.limit, min(search.limit.MomentMs-1, endMs)
	}
	bases, err := reader.BasesFor(coveredMs)
	if err != nil {
		return found, err
	}
	for _, base := range bases {
		found.Point, err = replayFrom(ctx, reader, base, limit)
		if err == nil && moment == (Moment{}) && limit.MomentMs < reader.Head.MomentMs {
			found.MayLack = append(found.MayLack, fmt.Sprintf("The cluster ran until %s or longer, but the follower had fallen behind, and did not complete a new base.",
				continuous.FormatMoment(reader.Head.MomentMs)))
		}
		_, ofObject := errors.AsType[*continuous.ObjectError](err)
		if _, ofLog := errors.AsType[logError](err); !ofObject || ofLog || ctx.Err() != nil {
			return found, err
		}
		found.Faults = append(found.Faults, err)
	}
	return found, found.Faults[0]
}

// entrySearch replays the directory alone, until its audit log has an entry.
type entrySearch struct {
	wanted    uint64
	directory *directory.Directory
	last      fsm.Stamp
	// begun has the first step of each act that another group makes, since such an act is logged only after that.
	begun map[uint64]cut.Limit

	entry *directory.LogEntry
	limit cut.Limit
}

// run returns the last moment of the run that has the entry.
func (s *entrySearch) run(ctx context.Context, reader *continuous.Reader) (endMs int64, err error) {
	// A base that cannot be read counts as too late, since an earlier one may serve.
	var base *continuous.Base
	sort.Search(len(reader.Bases), func(i int) bool {
		m, last, fault := loadFromBase(ctx, reader, reader.Bases[i], fsm.Directory, new(fsm.MemoryArchive))
		if err = cmp.Or(err, fault); fault != nil || m.(*directory.Directory).LogLength() >= s.wanted {
			return true
		}
		base, s.directory, s.last = reader.Bases[i], m.(*directory.Directory), last
		return false
	})
	notFound := cmp.Or(err, reader.Lacks(fmt.Sprintf("the time of an entry %d in the audit log", s.wanted)))
	if base == nil {
		return 0, notFound
	}
	for _, intent := range s.directory.Intents() {
		s.begun[intent.Act.ID] = cut.Limit{MomentMs: intent.Ticket.IssuedAtMs() - 1}
	}
	for segment, err := range reader.Segments(ctx, base.FirstSegment, base.End.Segment) {
		for i := 0; err == nil && i < len(segment.Excerpts); i++ {
			if x := &segment.Excerpts[i]; x.Group == fsm.Directory {
				err = s.apply(x.Entries)
			}
		}
		if err != nil || s.entry != nil {
			return base.End.MomentMs, err
		}
	}
	return 0, notFound
}

func (s *entrySearch) apply(entries []replica.Entry) error {
	for _, entry := range entries {
		if entry.Index <= s.last.Index {
			continue
		}
		before := cut.Limit{MomentMs: entry.AtMs, DirectoryIndex: entry.Index}
		for command := range entry.Commands() {
			if intent, begins := directory.Begin.Request(command); begins {
				s.begun[intent.Act.ID] = cmp.Or(s.begun[intent.Act.ID], before)
			}
			s.directory.Apply(entry.Stamp, command, false)
		}
		if s.directory.LogLength() < s.wanted {
			continue
		}
		page, err := directory.ReadLog.Call(offline{machine: s.directory}, fsm.Directory, &directory.Page{After: s.wanted - 1, Limit: 1})
		if err == nil {
			s.entry, s.limit = &page.Entries[0], cmp.Or(s.begun[page.Entries[0].ID], before)
		}
		return err
	}
	return nil
}
