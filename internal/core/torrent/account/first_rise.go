package account

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An imported client that is first heard at a new address begins from a base of its own, since that may be a replay or a second
// machine. But a replay echoes no tracker id of ours, and no two machines share a peer id that is drawn at each launch.
// So such a client's echo shows that the row was its own, and its rise from the row to that base then counts.
// The same holds at a row without an address, for a relaunch soon after a move, and for a client that was forgotten.

// FirstRise is such a rise, which ends at base and has the terms of that request.
type FirstRise struct {
	bytes proof.Pair
	base  awayRequest
	// sinceMs is when it may have begun.
	sinceMs int64
}

func (r *FirstRise) code(c *codec.Coder) {
	codePair(c, &r.bytes, proof.Pair{})
	r.base.code(c)
	codec.Int(c, &r.sinceMs)
}

// rebase has k's counter take a request from a's sender without paying it.
func (k *Account) rebase(base awayRequest, a *model.Announce, at proof.Arrival) {
	row := k.Latest()
	out := base.observe(k, a, at)
	if !k.heardAtHome && proof.IsMeasured(&a.PeerID) && base.counter.Up >= row.Uploaded {
		k.FirstRise = riseTo(base, proof.Pair{Up: out.Uploaded, Down: out.Downloaded}, k.HomeAtMs)
	}
}

// riseTo returns the zero value if there are no bytes, since an account's encoding then has no room for the rest.
func riseTo(base awayRequest, bytes proof.Pair, sinceMs int64) FirstRise {
	if bytes == (proof.Pair{}) {
		return FirstRise{}
	}
	return FirstRise{bytes, base, sinceMs}
}

// DeferRise keeps the bytes up to a, which have moved since a time.
func (s *Teller) DeferRise(k *Account, a *model.Announce, bytes proof.Pair, sinceMs int64) {
	s.SpentTokens.TakeOutOf(a)
	k.FirstRise = riseTo(awayRequestOf(a, dateOf(s.Clock.NowMs, &s.Policy)), bytes, sinceMs)
}

// RebaseHiddenRow makes a the base of a row without an address, whose account is k.
// A measured client may never be heard again, so it is spared that where no redirect could prove a at once.
func (s *Teller) RebaseHiddenRow(k *Account, a *model.Announce) {
	h, said := &k.Heritage, proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	if proof.IsMeasured(&a.PeerID) {
		if !proof.MayRedirect(a, &s.Policy) || !s.Policy.Follows(model.HiddenRowsAwaitProof) || said.Up < h.Counter.Up {
			return
		}
		s.DeferRise(k, a, ExcessOf(said, h.Counter), k.HomeAtMs)
	}
	h.RaiseTo(&Heritage{Heritage: proof.Heritage{Paid: said, Counter: said, Left: h.Left}})
}

// addFirstRise follows the count of a. hidden says that a is the first request at a row without an address.
func (s *Teller) addFirstRise(k *Account, a *model.Announce, t *Tally, hidden bool) {
	rise := k.FirstRise
	if rise.bytes == (proof.Pair{}) {
		return
	}
	byTicket := s.Policy.Follows(model.HiddenRowsAwaitProof)
	if !a.Ticket.Empty() && !byTicket || !k.Counter.Issued(a, s.Clock.NowMs) {
		t.Ask = t.Ask || byTicket && hidden && t.MayAsk && !t.Receipt.Empty()
		return
	}
	if k.FirstRise = (FirstRise{}); a.Uploaded < rise.base.counter.Up || a.Downloaded < rise.base.counter.Down {
		return // the base may have been a replay
	}
	k.Terms.offer(offer{t.from, rise.base.multipliers, model.Period{FromMs: rise.sinceMs, ToMs: rise.sinceMs}, rise.base.pricedAtMs})
	t.from = ExcessOf(t.from, rise.bytes)
	t.Uploaded, t.Downloaded = model.Add(t.Uploaded, rise.bytes.Up), model.Add(t.Downloaded, rise.bytes.Down)
}

// AnswersReturn reports whether a brings back the reply to the request that noteReturn has kept.
func (k *Account) AnswersReturn(a *model.Announce) bool {
	_, answered := proof.Peek(new(cmp.Or(a.Ticket, a.Echo)))
	return answered == k.FirstRise.base.counter
}
