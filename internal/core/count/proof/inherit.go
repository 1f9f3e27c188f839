package proof

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Heritage is where an earlier counter, or an imported row, has left a peer.
type Heritage struct {
	// Name is the chain of its tracker ids of feature level 3, or zero. Those stay valid, with Paid on their scale.
	Name uint32
	// Paid is what had been counted, and Counter the highest counters of the run that it ends in.
	Paid, Counter Pair
	Left          int64
	// Whole says that Paid is at least the sum of all the client's runs. Blank says that nothing but Paid is known.
	Whole, Blank bool
	// Apart says that Paid may not be the total at Counter. All that is known then is that its bytes came before AtMs.
	Apart bool
	// Stopped says that this run has ended, Resets that the client has been seen to reset, and Echoes that it has echoed an id.
	Stopped, Resets, Echoes bool
	// HadID says that the request with Counter echoed one.
	HadID bool
	// AtMs is when it was last heard, or later. Addr is from where.
	AtMs int64
	Addr netip.AddrPort
	Seq  uint64
}

// Inherit makes r a record that goes on from h. a is its client's next announce, which is yet to be observed.
func (r *Record) Inherit(h *Heritage, a *model.Announce) {
	*r = Record{name: h.Name, lifted: !h.Whole, resets: h.Resets, currentMs: h.AtMs, stampMs: h.AtMs}
	total := h.Paid.plus(r.origin()).higher(h.Counter)
	r.paid, r.inherited = total, true
	if r.name == 0 {
		r.name = nameOf(a, h.AtMs)
	}
	r.home, r.echoes, r.runUp = HashEndpoint(h.Addr), h.Echoes, total.Up-h.Counter.Up
	r.latest = Reading{h.Counter.Up, h.Counter.Down, h.Left, h.Stopped, h.AtMs}
	r.factCount, r.facts[0] = 1, fact{
		atMs: h.AtMs, line: h.AtMs << mintedBits, counter: h.Counter, total: total, left: h.Left, endpoint: r.home, stopped: h.Stopped,
	}
	if h.HadID {
		r.facts[0].echoMs = 1 // at some time
	}
	habit, _ := habitOf(&a.PeerID)
	if habit == tiered {
		r.unheardMs, r.ends = h.AtMs, unheardEnds(h.AtMs)
		if !h.Echoes {
			r.facts[0].url = hashURL(a.URL)
		}
	}
	// No request goes on from a fact without an endpoint. Its counter only bounds a dip.
	switch {
	case h.Blank:
		r.facts[0] = fact{total: total, counter: Pair{Down: a.Downloaded}.lower(total), left: a.Left}
	case habit == tiered && (h.Apart || h.mayCarry(a)):
		r.facts[0] = fact{atMs: h.AtMs, total: total, counter: Pair{Down: h.Counter.Down}, left: h.Left}
	case h.Apart:
		r.facts[0] = fact{atMs: h.AtMs, total: total}
	}
	if h.Seq != 0 {
		r.numbers = numbersAfter(h.Seq, &r.latest)
	}
}

// mayCarry reports whether a may hold runs that were paid before h's last, because its tier has missed a pause.
func (h *Heritage) mayCarry(a *model.Announce) bool {
	return h.Name == 0 && h.Paid != h.Counter && a.Event != model.EventNone
}

// Await follows Inherit for a client some of whose numbers are missing.
func (r *Record) Await(numbers *sequence.Numbers) { r.numbers = numbers }

// inheritedEcho reads a tracker id of feature level 3. What it only offered was a guess, and is left out.
func (r *Record) inheritedEcho(a *model.Announce) (f fact, ok bool) {
	t := &a.TrackerID
	if !r.Begun() || t.Chain != r.name {
		return f, false
	}
	// Two tiers are often answered in one millisecond, and must not share a line.
	line := max(1, t.AtMs<<mintedBits-1-int64(hashURL(a.URL)))
	f = fact{
		atMs: t.AtMs, line: line, counter: Pair{t.Uploaded, t.Downloaded}, total: Pair{t.TotalUp, t.TotalDown}.plus(r.origin()), left: t.Left,
		endpoint: HashEndpoint(a.Addr), url: hashURL(a.URL), stopped: t.Stopped, resets: t.Resets,
	}
	if t.Renewed {
		f.echoMs = 1 // at some time
	}
	if t.Offered {
		f.total = f.total.lower(r.paid)
	}
	f.total = f.total.higher(f.counter)
	return f, true
}

// AwayIntervals of silence show that a client has left its endpoint. It is chosen.
const AwayIntervals = 2

// awaitsHome reports whether q is left out because an imported client may still be at its own endpoint. From
// another, and without a tracker id, q may be a replay of what only the other tracker heard, or a second machine's
// whose past that tracker has paid. A client that has moved catches up once its endpoint has been silent for long enough.
func (r *Record) awaitsHome(q *request, at Arrival) bool {
	return at.mayBeHome() && r.isElsewhere(q.endpoint) && !q.echoed
}

func (at *Arrival) mayBeHome() bool {
	return at.HomeAtMs != 0 && at.NowMs-at.HomeAtMs < AwayIntervals*at.Policy.IntervalMs
}

func (r *Record) isElsewhere(endpoint uint16) bool {
	return endpoint != r.home && r.home != HashEndpoint(netip.AddrPort{})
}

// TakesOver reports whether a would have been left out, had its client's own endpoint not been silent for long enough.
func (r *Record) TakesOver(a *model.Announce, at Arrival) bool {
	if a.Seq != 0 || at.mayBeHome() {
		return false
	}
	return r.isElsewhere(HashEndpoint(a.Addr)) && !r.Issued(a, at.NowMs)
}

// IsHome reports whether addr is the endpoint of the newest announce.
func (r *Record) IsHome(addr netip.AddrPort) bool { return r.home == HashEndpoint(addr) }

// ageAwayFromHome has a client that may have moved listed at its new endpoint meanwhile.
func (r *Record) ageAwayFromHome(q *request) Age {
	if q.counter.Up < r.latest.Uploaded && q.event != model.EventStarted {
		return Stale
	}
	return Ambiguous
}
