package canary

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// How long a record lasts after its last activity, in intervals. All are chosen.
const (
	// settledIntervals applies if the member has reported what it lacked. A leaked list is mostly used by then.
	settledIntervals = 4
	// openIntervals applies otherwise. A download that goes on for longer is assessed although it has not ended.
	openIntervals = 48
	// caseIntervals applies once it has matched a gap or been charged, and gives staff two weeks by default.
	caseIntervals = 672
)

// driftIntervals is how long after a download its gap may show, since a period that lacks backing borrows from the next. Chosen.
const driftIntervals = 6

// caseOneIn is chosen. A smaller share of the torrent is no case.
const caseOneIn = 32

// record is one member's download of one torrent, from the announce that was given canaries.
//
// Invariant: prepaid <= charged, and the ledger has been sent reported + prepaid. A charge never takes
// that sum beyond what both canaries saw.
type record struct {
	member model.MemberID
	host   hostTag
	posts  [2]post
	own    bothCalls
	// leaked is what strangers that called the same two canaries have gained.
	leaked int64
	// placedAtMs is the time of that announce, gainedAtMs when a sighting last showed more, and heardAtMs the time of the latest announce.
	placedAtMs, gainedAtMs, heardAtMs int64
	// lastPieceMs is when the last piece was shown, by the witnesses' clocks.
	lastPieceMs int64

	// lacked is the first announce's left, and leastLeft the lowest since.
	lacked, leastLeft int64
	// reported sums the downloads that have been counted.
	reported int64
	// seenWhenHeard is what had been seen at the latest announce, which should therefore cover it.
	seenWhenHeard int64
	// percent is the lowest multiplier that any of the announces had.
	percent model.Percent
	// revision is that of the first announce which had it. pricedAtMs is the time of that, if it names one.
	revision   model.PriceRevision
	pricedAtMs int64
	// stopped says that the latest announce was that event, and restarted that a later client or run has started.
	stopped, restarted bool
	// shared is set if another member has the same address, or if that has called a wrong endpoint.
	shared    bool
	dismissed bool
	// caught is set once a charge has been made while some bytes were denied.
	caught bool
	// restored is set if it was an Unseen case at a restore. The lost cluster may have been told of what shows later, so none of that is hidden.
	restored bool

	// gap is the latest Match.Gap, and told the Seen and Chargeable of the latest window.
	gap  int64
	told [2]int64
	// ordered is what staff want charged in all. prepaid is the part of charged that the member has not reported since.
	ordered, charged, prepaid int64

	// These are kept from feature level 5. decided is the ticket of the latest decision.
	run     run
	decided fsm.Ticket
	// padding is the torrent's. libtorrent shows it in its pieces and takes it from left, but never downloads it.
	padding int64
	costs   costs
}

func (r *record) Code(c *codec.Coder) {
	r.member.Code(c)
	codec.Uint(c, &r.host)
	codePosts(c, &r.posts)
	r.own.code(c)
	for _, n := range [...]*int64{
		&r.leaked, &r.placedAtMs, &r.gainedAtMs, &r.heardAtMs, &r.lastPieceMs, &r.lacked, &r.leastLeft, &r.reported, &r.seenWhenHeard,
		&r.gap, &r.told[0], &r.told[1], &r.ordered, &r.charged, &r.prepaid,
	} {
		codec.Int(c, n)
	}
	codec.Uint(c, &r.percent)
	level5, padded, revised := r.run != run{} || r.decided != 0, r.padding != 0, r.revision != 0
	costed := r.costs.bytes != 0
	if codec.Flags(c, &r.stopped, &r.restarted, &r.shared, &r.dismissed, &r.caught, &level5, &r.restored, &padded, &revised, &costed); level5 {
		r.run.Code(c)
		r.decided.Code(c)
	}
	if costed {
		r.costs.Code(c)
	}
	if padded {
		codec.Int(c, &r.padding)
	}
	if revised {
		r.revision.Code(c)
		codec.Near(c, &r.pricedAtMs, r.placedAtMs)
	}
}

// price gives the download the multiplier of an announce.
func (r *record) price(terms *model.Terms, nowMs int64) {
	if r.percent, r.revision, r.pricedAtMs = terms.DownPercent, terms.Revision, 0; r.revision != 0 {
		r.pricedAtMs = nowMs
	}
}

// seen returns what both canaries saw the member's callers gain.
func (r *record) seen(size int64) int64 { return model.Add(r.seenAtHome(size), r.leaked) }

// seenAtHome is the same for its own address. A member that came as a seeder is taken to have had its first bitfield.
func (r *record) seenAtHome(size int64) int64 {
	if r.lacked == 0 {
		return r.own.gained()
	}
	return max(0, r.own.shown()-(size-r.lacked))
}

// admittedUnseen returns by how much left has fallen, if the member has not called its canaries.
func (r *record) admittedUnseen() int64 {
	if r.own.called() {
		return 0
	}
	return r.lacked - r.leastLeft
}

