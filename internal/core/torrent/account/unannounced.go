package account

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// CountAway counts and prices the request that waits in k, as one from home. It also returns what that request lacked.
func (s *Teller) CountAway(k *Account, home *model.Announce) (b Bill, left int64, moved bool) {
	w, at := k.away, proof.Arrival{NowMs: s.Clock.NowMs, Policy: &s.Policy, Scratch: &s.counting}
	if k.rebasesAway(&s.Policy) {
		k.rebase(k.firstAway, home, at)
	}
	from := k.Paid()
	out := w.observe(k, home, at)
	b = s.billUncounted(k, from, w.multipliers)
	for i, item := range b.Items() {
		b.items[i] = item.since(cmp.Or(item.PricedAtMs, w.pricedAtMs))
	}
	k.firstAway, k.away = awayRequest{}, awayRequest{}
	return b, w.left, out.Uploaded|out.Downloaded != 0
}

// billUncounted prices bytes that have counted with no announce. They lie between from and k's count, and those without an offer get terms.
func (s *Teller) billUncounted(k *Account, from proof.Pair, terms multipliers) (b Bill) {
	to, waits := k.Paid(), s.Policy.Follows(model.WaitsEnd)
	if waits {
		from = SumOf(from, k.Elsewhere.take(ExcessOf(to, from)))
	}
	// No announce says whether the site has rules to repeat, so a download across a restore always waits for that answer.
	k.Terms.bill(&b, from, to, terms, waits)
	return b
}

// PriceLapse prices what k has counted since it stood at from, when a wait has ended.
func (s *Teller) PriceLapse(k *Account, from proof.Pair) Bill {
	return s.billUncounted(k, from, k.Terms.offers[k.Terms.OfferCount-1].multipliers)
}
