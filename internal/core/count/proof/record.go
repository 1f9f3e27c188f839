package proof

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is all that is kept for one Identity. The zero value has heard nothing.
//
// Its totals are on a scale of its own, which receipts with its name share. paid is the highest total
// of any fact that it has accepted, and never falls.
type Record struct {
	name uint32
	paid Pair
	// lifted says that the scale begins at lift, because earlier bytes were counted elsewhere.
	lifted    bool
	facts     [factsMax + 1]fact
	factCount int
	resets    bool // the client has been seen to reset

	// stampMs is the last request's time of arrival. Each is later than the one before, even if the clock stands still,
	// so it names that request and orders it. It can be ahead of the clock, which alone measures a patience.
	stampMs int64
	latest  Reading
	home    uint16 // the endpoint of the latest
	// currentMs is when paid was last known to hold all that the client had reported.
	currentMs int64
	// echoedMs is the time of the newest reply that has been echoed.
	echoedMs int64
	// rekeyedMs is a time after which the member's passkey was replaced, or zero.
	rekeyedMs int64
	// runUp is the uploaded total at which the last run that added bytes began.
	runUp int64

	// Transmission was paused after pausedMs and before stoppedMs. Facts up to unheardMs may be missing.
	pausedMs, stoppedMs, unheardMs int64
	several                        bool // tiers have one name
	named                          bool // its URLs have different names
	ends                           ends
	ids                            ids

	hearing
	opening opening
	runs    runs
	series  series
	clone   clone
	numbers *sequence.Numbers // only with seq
}

// lift is so high that no honest counter reaches it.
var lift = Pair{1 << 55, 1 << 55}

// Reading is what the newest announce said.
type Reading struct {
	Uploaded, Downloaded, Left int64
	Stopped                    bool
	// ChangedAtMs is when any of those last changed.
	ChangedAtMs int64
}

// Latest returns the reading of the last announce that was Newest.
func (r *Record) Latest() Reading { return r.latest }

// Paid returns where the count stands. It begins at the base, and rises by each Outcome's bytes.
func (r *Record) Paid() Pair {
	if r.lifted {
		return r.paid.over(lift)
	}
	return r.paid
}

// Begun reports whether r has heard or inherited anything.
func (r *Record) Begun() bool { return r.name != 0 }

// Age says where an announce stands among those of its identity.
type Age uint8

// The ages.
const (
	// Stale announces were overtaken or are old copies, and say nothing of the present.
	Stale Age = iota
	// Ambiguous ones may be that, or the beginning of a run that is not proven yet.
	Ambiguous
	// Repeated ones say what the latest did: an idle peer, or a copy.
	Repeated
	// Newest ones are no copy, and nothing is known to follow them.
	Newest
)

// Arrival is what the shard knows of an announce besides its content.
type Arrival struct {
	NowMs  int64
	Policy *model.Policy
	// HeldMs is how long a node has held the announce beyond what the grace allows for.
	HeldMs int64
	// Seen says that the counter which the record has inherited from had heard this request.
	Seen bool
	// AfterMs, unless it is zero, is a time after which that counter shows this request to have been read.
	AfterMs int64
	// HomeAtMs is for a record that goes on from another tracker's row, and so has not heard that tracker's
	// requests. It is when a request last came from its own endpoint.
	HomeAtMs int64
	// Restored says that the latest announce is in a backup, from which another cluster may have gone on.
	Restored bool
	// Relaunched says that the announce is the first of a launch whose bytes nobody else can have counted.
	Relaunched bool
	// Crowded says that the record may gain no ExtraSteps.
	Crowded bool
	// Scratch, if it is given, saves allocations. The record must be encoded before that is used again.
	Scratch *Scratch
}

// Scratch is memory in which one announce after another is counted.
type Scratch struct {
	receipt [2 * model.ReceiptBytesMax]byte
	seen    [printBytesMax * seenMax]byte
}

