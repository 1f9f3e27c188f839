package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func (f *fixture) wantCase(standing judge.Standing, referral ruling.Referral) {
	f.Helper()
	if a := call(f, GetMember, 1); a.Standing != standing || a.Referral() != referral {
		f.Fatalf("it is %s with referral %s, want %s with %s", a.Standing, a.Referral(), standing, referral)
	}
}

// The thief's endpoint is the only one that the passkey has had.
func TestAThiefDoesNotConvictAnOwnerWhoNeverAnnounced(t *testing.T) {
	f := start(t)
	f.say(1, homeEndpoint.Address, true)
	f.announceFrom(thiefEndpoint)
	f.tripleTrials(1)
	f.wantCase(judge.Suspect, ruling.ReferralNewPasskey)

	// Nor does the owner's coming back, from an address that the site confirms.
	f.announceFrom(homeEndpoint)
	f.say(1, homeEndpoint.Address, true)
	f.claim(1, mebibyte, mebibyte)
	f.wantCase(judge.Suspect, ruling.ReferralNewPasskey)
	f.checkHistory()
}

func TestTheSitesWordMayComeAfterTheEvidence(t *testing.T) {
	f := start(t)
	f.announceFrom(homeEndpoint)
	f.tripleTrials(1)
	f.say(1, homeEndpoint.Address, true)
	f.wantCase(judge.Suspect, ruling.ReferralConvictionPending)
	f.say(1, homeEndpoint.Address, false)
	f.claim(1, mebibyte, mebibyte)
	f.wantCase(judge.Suspect, ruling.ReferralNewPasskey)
	f.say(1, homeEndpoint.Address, true)
	f.claim(1, mebibyte, mebibyte)
	f.wantCase(judge.Convicted, ruling.ReferralNone)
	f.say(1, 0, false)
	f.wantCase(judge.Convicted, ruling.ReferralNone)
	f.checkHistory()
}

// The oracle keeps the addresses in the clear. Under one passkey, a verdict convicts exactly if the trials by uTP have reached
// the bar, convictions are not paused, and the passkey has had one endpoint, which is confirmed just then.
func TestAConvictionAtOnceNeedsTheOwnersOnlyEndpoint(t *testing.T) {
	endpoints := []outbox.Endpoint{homeEndpoint, homeEndpoint, homeEndpoint, thiefEndpoint, {Address: homeEndpoint.Address, Port: 7}}
	convictions := 0
	for seed := range uint64(60) {
		f, random := start(t), rand.New(rand.NewPCG(seed, 2))
		f.announceFrom(homeEndpoint)
		used, confirmed, atBar, convicted := map[outbox.Endpoint]bool{homeEndpoint: true}, false, false, false
		for turn := 0; turn < 12 && !convicted; turn++ {
			verdict := false
			switch endpoint := endpoints[random.IntN(len(endpoints))]; random.IntN(7) {
			case 0:
				f.announceFrom(endpoint)
				used[endpoint] = true
			case 1, 2:
				own := random.IntN(4) > 0
				f.say(1, endpoint.Address, own)
				confirmed = confirmed && endpoint == thiefEndpoint || own && endpoint != thiefEndpoint
			case 3:
				f.revise(func(p *model.Policy) { p.ConvictionsPaused = !p.ConvictionsPaused })
			case 4:
				f.byTCP = atBar || random.IntN(3) == 0
				f.tripleTrials(1)
				atBar, verdict = atBar || !f.byTCP, true
			default:
				f.claim(1, mebibyte, mebibyte)
				verdict = true
			}
			convicted = verdict && atBar && confirmed && len(used) == 1 && !f.policy.ConvictionsPaused
			if a := call(f, GetMember, 1); (a.Standing == judge.Convicted) != convicted || !convicted && a.Referral().StopsCredit() != atBar {
				t.Fatalf("seed %d, turn %d: it is %s with referral %s", seed, turn, a.Standing, a.Referral())
			}
		}
		if f.checkHistory(); convicted {
			convictions++
		}
	}
	if convictions < 5 {
		t.Errorf("only %d histories convicted", convictions)
	}
}

func TestAMemberThatIsDialledByTCPIsReferredAndStillPaid(t *testing.T) {
	f := start(t)
	f.announceFrom(homeEndpoint)
	f.say(1, homeEndpoint.Address, true)
	f.byTCP = true
	before := f.tripleTrials(1)
	f.claim(1, 2*mebibyte, mebibyte)
	f.wantCase(judge.Suspect, ruling.ReferralNotDialled)
	if a := call(f, GetMember, 1); a.Credited != before.Credited+mebibyte || a.Forfeited != 0 {
		t.Errorf("%+v", a.Balance)
	}
	f.checkHistory()
}

