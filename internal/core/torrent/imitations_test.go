package torrent_test

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"testing"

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
type allowance map[imitation]imitated

// imitated is the bytes of one kind, and the arrival that made the first of its imitations.
type imitated struct {
	totals
	culprit request
}

func (a allowance) add(kind imitation, bytes totals, culprit *request) {
	if bytes != (totals{}) {
		sum, known := a[kind]
		if !known {
			sum.culprit = *culprit
		}
		a[kind] = imitated{sum.plus(bytes), sum.culprit}
	}
}

// withoutImitations returns the requests less each arrival that makes one. What is left gets no allowance,
// so a fault elsewhere in the history cannot hide behind one.
func (h habits) withoutImitations(arrived []request) []request {
	arrived = slices.Clone(arrived)
	for allowed := h.allowanceOf(arrived); len(allowed) > 0; allowed = h.allowanceOf(arrived) {
		culprit := allowed[slices.Min(slices.Collect(maps.Keys(allowed)))].culprit
		arrived = slices.DeleteFunc(arrived, func(q request) bool { return q.serial == culprit.serial && q.atMs >= culprit.atMs })
	}
	return arrived
}

func (a allowance) sum() (sum totals) {
	for _, bytes := range a {
		sum = sum.plus(bytes.totals)
	}
	return sum
}

func (r *request) moved() totals { return totals{uploaded: r.up, downloaded: r.down} }

func (r *request) startsAtZero() bool {
	return r.Event != model.EventNone && r.Event != model.EventCompleted && r.Uploaded == 0 && r.Downloaded == 0
}

// allowanceOf returns what the imitations among the requests allow, which is nothing if they are numbered.
func (h habits) allowanceOf(arrived []request) allowance {
	if h.numbers {
		return nil
	}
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
		if h.reportsDisk && h.prefix == "" {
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
				a.add(crossedKey, runs[newest.run], r)
				if r.run != newest.run {
					a.add(crossedKey, runs[r.run], r)
				}
			}
		case !known:
			openers[r.Key] = nil
		case opener != nil && r.run < opener.run && r.moved() != (totals{}):
			a.add(crossedKey, runs[r.run], r)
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
	var start *request // one that has come since the last rise
	for i := range requests {
		r := &requests[i]
		switch {
		case r.startsAtZero():
			start = r
		case r.again:
		case stopped != nil && r.Event == model.EventStarted && r.moved() == highest && !resumed[highest]:
			return // the client has shown its habit
		case stopped != nil && start != nil && (r.moved() != highest || r.Event == model.EventNone):
			a.add(replacedResume, highest, start)
			stopped = nil
		case start != nil && r.Event == model.EventStopped && highest.exceeds(r.moved()):
			a.add(replacedResume, r.moved(), start)
		case r.Event != model.EventStopped && r.moved().exceeds(highest):
			start, stopped = nil, nil
		}
		if !r.again && r.Event == model.EventStopped {
			stopped = r
		}
		highest, resumed[r.moved()] = highest.higher(r.moved()), resumed[r.moved()] || r.Event == model.EventStarted
	}
}

func (a allowance) findReplacedDiskResumes(requests []request) {
	var start *request // one with an empty disk that has come after a download
	var onDisk int64
	run, excused := requests[0].run, requests[0].run
	for i := range requests {
		r := &requests[i]
		switch {
		case r.startsAtZero() && onDisk > 0:
			start = r
		case r.startsAtZero(), r.again:
		case r.run > run && r.Event == model.EventStarted && r.Downloaded == onDisk:
			return // the client has shown its habit
		case r.run > excused && start != nil:
			a.add(replacedResume, totals{downloaded: onDisk}, start)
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
			a.add(earlyStopped, runs[r.run], r)
		}
		begun[r.run] = true
	}
}

// step is one request of a pair of histories that arrive alike.
type step struct {
	atSec    int64
	id, key  byte
	event    model.Event
	up, down int64
	// run is its run if nothing was lost or delayed. Otherwise it belongs to trueRun and was
	// sent at sentSec, and kept is the part of down that earlier runs downloaded.
	run, trueRun int
	sentSec      int64
	kept         int64
}

