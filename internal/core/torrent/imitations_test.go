package torrent_test

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An imitation is a delay or loss after which a peer's requests are those of an undisturbed
// client that moved more. That client's total must be exact, so no rule can keep this one's from
// being too high. TestImitationsCannotBeToldApart has a pair for each kind. This file finds them
// from the truth about each request, and shares no code with the counter.
type imitation string

const (
	// The first request under a key is a start, and it crosses another request of its peer id.
	// It imitates a restart under a new key.
	crossedKey imitation = "a new key's start out of order"
	// A client has not yet shown that it keeps a total when it resumes. The resume is lost or out
	// of order, and a copy of its first start takes its place. It imitates a client that resets.
	replacedResume imitation = "an old start in place of a resume"
	// Transmission's stopped overtakes the start of the run that it ends. It imitates a recheck
	// if it is under that run's id, and a short run if it is under the next.
	earlyStopped imitation = "a stopped ahead of its run"
)

// allowance is how much too high a history may count, by kind: the bytes of each imitated run, once.
type allowance map[imitation]totals

func (a allowance) add(kind imitation, bytes totals) {
	if bytes != (totals{}) {
		a[kind] = a[kind].plus(bytes)
	}
}

func (a allowance) sum() (sum totals) {
	for _, bytes := range a {
		sum = sum.plus(bytes)
	}
	return sum
}

func (r *request) moved() totals { return totals{uploaded: r.up, downloaded: r.down} }

func (r *request) startsAtZero() bool {
	return r.Event != model.EventNone && r.Event != model.EventCompleted && r.Uploaded == 0 && r.Downloaded == 0
}

// allowanceOf returns what the imitations among the requests allow, which is nothing if they are in order.
func (h habits) allowanceOf(arrived []request) allowance {
	allowed, runs, byID := allowance{}, reportedByRun(arrived), map[model.PeerID][]request{}
	heard := map[int]bool{}
	for i := range arrived {
		arrived[i].again, heard[arrived[i].serial] = heard[arrived[i].serial], true
		byID[arrived[i].PeerID] = append(byID[arrived[i].PeerID], arrived[i])
	}
	for _, requests := range byID {
		allowed.findCrossedKeys(requests, runs)
		if h.keepsTotals {
			allowed.findReplacedResumes(requests)
		}
		if h.reportsDisk && !h.numbers && h.prefix == "" {
			allowed.findReplacedDiskResumes(requests)
		}
	}
	if h.stopsUnderNewID {
		allowed.findEarlyStoppeds(arrived, runs)
	}
	return allowed
}

func (a allowance) findCrossedKeys(requests []request, runs map[int]totals) {
	openers := map[uint64]*request{} // nil for a key whose first request was no start
	newest := &requests[0]
	for i := range requests {
		r := &requests[i]
		opener, known := openers[r.Key]
		switch {
		case r.again:
		case !known && i > 0 && r.startsAtZero():
			openers[r.Key] = r
			if r.serial < newest.serial && r.atMs > r.sentAtMs {
				a.add(crossedKey, runs[newest.run])
				if r.run != newest.run {
					a.add(crossedKey, runs[r.run])
				}
			}
		case !known:
			openers[r.Key] = nil
		case opener != nil && r.run < opener.run && r.moved() != (totals{}):
			a.add(crossedKey, runs[r.run])
			openers[r.Key] = nil
		}
		if r.serial > newest.serial {
			newest = r
		}
	}
}

func (a allowance) findReplacedResumes(requests []request) {
	var stopped *request
	var highest totals
	resumed := map[totals]bool{}
	var started bool // a start has come since the last rise
	for i := range requests {
		r := &requests[i]
		switch {
		case r.startsAtZero():
			started = true
		case r.again:
		case stopped != nil && r.Event == model.EventStarted && r.moved() == highest && !resumed[highest]:
			return // the client has shown its habit
		case stopped != nil && started && (r.moved() != highest || r.Event == model.EventNone):
			a.add(replacedResume, highest)
			stopped = nil
		case started && r.Event == model.EventStopped && highest.exceeds(r.moved()):
			a.add(replacedResume, r.moved())
		case r.Event != model.EventStopped && r.moved().exceeds(highest):
			started = false
		}
		if !r.again && r.Event == model.EventStopped {
			stopped = r
		}
		highest, resumed[r.moved()] = highest.higher(r.moved()), resumed[r.moved()] || r.Event == model.EventStarted
	}
}

func (a allowance) findReplacedDiskResumes(requests []request) {
	var started bool // a start with an empty disk has come after a download
	var onDisk int64
	run, excused := requests[0].run, requests[0].run
	for i := range requests {
		r := &requests[i]
		switch {
		case r.startsAtZero():
			started = started || onDisk > 0
		case r.again:
		case r.run > run && r.Event == model.EventStarted && r.Downloaded == onDisk:
			return // the client has shown its habit
		case r.run > excused && started:
			a.add(replacedResume, totals{downloaded: onDisk})
			excused = r.run
		}
		run, onDisk = max(run, r.run), max(onDisk, r.Downloaded)
	}
}

func (a allowance) findEarlyStoppeds(arrived []request, runs map[int]totals) {
	begun := map[int]bool{}
	for i := range arrived {
		r := &arrived[i]
		if r.Event == model.EventStopped && !begun[r.run] {
			a.add(earlyStopped, runs[r.run])
		}
		begun[r.run] = true
	}
}
