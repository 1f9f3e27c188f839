package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// changeRules returns a function that undoes the change.
func (f *fixture) changeRules(change RulesChange) (undo func()) {
	act := f.act()
	f.must(ChangeRules.Do(f.Twins, act, &change))
	return func() { f.must(Undo(f.Twins, f.act(), ActID(act.ID))) }
}

func TestAnUndoBeginsNoLoad(t *testing.T) {
	for name, change := range map[string]RulesChange{
		"a multiplier":   {MultiplierChange: MultiplierChange{UpPercent: new(uint16(300))}},
		"the move's end": {MovingIn: new(false)},
	} {
		f := start(t)
		f.changeRules(RulesChange{MovingIn: new(true), Loading: new(true)})
		f.changeRules(change)()
		if loads, s := len(f.Unlistings(0)), f.Settings(); loads != 1 || !s.Loading || s.UpPercent != 100 {
			t.Errorf("after an undo of %s, %d loads have begun, and the settings are %+v", name, loads, s)
		}
	}
}

func TestAnUndoSetsOnlyTheMultiplierThatItChanges(t *testing.T) {
	f := start(t)
	undo := f.changeRules(RulesChange{MultiplierChange: MultiplierChange{UpPercent: new(uint16(300))}})
	for _, replica := range []fsm.StateMachine{f.Leader, f.Follower} {
		replica.(*Directory).StartMovingIn()
		replica.(*Directory).NoteRestore(1)
	}
	undo()
	if s := f.Settings(); s.UpFromBackup || !s.DownFromBackup {
		t.Errorf("only down_percent is still the backup's, but the settings are %+v", s)
	}
}
