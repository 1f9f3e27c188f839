package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// series sorts a deaf client's readings into runs, and adds those up. It needs no bound on how late a request is.
//
// Only a start begins a run, so a counter that has fallen without one is a late request. After a start, a reading
// counts at once if no earlier run can have sent it (placing.go). Any other rests on the axiom Resume. It is left out
// if an earlier run lacks a request there (pace.go), and otherwise waits for the next one to contradict it.
//
// The zero value has heard nothing.
type series struct {
	recent [recentMax + 1]heardRun
	count  int
	// past sums the runs before those, and oldest stands for them all when a reading is placed.
	past   sum
	oldest heardRun
	// resets says that a run has had less than the stopped before it.
	resets bool
	// tiers says that Transmission has stopped at another URL than the one that is followed.
	tiers bool
	// aside is the last new reading at such a URL. The same reading at this one is no copy.
	aside Pair
	// carried says that a start has had bytes, as that of a client which keeps its totals has.
	carried bool
	// keyed says that the client draws a key for each run, and mixed that a key has come without a start.
	keyed, mixed bool
	// asked says that the last redirect has not been followed, and skipped that another request has come after such a one.
	asked, skipped bool
	// disturbed says that any request was out of the ordinary.
	disturbed bool
	// firstMs is the arrival of the client's first request, or zero if that is not known.
	firstMs int64
	pace    pace
}

// recentMax bounds recent, and namesMax the keys of a run. Lower bounds could only lose bytes.
const recentMax, namesMax = 4, 4

// heardRun is what has arrived of one run, or of several that nothing has parted.
type heardRun struct {
	// counter is its highest reading, counted the highest that counts, and sure the highest that no earlier run can have sent.
	counter, counted, sure Pair
	// held is the oldest reading that waits, and has done so since heldMs. That is zero if none does.
	held   Pair
	heldMs int64
	// floor is the upload of its highest sure reading that is no stopped.
	floor int64
	// left is that of counter, and wanted what the client lacked when the run began.
	left, wanted  int64
	beganMs, atMs int64
	url           uint16
	stopped       bool
	// renamed says that its start had another key than the run before, and fresh that this was no copy.
	renamed, fresh bool
	names          [namesMax]name
}

// name is a hash of a key and a peer id, and one of the URL and the address family at which they were used.
type name struct {
	key uint32
	way uint16
}

// report is a request as a series takes it.
type report struct {
	*request
	name
	tier uint16 // a hash of its URL
	// restored says that a lost cluster may have heard its start, and heldMs is how long a node has held it.
	restored     bool
	heldMs       int64
	redirects    bool // its client may be redirected
	unanswered   bool // the redirect before it has not been followed, though its client may follow some
	novel        bool // it is no copy
	afterSilence bool // its client has missed an announce
	due, overdue bool // it has come an interval after the request before, or later
}

func (a Pair) below(b Pair) bool { return sequence.Fell(a.Up, a.Down, b.Up, b.Down) }

func (v *report) wanted() int64 { return model.Add(v.left, v.counter.Down) }

func (s *series) known() []heardRun { return s.recent[:s.count] }

func (s *series) current() *heardRun { return &s.recent[s.count-1] }

// previous returns the run before the current one, or nil.
func (s *series) previous() *heardRun {
	if s.count < 2 {
		return nil
	}
	return &s.recent[s.count-2]
}

// total returns what counts, and what will if nothing that waits is contradicted.
func (s *series) total() (counted, claimed Pair) {
	now, then := s.past, s.past
	for i := range s.known() {
		p := &s.recent[i]
		now.add(p.counted, p.wanted-p.counted.Down)
		then.add(p.counter, p.wanted-p.counter.Down)
	}
	return now.Pair, then.Pair
}

// take notes a request, and reports whether it is the newest reading of the current run.
func (s *series) take(v *report) (leads bool) {
	cur := s.current()
	if v.counter.none() && !v.mayStart() && (v.novel || v.runs()) {
		s.retract(v) // the run is idle
	}
	switch {
	case s.isStart(v):
		s.begin(v)
		return v.novel && s.current().fresh && s.current().beganMs == v.atMs && s.isParted()
	case v.counter.none():
		return false
	case !v.novel && !cur.isOwnKey(v):
		return false
	}
	s.carried = s.carried || v.event == model.EventStarted
	if owner := s.ownerOf(v); owner != nil {
		owner.raise(v, certain)
		return s.dropCopiedStart(owner)
	}
	if v.drawsIDs && v.runs() && v.novel && cur.stopped && s.firstMs != 0 && !slices.ContainsFunc(s.known(), func(p heardRun) bool { return p.has(v.key) }) {
		s.open(v) // its peer id shows a start that is missing
		return s.place(v)
	}
	if cur.counter.Down > v.counter.Down && v.wanted() > cur.wanted+v.counter.Down/2 {
		s.pace.noteLate(v.atMs) // it is of an earlier run
		return false
	}
	if v.counter.below(cur.counter) {
		if s.retract(v); v.counter.below(cur.counter) {
			s.takeFallen(v)
			return false
		}
	}
	if cur.stopped && v.runs() {
		s.retract(v) // no start has come since, so that stopped may be an earlier run's
	}
	if cur.stopped && s.resumesWith(v) && !s.isShared(v) {
		s.open(v)
	}
	return s.place(v)
}

