package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugASecondDownloadMisreadsItsTokensEnd(t *testing.T) {
	for name, c := range map[string]struct {
		play   func(r *siteRig, a model.Announce)
		tokens int
	}{
		"its last byte is reported early": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 2000, 10), 0)
			r.send(saying(a, model.EventNone, 0, 2000, 0), 0)
		}, 0},
		"it restarts during a recheck": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 1000, 1000), 0)
			a.PeerID[19], a.Key = 'x', 3
			r.send(started(a), 0)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newSiteRig(t), peerOf(1, 1)
			r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
			r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
			r.pass(usualIntervalMs)
			r.grantToken()
			c.play(r, a)
			tokens := r.tokens()
			knownbug.Expect(t, tokens == c.tokens, "there are %d tokens, and should be %d", tokens, c.tokens)
		})
	}
}
