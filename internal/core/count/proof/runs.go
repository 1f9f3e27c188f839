package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// runs proves a total without knowing any order. Different runs move different bytes, so their counters add up.
//
// It holds one reading for each run. Every two of them, those summed up in past included, are of different runs if
// the client resets at each resume. They are kept before that is known, and count once it is. Transmission has none,
// since its tiers' runs overlap, and nor has a measured client whose one chain of tracker ids orders its runs.
type runs struct {
	recent [runsMax + 1]run
	count  int
	past   sum
	// pastMs is the last arrival of those in past, and pastUp their highest upload.
	pastMs, pastUp int64
	// pastOpen says that one of them was no stopped, and pastUnkeyed that one was not underAnEndedKey.
	pastOpen, pastUnkeyed bool
	// startLeft is left at the last start from zero. refetched says that one has had more than the one before.
	startLeft int64
	refetched bool
	// fell says that a run has had less than the stopped before it, so the client resets.
	fell bool
	keys keys
}

// runsMax bounds recent. A lower bound could only lose bytes.
const runsMax = 4

// run is the highest reading of one run.
type run struct {
	atMs          int64
	counter       Pair
	left          int64
	endpoint, url uint16
	// nextEndpoint is the last from which a later run has been heard at that URL, or zero.
	nextEndpoint uint16
	// overMs is a time after which no request of the run was read, or zero.
	overMs int64
	// line and echoMs are its fact's, if it is aria2's and has a tracker id.
	line, echoMs int64
	// resumed says that another run has been heard since this stopped, and whole that left has fallen by just its download.
	stopped, resumed, whole bool
	succeeded               bool // a new start has come since, which lacks no more
	keyed                   keyed
	byKey                   bool // only a key parts it from some other
}

// sum adds up runs. Some clients' downloaded is what they have on the disk, so it and left always come to one size.
type sum struct {
	Pair
	size     int64
	measured bool // its client is none of those
}

func (s *sum) add(counter Pair, left int64) {
	size := model.Add(counter.Down, left)
	if size == s.size && !s.measured {
		counter.Down = max(0, counter.Down-s.Down)
	} else if counter.Down > 0 {
		s.size = size
	}
	s.Pair = s.plus(counter)
}

func (s *runs) known() []run { return s.recent[:s.count] }

func (s *runs) empty() bool { return s.count == 0 && s.keys.sinceMs|s.startLeft == 0 && !s.refetched }

// apart reports whether v is of another run than p.
func (s *runs) apart(p *run, v sighting) bool {
	switch {
	case p.line != 0 && v.isBeside(p.line, p.echoMs):
		return true
	case p.whole && s.startLeft <= p.left && model.Add(v.left, v.counter.Down) == s.startLeft:
		return true
	case !p.stopped:
		return v.stopped && v.habit == plain && v.counter.Up < p.counter.Up
	case !v.stopped && (p.resumed || v.habit == plain):
		return p.atMs < v.readAfterMs || v.counter.Up > p.counter.Up
	case !v.stopped:
		return p.atMs < v.readAfterMs && v.counter.Up < p.counter.Up
	case v.counter.Up == p.counter.Up:
		return v.showsResets && v.rests() && fetchApart(p, v)
	case v.rests(), p.overMs != 0 && p.overMs < v.readAfterMs:
		return true
	}
	// Another client may send one run's stopped with fresh counters, as a retry or to its next URL.
	there := p.endpoint == v.endpoint || p.nextEndpoint == v.endpoint
	resumedAtURL := p.url == v.url && p.nextEndpoint != 0
	return resumedAtURL && (p.atMs < v.readAfterMs || v.answered && there)
}

// trickleMax is above what has been seen to arrive just after a pause.
const trickleMax = 1 << 20

// fetchApart reports whether left has fallen between two stoppeds by all of the later one's download but for waste,
// rather than by its rise. A trickle that completes a run's first pieces does that too, so a small rise takes a sign of a resume.
func fetchApart(p *run, v sighting) bool {
	first, second, fetched := p.counter.Down, v.counter.Down, p.left-v.left
	if fetched < 0 {
		first, second, fetched = second, first, -fetched
	}
	resumed := p.succeeded || p.atMs < v.readAfterMs && v.left < p.left
	trickled := second >= first && second-first <= trickleMax && (!resumed || second == first)
	return first > 0 && fetched > 0 && !trickled && second-fetched < max(first/2, second/8)
}

// isBeside reports whether q is aria2's, and its chain of tracker ids has been alive at the same time as another.
// One aria2 has one chain for all its URLs, so that takes two machines.
func (q *request) isBeside(line, echoMs int64) bool {
	return q.forgets && line != q.line && max(line, q.line)>>mintedBits < min(echoMs, q.echoMs)
}