// Outcome is what one announce adds.
type Outcome struct {
	Uploaded, Downloaded int64
	Age                  Age
	// Inferred marks the first bytes of a run whose beginning no chain of tracker ids shows.
	Inferred bool
	// ReadAfterMs is a time after which the client is proven to have been running, or zero.
	ReadAfterMs int64
	// SinceMs is when the count last held all that the client had reported. The bytes have moved since.
	SinceMs int64
	// Pending is what the receipt will add if it comes back.
	Pending Pair
	// Withheld is all the download that waits for the client to show a reset, if this announce has added to it.
	Withheld int64
	// Receipt is the reply's tracker id. If Ask is set, it is also the ticket of a redirect.
	Receipt model.Receipt
	Ask     bool
	// Returned says that the announce follows a redirect, and so repeats one that has been observed.
	Returned bool
	// Away says that it has been left out, since its imported client may still be elsewhere.
	Away bool
	// Copy says that it may repeat an earlier request, and Overtaken that a later tracker id than its own has come back.
	Copy, Overtaken bool
	// Foreign says that it comes from another endpoint than its client's, and may be a replay.
	Foreign bool
	// MayAsk says that its client can be redirected.
	MayAsk bool
	// Refutes says that what was Pending is a late request's, and will not count.
	Refutes bool
	// Forgotten says that its seq is too old to tell whether it was counted. It must be refused.
	Forgotten bool
}

// Observe counts an announce. An identity's first is its base, since those bytes may have been counted elsewhere.
func (r *Record) Observe(a *model.Announce, at Arrival) (out Outcome) {
	if at.Scratch == nil {
		at.Scratch = new(Scratch)
	}
	var q request
	var ticket fact
	first := !r.Begun()
	if r.readRequest(a, &at, &q); first {
		r.begin(a, &q, at.Relaunched && q.mayRepeatBase)
	}
	if r.lifted && q.habit == tiered && first {
		q.total = q.total.plus(lift)
	}
	before, withheld := r.paid, r.withheld()
	out.SinceMs, out.ReadAfterMs = r.currentMs, q.echo.atMs
	switch returned := r.ticketOf(a, &q, &ticket); {
	case a.Seq != 0:
		r.observeNumbered(a, &q, at, &out)
	case returned:
		r.redeem(a, &ticket, &q, at.Scratch, &out)
	case r.awaitsHome(&q, at):
		out.Age, out.Away = r.ageAwayFromHome(&q), true
	case q.habit == unmeasured && a.Event == model.EventNone && q.counter.none() && r.hasBytes():
		r.see(a, q.atMs, at)
		if r.series.count > 0 {
			r.series.take(entryOf(a, &q, false, at))
		}
		out.Age = Ambiguous // some clients send zeros between events
		out.Overtaken = q.echoed && at.Policy.Follows(model.ZerosCanBeLate) && r.hasLater(&q)
		r.echoedMs = max(r.echoedMs, q.echo.atMs)
	default:
		r.observe(a, &q, at, &out)
	}
	if now := r.withheld(); now > withheld {
		out.Withheld = now
	}
	out.ReadAfterMs = min(out.ReadAfterMs, at.NowMs)
	if q.habit == tiered && !out.Returned {
		r.ends.note(&q)
		r.noteID(&q, first, at.Restored)
	}
	counted := r.paid.over(before)
	if out.Uploaded, out.Downloaded = counted.Up, counted.Down; first {
		out.Age = Newest
	}
	if out.Age == Newest {
		r.noteNewest(&q, at.NowMs, out.Pending.none())
	}
	if a.Seq == 0 && r.numbers != nil {
		r.numbers = numbersAfter(r.numbers.Last(), &r.latest) // the count has moved without them
	}
	return out
}

func (l *Reading) counter() Pair { return Pair{l.Uploaded, l.Downloaded} }

// hasBytes reports whether the latest announce has any, or one that has come since.
func (r *Record) hasBytes() bool {
	since, _ := r.lastOf(func(p *fact) bool { return p.atMs > r.latest.ChangedAtMs && !p.counter.none() })
	return since != nil || !r.latest.counter().none()
}

// nameOf draws a name. Receipts of another record must not fit it, also those from before a restore.
func nameOf(a *model.Announce, nowMs int64) uint32 {
	h := model.Mix(model.Mix(uint64(nowMs)+model.Mix(uint64(a.Member))) + binary.LittleEndian.Uint64(a.InfoHash[:]))
	return uint32(model.Mix(model.Mix(h^a.Key)+binary.LittleEndian.Uint64(a.PeerID[12:]))) | 1
}

