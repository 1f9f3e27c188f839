package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An imported client that is first heard at a new address begins from a base of its own, since that may be a replay or a second
// machine. But a replay echoes no tracker id of ours, and no two machines share a peer id that is drawn at each launch.
// So such a client's echo shows that the row was its own, and its rise from the row to that base then counts.

// firstRise is such a rise, which ends at base and has the terms of that request.
type firstRise struct {
	bytes proof.Pair
	base  awayRequest
	// sinceMs is when the row was imported.
	sinceMs int64
}

func (r *firstRise) code(c *codec.Coder) {
	codePair(c, &r.bytes, proof.Pair{})
	r.base.code(c)
	codec.Int(c, &r.sinceMs)
}

// rebase has k's counter take a request from a's sender without paying it.
func (k *account) rebase(base awayRequest, a *model.Announce, at proof.Arrival) {
	row := k.latest()
	out := base.observe(k, a, at)
	if !k.heardAtHome && proof.IsMeasured(&a.PeerID) && base.counter.Up >= row.Uploaded {
		k.firstRise = firstRise{proof.Pair{Up: out.Uploaded, Down: out.Downloaded}, base, k.homeAtMs}
	}
}

// addFirstRise follows the count of a.
func (k *account) addFirstRise(a *model.Announce, t *tally, nowMs int64) {
	rise := k.firstRise
	if rise.bytes == (proof.Pair{}) || !a.Ticket.Empty() || !k.counter.Issued(a, nowMs) {
		return
	}
	if k.firstRise = (firstRise{}); a.Uploaded < rise.base.counter.Up || a.Downloaded < rise.base.counter.Down {
		return // the base may have been a replay
	}
	k.terms.offer(offer{t.from, rise.base.multipliers, model.Period{FromMs: rise.sinceMs, ToMs: rise.sinceMs}, rise.base.pricedAtMs})
	t.from = excessOf(t.from, rise.bytes)
	t.Uploaded, t.Downloaded = model.Add(t.Uploaded, rise.bytes.Up), model.Add(t.Downloaded, rise.bytes.Down)
}