// apartFromPast reports whether v is of none of the runs in past.
func (s *runs) apartFromPast(v sighting) bool {
	if s.pastMs == 0 || v.keyed && s.keys.shown && !s.pastUnkeyed {
		return true
	}
	beyond := s.pastMs < v.readAfterMs || v.counter.Up > s.pastUp
	return !s.pastOpen && (beyond || v.stopped && v.unique)
}

// take notes a reading. It replaces the one that may be of its run, unless that is higher.
func (s *runs) take(v sighting) {
	s.keys.shown, s.past.measured = s.keys.shown || s.fallsUnderKey(v), v.habit == plain
	var byKey [runsMax]bool
	same, alone := -1, s.apartFromPast(v)
	for i := range s.known() {
		p := &s.recent[i]
		if s.ends(i, v) {
			p.stopped, p.atMs, p.url, p.endpoint = true, v.atMs, v.url, v.endpoint
		}
		p.noteResume(v)
		apart := s.apart(p, v)
		if byKey[i] = !apart && s.partedByKey(p, v); !apart && !byKey[i] {
			same, alone = i, alone && same < 0
		}
		if p.stopped && apart && !v.rests() {
			s.noteSequel(p, v)
		}
	}
	if !alone || v.counter.none() {
		return
	}
	if same >= 0 && !v.passes(&s.recent[same]) {
		return
	}
	for i := range s.known() {
		s.recent[i].byKey = s.recent[i].byKey || byKey[i]
	}
	if same >= 0 {
		s.count = len(slices.Delete(s.known(), same, same+1))
	}
	s.recent[s.count] = s.runOf(v)
	if s.count++; s.count > runsMax {
		s.fold()
	}
}

// ends reports whether v is the stopped of the running reading i. It may be another run's that has moved just as much.
func (s *runs) ends(i int, v sighting) bool {
	p := &s.recent[i]
	if !v.stopped || p.stopped || v.counter != p.counter {
		return false
	}
	if v.habit != plain {
		return true
	}
	repeats := slices.ContainsFunc(s.known(), func(o run) bool { return o.stopped && !s.apart(&o, v) })
	own := !repeats && s.apartFromPast(v) || p.atMs < v.readAfterMs
	return own && i == s.count-1
}

// noteResume notes in p what v shows of a start after it.
func (p *run) noteResume(v sighting) {
	p.succeeded = p.succeeded || v.showsResets && p.stopped && v.novel && v.starts() && v.counter.none() && v.left <= p.left
	if !p.stopped || v.rests() {
		return // such stoppeds need no sign
	}
	fromZero := func(counter Pair) bool { return counter.Up == 0 && counter != p.counter }
	begins := fromZero(v.counter) && (v.novel || v.answered)
	begun := v.echoed && v.echo.atMs > p.atMs && fromZero(v.echo.counter)
	moves := v.stranger && v.novel && !v.forgets
	moved := p.nextEndpoint != 0 && moves
	if begins || begun || moved {
		p.resume(v)
	}
}

func (p *run) resume(v sighting) {
	if p.resumed = true; v.url == p.url {
		p.nextEndpoint = v.endpoint
	}
}

// noteSequel takes a request that is of another run than the stopped p.
func (s *runs) noteSequel(p *run, v sighting) {
	after := p.atMs < v.readAfterMs
	lower := v.counter.Up < p.counter.Up && (v.counter.Up > 0 || !v.runs())
	if after && lower && p.resumed {
		s.fell = true
	}
	if p.resume(v); p.overMs == 0 && after {
		p.overMs = v.atMs
	}
}

// rests reports whether q's client is known to move nothing in a pause. aria2 sends its tiers their stoppeds in turn.
func (q *request) rests() bool { return q.habit == plain && !q.forgets && !q.mayFailOver }

// stoppedAt reports whether the last run has stopped at an endpoint.
func (s *runs) stoppedAt(endpoint uint16) bool {
	return s.count > 0 && s.recent[s.count-1].stopped && s.recent[s.count-1].endpoint == endpoint
}

// resumed reports whether the last run has stopped, and a start has followed.
func (s *runs) resumed() bool { return s.count > 0 && s.recent[s.count-1].resumed }

// passes reports whether q says more of a run than p does. A run that seems to be over stays, since a ticket may yet part them.
func (q sighting) passes(p *run) bool {
	if p.resumed || q.keyed && p.keyed > underTheKey {
		return false
	}
	if q.counter.Up != p.counter.Up {
		return q.counter.Up > p.counter.Up
	}
	return !p.stopped && (q.stopped || q.counter.Down > p.counter.Down)
}

