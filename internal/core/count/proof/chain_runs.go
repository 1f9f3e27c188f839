package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// chainRuns is the runs of a Chain's record. A client that has been paused keeps them for good, and so does an unmeasured one.
// They take the usual announce as they take any other. The short path is for when they then prove no more than its tracker id does.
type chainRuns struct {
	runs
	// stored says that the record has any, and full that its hearing has forgotten requests.
	stored, full bool
	// request has only the fields that runs read, and none of them ever differs from zero but those that follow sets.
	request request
}

// follow is Record.sight and all that uses its result, for an announce that c has otherwise counted. It reports whether they add nothing.
func (s *chainRuns) follow(c *Chain, a *model.Announce, h habit, policy *model.Policy) bool {
	if !s.stored {
		if h != unmeasured {
			return true
		}
		s.runs = runs{}
	}
	showsResets, l := policy.Follows(model.ShownResets), &c.links[0]
	paused := showsResets && !forgetsIDs(&a.PeerID) && slices.ContainsFunc(s.known(), func(p run) bool { return p.stopped })
	if h == tiered || h == plain && !paused || !c.zero.covers(s.ended()) {
		return false
	}
	q := &s.request
	q.atMs, q.counter, q.left, q.endpoint, q.url, q.habit = l.atMs, c.After.counter(), l.left, c.home, c.url, h
	q.echoed, q.echo.atMs, q.echo.counter = true, l.echoMs, c.Before.counter()
	q.settledMs, q.showsResets = c.nowMs-c.waitMs, showsResets
	s.noteKey(a, q, true)
	now, then, helps := s.sum(sighting{request: q, readAfterMs: l.echoMs, novel: !s.full, keyed: s.keys.holds(a)}, true, true)
	return !helps && l.total.covers(now.higher(then)) && s.empty() != s.stored
}

// ended returns at least what totalAt can add to a counter.
func (s *runs) ended() Pair {
	all := s.past.Pair
	for i := range s.known() {
		if p := &s.recent[i]; p.stopped {
			all = all.plus(p.counter)
		}
	}
	return all
}
