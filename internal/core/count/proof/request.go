package proof

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// habit is what has been measured of a client program.
type habit uint8

const (
	unmeasured habit = iota
	plain            // one counter, which a resume resets
	tiered           // a counter for each tier of URLs, which the reply to its stopped resets
)

const (
	// patienceMs is rTorrent's time-out, the longest of the measured clients', with a margin.
	patienceMs = 125_000
	// queuedPatienceMs is libtorrent's, whose requests also wait in a queue with their counters read.
	queuedPatienceMs = 300_000
)

func habitOf(id *model.PeerID) (h habit, waitsMs int64) {
	switch string(id[:3]) {
	case "-LT", "-qB", "-DE":
		return plain, queuedPatienceMs
	case "-lt", "A2-":
		return plain, patienceMs
	case "-TR":
		return tiered, patienceMs
	}
	return unmeasured, patienceMs
}

// forgetsIDs reports whether id is aria2's.
func forgetsIDs(id *model.PeerID) bool { return string(id[:3]) == "A2-" }

// Identity names a record within one member's torrent. One of its fields is zero.
type Identity struct {
	PeerID model.PeerID
	Key    uint64
}

// IdentityOf names Transmission by its key, since its counters outlast its peer id, and others by their peer id.
func IdentityOf(a *model.Announce) Identity {
	if h, _ := habitOf(&a.PeerID); h == tiered && a.Key != 0 {
		return Identity{Key: a.Key}
	}
	return Identity{PeerID: a.PeerID}
}

// request is an announce, with a fact that has nothing proven yet but its own counter.
type request struct {
	fact
	event model.Event
	habit habit
	// settledMs is the time after which it was read, if its client waits for the reply.
	settledMs int64
	// rekeyedMs is a time after which its passkey was issued, or zero.
	rekeyedMs int64
	// resumedMs is a time after which its run began from zero, or zero.
	resumedMs int64
	awaited   bool // assume that it does
	// goesOn says that it is a paused which was read after the start of its tier.
	goesOn bool
	// mayRetry says that it may hold the run before, although a start has come since.
	mayRetry bool
	// hidden says that its tier may be none of those that the record knows.
	hidden bool
	// wary says that it is counted by the rule model.UnheardTiers.
	wary bool
	// showsResets says that it is counted by the rule model.ShownResets.
	showsResets bool
	// mayRepeatBase says that it is counted by the rule model.RepeatedFirstAnnounces.
	mayRepeatBase bool
	// restored says that a lost cluster may have heard the requests before it.
	restored bool
	// unanswered says that only another tracker may have answered its tier under its peer id.
	unanswered bool
	// echo is the fact in its tracker id, if echoed is set.
	echo   fact
	echoed bool
	// stranger says that no fact is from its endpoint.
	stranger bool
	// mayFailOver says that it may be one run's second stopped, at another URL. Blocks that were under way may have moved in between.
	mayFailOver bool
	// aria2 forgets its tracker id at a pause, and only then.
	forgets, forgot        bool
	united, crowded, keeps bool // its record's
	// namesakes says that several lines have its URL's name.
	namesakes bool
	drawsIDs  bool // at each resume, as Transmission did before version 4
}

// readRequest fills q, which is zero.
func (r *Record) readRequest(a *model.Announce, at *Arrival, q *request) {
	nowMs := at.NowMs
	h, waitsMs := habitOf(&a.PeerID)
	q.echoed = r.echoOf(a, nowMs, &q.echo)
	r.stampMs = max(nowMs, r.stampMs+1, q.echo.atMs+1)
	q.event, q.habit, q.stranger = a.Event, h, true
	q.settledMs = nowMs - waitsMs
	q.atMs, q.counter, q.left = r.stampMs, Pair{a.Uploaded, a.Downloaded}, a.Left
	q.endpoint, q.url, q.stopped = HashEndpoint(a.Addr), hashURL(a.URL), a.Event == model.EventStopped
	q.total = q.counter
	q.forgets = forgetsIDs(&a.PeerID)
	q.forgot = q.forgets && a.Echo.Empty() && a.TrackerID.Chain == 0
	if q.forgot && r.echoes {
		q.settledMs = q.atMs // it gives up a request before it sends the next
	}
	if q.echoed {
		q.line, q.echoMs = q.echo.line, q.echo.atMs
	} else {
		q.line = q.atMs << mintedBits
	}
	q.showsResets, q.restored = at.Policy.Follows(model.ShownResets), at.Restored
	q.mayFailOver = q.showsResets && r.mayFailOver(q)
	// No measured client both lacks tracker ids and resumes with just the counters of its stopped.
	resumes := a.Event == model.EventStarted && r.latest.Stopped && a.Left == r.latest.Left
	doubted := h == unmeasured || !r.echoes && !q.echoed
	kept := q.counter == r.latest.counter() && (q.counter.Up > 0 || h != unmeasured && q.counter.Down > 0) // another's downloaded may be its disk's
	r.keeps = r.keeps || resumes && doubted && kept
	if q.united, q.crowded, q.keeps = r.united, r.crowded, r.keeps; h == tiered {
		q.wary = at.Policy.Follows(model.UnheardTiers)
		q.mayRepeatBase = at.Policy.Follows(model.RepeatedFirstAnnounces)
		q.noteChain(&a.PeerID, a.CountOnly)
		// A record that began in mid-run may have missed one.
		heardAll := r.ends.stoppedIDs != 0 || r.ends.lastMs == 0
		unstopped := heardAll && !r.ends.hasStopped(q.id)
		q.unstopped = q.drawsIDs && q.counter.none() && unstopped
		r.ends.wasted = r.ends.wasted || a.Corrupt > 0
	}
	for i := range r.known() {
		q.stranger = q.stranger && r.facts[i].endpoint != q.endpoint
	}
}

// mayFailOver reports whether q is a stopped that may end the same run as a recent one at another URL, in either order.
// It does not if it echoes the reply to a start that came after that one, or to an announce that has more upload.
func (r *Record) mayFailOver(q *request) bool {
	if !q.stopped {
		return false
	}
	other, _ := r.lastOf(func(p *fact) bool { return p.stopped && p.url != q.url && p.atMs >= q.settledMs })
	return other != nil && q.echo.counter.Up <= other.counter.Up && (q.echo.atMs < other.atMs || !q.echo.counter.none())
}

// HashEndpoint is too short to identify anybody.
func HashEndpoint(addr netip.AddrPort) uint16 {
	ip := addr.Addr().As16()
	h := model.Mix(model.Mix(uint64(addr.Port())) + binary.BigEndian.Uint64(ip[:]))
	return max(1, uint16(model.Mix(h+binary.BigEndian.Uint64(ip[8:]))))
}

func hashURL(url uint32) uint16 {
	if url == 0 {
		return 0
	}
	return max(1, uint16(url^url>>16))
}