func (s *runs) runOf(q sighting) run {
	p := run{atMs: q.atMs, counter: q.counter, left: q.left, endpoint: q.endpoint, url: q.url, stopped: q.stopped}
	p.whole = !s.refetched && q.counter.Down > 0 && model.Add(q.left, q.counter.Down) == s.startLeft
	if q.keyed {
		p.keyed = underTheKey
	}
	if q.forgets && q.echoed {
		p.line, p.echoMs = q.line, q.echoMs
	}
	return p
}

// fold moves the oldest run into past.
func (s *runs) fold() {
	if p := &s.recent[0]; (p.stopped || p.keyed == underAnEndedKey) && s.counts(p) {
		s.past.add(p.counter, p.left)
		s.pastMs, s.pastUp = max(s.pastMs, p.atMs), max(s.pastUp, p.counter.Up)
		s.pastOpen, s.pastUnkeyed = s.pastOpen || !p.stopped, s.pastUnkeyed || p.keyed != underAnEndedKey
	}
	s.count = len(slices.Delete(s.known(), 0, 1))
}

func (s *runs) counts(p *run) bool { return !p.byKey || s.keys.shown }

// total returns what the client has moved. resets says that it is known to reset at each resume.
func (s *runs) total(resets bool) Pair {
	if !resets && !s.fell && !s.keys.shown {
		return Pair{}
	}
	all := s.past
	for i := range s.known() {
		if p := &s.recent[i]; s.counts(p) {
			all.add(p.counter, p.left)
		}
	}
	return all.Pair
}

// totalAt returns the total at q by the runs that had stopped before a time, after which it was read.
func (s *runs) totalAt(q *request, readAfterMs int64) Pair {
	all := sum{measured: s.past.measured}
	v := sighting{request: q, readAfterMs: readAfterMs}
	if s.pastMs < readAfterMs && !s.pastOpen && !q.stopped {
		all = s.past
	}
	for i := range s.known() {
		if p := &s.recent[i]; p.stopped && p.atMs < readAfterMs && s.counts(p) && s.apart(p, v) {
			all.add(p.counter, p.left)
		}
	}
	all.add(q.counter, q.left)
	return all.Pair
}

// noteStart takes a request that is no copy. It reports whether that begins a run with no more left than a whole one had, and so shows a reset.
func (s *runs) noteStart(q *request, first bool) (reset bool) {
	startLeft := model.Add(q.left, q.counter.Down)
	reset = slices.ContainsFunc(s.known(), func(p run) bool { return p.whole && startLeft <= p.left && p.url == q.url })
	// aria2 repeats a start that has failed, with the bytes since.
	late := q.forgets && q.event == model.EventStarted && reset
	if !late && (q.runs() || !q.counter.none()) {
		return false
	}
	if s.refetched = s.refetched || !first && startLeft > s.startLeft; s.refetched {
		return false
	}
	s.startLeft = startLeft
	return reset
}

func (s *runs) code(c *codec.Coder, nearMs int64) {
	if s.count = codec.Len(c, s.count); s.count > runsMax {
		c.Fail("a record has too many runs")
		s.count = 0
	}
	folded := s.pastMs != 0
	if codec.Flags(c, &folded, &s.pastOpen, &s.pastUnkeyed, &s.refetched, &s.fell); folded {
		codec.Near(c, &s.pastMs, nearMs)
		s.past.code(c, Pair{})
		codec.Int(c, &s.past.size)
		codec.Int(c, &s.pastUp)
	}
	codec.Int(c, &s.startLeft)
	s.keys.code(c, nearMs)
	signs := s.past.Up | s.past.Down
	for i := range s.known() {
		p := &s.recent[i]
		over, chained := p.overMs != 0, p.line != 0
		codec.Flags(c, &p.stopped, &p.resumed, &p.whole, &p.byKey, &over, &chained, &p.succeeded)
		codec.Near(c, &p.atMs, nearMs)
		codeTime(c, &p.overMs, over, p.atMs)
		codeTime(c, &p.echoMs, chained, p.atMs)
		codeTime(c, &p.line, chained, p.atMs<<mintedBits)
		p.counter.code(c, Pair{})
		codec.Int(c, &p.left)
		codec.Uint(c, &p.endpoint)
		codeHash(c, &p.nextEndpoint, p.endpoint)
		codec.Uint(c, &p.url)
		codec.Uint(c, &p.keyed)
		signs |= p.counter.Up | p.counter.Down | p.left
	}
	if signs < 0 {
		c.Fail("a run is impossible")
	}
}