func TestTheSwitchToLevel4RefersWhatANeighbourMayHaveWon(t *testing.T) {
	for name, c := range map[string]struct {
		moved    bool
		passkeys model.PasskeyTag
		referral ruling.Referral
	}{
		"convicted at once":     {false, 1, ruling.ReferralEarlierConviction},
		"at the bar":            {true, 1, ruling.ReferralNotDialled},
		"convicted by a retest": {true, 2, ruling.ReferralEarlierConviction},
	} {
		t.Run(name, func(t *testing.T) {
			policy := model.DefaultPolicy(windowMs, windowMs)
			policy.Level = model.Level3
			f := startWith(t, policy)
			if f.announceFrom(homeEndpoint); c.moved {
				f.announceFrom(thiefEndpoint)
			}
			for passkey := range c.passkeys {
				f.tripleTrials(1 + passkey)
			}
			convicted := c.referral == ruling.ReferralEarlierConviction
			if convicted {
				call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepBan, Actor: "ada"})
			}
			f.claim(1, mebibyte, mebibyte) // which is withheld
			before := call(f, GetMember, 1)
			f.revise(func(p *model.Policy) { p.Level = model.Level4 })
			f.say(1, homeEndpoint.Address, true)
			f.claim(1, mebibyte, mebibyte)
			f.wantCase(judge.Suspect, c.referral)
			if a := call(f, GetMember, 1); a.Banned != convicted || a.Withheld() != before.Withheld()-mebibyte {
				t.Errorf("banned %t, with %+v", a.Banned, a.Balance)
			}
			if a := call(f, Decide, Decision{ID: 2, Member: 1, Kind: StepDismissal, Actor: "ada"}); a.Standing != judge.Good || a.Banned {
				t.Errorf("dismissed: %s with referral %s", a.Standing, a.Referral())
			}
			f.checkHistory()
		})
	}
}

// tryOnce has member 2 claim a multiple of one request, after a claim on another torrent.
func (f *fixture) tryOnce(multiple int64) {
	f.claim(2, mebibyte, mebibyte)
	f.trials[2]++
	finding := f.finding(2, 8*mebibyte, 0)
	finding.InfoHash, finding.Trials = model.InfoHash{1}, []evidence.Trial{{
		Kind: model.AuditTrial, Member: 2, Host: model.HostID(1 + f.trials[2]%12), TakeBytes: 1024, Claimed: multiple * 1024,
		Period:      model.Period{FromMs: f.NowMs, ToMs: f.NowMs},
		TrialResult: evidence.TrialResult{Number: f.trials[2], Passkey: 1, Dialled: true, Concealed: !f.byTCP},
	}}
	f.deliverFinding(finding)
}

// The member's first bets are won long before the others. Their windows expire unless they are kept now.
func TestAuditsBelowTheBarDoNotExpire(t *testing.T) {
	for _, byTCP := range []bool{false, true} {
		f := start(t)
		f.byTCP = byTCP
		for i, step := range []struct {
			multiple int64
			kept     int
		}{
			{1, 0}, {1, 0}, // no bet rests on these
			{3, 0}, {3, 2}, {3, 1}, {3, 1}, // the first win rests on the trial before it
			{1, 1}, // a lost bet
			{1, 0}, {1, 0},
		} {
			f.tryOnce(step.multiple)
			kept := f.tend()
			if len(kept) != step.kept || len(kept) > 0 && kept[0].InfoHash != (model.InfoHash{1}) {
				t.Errorf("by TCP %t: trial %d keeps %v", byTCP, i+1, kept)
			}
		}
	}
}

// Tend has read the trials' windows when the conviction asks for all the others too.
func TestAConvictionDuringARoundOfPinsLosesNoWindow(t *testing.T) {
	f := start(t)
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 2, Endpoint: homeEndpoint}}})
	for range 20 {
		f.tryOnce(3)
	}
	todo := call(f, chores, struct{}{})
	f.say(2, homeEndpoint.Address, true)
	f.claim(2, mebibyte, mebibyte)
	call(f, housekeep, todo.round)
	if kept, a := f.tend(), call(f, GetMember, 2); a.Standing != judge.Convicted || len(todo.windows) != 20 || len(kept) != 41 {
		t.Errorf("it is %s, and %d and then %d windows are kept", a.Standing, len(todo.windows), len(kept))
	}
}
