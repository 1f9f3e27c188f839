package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An imported client that is first heard at a new address begins from a base of its own, since that may be a replay or a second
// machine. But a replay echoes no tracker id of ours, and no two machines share a peer id that is drawn at each launch.
// So such a client's echo shows that the row was its own, and its rise from the row to that base then counts.
// The same holds at a row without an address, for a relaunch soon after a move, and for a client that was forgotten.

// firstRise is such a rise, which ends at base and has the terms of that request.
type firstRise struct {
	bytes proof.Pair
	base  awayRequest
	// sinceMs is when it may have begun.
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
		k.firstRise = riseTo(base, proof.Pair{Up: out.Uploaded, Down: out.Downloaded}, k.homeAtMs)
	}
}

// riseTo returns the zero value if there are no bytes, since an account's encoding then has no room for the rest.
func riseTo(base awayRequest, bytes proof.Pair, sinceMs int64) firstRise {
	if bytes == (proof.Pair{}) {
		return firstRise{}
	}
	return firstRise{bytes, base, sinceMs}
}

// deferRise keeps the bytes up to a, which have moved since a time.
func (s *Shard) deferRise(k *account, a *model.Announce, bytes proof.Pair, sinceMs int64) {
	s.spentTokens.takeOutOf(a)
	k.firstRise = riseTo(awayRequestOf(a, dateOf(s.clock.NowMs, &s.policy)), bytes, sinceMs)
}

// rebaseHiddenRow makes a the base of a row without an address, whose account is k.
// A measured client may never be heard again, so it is spared that where no redirect could prove a at once.
func (s *Shard) rebaseHiddenRow(k *account, a *model.Announce) {
	h, said := &k.heritage, proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	if proof.IsMeasured(&a.PeerID) {
		if !proof.MayRedirect(a, &s.policy) || !s.policy.Follows(model.HiddenRowsAwaitProof) || said.Up < h.Counter.Up {
			return
		}
		s.deferRise(k, a, excessOf(said, h.Counter), k.homeAtMs)
	}
	h.raiseTo(&heritage{Heritage: proof.Heritage{Paid: said, Counter: said, Left: h.Left}})
}

// addFirstRise follows the count of a. hidden says that a is the first request at a row without an address.
func (s *Shard) addFirstRise(k *account, a *model.Announce, t *tally, hidden bool) {
	rise := k.firstRise
	if rise.bytes == (proof.Pair{}) {
		return
	}
	byTicket := s.policy.Follows(model.HiddenRowsAwaitProof)
	if !a.Ticket.Empty() && !byTicket || !k.counter.Issued(a, s.clock.NowMs) {
		t.Ask = t.Ask || byTicket && hidden && t.MayAsk && !t.Receipt.Empty()
		return
	}
	if k.firstRise = (firstRise{}); a.Uploaded < rise.base.counter.Up || a.Downloaded < rise.base.counter.Down {
		return // the base may have been a replay
	}
	k.terms.offer(offer{t.from, rise.base.multipliers, model.Period{FromMs: rise.sinceMs, ToMs: rise.sinceMs}, rise.base.pricedAtMs})
	t.from = excessOf(t.from, rise.bytes)
	t.Uploaded, t.Downloaded = model.Add(t.Uploaded, rise.bytes.Up), model.Add(t.Downloaded, rise.bytes.Down)
}
