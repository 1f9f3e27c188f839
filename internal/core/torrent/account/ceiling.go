package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A request that repeats one of an earlier run passes for a copy, although the present run may have come as far. Its bytes then count
// with the next request. Either of the two may be the first to report them, so they get the lower of both multipliers.

// ceiling is the bytes that such a request has added to its client's word, and its multipliers.
type ceiling struct {
	bytes proof.Pair
	multipliers
}

func (l *ceiling) code(c *codec.Coder) {
	codePair(c, &l.bytes, proof.Pair{})
	codec.Uint(c, &l.UpPercent)
	codec.Uint(c, &l.DownPercent)
}

// followCeiling notes a request that passes for a copy, or makes an offer of the bytes of the last such one. own reaches as far as a proves.
func (k *Account) followCeiling(a *model.Announce, t *Tally, own offer) {
	terms, priced := &k.Terms, k.Terms.pricedThrough(t)
	last := k.word
	if last.atMs == 0 {
		last = wordOf(&t.Before, 0)
	}
	proven, earlier := ExcessOf(own.through, priced), terms.ceiling
	switch said := (proof.Pair{Up: a.Uploaded, Down: a.Downloaded}); {
	case proven != proof.Pair{}:
		terms.ceiling = ceiling{}
		lower := multipliers{lowerOf(own.UpPercent, earlier.UpPercent), lowerOf(own.DownPercent, earlier.DownPercent), earlier.Revision}
		if earlier.bytes != (proof.Pair{}) && (lower.UpPercent != own.UpPercent || lower.DownPercent != own.DownPercent) {
			terms.offer(offer{SumOf(priced, ExcessOf(proven, ExcessOf(proven, earlier.bytes))), lower, own.span, own.pricedAtMs})
		}
	case t.Tense == present && !t.Copy, last.stopped:
		terms.ceiling = ceiling{}
	case t.Copy && !t.Overtaken && !t.Foreign && !t.Returned && last.mayLeadTo(&word{counter: said, left: a.Left}):
		if bytes := ExcessOf(said, last.counter); bytes != (proof.Pair{}) {
			terms.ceiling = ceiling{bytes, own.multipliers}
		}
	}
}
