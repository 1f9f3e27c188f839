package proof

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// series counts a client whose requests nothing dates, since it brings back neither tracker ids nor tickets.
//
// It sorts readings into legs, and adds up the highest of each. A counter that has fallen begins no leg, however late
// it comes: only a start does, or a reading that no known leg can have sent. The zero value has heard nothing.
type series struct {
	legs  [legsMax + 3]leg
	count int
	// past is the total of the legs before those. None of them has uploaded more than pastUp.
	past   sum
	pastUp int64
	// keys has the last different keys, newest first, and keyURLs where each was first heard.
	keys    [4]uint32
	keyURLs [4]uint16
	// rekeys says that the client takes a fresh key for each run, and resets that it has been seen to reset.
	rekeys, resets bool
	// unasked says that its client cannot be redirected, and undated that it cannot or follows no redirect.
	unasked, undated bool
	// roams says that one key has been heard at two URLs, so a further key is no further URL's.
	roams bool
	// resends says that it has followed the redirect of an old request, so its tickets date nothing.
	resends bool
	// overlaps says that two machines or tiers may be heard at once.
	overlaps bool
	// size is what downloaded and left have always come to, as with a client that reports its disk, or zero. It then has no more than onDisk.
	size, onDisk int64
	// blind says that an earlier counter has paid runs of which it has no legs, so it would not know their late requests.
	blind bool
	// withdrawn says that this request has refuted a claim. It is not stored.
	withdrawn bool
	// handedOn says that its last leg has gone on in another record, and tookOver that its first goes on from one.
	handedOn, tookOver bool
	rival              int64 // is its Legacy's
	// carries says that a stopped of Transmission's may hold the run before as well.
	carries bool
	// startedUp is the upload of the last started that had any. A client that keeps its totals has stopped with as much.
	startedUp int64
	pace      pace
	fall      fall
}

// unknownKey is no request's.
const unknownKey = 2

// legsMax bounds legs.
const legsMax = 5

// leg is what has been heard from one start to the next. It is a run of its own if it is apart, and may else go on with the one before.
type leg struct {
	top  Pair // its highest counters
	left int64
	// beganMs and atMs are the arrivals of its first and last request.
	beganMs, atMs int64
	key           uint32
	lastKey       uint32
	// startLeft is what it lacked when it began.
	startLeft int64
	url       uint16
	// places has a bit for each endpoint that it has been heard from, or for each URL of Transmission's.
	places                  uint32
	started, stopped, apart bool
	fresh                   bool // it has begun under a key that no earlier leg has had
	aside                   bool // that key may be a further URL's
	gapped                  bool // a request of an earlier leg may be missing
	dated                   bool // a ticket has shown it to run
	fromZero                bool // its start has shown that its download is not what is on the disk
	opened                  bool // a start from zero has begun it
	awaited                 bool // its start looked like a copy, but has followed its redirect
	doubted                 bool // its top is a claim that was granted
	novel                   bool // its start was no copy
	timed                   bool // the reply to its start has named the longest interval
	copied                  bool // an old copy has come during it
	agreed                  bool // the facts have proven the same total during it
	refetches               bool // it downloads again what an earlier leg has
	claim                   claim
}

func (l *leg) has(key uint32) bool { return key == l.key || key == l.lastKey }

// entry is a request as a series takes it.
type entry struct {
	*request
	key, place                  uint32
	novel                       bool
	intervalMs, graceMs, heldMs int64
	longestMs                   int64 // is the interval of a client that IsTimed
	// placed says that an earlier feature level's counter shows it to be of no run before the inherited one.
	placed bool
	// restarts says that it is counted by the rule model.PlainRestarts.
	restarts bool
	unread   bool // another tracker answers it
}

func entryOf(a *model.Announce, q *request, novel bool, at Arrival) entry {
	e := entry{request: q, novel: novel, intervalMs: at.Policy.IntervalMs, graceMs: at.HeldMs + max(at.Policy.GraceMs(), 1000), place: q.place(q.habit)}
	e.key, e.placed, e.heldMs, e.longestMs = legKey(a.Key, &a.PeerID), at.AfterMs != 0, at.HeldMs, at.Policy.LongestToldMs()
	e.restarts, e.unread = at.Policy.Follows(model.PlainRestarts), a.Unread
	return e
}

