package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file decides which of a series' runs can have sent a reading.

// belief is how far a reading is taken to be of the current run.
type belief uint8

const (
	doubted belief = iota // it is left out
	noted                 // it counts only with a later one
	waiting               // it counts unless the next reading is lower
	likely                // it counts, since it has come just when that run's next was due
	certain               // no earlier run can have sent it
)

// turnsTo reports whether the series takes Transmission's request v. Each of its URLs may have a counter of its own, so
// one is followed at a time. Another takes over by a new start from zero, or as the backup of one that has fallen silent.
func (s *series) turnsTo(v *report) bool {
	cur, before := s.current(), s.previous()
	added := before != nil && !before.stopped && before.url != cur.url
	switch {
	case v.tier == cur.url:
		if v.counter == s.aside && !s.aside.none() {
			v.novel, s.aside = true, Pair{}
		}
	case added && v.tier == before.url && cur.counted.none():
		s.count--
	case v.event == model.EventStarted && v.counter.none():
		return (v.novel || cur.url == v.tier+1) && !cur.counter.none()
	case v.runs() && !added && !s.tiers && v.atMs-s.pace.lastMs > s.pace.intervalMs/2 && v.counter.covers(cur.counter):
		cur.url = v.tier
	default:
		if s.tiers = s.tiers || v.stopped || added; v.novel && !v.counter.none() {
			s.aside = v.counter
		}
		return false
	}
	return true
}

// showsReset reports whether the start of the current run is believed, although v has no less than the run before.
func (s *series) showsReset(v *report) bool {
	cur, before := s.current(), s.previous()
	switch {
	case s.isParted():
		return true
	case !before.stopped:
		return v.habit == tiered && cur.url != before.url
	case s.resets, v.habit != unmeasured:
		return true
	}
	// A client that keeps its totals sends the same if its first start is copied and its second is late.
	return !s.carried && (!v.redirects || !s.pace.sawLate(v.atMs))
}

// isParted reports whether the start of the current run cannot be that of the run before.
func (s *series) isParted() bool {
	cur, before := s.current(), s.previous()
	return before != nil && (cur.renamed && !s.mixed || before.fetchedFor(cur))
}

