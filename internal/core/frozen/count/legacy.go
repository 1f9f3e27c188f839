package count

import (
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Legacy is what a Record leaves to the counter of feature level 4, which is package proof.
type Legacy struct {
	// Chain names its tracker ids, or is zero. PaidUp and PaidDown are on their scale.
	Chain            uint32
	PaidUp, PaidDown int64
	// Whole says that what is paid is at least the sum of all runs whose requests may yet be replayed.
	Whole bool

	// Uploaded and Downloaded are the highest counters of the last run. They had been read by AtMs.
	Uploaded, Downloaded, Left, Corrupt int64
	AtMs                                int64
	// RoseAtMs is when its tracker ids last added bytes. That is after AtMs if a run has repeated the counters of the one before.
	RoseAtMs int64
	// Apart says that no count can go on from them, since they may not be where the count stands.
	Apart bool
	Seq   uint64
	// Stopped says that a stopped has come with those counters.
	Stopped bool
	// Resets says that the client has been seen to reset them, and Echoes that it has echoed a tracker id.
	Resets, Echoes bool
	// HadID says that the request which reached what is paid had a tracker id. It is known of aria2.
	HadID bool
	// Fetched says that it has downloaded something since it was last complete.
	Fetched bool
	// Keys are the KeyTags with which its run began and was last heard.
	Keys [2]uint32
}

// KeyTag is what a Record keeps of a key that came with a peer id.
func KeyTag(key uint64, id *model.PeerID) uint32 { return keyOf(v1.ShortKey(key), id) }

// Legacy returns what r, the record of the peer named id, leaves behind.
func (r *Record) Legacy(id *model.PeerID) Legacy {
	c, marks := &r.counter, r.counter.marks
	for i := 0; r.split != nil && i < len(r.split.clients); i++ {
		marks = marks.higher(r.split.clients[i].marks)
	}
	paid, whole := r.history.sumOfRuns()
	// A record from feature level 1 does not say which run is its first, so only an ended run with bytes shows a reset.
	hasReset := !c.is(first) && !c.is(keyed) && !marks.covers(paid)
	paid = paid.higher(marks)
	chain := r.chain.name
	switch {
	case chain == 0:
		whole = whole && !IsTransmission(id) // its earlier runs lie in other records
	case IsTransmission(id):
		paid, whole = r.chain.mark, !r.chain.unsure && r.chain.mark.covers(marks)
	case whole && r.chain.echoedAtMs == 0 && !r.chain.mark.covers(paid):
		chain = 0 // a deaf client is better served by the scale of its own counters
	default:
		paid, whole = r.chain.mark, whole && r.chain.mark.covers(paid)
	}
	l := Legacy{
		Chain: chain, RoseAtMs: r.chain.roseAtMs, PaidUp: paid.up, PaidDown: paid.down, Whole: whole && r.seq == 0,
		Uploaded: marks.up, Downloaded: marks.down, Left: r.left(), Corrupt: r.corrupt, AtMs: c.changedAtMs, Seq: r.seq,
		Stopped: c.is(stopped) && (r.seq != 0 || r.history.has(&report{amounts: marks, left: c.left}, model.EventStopped)),
		Resets:  !c.is(keepsTotals) && (hasReset || c.is(stopped) && c.is(over)), Echoes: r.chain.echoedAtMs != 0,
		Fetched: r.left() > 0 && (r.fetching == fetched || r.fetching == unsure && marks.down > 0),
		Keys:    [2]uint32{c.key, r.history.last.key},
	}
	if heads := r.chain.heads; string(id[:3]) == "A2-" && len(heads) > 0 {
		l.HadID = heads[0].totals == paid && !heads[0].started && !l.Stopped
	}
	if l.Apart = r.seq == 0 && !r.marksMatchCount(id, l.Stopped); l.Apart {
		l.AtMs = max(l.AtMs, r.chain.roseAtMs)
	}
	return l
}

// marksMatchCount reports whether the marks are the counters of one request, after which nothing has been counted.
// They may instead be a run behind the tracker ids, or hold what another tier or address has said.
func (r *Record) marksMatchCount(id *model.PeerID, ended bool) bool {
	echoes := r.chain.echoedAtMs != 0
	switch {
	case r.split != nil, r.chain.mark.over(r.chain.byCounter) != amounts{}, IsTransmission(id) && (echoes || r.chain.roseAtMs > r.counter.changedAtMs):
		return false
	case IsTransmission(id) && r.chain.name == 0: // level 2 has read all tiers as one
		sum, _ := r.history.sumOfRuns()
		resumed := !drawsIDs(id) && r.history.last.amounts == r.counter.marks && r.history.hasPlainRuns()
		return !ended && (sum == r.counter.marks || resumed)
	case !echoes && !IsTransmission(id):
		return true
	}
	// A late request of an earlier run can move the marks and count nothing.
	counted := r.counter.marks == amounts{} || r.counter.changedAtMs <= r.chain.roseAtMs
	return counted && (ended || r.history.last.amounts == r.counter.marks)
}

// hasPlainRuns reports whether h begins with a started, and its counters fall only after a single stopped each time.
// Then nothing shows a second tier.
func (h *history) hasPlainRuns() bool {
	e := h.last
	for rest := h.entries(); len(rest) > 0; {
		next := e
		rest = e.stepBack(rest)
		goesOn := next.covers(e.amounts) && next.event != model.EventStarted
		if e.event == model.EventStopped {
			goesOn = next.event != model.EventStopped
		}
		if !goesOn {
			return false
		}
	}
	return e.event == model.EventStarted
}

// sumOfRuns returns at least the sum of the highest counters of each run in h, which a straggler may raise.
// whole is false if h has lost the values of announces that may be higher.
func (h *history) sumOfRuns() (sum amounts, whole bool) {
	e, rest := h.last, h.entries()
	sum = e.amounts
	for len(rest) > 0 {
		next := e
		rest = e.stepBack(rest)
		if ended := e.event == model.EventStopped && next.event != model.EventStopped; ended || next.up < e.up || next.down < e.down {
			sum = sum.plus(e.amounts)
		}
	}
	return sum, h.legacyBytes == 0 && h.forgottenHour == 0 || h.ceiling <= min(sum.up, sum.down)
}

// HasHeard reports whether r has counted a, or a request that says the same.
func (r *Record) HasHeard(a *model.Announce) bool {
	known := r.history.recall(new(newReport(a, 0)), a, true)
	// The history has one key's copy of each request. Only a start may be the same again under a new key.
	return known.seenWithKey || known.seen && (r.history.legacyBytes > 0 && known.keyKnown || a.Uploaded|a.Downloaded != 0)
}

// ReadAfter returns the AtMs of r's Legacy if a was read no earlier than its counters, and otherwise zero.
// It is for a client that has no tracker id to show that.
func (r *Record) ReadAfter(a *model.Announce, nowMs int64) (atMs int64) {
	x, c := newReport(a, 0), &r.counter
	var precedes bool
	switch {
	case IsTransmission(&a.PeerID) || r.split != nil || r.chain.echoedAtMs != 0:
	case x.amounts == c.marks:
		precedes = !c.is(stopped) || x.event == model.EventStopped // it says no more than they do
	case c.owns(x.key):
		onlyRun := c.is(first|keyed) && !c.is(manyKeys|crossed)   // of that key
		settled := nowMs > max(c.ended.untilMs, c.cutOff.untilMs) // so only copies come from earlier runs
		precedes = x.covers(c.marks) && (onlyRun || settled && !r.HasHeard(a))
	case x.event == model.EventStarted && x.volume() == 0:
		// A measured client draws keys for its addresses, and not for its runs.
		precedes = !x.knownToReset && !c.is(manyKeys) && !r.history.recall(&x, a, true).keyKnown
	}
	if !precedes {
		return 0
	}
	return c.changedAtMs
}

// MissingNumbers returns the state in which r has left a client with seq, or nil if no number is missing.
func (r *Record) MissingNumbers() *sequence.Numbers {
	if r.gaps == nil {
		return nil
	}
	return sequence.Behind(r.gaps)
}
