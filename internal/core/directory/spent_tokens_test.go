package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (f *fixture) grantBoughtAt(atMs int64) {
	f.must(SetFreeleechToken.Do(f.Twins, f.act(), &FreeleechToken{Member: 1, InfoHash: hash, EndsAtSnatch: true, BoughtAtMs: atMs}))
}

// spendLater returns a shard's report that the present token is spent.
func (f *fixture) spendLater() (report func()) {
	spent := model.SpentTokens{{Member: 1, InfoHash: hash, Grant: f.freeleechTokens[tokenKey{1, hash}].number()}}
	return func() {
		_, err := EndSpentTokens.Call(f.Twins, fsm.Directory, &spent)
		f.must(err)
	}
}

func TestARepeatedGrantBringsNoSpentTokenBack(t *testing.T) {
	for name, c := range map[string]struct {
		then func(f *fixture, report func())
		down model.Percent
	}{
		"after the report":  {func(f *fixture, report func()) { report(); f.grantBoughtAt(1) }, 100},
		"before the report": {func(f *fixture, report func()) { f.grantBoughtAt(1); report() }, 100},
		"after a snapshot": {func(f *fixture, report func()) {
			report()
			f.must(f.Restore(f.Snapshot(nil)))
			f.grantBoughtAt(1)
		}, 100},
		"a later purchase":            {func(f *fixture, report func()) { report(); f.grantBoughtAt(f.spent.atMs[tokenKey{1, hash}] + 1) }, 0},
		"an undated grant":            {func(f *fixture, report func()) { report(); f.grantBoughtAt(0) }, 0},
		"an undated grant, and early": {func(f *fixture, report func()) { f.grantBoughtAt(0); report() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.grantBoughtAt(0)
			c.then(f, f.spendLater())
			f.wantPercents(1, 100, c.down)
		})
	}
}

func TestSpentTokensAreForgottenInTimeAndWithTheirMember(t *testing.T) {
	var spent spentTokens
	for day := range int64(100) {
		spent.note(tokenKey{member: model.MemberID(day)}, day*model.DayMs)
	}
	if n := len(spent.atMs); n < 31 || n > 32 {
		t.Errorf("the tokens of %d days are kept", n)
	}
	f := start(t)
	f.grantBoughtAt(0)
	f.spendLater()()
	if f.must(EraseMember.Do(f.Twins, f.act(), new(model.MemberID(1)))); len(f.spent.atMs) != 0 {
		t.Error("an erased member's token is kept")
	}
}
