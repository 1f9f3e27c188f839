package account

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The counter lets an old request promise bytes, in case it is the client's present one. That costs the count nothing, since
// only a reply that is read keeps the promise. But its terms would stay behind, and price the next request's bytes.

// atOnceMs is the shortest interval, within which no client sends a regular announce.
const atOnceMs = 1000

// isOldCopy reports whether a has added nothing to the count, and is not to be taken for the first report of bytes that count later.
// If its client follows its redirect, that request brings the terms.
func (s *Teller) isOldCopy(k *Account, a *model.Announce, t *Tally) bool {
	switch {
	case !t.Copy && !t.Overtaken, t.Moved(), t.Returned, t.lastWord.atMs == 0, !s.Policy.Follows(model.CopiesSetNoPrice):
		return false
	case k.Terms.OfferCount == 0 && k.Counter.Waiting() != (proof.Pair{}):
		return false // a tick counts those bytes by their offer
	case t.Overtaken:
		return true
	}
	last, said := &t.lastWord, proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	if said == (proof.Pair{}) || said == last.counter && a.Left == last.left {
		return false // it reports no bytes of its own
	}
	fetched, soonMs := said.Down, int64(atOnceMs)
	if fetched >= last.counter.Down {
		fetched -= last.counter.Down
	}
	if a.Event != model.EventNone {
		soonMs = max(soonMs, s.Policy.GraceMs())
	}
	fitsLeft := last.left-a.Left >= fetched-fetched/wasteOneIn && (a.Event != model.EventCompleted || last.left > 0)
	return !fitsLeft || s.Clock.NowMs-last.atMs < soonMs || t.Ask && !t.Challenged
}