func legKey(key uint64, id *model.PeerID) uint32 {
	return uint32(model.Mix(model.Mix(key)+binary.LittleEndian.Uint64(id[12:]))) | 1
}

func (f *fact) place(h habit) uint32 {
	if h == tiered {
		return 1 << (model.Mix(uint64(f.url)) % 32)
	}
	return 1 << (f.endpoint % 32)
}

// sumOfLegs takes q into the record's series, and returns its total.
func (r *Record) sumOfLegs(a *model.Announce, q *request, heard hearsay, at Arrival) Pair {
	s := &r.series
	if !at.Policy.Follows(model.ShownResets) || r.echoes && !a.Unread || r.keeps {
		if s.count > 0 {
			*s = series{}
		}
		return Pair{}
	}
	if s.handedOn {
		return Pair{} // whatever still comes under this peer id is late
	}
	if s.count == 0 {
		if r.beginSeries(q); at.AfterMs != 0 && q.counter.none() && !r.latest.counter().none() {
			s.keys[0] = unknownKey // the earlier level shows that q's is fresh
		}
	}
	s.resets, s.unasked = s.resets || r.resets || q.habit != unmeasured || r.ignoresAResume() && s.isQuietSince(q.settledMs), heard.unasked
	s.undated = heard.unasked || r.ignores && (s.undated || heard.novel)
	s.overlaps = q.habit != tiered && r.crowded || q.habit == tiered && (r.named || r.doubled)
	stoppedSo := func(l *leg) bool { return l.stopped && l.top == q.counter }
	if q.habit == unmeasured && q.event == model.EventStarted && q.counter.Up > 0 && !r.resets && s.lastLeg(s.count, stoppedSo) >= 0 {
		r.keeps, *s = true, series{}
		return Pair{}
	}
	e := entryOf(a, q, heard.novel || heard.stray && !r.inherited, at)
	if last := &s.legs[s.count-1]; e.novel && at.Restored && !e.passes(last) && q.habit != tiered {
		s.add(e, leg{started: true, gapped: true})
	}
	// A tier whose stopped was refused does not reset, and a second one with the first one's name may have missed a pause.
	s.carries = s.carries || q.habit == tiered && (r.doubled || a.CountOnly)
	if s.onDisk = max(s.onDisk, q.counter.Down); q.habit != unmeasured || model.Add(q.left, q.counter.Down) != s.size || e.novel && e.begins() && s.onDisk > 0 && q.counter.none() {
		s.size, s.onDisk = 0, 0
	}
	if e.restarts && q.habit == tiered && r.doubled && !r.named {
		s.noteAgreement(r.paid)
	}
	if !heard.foreign || e.novel || e.begins() {
		s.take(e)
	} else if e.restarts && r.repeats(q) && q.atMs-s.legs[s.count-1].atMs < atOnceMs {
		s.noteKey(e) // it is a further address's own
		s.legs[s.count-1].places |= e.place
	}
	return s.total()
}

