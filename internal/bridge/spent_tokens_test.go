package bridge

import "testing"

func TestAPassRepeatsNoGrantThatACallMayHaveMadeSinceItsListing(t *testing.T) {
	const readAtMs = 100_000
	for name, c := range map[string]struct {
		calledAtMs              int64
		lasting, movingIn, sent bool
	}{
		"a call during the pass":           {calledAtMs: readAtMs + 1},
		"a call that was under way":        {calledAtMs: readAtMs - 1},
		"an earlier call, which failed":    {calledAtMs: readAtMs - callUnderWayMs - 1, sent: true},
		"a token that no snatch ends":      {calledAtMs: readAtMs + 1, lasting: true, sent: true},
		"the pass that ends a site's move": {calledAtMs: readAtMs + 1, movingIn: true, sent: true},
	} {
		token := Token{Member: 1, EndsAtSnatch: !c.lasting}
		calls := recentCalls{token.Path(): {{name: "remove", said: []byte("false"), atMs: c.calledAtMs, newer: c.calledAtMs >= readAtMs}}}
		p := pass{reconciler: &reconciler{movingIn: c.movingIn}, readAtMs: readAtMs}
		if got := p.tokensToSend(calls, []Token{token}); (len(got) == 1) != c.sent {
			t.Errorf("%s: the pass sends %v", name, got)
		}
	}
}