func (s step) requests(prefix string) (undisturbed, disturbed request) {
	undisturbed = request{atMs: 1000 * s.atSec, run: s.run, up: s.up, down: s.down, Announce: model.Announce{
		Member: 1, InfoHash: hashOf(1), Key: uint64(s.key), Addr: netip.MustParseAddrPort("198.50.0.1:6881"),
		Event: s.event, Uploaded: s.up, Downloaded: s.down, Left: terms.Size - s.down, Terms: terms,
	}}
	copy(undisturbed.PeerID[:], cmp.Or(prefix, "-XX1000-"))
	undisturbed.PeerID[19] = s.id
	disturbed = undisturbed
	disturbed.run, disturbed.down, disturbed.sentAtMs, disturbed.serial = s.trueRun, s.down-s.kept, 1000*s.sentSec, int(s.sentSec)
	return undisturbed, disturbed
}

func TestImitationsCannotBeToldApart(t *testing.T) {
	const none, started, stopped = model.EventNone, model.EventStarted, model.EventStopped
	transmission := habits{prefix: "-TR3000-", stopsUnderNewID: true}
	for name, pair := range map[string]struct {
		kind imitation
		habits
		steps []step
	}{
		"a second URL's start is late": {crossedKey, habits{}, []step{
			{0, 1, 1, started, 0, 0, 1, 1, 0, 0},
			{20, 1, 1, none, 50, 0, 1, 1, 20, 0},
			{30, 1, 3, started, 0, 0, 2, 1, 1, 0},
			{40, 1, 3, none, 80, 0, 2, 1, 40, 0},
		}},
		"a key first rotates at a pause, and the start overtakes the stopped": {crossedKey, habits{}, []step{
			{0, 1, 1, started, 0, 0, 1, 1, 0, 0},
			{500, 1, 1, none, 50, 0, 1, 1, 500, 0},
			{700, 1, 3, started, 0, 0, 2, 2, 700, 0},
			{720, 1, 3, stopped, 60, 0, 2, 1, 699, 0},
		}},
		"totals are kept over a pause": {replacedResume, habits{keepsTotals: true}, []step{
			{0, 1, 1, started, 0, 0, 1, 1, 0, 0},
			{900, 1, 1, stopped, 50, 0, 1, 1, 900, 0},
			{1000, 1, 1, started, 0, 0, 2, 1, 0, 0},
			{2800, 1, 1, none, 80, 0, 2, 1, 2800, 0},
		}},
		"what is on the disk looks like a second download": {replacedResume, habits{reportsDisk: true}, []step{
			{0, 1, 1, started, 0, 0, 1, 1, 0, 0},
			{900, 1, 1, stopped, 10, 40, 1, 1, 900, 0},
			{1000, 1, 1, started, 0, 0, 2, 1, 0, 0},
			{2800, 1, 1, none, 5, 60, 2, 2, 2800, 40},
		}},
		"a short run looks like a recheck": {earlyStopped, transmission, []step{
			{0, 1, 1, started, 0, 0, 1, 1, 0, 0},
			{900, 1, 1, none, 20, 0, 1, 1, 900, 0},
			{1000, 2, 1, stopped, 50, 0, 1, 2, 1000, 0},
			{1001, 2, 1, started, 0, 0, 2, 2, 950, 0},
			{1020, 2, 1, none, 40, 0, 2, 2, 980, 0},
		}},
		"a recheck looks like a short run": {earlyStopped, transmission, []step{
			{51, 2, 1, started, 0, 0, 1, 2, 51, 0},
			{60, 2, 1, stopped, 50, 0, 1, 1, 50, 0},
			{70, 1, 1, started, 0, 0, 2, 1, 0, 0},
			{90, 1, 1, none, 40, 0, 2, 1, 20, 0},
		}},
	} {
		undisturbed, disturbed := make([]request, len(pair.steps)), make([]request, len(pair.steps))
		for i, s := range pair.steps {
			undisturbed[i], disturbed[i] = s.requests(pair.prefix)
		}
		got, truth, allowed := newRig(t, usualIntervalMs).play(undisturbed, 0), reported(disturbed), pair.allowanceOf(disturbed)
		if got != reported(undisturbed) || !got.exceeds(truth) || len(allowed) != 1 || got.exceeds(truth.plus(allowed[pair.kind].totals)) {
			t.Errorf("%s: counted %v of %v, or of %v with %v allowed", name, got, reported(undisturbed), truth, allowed)
		}
	}
}
