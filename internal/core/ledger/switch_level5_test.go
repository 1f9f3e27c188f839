package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Earlier switches reopened convictions, because they changed which evidence convicts. This one does not.
func TestAConvictionStandsThroughTheSwitchToLevel5(t *testing.T) {
	f := startWith(t, model.FourthLevelPolicy(windowMs, windowMs))
	f.convict(1)
	f.claim(1, mebibyte, mebibyte) // which a lifted conviction would pay
	before := call(f, GetMember, 1)
	f.revise(func(p *model.Policy) { p.Level = model.Level5 })

	after := call(f, GetMember, 1)
	if after.Standing != judge.Convicted || after.ConvictedAtMs != before.ConvictedAtMs || after.Referral() != before.Referral() {
		t.Errorf("after the switch it is %v since %d, with the referral %v", after.Standing, after.ConvictedAtMs, after.Referral())
	}
	if totalsOf(&after.Record) != totalsOf(&before.Record) {
		t.Errorf("the switch changes its totals from %+v to %+v", totalsOf(&before.Record), totalsOf(&after.Record))
	}

	f.enqueue(f.finding(1, mebibyte, mebibyte))
	f.judgeTurn()
	after = call(f, GetMember, 1)
	if after.GuiltyVerdicts != before.GuiltyVerdicts+1 || after.Credited != before.Credited || after.Forfeited != before.Forfeited+mebibyte {
		t.Errorf("a backed claim leaves %d guilty verdicts and %+v", after.GuiltyVerdicts, totalsOf(&after.Record))
	}
	f.checkHistory()
}
