package ledger

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func toLevel2(p *model.Policy) { p.Level = model.Level2 }

func TestTheSwitchReopensEveryConvictionAndKeepsItsBan(t *testing.T) {
	f := startWith(t, model.FirstLevelPolicy(windowMs, windowMs))
	f.claim(4, mebibyte, mebibyte)
	before := map[model.MemberID]Account{}
	for member := range model.MemberID(3) {
		f.convict(1 + member)
		before[1+member] = call(f, Decide, Decision{ID: 1 + uint64(member), Member: 1 + member, Kind: StepBan, Actor: "ada"})
	}
	f.revise(toLevel2)
	f.revise(func(p *model.Policy) { p.RevokedHosts = []model.HostID{1} })
	f.tend()
	for member, old := range before {
		f.claim(member, mebibyte, mebibyte)
		a := call(f, GetMember, member)
		if a.Standing != judge.Suspect || a.Referral() != ruling.ReferralEarlierConviction || !a.Banned || a.ConvictedAtMs != 0 ||
			a.Forfeited != old.Forfeited || a.Awarded != old.Awarded+2*mebibyte || a.Decisive() != old.Decisive() {
			t.Errorf("member %d went from %+v to %+v", member, old, a)
		}
	}
	if a := call(f, Decide, Decision{ID: 11, Member: 1, Kind: StepPardon, Actor: "ada"}); a.Banned || a.Standing != judge.Good || a.Awarded != 2*a.Claimed {
		t.Errorf("pardoned: %+v", a)
	}
	if a := call(f, Decide, Decision{ID: 12, Member: 2, Kind: StepDismissal, Actor: "ada"}); a.Banned || a.Standing != judge.Good || a.Awarded != 2*mebibyte {
		t.Errorf("dismissed: %+v", a)
	}
	if a := call(f, Decide, Decision{ID: 13, Member: 3, Kind: StepBanOnJudgment, Actor: "ada"}); !a.Banned || a.Referral() != ruling.ReferralBanned {
		t.Errorf("banned again: %+v", a)
	}
	if a := call(f, GetMember, 4); a.Last.Steps() != 1 || call(f, Priors, MemberIDs{4})[0].Version != evidence.Version2 {
		t.Errorf("a member with no case has %d steps, or a prior of version 1", a.Last.Steps())
	}
	old := call(f, History, HistoryRequest{Member: 1, After: before[1].convicting - 1}).Steps[0].Outcome.Verdict
	if reason := judge.Explain(&old); old.Kind != judge.Guilty || !strings.Contains(reason, "the only downloader") {
		t.Errorf("the old verdict reads %s, %q", old.Kind, reason)
	}
	f.checkHistory()
}

func TestOldFindingsAfterTheSwitchPayAndConvictNobody(t *testing.T) {
	f := startWith(t, model.FirstLevelPolicy(windowMs, windowMs))
	f.claim(1, 100*mebibyte, 0)
	f.revise(toLevel2)
	for trial := range 200 {
		late := f.finding(1, 8*mebibyte, mebibyte)
		late.Version, late.Samples, late.Excused = 0, failedSample(trial), mebibyte
		f.deliverFinding(late)
	}
	released := f.finding(1, 0, 0)
	released.Released, released.ReleasedWeighted = 10*mebibyte, 20*mebibyte
	f.deliverFinding(released)
	// Only the last ten mebibytes were backed under the new rules, and earn an allowance.
	if a := call(f, GetMember, 1); a.Standing == judge.Convicted || a.Credited != 211*mebibyte {
		t.Errorf("got %+v", a)
	}
	f.checkHistory()
}

func TestAShardTakesNothingOfLevel2BeforeItsOwnSwitch(t *testing.T) {
	f := startWith(t, model.FirstLevelPolicy(windowMs, windowMs))
	batch := outbox.Batch{
		Source: source, Seq: 1, Usage: []outbox.Usage{{Member: 1, Uploaded: 9}},
		Findings: []evidence.Finding{{Version: evidence.Version2, Member: 1, Claimed: 9, Backed: 9}},
	}
	_, early := Deliver.Call(f.Twins, group, &batch)
	_, banned := Decide.Call(f.Twins, group, &Decision{ID: 1, Member: 1, Kind: StepBanOnJudgment, Actor: "ada"})
	if !errors.Is(early, fsm.ErrUnavailable) || !errors.Is(banned, fsm.ErrUnavailable) || call(f, GetMember, 1).Claimed != 0 {
		t.Fatalf("before the switch: %v, %v", early, banned)
	}
	f.revise(toLevel2)
	call(f, Deliver, batch)
	if call(f, GetMember, 1).Credited != 9 {
		t.Error("the batch was not taken after the switch")
	}
}
