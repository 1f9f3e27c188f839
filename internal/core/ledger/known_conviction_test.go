package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAThiefConvictsAnOwnerWhoNeverAnnounced(t *testing.T) {
	f := start(t)
	f.announceFrom(thiefEndpoint)
	knownbug.Expect(t, f.tripleTrials(1).Standing != judge.Convicted, "the thief's endpoint is the only one that the passkey has had")
}

// The member's first bets are won long before the others. Their windows expire unless they are kept now.
func TestKnownBugAuditsBelowTheBarExpire(t *testing.T) {
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	for number := uint64(1); number <= 4; number++ {
		finding := f.finding(2, 8*mebibyte, 0)
		finding.InfoHash, finding.Trials = model.InfoHash{1}, []evidence.Trial{{
			Kind: model.AuditTrial, Member: 2, Host: model.HostID(number), TakeBytes: 1024, Claimed: 3072,
			Period:      model.Period{FromMs: f.NowMs, ToMs: f.NowMs},
			TrialResult: evidence.TrialResult{Number: number, Passkey: 1, Dialled: true},
		}}
		f.deliverFinding(finding)
	}
	account := call(f, GetMember, 2)
	if wins := account.Evidence(&f.policy).Wins; wins == 0 {
		t.Fatal("no bet was won")
	}
	kept := f.tend()
	knownbug.Expect(t, len(kept) == 4, "%d of 4 windows are kept", len(kept))
}
