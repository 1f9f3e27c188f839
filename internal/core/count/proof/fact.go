package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Pair is an upload and a download. Neither is negative, and sums saturate.
type Pair struct{ Up, Down int64 }

func (a Pair) plus(b Pair) Pair   { return Pair{model.Add(a.Up, b.Up), model.Add(a.Down, b.Down)} }
func (a Pair) over(b Pair) Pair   { return Pair{max(0, a.Up-b.Up), max(0, a.Down-b.Down)} }
func (a Pair) higher(b Pair) Pair { return Pair{max(a.Up, b.Up), max(a.Down, b.Down)} }
func (a Pair) lower(b Pair) Pair  { return Pair{min(a.Up, b.Up), min(a.Down, b.Down)} }
func (a Pair) covers(b Pair) bool { return a.Up >= b.Up && a.Down >= b.Down }
func (a Pair) none() bool         { return a == Pair{} }

// fact is what is proven of one request. Its total covers its counter.
type fact struct {
	atMs           int64 // of its arrival
	echoMs         int64 // of the reply that it echoes, or zero
	counter, total Pair
	left           int64
	// line names the counter that it shows. It is the arrival of the first request in a chain of
	// tracker ids, and mintedBits more that tell apart the inherited lines of one millisecond.
	line int64
	// guessed says that it was put in its line only because its client seemed deaf.
	guessed bool
	// kin is another line of its tier. If kinRootMs is set, that holds only if the URLs have not changed since then.
	kin, kinRootMs int64
	// rootMs is, for Transmission, since when its URL has had a tracker id, and spanned is what those ids show to have moved since.
	rootMs  int64
	spanned Pair
	// withheld is what a stopped's total lacks of the runs up to it. That counts if it is parted from the stopped before by
	// a started under its own peer id, or if resumedID is its own. That is the peer id of the started after it, or zero.
	parted        bool
	resumedID     uint32
	withheld      Pair
	endpoint, url uint16 // hashes, or zero if not known
	// id is a hash of Transmission's peer id, and opened says that its tier's run has started under that.
	id                          uint32
	opened                      bool
	stopped, completed, refused bool
	unstopped                   bool // it has no bytes, and no stopped had arrived under its peer id
	fell                        bool // it is below a running counter, and has no tracker id
	resets                      bool // the client has been seen to reset
	inferred                    bool // its run's beginning rests on more than its tracker ids
}

const mintedBits = 4

// zero is the total at which f's counter began.
func (f *fact) zero() Pair { return f.total.over(f.counter) }

// ends reports whether f is a stopped after which a client resets. Transmission does not if it is refused.
func (f *fact) ends() bool { return f.stopped && !f.refused }

// factsMax bounds a record. A lower bound could only lose bytes.
const factsMax = 8

// What follows decides only how much is lost, and never whether the count is too high.

// implies reports whether f proves all that p does, for a request that follows both.
func (f *fact) implies(p *fact, h habit, settled bool) bool {
	if p.endpoint == 0 && h != tiered {
		return f.total.covers(p.total)
	}
	sameWay := f.line == p.line || f.endpoint == p.endpoint
	if h == tiered {
		sameWay = f.line == p.line && f.url == p.url && (settled || f.id == p.id && f.opensAs(p))
	}
	ended := f.ends() || !p.ends() || f.zero().covers(p.sum())
	covers := f.total.covers(p.total) && f.total.plus(f.withheld).covers(p.total.plus(p.withheld))
	return sameWay && ended && covers && f.zero().covers(p.zero())
}

func (f *fact) opensAs(p *fact) bool { return f.opened || !p.opened }

func (r *Record) known() []fact { return r.facts[:r.factCount] }

// knows reports whether f would prove nothing new.
func (r *Record) knows(f *fact, h habit) bool {
	if f.resets && !r.resets {
		return false
	}
	for i := range r.known() {
		// Which tiers were heard since a pause matters too.
		if p := &r.facts[i]; p.implies(f, h, false) && (p.atMs >= r.pausedMs || f.atMs < r.pausedMs) {
			return true
		}
	}
	return false
}

// accept takes a proven fact. It is kept in order of arrival.
func (r *Record) accept(f *fact, q *request) {
	r.paid, r.resets = r.paid.higher(f.sum()), r.resets || f.resets
	if q.habit == tiered {
		r.noteOrigin(f)
	}
	if r.knows(f, q.habit) {
		return
	}
	at := len(r.known())
	for at > 0 && r.facts[at-1].atMs > f.atMs {
		at--
	}
	r.factCount = len(slices.Insert(r.known(), at, *f))
	r.forget(q)
}

// reach pays a total that no single request shows. It is kept as a fact that is of no counter.
func (r *Record) reach(total Pair, q *request) {
	if !r.paid.covers(total) && q.habit != tiered {
		r.accept(&fact{atMs: q.atMs, total: total}, q)
	}
	r.paid = r.paid.higher(total)
}

// forget drops the facts that settled ones imply, and one more if there are too many.
// A fact is settled once every request that a client still waits for must follow it.
func (r *Record) forget(q *request) {
	for i := r.factCount - 2; i >= 0; i-- {
		for j := i + 1; j < r.factCount; j++ {
			if p, f := &r.facts[i], &r.facts[j]; f.atMs <= max(q.settledMs, p.atMs) && f.implies(p, q.habit, true) {
				r.drop(i)
				break
			}
		}
	}
	if r.factCount <= factsMax {
		return
	}
	// The newest that a later one implies goes, so that older ones get to settle. If half have settled,
	// the oldest goes, which is of an endpoint or a URL that the client has left.
	for i := r.factCount - 2; i >= 0 && r.facts[factsMax/2].atMs > q.settledMs; i-- {
		for j := i + 1; j < r.factCount; j++ {
			if p, f := &r.facts[i], &r.facts[j]; p.resumedID == 0 && f.opensAs(p) && f.implies(p, q.habit, true) {
				r.drop(i)
				return
			}
		}
	}
	r.unheardMs = max(r.unheardMs, r.facts[0].atMs)
	r.drop(0)
}

func (r *Record) drop(i int) { r.factCount = len(slices.Delete(r.known(), i, i+1)) }