// begin makes q the base. whole says that no counter of its client reaches back to bytes that were counted elsewhere.
func (r *Record) begin(a *model.Announce, q *request, whole bool) {
	r.name, r.paid, r.currentMs = nameOf(a, q.atMs), q.counter, q.atMs
	if q.habit == tiered && q.event != model.EventStarted && q.event != model.EventPaused && !q.counter.none() {
		// Another tier's counter may reach further back.
		if r.lifted, r.unheardMs = !whole, q.atMs; r.lifted {
			r.paid = q.counter.plus(lift)
		}
	}
	if q.habit == tiered && q.runs() {
		r.unheardMs = q.atMs
	}
	if q.habit == tiered && !q.starts() {
		r.ends = unheardEnds(q.atMs)
	}
	r.runUp = r.paid.Up - q.counter.Up
}

func (r *Record) noteNewest(q *request, nowMs int64, current bool) {
	now := Reading{q.counter.Up, q.counter.Down, q.left, q.stopped, r.latest.ChangedAtMs}
	if now != r.latest || now.ChangedAtMs == 0 {
		now.ChangedAtMs = nowMs
	}
	if r.latest, r.home = now, q.endpoint; current {
		r.currentMs = nowMs
	}
}

// observe counts an announce that has no seq and follows no redirect.
func (r *Record) observe(a *model.Announce, q *request, at Arrival, out *Outcome) {
	before := r.paid
	if q.echoed {
		r.accept(&q.echo, q)
		r.echoes = r.echoes || q.echo.echoMs != 0 || q.habit != unmeasured
	}
	if a.OldPasskey && q.echoed {
		r.rekeyedMs = max(r.rekeyedMs, q.echo.atMs+1)
	} else if !a.CountOnly && !q.echoed {
		q.rekeyedMs = r.rekeyedMs
	}
	if q.endpoint == r.home {
		q.rekeyedMs = max(q.rekeyedMs, at.AfterMs)
	}
	heard := r.hear(a, q, at)
	out.Copy, out.Overtaken, out.Foreign, out.MayAsk = heard.again, heard.overtaken, heard.foreign, heard.redirects
	r.noteSecondStart(a, q, heard)
	if q.habit == tiered && !heard.foreign {
		r.placeInTier(q, heard.novel)
		q.mayRetry = r.mayBeOvertakenRetry(q)
	}
	if heard.unasked && at.Policy.Follows(model.ShownResets) {
		r.opening = opening{}
	} else {
		r.placeInOpening(a, q, heard.novel)
	}
	sighted := r.sight(a, q, heard)
	sure, prompt := r.proveTwice(q, heard)
	if r.crowds(q, &prompt) {
		fell := sure.fell
		q.crowded, q.line = true, q.atMs<<mintedBits
		sure, prompt = r.proveTwice(q, heard)
		sure.fell, prompt.fell = fell, true
	}
	if fresh := heard.novel || (r.repeats(q) || r.stopsAlongside(q)) && !heard.foreign; q.habit == tiered && q.ends() && fresh {
		r.withhold(&prompt, q)
	}
	if q.habit == tiered && !heard.novel {
		sure.refused, q.refused = true, true // the original of a copy may have been
	}
	r.noteFall(q, &sure)
	summed, promised, helps := r.sumOfRuns(sighted, &sure, &prompt)
	summed = summed.higher(r.sumOfLegs(a, q, heard, at))
	if at.Policy.Follows(model.UnansweredRunsCount) {
		summed, helps = summed.higher(r.sumBesideEcho(sighted)), helps || r.resumesBesideAnotherURL(q, &sure, &prompt)
	}
	if at.Policy.Follows(model.ClonesAddUp) {
		summed = summed.higher(r.sumOfClones(q, heard))
	}
	promised = promised.higher(r.ticketInEitherOrder(q, &prompt))
	if heard.novel && heard.redirects && r.series.awaits(q, q.settledMs) && r.isOnlyAt(q.endpoint) {
		later := r.series
		promised = promised.higher(later.redeem(q, q.settledMs))
	}
	reached := r.paid.higher(sure.total).higher(r.inEitherOrder(q, &sure)).higher(summed)
	out.Pending, out.Age = prompt.total.higher(promised).over(reached), r.ageOf(q, sure.raisedTo(summed, r.paid), heard)
	out.Receipt = r.receiptOf(&prompt, at.Scratch)
	// A copy proves nothing new, but a further tier's start looks like one.
	current := heard.novel || heard.readAfterMs != 0 || reached != r.paid
	mayBeNew := out.Age != Stale && (q.echoed || r.echoes && !q.counter.none())
	mayBeTier := q.habit == tiered && !heard.foreign && q.line>>mintedBits == q.atMs
	if current || mayBeNew || mayBeTier {
		r.accept(&sure, q)
	}
	r.reach(reached, q)
	heard.partsRuns = helps || r.needsTicket(q, &sure, &prompt) || r.series.doubtsAResume()
	out.Ask = r.asks(a, q, &prompt, heard, out)
	out.Pending, out.Refutes = out.Pending.higher(r.series.claimed().over(reached)), r.series.withdrawn
	out.Inferred = r.noteRise(sure.raisedTo(summed, before), before)
	r.reachInAnyOrder(q, out)
	r.echoedMs = max(r.echoedMs, q.echo.atMs)
}