// mayStart reports whether a client can begin a run with v. A partial seed says paused.
func (v *report) mayStart() bool {
	return v.event == model.EventStarted || v.event == model.EventPaused
}

// isStart reports whether v is a start from zero. Some clients resume with a stopped, and some report their disk as downloaded.
func (s *series) isStart(v *report) bool {
	cur := s.current()
	onDisk := v.habit == unmeasured && v.counter.Up == 0 && cur.counter.Up > 0 && v.counter.Down >= cur.counter.Down
	return v.mayStart() && (v.counter.none() || onDisk) || (v.stopped || v.habit != unmeasured) && v.counter.none() && cur.stopped
}

// resumesWith reports whether v, which has no less than the stopped before it, is of a run whose start from zero is missing.
func (s *series) resumesWith(v *report) bool {
	cur := s.current()
	queued := v.habit == tiered && v.completed // ahead of the retry of that stopped
	if v.stopped || queued || v.counter.Up <= cur.counter.Up && v.left >= cur.left {
		return false
	}
	return s.resets || v.habit != unmeasured && v.event == model.EventStarted
}

// begin takes a start from zero. It may be a copy, so the run that it opens is dropped if the one before goes on.
func (s *series) begin(v *report) {
	cur := s.current()
	mayBeFirst := s.mayBeFirstStart(v)
	if mayBeFirst && !cur.stopped && cur.atMs != s.firstMs {
		s.disturbed = true
		s.pace.miss(Pair{}, cur.counter, v.atMs)
	}
	switch empty := cur.counter.none(); {
	case v.left > cur.left && (!v.novel || distance(v.left, cur.wanted) < cur.counter.Down/4), s.ownerOf(v) != nil:
	case mayBeFirst && cur.stopped && v.atMs-s.firstMs <= min(patienceMs, s.pace.intervalMs/6):
		cur.beganMs, s.disturbed = v.atMs, true // it is the first, and has been overtaken
	case empty && (cur.fresh || !v.novel || s.count == 1):
		cur.stopped = false
	case empty:
		s.count--
		fallthrough
	default:
		s.open(v)
	}
	if cur = s.current(); v.novel {
		cur.learn(v.name)
	}
}

func (s *series) mayBeFirstStart(v *report) bool {
	return v.novel && s.count == 1 && s.current().beganMs == 0 && !s.pace.isLongAfter(s.firstMs, v.atMs)
}

// open makes an empty run the current one.
func (s *series) open(v *report) {
	before := s.current()
	next := heardRun{left: v.left, wanted: v.wanted(), beganMs: v.atMs, atMs: v.atMs, url: v.tier, fresh: v.novel}
	next.renamed = v.mayStart() && before.isReplacedBy(v.name) && (v.drawsIDs || !s.mayBeFirstStart(v))
	s.keyed = s.keyed || next.renamed && next.fresh && (before.renamed || v.drawsIDs)
	next.learn(v.name)
	s.pace.endRun()
	s.insert(s.count, &next)
}

func (s *series) insert(at int, p *heardRun) {
	if s.count = len(slices.Insert(s.known(), at, *p)); s.count <= recentMax {
		return
	}
	first, o := &s.recent[0], &s.oldest
	if first.heldMs != 0 && first.renamed && s.keyed {
		first.counted = first.counter
	}
	s.past.add(first.counted, first.wanted-first.counted.Down)
	*o = heardRun{counter: o.counter.higher(first.counter), atMs: max(o.atMs, first.atMs), stopped: first.stopped && (o.stopped || o.atMs == 0), url: first.url}
	s.count = len(slices.Delete(s.known(), 0, 1))
}

// dropCopiedStart drops the current run if it is empty and its start was a copy. It reports whether owner is then the current one.
func (s *series) dropCopiedStart(owner *heardRun) bool {
	if cur := s.current(); owner != s.previous() || cur.fresh || !cur.counter.none() {
		return false
	}
	s.count--
	return true
}

