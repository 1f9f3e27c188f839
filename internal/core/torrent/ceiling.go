package torrent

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
	codec.Uint(c, &l.up)
	codec.Uint(c, &l.down)
}

// followCeiling notes a request that passes for a copy, or makes an offer of the bytes of the last such one. own reaches as far as a proves.
func (k *account) followCeiling(a *model.Announce, t *tally, own offer) {
	terms, priced := &k.terms, k.terms.pricedThrough(t)
	last := k.word
	if last.atMs == 0 {
		last = wordOf(&t.before, 0)
	}
	proven, earlier := excessOf(own.through, priced), terms.ceiling
	switch said := (proof.Pair{Up: a.Uploaded, Down: a.Downloaded}); {
	case proven != proof.Pair{}:
		terms.ceiling = ceiling{}
		lower := multipliers{lowerOf(own.up, earlier.up), lowerOf(own.down, earlier.down), earlier.revision}
		if earlier.bytes != (proof.Pair{}) && (lower.up != own.up || lower.down != own.down) {
			terms.offer(offer{sumOf(priced, excessOf(proven, excessOf(proven, earlier.bytes))), lower, own.span, own.pricedAtMs})
		}
	case t.tense == present && !t.Copy, last.stopped:
		terms.ceiling = ceiling{}
	case t.Copy && !t.Overtaken && !t.Foreign && !t.Returned && last.mayLeadTo(&word{counter: said, left: a.Left}):
		if bytes := excessOf(said, last.counter); bytes != (proof.Pair{}) {
			terms.ceiling = ceiling{bytes, own.multipliers}
		}
	}
}