func (r *record) billed() int64 { return model.Add(r.reported, r.prepaid) }

// hidden returns what was seen or admitted, and has not been billed. A revoked machine's word is void.
func (r *record) hidden(size int64, policy *model.Policy) int64 {
	if r.restored || policy.Revokes(r.posts[0].host) || policy.Revokes(r.posts[1].host) {
		return 0
	}
	return max(0, max(r.seen(size), r.admittedUnseen())-r.padding-r.billed())
}

// overdue reports whether an honest client would have reported all that was seen.
func (r *record) overdue(at Moment) bool {
	return r.gainedAtMs < at.Clock.Ago(at.Policy.DueAfterMs()) || r.placedAtMs < at.intervalsAgo(openIntervals)
}

// denied returns the unbilled bytes at the member's own address, if it did what no stock client does: pieces came one
// by one on its first connections, and no left of its announces admits them.
//
// A recheck or a cross-seed shows its pieces in a bitfield. A web seed's come one by one, and may be missing from
// downloaded, but they lower left. So a client must have had its say, in an announce that it made after the last piece.
// Silence proves nothing, since announces can be lost or refused. Nor does a restart, which may lose pieces.
func (r *record) denied(size int64, policy *model.Policy) int64 {
	shown, gained := r.own.onFirst()
	unadmitted := min(gained-r.reported, shown-(size-r.leastLeft))
	switch {
	case r.hasNeighbour(), r.restarted, unadmitted <= size/caseOneIn:
		return 0
	case r.hadItsSay(policy):
		return max(0, r.seenAtHome(size)-r.billed())
	}
	return 0
}

func (r *record) hadItsSay(policy *model.Policy) bool {
	if !policy.Follows(model.ChargesByStaff) {
		return r.stopped || r.heardAtMs > r.gainedAtMs+policy.GraceMs()
	}
	return r.run.currentAtMs > r.gainedAtMs
}

func (r *record) hasNeighbour() bool {
	return r.shared || r.own[0].twoClients() || r.own[1].twoClients()
}

// unseen returns what a member that called no canary has lacked, and neither reported nor admitted, if that is much.
func (r *record) unseen(size int64) int64 {
	if bytes := r.lacked - r.billed(); bytes > size/4 && !r.own.called() && r.admittedUnseen()-r.billed() <= size/caseOneIn {
		return bytes
	}
	return 0
}

// unreported returns what a window is told of the record, if anything.
func (r *record) unreported(size int64, at Moment) (u evidence.Unreported, tells bool) {
	u = evidence.Unreported{Member: r.member, Period: r.period(), Seen: r.hidden(size, at.Policy), DownPercent: r.percent}
	overdue, dueSinceMs := r.overdue(at), at.Clock.Ago(at.Policy.DueAfterMs())
	if announcing := !r.stopped && r.heardAtMs >= dueSinceMs; announcing && !overdue {
		u.Seen = min(u.Seen, max(0, r.seenWhenHeard-r.padding-r.billed()))
	}
	if u.Seen <= size/caseOneIn && r.charged == 0 {
		u.Seen, u.ToMs = 0, min(r.heardAtMs, r.placedAtMs+settledIntervals*at.Policy.IntervalMs)+1
		return u, r.unseen(size) > 0 && r.placedAtMs < dueSinceMs
	}
	u.ToMs += driftIntervals * at.Policy.IntervalMs
	var unasked int64
	if overdue && !at.byStaff() && at.Policy.Enforcement != model.EnforceObserve {
		unasked = r.denied(size, at.Policy)
	}
	if !r.dismissed {
		u.Chargeable = min(u.Seen, max(unasked, r.ordered-r.charged))
	}
	return u, true
}

func (r *record) period() model.Period {
	return model.Period{FromMs: r.placedAtMs, ToMs: max(r.placedAtMs+1, r.lastPieceMs)}
}

// open returns the bytes that staff can charge.
func (r *record) open(size int64, at Moment) int64 {
	bytes := min(r.hidden(size, at.Policy), r.told[0], r.gap)
	if r.dismissed || !r.overdue(at) || bytes <= size/caseOneIn {
		return 0
	}
	return bytes
}

func (r *record) posesAsSeeder(size int64) bool {
	return r.lacked == 0 && r.own.called() && r.own.shown() < size
}

func (r *record) activeAtMs() int64 { return max(r.placedAtMs, r.gainedAtMs) }

func (r *record) expired(size int64, at Moment) bool {
	switch {
	case r.prepaid > 0 && r.heardAtMs >= at.Clock.Ago(at.Policy.HorizonMs()):
		return false // its client may still report those bytes
	case r.charged > 0 || r.gap > 0:
		return r.activeAtMs() < at.intervalsAgo(caseIntervals)
	case max(r.lacked, r.seen(size))-r.padding-r.reported > size/caseOneIn, r.posesAsSeeder(size):
		return r.activeAtMs() < at.intervalsAgo(openIntervals)
	}
	return r.activeAtMs() < at.intervalsAgo(settledIntervals)
}
