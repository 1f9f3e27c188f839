package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// story gives five members claims, convictions and pardons, and calls halfway in the middle.
func story(f *fixture, halfway func()) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range uint64(120) {
		member, claimed := model.MemberID(1+random.IntN(4)), random.Int64N(1<<random.IntN(40))
		switch f.claim(member, claimed, claimed*random.Int64N(3)/2); {
		case i == 60:
			halfway()
		case i%50 == 20:
			f.convict(member)
			call(f, Decide, Decision{ID: i, Member: member, Kind: StepPardon, Actor: "ada"})
		}
	}
	f.claim(5, mebibyte, mebibyte)
}

// told returns a page's steps without the checkpoints and the parts of digests that packing drops.
func told(f *fixture, request HistoryRequest) []byte {
	page := HistoryPage{Steps: call(f, History, request).Steps}
	for i := range page.Steps {
		step := &page.Steps[i]
		step.Digest &= 1<<packedDigestBits - 1
		if step.Position.Steps()%checkpointSteps != 1 {
			step.Before = nil
		}
	}
	return codec.Encode(&page)
}

func TestPackingChangesNoHistory(t *testing.T) {
	t.Run("level 1", func(t *testing.T) { checkPacking(t, 0, 0) })
	t.Run("level 2", func(t *testing.T) { checkPacking(t, model.Level2, model.Level2) })
	t.Run("across the switch", func(t *testing.T) { checkPacking(t, 0, model.Level2) })
}

func checkPacking(t *testing.T, firstLevel, laterLevel model.Level) {
	compact := model.DefaultPolicy(windowMs, windowMs)
	compact.Level = firstLevel
	first := compact
	first.CompactHistory = false
	plain, upgraded, packed := startWith(t, first), startWith(t, first), startWith(t, compact)
	for f, compact := range map[*fixture]bool{plain: false, upgraded: true, packed: true} {
		story(f, func() { f.revise(func(p *model.Policy) { p.CompactHistory, p.Level = compact, laterLevel }) })
		f.checkHistory()
	}
	for _, step := range call(plain, History, HistoryRequest{Onward: true}).Steps {
		for _, after := range []Position{step.Position - 1, AfterVerdict(step.Position.Verdicts())} {
			request := HistoryRequest{Member: step.Member, After: after, Onward: after%2 == 0, Limit: 11}
			if want := told(plain, request); !bytes.Equal(told(upgraded, request), want) || !bytes.Equal(told(packed, request), want) {
				t.Fatalf("the pages of %+v differ", request)
			}
		}
	}
}

// The archive may hold a pack whose first steps the restored machine still has beside the account.
func TestAPackThatIsAheadHidesNoStep(t *testing.T) {
	f := start(t)
	var snapshots [][]byte
	for range 2*packSteps + 2 {
		f.claim(1, mebibyte, mebibyte)
		snapshots = append(snapshots, f.Leader.Snapshot(nil))
	}
	for i, snapshot := range snapshots {
		if f.Leader.Restore(snapshot) != nil || f.Follower.Restore(snapshot) != nil {
			t.Fatal("the snapshot does not restore")
		}
		if steps := call(f, History, HistoryRequest{Onward: true}).Steps; len(steps) != i+1 {
			t.Errorf("after %d steps the history has %d", i+1, len(steps))
		}
	}
}
