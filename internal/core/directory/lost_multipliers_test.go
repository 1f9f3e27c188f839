package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func restored(t *testing.T) *fixture {
	f := start(t)
	for _, replica := range []fsm.StateMachine{f.Leader, f.Follower} {
		replica.(*Directory).StartMovingIn()
		replica.(*Directory).NoteRestore(1)
	}
	return f
}

var lostRules = RulesChange{Lost: LostMultipliers{MultiplierChange{new(uint16(200)), new(uint16(70))}, new(uint16(0))}}

func TestLostMultipliersYieldToStaffs(t *testing.T) {
	for name, c := range map[string]struct {
		staffs RulesChange
		want   Multipliers
	}{
		"nothing":            {RulesChange{}, Multipliers{200, 70}},
		"another value":      {RulesChange{MultiplierChange: MultiplierChange{DownPercent: new(uint16(50))}}, Multipliers{200, 50}},
		"the backup's value": {RulesChange{MultiplierChange: MultiplierChange{UpPercent: new(uint16(100))}}, Multipliers{100, 70}},
		"the move's end":     {RulesChange{MovingIn: new(false)}, Multipliers{100, 100}},
	} {
		f := restored(t)
		f.changeRules(c.staffs)
		if f.changeRules(lostRules); f.Settings().Multipliers != c.want {
			t.Errorf("after staff have set %s, the multipliers are %+v", name, f.Settings().Multipliers)
		}
	}
}

func TestAtLevel5ALostDiscountKeepsNoActFromBeingUndone(t *testing.T) {
	f := restored(t)
	f.policy.Level, f.Leader.(*Directory).policy.Level = model.Level5, model.Level5
	undo := f.changeRules(RulesChange{MultiplierChange: MultiplierChange{DownPercent: new(uint16(50))}})
	f.changeRules(lostRules)
	if undo(); f.Settings().DownPercent != 100 {
		t.Errorf("down_percent is %d", f.Settings().DownPercent)
	}
}