// beginSeries goes on from the record's facts, if it has any.
func (r *Record) beginSeries(q *request) {
	s := &r.series
	s.count, s.legs[0] = 1, leg{top: q.counter, left: q.left, beganMs: q.atMs, atMs: q.atMs, url: q.url, places: q.place(q.habit), started: q.starts() && q.counter.Up == 0, apart: true}
	s.legs[0].startLeft = model.Add(q.left, q.counter.Down)
	s.past = sum{Pair: r.paid.over(q.counter), measured: q.habit != unmeasured}
	if r.factCount == 0 {
		s.size = s.legs[0].startLeft
		return
	}
	// Without a fact of the latest reading, only what rises above it and q is new.
	l := &r.latest
	s.past.Pair, s.legs[0] = Pair{}, leg{top: l.counter(), left: l.Left, atMs: max(l.ChangedAtMs, r.currentMs), url: q.url, stopped: l.Stopped, apart: true}
	if p, _ := r.lastOf(func(p *fact) bool { return p.counter == l.counter() && p.stopped == l.Stopped }); p != nil {
		s.past.Pair, s.legs[0].url, s.legs[0].places = p.zero(), p.url, p.place(q.habit)
		if p.counter.Up > 0 && s.past.Up > r.runUp { // it has fallen and added nothing, so it may be late
			s.past.Pair = Pair{r.runUp, min(s.past.Down, max(0, r.paid.Down-q.counter.Down))}
		}
	} else {
		s.past.Pair = r.paid.over(l.counter().higher(q.counter))
		if last := &r.facts[r.factCount-1]; l.Stopped && last.atMs > l.ChangedAtMs {
			s.past.Pair = s.past.over(last.counter) // a later run may be paid in part
		}
	}
	s.legs[0].startLeft = model.Add(l.Left, l.Downloaded)
	s.pastUp, s.legs[0].started = s.past.over(r.origin()).Up, true
	s.blind = !s.past.over(r.origin()).none()
	// A start that looked like a copy may have left no trace.
	start, _ := r.lastOf(func(p *fact) bool { return p.atMs > l.ChangedAtMs && p.counter.none() })
	if resumed := start != nil || l.Stopped && r.runs.resumed(); resumed || l.Stopped {
		s.count, s.legs[1] = 2, leg{left: l.Left, atMs: q.atMs, url: s.legs[0].url, places: s.legs[0].places, started: true, opened: resumed, gapped: !resumed, apart: resumed && l.Stopped, startLeft: l.Left}
	}
}

func (s *series) known() []leg { return s.legs[:s.count] }

// total returns what the client has moved.
func (s *series) total() Pair {
	// A start whose redirect nobody has followed may well be a copy, so it takes a fall to show the first reset.
	if !s.undated && (s.overlaps && !s.hasAgreed() || s.blind) || !s.unasked && !s.resets {
		return Pair{}
	}
	all, refetched := s.past, false
	var run legs
	for i := range s.known() {
		if l := &s.legs[i]; s.addsUp(l) {
			all.addLegs(run)
			run, refetched = l.alone(), refetched || l.refetches
		} else if !run.top.covers(l.top) {
			run.top, run.left = run.top.higher(l.top), l.left
		}
	}
	if all.addLegs(run); s.size > 0 && !refetched {
		all.Down = min(all.Down, s.onDisk)
	}
	return all.Pair
}

// legs is what a sum needs of those of one run.
type legs struct {
	top  Pair
	left int64
	// anew says that its download has begun at zero.
	anew bool
}

func (l *leg) alone() legs {
	return legs{l.top, l.left, l.fresh && l.started || l.fromZero || l.refetches}
}

func (s *sum) addLegs(run legs) {
	if run.anew {
		s.size = 0
	}
	s.add(run.top, run.left)
}

// addsUp reports whether l counts as a run of its own. A client that follows redirects has to show that.
func (s *series) addsUp(l *leg) bool { return s.isApart(l) && (s.undated || l.dated) }

func (s *series) isApart(l *leg) bool { return l.apart || s.isFresh(l) && l.started && s.rekeys }

func (s *series) isFresh(l *leg) bool { return l.fresh && (!l.aside || s.roams) }

// fold moves the oldest leg into past, or into the next if that may go on with it.
func (s *series) fold() {
	oldest, next := &s.legs[0], &s.legs[1]
	if s.addsUp(next) {
		s.past.addLegs(oldest.alone())
		if s.pastUp = max(s.pastUp, oldest.top.Up); next.refetches {
			s.size = 0
		}
	} else if next.fresh, next.refetches = false, false; !next.top.covers(oldest.top) {
		next.top, next.left = next.top.higher(oldest.top), oldest.left
	}
	next.apart = true
	s.count = len(slices.Delete(s.known(), 0, 1))
}
