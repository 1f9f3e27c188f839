package directory

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Attempts at a few acts look up and commit at random times, days apart, through restores. The audit log is the oracle.
func TestNoKeyedActIsMadeTwice(t *testing.T) {
	random, policy, archive := rand.New(rand.NewPCG(1, 2)), model.DefaultPolicy(60_000, 60_000), new(fsm.MemoryArchive)
	d, at := New(policy, archive), fsm.Stamp{AtMs: 1}
	var waiting []Act
	var found, tooOld int
	for step := range 3000 {
		at.Index, at.AtMs = at.Index+1, at.AtMs+random.Int64N(model.DayMs/8)
		if id := ActID(1 + step/10 + random.IntN(30)); random.IntN(2) == 0 {
			lookup, err := LookUpOutcome.Decode(d.Query(LookUpOutcome.Encode(&id)))
			if err != nil {
				t.Fatal(err)
			}
			if lookup.Old != nil {
				found++
				continue
			}
			waiting = append(waiting, Act{ID: uint64(id), LookedUp: lookup.Next})
		} else if len(waiting) > 0 {
			i := random.IntN(len(waiting))
			_, err := Note.op.Decode(d.Apply(at, Note.op.Encode(&acted[codec.Empty, *codec.Empty]{act: waiting[i]}), true))
			if waiting = append(waiting[:i], waiting[i+1:]...); errors.Is(err, fsm.ErrUnavailable) {
				tooOld++
			}
		}
		if step%100 == 0 {
			if err := d.Restore(d.Snapshot(nil)); err != nil {
				t.Fatal(err)
			}
		}
	}
	log, err := d.readLog(logPrefix, d.log.length, &Page{Limit: LogPageMax})
	made := map[uint64]bool{}
	for _, entry := range log.Entries {
		if made[entry.ID] {
			t.Fatalf("act %d was made twice", entry.ID)
		}
		made[entry.ID] = true
	}
	if err != nil || min(len(made), found, tooOld) == 0 {
		t.Errorf("%d acts were made, %d found in the archive and %d refused as too old; error %v", len(made), found, tooOld, err)
	}
}
