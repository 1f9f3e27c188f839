package api

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// distantTrip dwarfs the rests that a busy machine adds.
const distantTrip = 10 * time.Second

// distantDirectory answers after a round trip, and fails the command with the number failAt.
type distantDirectory struct {
	*directory.Directory
	mu               sync.Mutex
	commands, failAt int
}

func (d *distantDirectory) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	defer time.Sleep(distantTrip)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.commands++; d.commands == d.failAt {
		return nil, fsm.ErrUnavailable
	}
	return slices.Clone(d.Apply(fsm.Stamp{AtMs: time.Now().UnixMilli()}, command, true)), nil
}

func (d *distantDirectory) Query(_ fsm.Group, query []byte) ([]byte, error) {
	defer time.Sleep(distantTrip)
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.Directory.Query(query)), nil
}

func TestAnImportOverlapsItsChunksUnlessTheirOrderMatters(t *testing.T) {
	const chunks, torrents = 12, 12 * 2500
	for name, c := range map[string]struct {
		repeats            bool
		failAt             int
		tripsMin, tripsMax time.Duration
	}{
		"all different":    {tripsMax: 4},
		"a repeated hash":  {repeats: true, tripsMin: chunks, tripsMax: chunks + 2},
		"a second attempt": {failAt: 4, tripsMax: 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			policy := model.DefaultPolicy(1_800_000, 1_800_000)
			d, rows := &distantDirectory{Directory: directory.New(policy, new(fsm.MemoryArchive)), failAt: c.failAt}, new(directory.Rows)
			for i := range torrents {
				rows.Torrents = append(rows.Torrents, directory.TorrentRow{InfoHash: model.InfoHash{1, byte(i), byte(i >> 8)}, Size: 100, PieceLength: 16})
			}
			want := torrents
			if c.repeats {
				rows.Torrents[6000], want = rows.Torrents[3000], torrents-1
			}
			began, caller, act := time.Now(), &overlapper{Caller: d}, directory.Act{ID: 1 << 20}
			ticket, err := directory.ImportWhole(caller, act, rows, false, &policy)
			if c.failAt > 0 {
				if !errors.Is(err, fsm.ErrUnavailable) {
					t.Fatalf("%s: the first gave %v", name, err)
				}
				ticket, err = directory.ImportWhole(caller, act, rows, true, &policy)
			}
			trips := time.Since(began) / distantTrip
			if _, got := d.Size(); err != nil || ticket == 0 || got != want || trips < c.tripsMin || trips > c.tripsMax {
				t.Errorf("%s: %d torrents after %d round trips, with ticket %d and error %v", name, got, trips, ticket, err)
			}
		})
	}
}

func TestOverlapReportsTheFirstErrorInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &overlapper{Caller: &distantDirectory{Directory: directory.New(model.Policy{}, nil)}}
		errs, begun := []error{nil, errors.New("slow"), errors.New("quick")}, 0
		err := caller.Overlap(10*overlappedMax, func(i int) error {
			begun++
			_, _ = directory.Planning.Call(caller, fsm.Directory, nil)
			if i != 2 {
				time.Sleep(time.Second)
			}
			return errs[min(i, len(errs))%len(errs)]
		})
		if !errors.Is(err, errs[1]) || begun != overlappedMax {
			t.Errorf("%d steps began, and gave %v", begun, err)
		}
	})
}