// fetchedFor reports whether next began with most of what p has downloaded.
func (p *heardRun) fetchedFor(next *heardRun) bool {
	return p.counter.Down > 0 && next.wanted < p.wanted-p.counter.Down/2
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// ownerOf returns the earlier run that v's key or left shows it to be of, or nil.
func (s *series) ownerOf(v *report) (owner *heardRun) {
	cur := s.current()
	for i := range s.count - 1 {
		p := &s.recent[i]
		byKey := cur.renamed && !s.mixed && p.has(v.key) && !cur.has(v.key)
		byLeft := p.fetchedFor(cur) && v.left >= cur.left && distance(v.wanted(), p.wanted) < p.counter.Down/4
		if (byKey || byLeft) && (owner == nil || p.counter.covers(owner.counter)) {
			owner = p
		}
	}
	return owner
}

func (s *series) beliefIn(v *report) belief {
	cur, before := s.current(), s.previous()
	shared, first := s.isShared(v), before != nil && cur.counted.none()
	switch {
	case first && (before.stopped || v.stopped && s.carried) && !s.showsReset(v):
		return doubted
	case !shared && first && s.mayKeep(v):
		return waiting
	case !shared:
		return certain
	case !v.novel, cur.stopped:
		return doubted
	case first && !before.stopped && !cur.fresh && !s.showsReset(v) && s.pace.missesAny(v.atMs):
		return doubted // only a start that may be a copy shows this run
	case (s.pace.lacks(v) || (v.overdue || v.stopped) && s.mayEndEarlierRun(v)) && (!cur.renamed || s.mixed || !cur.has(v.key)):
		return doubted
	case v.afterSilence, v.unanswered && v.runs() && !s.isParted() && before != nil && s.pace.isSoonAfter(before.atMs, v.atMs):
		return noted
	case first && v.habit == tiered && cur.url != before.url && v.atMs-before.atMs < 2*s.pace.intervalMs:
		return waiting // for the URL before to go on
	case v.due && (!v.overdue || !first), first && before.stopped && !v.stopped && !s.pace.isSoonAfter(before.atMs, v.atMs-v.heldMs) && !s.mayEndEarlierRun(v):
		return likely
	case first && !before.stopped && !s.showsReset(v) && s.pace.isSoonAfter(before.atMs, v.atMs):
		return doubted // a copy and a straggler would come so
	}
	return waiting
}

// isShared reports whether an earlier run can have sent v.
func (s *series) isShared(v *report) bool {
	for i := range s.count - 1 {
		if s.mayHaveSent(&s.recent[i], v) {
			return true
		}
	}
	return s.oldest.atMs != 0 && s.mayHaveSent(&s.oldest, v)
}

// mayEndEarlierRun reports whether v goes on from a run whose stopped has not come.
func (s *series) mayEndEarlierRun(v *report) bool {
	return slices.ContainsFunc(s.recent[:s.count-1], func(p heardRun) bool {
		return !p.stopped && !v.counter.below(p.counter) && s.mayHaveSent(&p, v)
	})
}

// mayKeep reports whether only a start whose redirect was not followed says that v's client resets.
func (s *series) mayKeep(v *report) bool {
	return v.habit == unmeasured && v.unanswered && !s.resets && !s.hasFallen(v) && !s.isParted()
}

// hasFallen reports whether v or the current run has less than the run before.
func (s *series) hasFallen(v *report) bool {
	cur, before := s.current(), s.previous()
	return v.counter.below(before.counter) || !cur.counter.none() && cur.counter.below(before.counter)
}

// mayHaveSent reports whether v can be a late request of p, which is before the current run.
func (s *series) mayHaveSent(p *heardRun, v *report) bool {
	cur := s.current()
	lower := v.counter.below(p.counter)
	switch {
	case s.isUnderLaterKey(p, v):
		return false
	case !v.novel:
		return true
	case p.fetchedFor(cur) && distance(v.wanted(), cur.wanted) < distance(v.wanted(), p.wanted):
		return false
	case lower && v.left < p.left, s.pace.isLongAfter(p.atMs, v.atMs):
		return false
	case !p.stopped:
		return !v.stopped || v.keeps || v.counter.Up >= p.floor
	case v.stopped:
		// A stopped that fails is sent again, with what has moved since. A client that has started again at that URL has given it up.
		return v.counter.Up >= p.floor && v.tier != p.url && (v.habit == tiered || s.pace.isSoonAfter(p.atMs, v.atMs))
	}
	return v.completed || v.counter.Up <= p.counter.Up && v.left >= p.left
}

// isUnderLaterKey reports whether v's key shows that it is not of p. Some clients replace a key for its age in mid-run,
// and Transmission sends the stopped of a recheck under its next peer id.
func (s *series) isUnderLaterKey(p *heardRun, v *report) bool {
	cur := s.current()
	if s.mixed || !cur.isOwnKey(v) || p.has(v.key) {
		return false
	}
	if p != s.previous() || p.stopped && v.drawsIDs {
		return s.keyed
	}
	renewed := cur.beganMs-p.beganMs > patienceMs && !p.stopped && !v.counter.below(p.counter) && (cur.sure.none() || v.stopped)
	if v.drawsIDs {
		renewed = v.stopped || v.completed
	}
	return s.keyed && !renewed
}

// endsFurtherRun reports whether the stopped v can be of no run that the series knows, apart from the current one.
func (s *series) endsFurtherRun(v *report) bool {
	fits := func(p *heardRun) bool {
		return p.atMs != 0 && v.counter.Up >= p.floor && (!p.stopped || p.url != v.tier || v.habit == tiered)
	}
	for i := range s.count - 1 {
		if fits(&s.recent[i]) {
			return false
		}
	}
	return v.novel && !fits(&s.oldest)
}
