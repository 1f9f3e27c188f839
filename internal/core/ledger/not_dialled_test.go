package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAMemberThatCannotBeDialledIsReferredAndStillPaid(t *testing.T) {
	f := start(t)
	f.announceFrom(homeEndpoint)
	for passkey := range model.PasskeyTag(2) {
		before := f.tripleTrialsOf(1+passkey, false)
		f.claim(1, 2*mebibyte, mebibyte)
		a := call(f, GetMember, 1)
		if a.Standing != judge.Suspect || a.Referral() != ruling.ReferralNotDialled || a.Credited != before.Credited+mebibyte || a.Forfeited != 0 {
			t.Fatalf("%s with referral %s, and %+v", a.Standing, a.Referral(), a.Balance)
		}
	}
	if a := call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepDismissal, Actor: "ada"}); a.Standing != judge.Good {
		t.Errorf("dismissed: %s with referral %s", a.Standing, a.Referral())
	}
	f.checkHistory()
}

func TestTheSwitchToLevel3RefersWhatANeighbourMayHaveWon(t *testing.T) {
	for name, c := range map[string]struct {
		dialled  []bool // under each passkey in turn
		standing judge.Standing
		referral ruling.Referral
	}{
		"convicted at once":             {[]bool{true}, judge.Convicted, ruling.ReferralNone},
		"convicted by a dialled retest": {[]bool{false, true}, judge.Convicted, ruling.ReferralNone},
		"convicted by a called retest":  {[]bool{false, false}, judge.Suspect, ruling.ReferralEarlierConviction},
		"at the bar":                    {[]bool{false}, judge.Suspect, ruling.ReferralNotDialled},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWith(t, model.SecondLevelPolicy(windowMs, windowMs))
			f.announceFrom(homeEndpoint)
			var before *Account
			for i, dialled := range c.dialled {
				before = f.tripleTrialsOf(model.PasskeyTag(1+i), dialled)
			}
			convicted := before.Standing == judge.Convicted
			if convicted {
				call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepBan, Actor: "ada"})
			} else if !before.Referral().StopsCredit() {
				t.Fatalf("at level 2: %s with referral %s", before.Standing, before.Referral())
			}
			f.claim(1, mebibyte, mebibyte) // which is withheld
			f.revise(func(p *model.Policy) { p.Level = model.Level3 })
			if a := call(f, GetMember, 1); a.Standing != c.standing || a.Referral() != c.referral || a.Banned != convicted {
				t.Errorf("%s with referral %s, banned %t", a.Standing, a.Referral(), a.Banned)
			}
			if a := call(f, GetMember, 1); (a.Awarded > before.Awarded) != (c.standing == judge.Suspect) {
				t.Errorf("of the withheld bytes: %+v", a.Balance)
			}
			before = new(call(f, GetMember, 1))
			f.claim(1, mebibyte, mebibyte)
			if a := call(f, GetMember, 1); a.Standing != c.standing || (a.Credited > before.Credited) != (c.standing == judge.Suspect) {
				t.Errorf("after a backed claim: %s with %+v", a.Standing, a.Balance)
			}
			f.checkHistory()
		})
	}
}