// retract takes back the readings of the current run that are above v, as far as an earlier run can have sent them.
func (s *series) retract(v *report) {
	cur := s.current()
	if cur.counter == cur.sure || v.counter.below(cur.sure) {
		return
	}
	s.pace.noteLate(v.atMs)
	cur.counted = cur.counted.lower(v.counter).higher(cur.sure)
	cur.counter, cur.held, cur.heldMs, cur.stopped = cur.counted, Pair{}, 0, false
}

// takeFallen takes a reading that is below a sure one of the current run.
func (s *series) takeFallen(v *report) {
	cur := s.current()
	switch {
	case !v.novel:
	case v.event == model.EventStarted && (v.habit != unmeasured || s.resets), v.restored:
		s.open(v) // its own bytes may be those of a late request of the run before
	case v.stopped && s.resets && v.counter.Up < cur.floor && s.endsFurtherRun(v):
		var ended heardRun
		ended.learn(v.name)
		ended.raise(v, certain)
		s.insert(s.count-1, &ended)
	default:
		s.pace.noteLate(v.atMs)
	}
}

// place takes a reading that has no less than the current run.
func (s *series) place(v *report) (leads bool) {
	cur, before := s.current(), s.previous()
	if before != nil && cur.counted.none() && !v.counter.below(before.counter) && !s.showsReset(v) {
		start := *cur
		s.count--
		if !v.stopped {
			s.pace.miss(before.counter, v.counter, v.atMs) // that start has hidden the gap
		}
		if leads = s.place(v); v.stopped && start.counter.none() && s.pace.isSoonAfter(start.beganMs, v.atMs) {
			s.insert(s.count, &start) // it has overtaken this stopped
			return false
		}
		return leads
	}
	belief := s.beliefIn(v)
	if belief == doubted {
		return false
	}
	leads = belief >= likely && (!cur.stopped || !cur.counter.covers(v.counter))
	if belief == certain && before != nil {
		s.resets = s.resets || before.stopped && s.hasFallen(v)
	}
	s.mixed = s.mixed || !v.mayStart() && !v.drawsIDs && cur.isReplacedBy(v.name)
	cur.learn(v.name)
	cur.raise(v, belief)
	return leads
}

func (p *heardRun) raise(v *report, b belief) {
	if rises := !p.counter.covers(v.counter); rises || v.stopped && !p.stopped && !v.counter.below(p.counter) {
		p.counter, p.left, p.wanted = p.counter.higher(v.counter), v.left, v.wanted()
		p.atMs, p.url, p.stopped = v.atMs, v.tier, v.ends() && !v.keeps
	}
	if b == certain {
		if p.sure = p.sure.higher(v.counter); !v.stopped && !v.completed {
			p.floor = max(p.floor, v.counter.Up)
		}
	}
	if b >= likely {
		p.counted = p.counted.higher(v.counter)
	}
	if p.counted == p.counter {
		p.held, p.heldMs = Pair{}, 0
	} else if p.heldMs == 0 && b == waiting {
		p.held, p.heldMs = p.counter, v.atMs
	}
}

// release counts the readings that have waited since before a time.
func (s *series) release(beforeMs int64) {
	for i := range s.known() {
		switch p := &s.recent[i]; {
		case p.heldMs == 0 || p.heldMs >= beforeMs:
		case p.atMs < beforeMs || p.held == p.counter:
			p.counted, p.held, p.heldMs = p.counter, Pair{}, 0
		default:
			p.counted, p.held, p.heldMs = p.counted.higher(p.held), p.counter, p.atMs
		}
	}
}

func (p *heardRun) has(key uint32) bool {
	return slices.ContainsFunc(p.names[:], func(n name) bool { return n.key == key })
}

// isOwnKey reports whether v has a key that no run before p has used.
func (p *heardRun) isOwnKey(v *report) bool { return p.renamed && p.fresh && p.names[0].key == v.key }

// isReplacedBy reports whether p has started under another key than n's in the same way. A client may have one for each.
func (p *heardRun) isReplacedBy(n name) bool {
	return !p.has(n.key) && slices.ContainsFunc(p.names[:], func(o name) bool { return o.key != 0 && o.way == n.way })
}

// learn keeps the first name and the latest ones.
func (p *heardRun) learn(n name) {
	if slices.Contains(p.names[:], n) {
		return
	}
	at := slices.Index(p.names[:], name{})
	if at < 0 {
		at = 1 + copy(p.names[1:], p.names[2:])
	}
	p.names[at] = n
}