// redeem counts the fact of a ticket, whose request is now proven to have been prompt.
func (r *Record) redeem(a *model.Announce, ticket *fact, q *request, scratch *Scratch, out *Outcome) {
	before := r.paid
	out.Age, out.Returned, out.Receipt = Stale, true, r.receiptOf(ticket, scratch)
	r.follows, r.ignores, r.unanswered = true, false, 0
	alone := r.isOnlyAt(q.endpoint)
	if novel := ticket.atMs == r.idledMs || q.starts() && r.latest.Stopped; alone && r.series.distrusts(q, novel) {
		return
	}
	r.accept(ticket, q)
	summed := r.redeemRuns(a, ticket, q).higher(r.ticketInEitherOrder(q, ticket))
	readAfterMs := q.settledMs - (q.atMs - ticket.atMs)
	if r.resets = r.resets || q.habit == unmeasured && r.series.resumesFromZero(q, readAfterMs); alone {
		summed = summed.higher(r.series.redeem(q, readAfterMs))
	}
	r.reach(summed, q)
	raised := ticket.raisedTo(summed, before)
	if ticket.atMs >= q.settledMs-patienceMs && ticket.atMs >= r.latest.ChangedAtMs && raised.total.Up >= before.Up {
		out.Age, out.ReadAfterMs = Newest, ticket.atMs
	} else if r.repeats(q) {
		out.Age = Repeated
	}
	r.noteResume(ticket, q)
	r.ids.settle(ticket)
	r.noteFall(q, ticket)
	out.Inferred = r.noteRise(raised, before)
	r.reachInAnyOrder(q, out)
}

// raisedTo returns f as if it were the last reading of a sum of runs, if that has risen above paid. The result proves nothing.
func (f *fact) raisedTo(summed, paid Pair) *fact {
	if f.total.higher(paid).covers(summed) {
		return f
	}
	raised := *f
	raised.total, raised.inferred = f.total.higher(summed), true
	return &raised
}

// noteRise reports whether f has paid the first bytes of an inferred run.
func (r *Record) noteRise(f *fact, before Pair) (inferred bool) {
	if r.paid == before {
		return false
	}
	inferred = f.inferred && f.zero().Up != r.runUp
	r.runUp = f.zero().Up
	return inferred
}

// repeats reports whether q says what the latest announce did.
func (r *Record) repeats(q *request) bool {
	return q.counter == r.latest.counter() && q.left == r.latest.Left && q.stopped == r.latest.Stopped
}

// ageOf places q before its facts are accepted.
func (r *Record) ageOf(q *request, sure *fact, heard hearsay) Age {
	crossed := r.latest.Stopped && r.latest.ChangedAtMs >= q.settledMs && q.counter == r.latest.counter() && q.runs()
	switch {
	case r.hasSuccessor(q):
		return Stale
	case !r.paid.covers(sure.total) && sure.total.Up >= r.paid.Up:
		return Newest
	case q.echoed && q.echo.atMs > r.echoedMs && q.echo.atMs >= r.latest.ChangedAtMs, heard.paced:
		return Newest
	case r.repeats(q):
		return Repeated
	case heard.overtaken:
		return Stale
	case heard.novel && !crossed && sure.total.Up >= r.paid.Up:
		return Newest
	case heard.novel || q.event == model.EventStarted || q.event == model.EventPaused || q.counter.none():
		return Ambiguous
	}
	return Stale
}
