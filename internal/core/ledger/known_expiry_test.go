package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A member shard knows only its own outages. Here its torrent shard sends nothing, as one without a majority does.
func TestKnownBugHeldBytesExpireWhileTheirTorrentShardIsDown(t *testing.T) {
	const expiryMs = 60_000
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = expiryMs })
	f.claim(1, 100*mebibyte, 0)
	for endMs := f.NowMs + 2*expiryMs; f.NowMs < endMs; f.NowMs += 1000 {
		f.tend()
	}
	forfeited := call(f, GetMember, 1).Forfeited
	knownbug.Expect(t, forfeited == 0, "%d bytes are forfeited", forfeited)
}
