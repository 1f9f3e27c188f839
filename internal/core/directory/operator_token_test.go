package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestWhichOperatorsTokenANodeMayHonour(t *testing.T) {
	type boot struct {
		node, store uint64
		token       string
		admitted    bool
	}
	founders := []boot{{1, 1, "a", true}, {2, 2, "a", true}, {3, 3, "a", true}}
	for name, starts := range map[string][]boot{
		"a replaced token never returns": {
			{1, 1, "b", true}, {3, 3, "a", true}, {2, 2, "b", true}, {3, 3, "a", false},
			{4, 4, "a", false}, {3, 30, "a", false}, {1, 1, "a", false}, {4, 4, "b", true}, {3, 30, "b", true},
		},
		"a slip on one node replaces nothing": {{1, 1, "slip", true}, {1, 1, "a", true}, {2, 2, "other slip", true}, {2, 2, "a", true}},
		"a new disk brings no token in":       {{4, 4, "older", false}, {3, 30, "older", false}, {4, 4, "a", true}},
		"a change that is put off": {
			{1, 1, "b", true}, {1, 1, "a", true}, {2, 2, "b", true}, {2, 2, "a", true}, {1, 1, "b", true}, {2, 2, "b", true}, {3, 3, "b", true},
		},
		"every machine replaced from an old kit": {{1, 10, "older", false}, {2, 20, "older", false}, {3, 30, "older", false}, {1, 10, "a", true}},
		"a new disk during a change":             {{1, 1, "b", true}, {2, 20, "b", true}},
	} {
		f := start(t)
		for i, s := range append(founders[:3:3], starts...) {
			got, err := PresentToken.Call(f.Twins, fsm.Directory, &NodeToken{s.node, s.store, HashSecret(s.token)})
			if err != nil || got.Admitted != s.admitted {
				t.Errorf("%s: start %d, %+v, gave %v, %v", name, i, s, got, err)
			}
		}
	}
}

func TestOnlyTheFirstRoundGoesByTheMajority(t *testing.T) {
	var tokens operatorTokens
	admitted := func(atMs int64, node uint64, token string) bool {
		return tokens.present(atMs, NodeToken{node, node, HashSecret(token)}).Admitted
	}
	admitted(0, 4, "older")
	admitted(1, 1, "a")
	if !admitted(2, 2, "a") || !admitted(firstRoundMs, 1, "a") {
		t.Error("the quickest node keeps the others' token out")
	}
	for node := uint64(5); node < 12; node++ {
		if admitted(firstRoundMs, node, "oldest") {
			t.Errorf("node %d brings a token in", node)
		}
	}
}
