package neighbours

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAMemberThatNeverFinishesIsProbedAndNotTried(t *testing.T) {
	g := crowd(200)
	for member := model.MemberID(2); member < 200; member++ {
		g.Hear(&Announce{Member: member, Seeds: true}, 1000, 0)
	}
	g.Hear(&Announce{Member: 200, Uploaded: size, Left: 1}, 1000, 0)
	g.Hear(&Announce{Member: 200, Left: 1}, intervalMs, 0)
	for probesMax, want := range [][]model.MemberID{nil, {200}} {
		if probes, trials := g.Unaudited(probesMax, 10, intervalMs); !slices.Equal(probes, want) || len(trials) > 0 {
			t.Errorf("to probe %v, and to try %v", probes, trials)
		}
	}
}

func TestAMissedProbeIsRepeatedTwice(t *testing.T) {
	g, offered := crowd(200), 0
	g.Hear(&Announce{Member: 200, Uploaded: size, Seeds: true}, 1000, 0)
	g.Hear(&Announce{Member: 200, Seeds: true}, intervalMs, 0)
	for range 5 {
		probes, _ := g.Unaudited(1, 0, intervalMs)
		offered += len(probes)
		g.NoteAudit(200, model.AuditProbe)
		g.RepeatProbes(probes)
	}
	if offered != 3 {
		t.Errorf("the member was probed %d times", offered)
	}
}

func TestOnlyALargeClaimIsProbedAgainAfterAProbeThatFits(t *testing.T) {
	for copies, want := range map[int64]int{secondOpinionCopies - 1: 1, secondOpinionCopies: model.ProbesMax} {
		g, offered := crowd(200), 0
		g.Hear(&Announce{Member: 200, Uploaded: copies * size, Seeds: true}, 1000, 0)
		g.Hear(&Announce{Member: 200, Seeds: true}, intervalMs, 0)
		for range 5 {
			probes, _ := g.Unaudited(1, 0, intervalMs)
			offered += len(probes)
			g.NoteAudit(200, model.AuditProbe)
			g.DoubtLargeClaim(200)
		}
		if offered != want {
			t.Errorf("a claim of %d copies was probed %d times", copies, offered)
		}
	}
}
