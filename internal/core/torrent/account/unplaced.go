package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A request can report bytes that have no place in the count yet, since it may as well be a late one. Their amount is kept
// with its terms. When a later request proves more than it has itself added to the client's counter, the rest is those bytes.

// unplaced holds such reports, oldest first. The through of each is an amount, and no position.
type unplaced struct {
	reports [offersMax]offer
	count   int
	// last is the counter of the last request, and stopped says that this ended a run.
	last    proof.Pair
	stopped bool
}

func (u *unplaced) code(c *codec.Coder) {
	u.count = codeOffers(c, &u.reports, u.count)
	codePair(c, &u.last, proof.Pair{})
	codec.Bool(c, &u.stopped)
}

// ExcessOf returns by how much a is above b, in each direction.
func ExcessOf(a, b proof.Pair) proof.Pair {
	return proof.Pair{Up: max(0, a.Up-b.Up), Down: max(0, a.Down-b.Down)}
}

// pricedThrough returns where the bytes end that were counted before t, or have an offer.
func (k *KeptTerms) pricedThrough(t *Tally) proof.Pair {
	if k.OfferCount == 0 {
		return t.from
	}
	return SumOf(t.from, ExcessOf(k.offers[k.OfferCount-1].through, t.from))
}

// place turns the reports that a has proven into offers, and keeps what it reports in vain. own reaches as far as a proves.
func (k *KeptTerms) place(a *model.Announce, t *Tally, own offer) {
	u, priced := &k.unplaced, k.pricedThrough(t)
	proven := ExcessOf(own.through, priced)
	var told proof.Pair
	switch {
	case t.Returned, t.Copy && t.Tense != present:
	case proven != proof.Pair{}, !t.Copy && !t.Overtaken && !t.Foreign:
		told = u.hear(a, &t.Before)
	}
	var taken [offersMax]proof.Pair
	for i, earlier := u.count-1, ExcessOf(proven, told); i >= 0; i-- {
		rest := ExcessOf(earlier, u.reports[i].through)
		taken[i], earlier = ExcessOf(earlier, rest), rest
	}
	reports := u.reports[:u.count]
	u.count = 0
	for i, report := range reports {
		if priced = SumOf(priced, taken[i]); taken[i] != (proof.Pair{}) {
			k.offer(offer{priced, report.multipliers, report.span, report.pricedAtMs})
		}
		report.through = ExcessOf(report.through, taken[i])
		u.add(report)
	}
	own.through = ExcessOf(told, proven)
	u.add(own)
}

// hear returns the most that a can be the first to report.
func (u *unplaced) hear(a *model.Announce, latest *proof.Reading) proof.Pair {
	if u.count == 0 {
		u.last, u.stopped = proof.Pair{Up: latest.Uploaded, Down: latest.Downloaded}, latest.Stopped
	}
	last, ended := u.last, u.stopped
	u.last, u.stopped = proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, a.Event == model.EventStopped
	if ended && u.last != last || sequence.Fell(a.Uploaded, a.Downloaded, last.Up, last.Down) {
		return u.last
	}
	return ExcessOf(u.last, last)
}

func (u *unplaced) add(report offer) {
	switch n := u.count; {
	case report.through == proof.Pair{}:
	case n > 0 && u.reports[n-1].multipliers == report.multipliers:
		u.reports[n-1] = offer{SumOf(u.reports[n-1].through, report.through), report.multipliers, report.span, report.pricedAtMs}
	case n == offersMax && u.reports[n-1].isRenamedBy(&report.multipliers):
		report.through = SumOf(u.reports[n-1].through, report.through)
		u.reports[n-1] = report
	case n == offersMax:
		dropped := firstRenamed(u.reports[:])
		if dropped >= 0 {
			u.reports[dropped+1].through = SumOf(u.reports[dropped].through, u.reports[dropped+1].through)
		}
		dropped = max(0, dropped)
		u.reports[dropped+copy(u.reports[dropped:], u.reports[dropped+1:])] = report
	default:
		u.reports[n], u.count = report, n+1
	}
}

// expire forgets the reports from before a time. Most are of requests that were in fact late.
func (u *unplaced) expire(beforeMs int64) {
	for u.count > 0 && u.reports[0].span.ToMs < beforeMs {
		u.count = copy(u.reports[:], u.reports[1:u.count])
	}
}
