package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ErrLostHistory marks a failure that OpenSurvivorWithGaps would pass over.
var ErrLostHistory = errors.New("some history is missing or damaged")

func markLost(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrLostHistory, err)
}

// OpenSurvivorWithGaps is OpenSurvivor for a disk that may lack history. If it does, each group's
// history after its last damage or gap is copied to a new archive in the folder scratch.
func OpenSurvivorWithGaps(ctx context.Context, options Options, scratch string) (*Survivor, error) {
	return openSurvivor(options, func(s *Survivor) (err error) {
		s.lacking, s.lostThrough = map[fsm.Group]error{}, map[fsm.Group]uint64{}
		for group := range s.Boot.Saved {
			if err := s.checkHistory(ctx, group, 0); err != nil {
				s.lacking[group] = err
			}
		}
		if len(s.lacking) == 0 {
			return s.openArchive(archive.Salvage)
		}
		if s.Archive, err = archive.Open(s.dir.Files, scratch, s.dir.Logger, archive.Serving); err != nil {
			return err
		}
		for group := range s.Boot.Saved {
			if err := cmp.Or(s.copySoundHistory(ctx, group), ctx.Err()); err != nil {
				return errors.Join(err, s.Archive.Close())
			}
		}
		return nil
	})
}

// checkHistory opens the disk's archive anew, since damage fails it for all groups.
func (s *Survivor) checkHistory(ctx context.Context, group fsm.Group, after uint64) error {
	return s.salvageFrom(ctx, s.path("archive"), group, after, func(r io.Reader) error { return archive.Check(r, group, math.MaxUint64, nil) })
}

// copySoundHistory needs nothing past the snapshot, which the log writes again.
func (s *Survivor) copySoundHistory(ctx context.Context, group fsm.Group) error {
	log, err := s.Kept(group)
	if err != nil || log == nil {
		return err
	}
	after := uint64(sort.Search(int(log.Snapshot.Index), func(after int) bool {
		return s.lacking[group] == nil || s.checkHistory(ctx, group, uint64(after)) == nil
	}))
	s.lostThrough[group] = after
	copied, err := s.Archive.Group(group)
	if err != nil || after == log.Snapshot.Index {
		return err
	}
	return s.salvageFrom(ctx, s.path("archive"), group, after, func(r io.Reader) error { return copied.Import(r, 0) })
}

// noteLacking returns an error unless gaps are accepted.
func (s *Survivor) noteLacking(group fsm.Group, cause error) error {
	if s.lacking == nil {
		return markLost(cause)
	}
	s.lacking[group] = cmp.Or(s.lacking[group], cause)
	return nil
}

// Lacks says why the history that Load has returned is not whole, if it is not.
func (s *Survivor) Lacks(group fsm.Group) error { return s.lacking[group] }

// LostThrough returns the entry after which the history that Load has returned is whole.
func (s *Survivor) LostThrough(group fsm.Group) uint64 { return s.lostThrough[group] }
