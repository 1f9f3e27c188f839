package health

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Every node probes every other. A probe and its echo travel in the same frames as
// requests and pass through both Hosts, so a round trip meets whatever an announce
// would: a slow or lossy link, a queue, and a process that is paused or starved.

const (
	// probesPerTick bounds the cost in a large cluster, where peers take turns.
	probesPerTick = 8
	// meterSeconds is how far back measurements count. It is chosen to hold four
	// stalls that come 2 s apart.
	meterSeconds = 8
	// Stalls must show in this many of those seconds, the first and last this far apart. That
	// is chosen as the most that still moves leaders within 10 s.
	stalledSecondsMin = 4
	stalledSpanMin    = 6
	// A round trip stalls if it takes stallExcess longer than the link's fastest, and
	// severely so at severeExcess. They are derived from the 50 ms in which announces
	// should be acknowledged, and the 200 ms at which a node should get none.
	stallExcess  = 40 * time.Millisecond
	severeExcess = 150 * time.Millisecond
	// wakingTime is how long after a pause of its own a node expects late frames. It is chosen.
	wakingTime = 4 * Tick
)

// sample is one second's measurements of a link. An echo counts in the second in which
// it arrives, so one outage, however long, spoils one or two.
type sample struct {
	echoes, stalls, severe int
	// late counts the round trips that would be stalls on a short link.
	late int
	// pauses counts the peer's own probes that it sent stallExcess late.
	pauses int
	// stalledAlone is set if the peer stalled or paused while this node ran.
	stalledAlone     bool
	fastest, slowest time.Duration
	segments, resent uint64
	// bulkWork is set if either end did some, and peersWork if that was the peer's own. saturated is set if the peer was. See ownWork.
	bulkWork, peersWork, saturated bool
}

// meter measures the link to one peer.
type meter struct {
	samples [meterSeconds]sample // the newest first; that one is still open
	// answeredAt is when the latest probe to be answered was sent, and latest its round trip.
	answeredAt, latest time.Duration
	// least is the shortest round trip since the peer started.
	least time.Duration
	// askedAt is when the peer sent its latest probe, by its own clock.
	askedAt time.Duration
	// segments and resent are the Network's counts when the last sample was closed.
	segments, resent uint64
	backlog          backlog
	// lateAt is when the link was last not prompt.
	lateAt time.Duration
	// importUntil is when the peer no longer counts as sending an import.
	importUntil time.Duration
	// importCarried is the most bytes of that import that came in a second without any queue.
	importCarried int
}

func (h *Monitor) probeInterval() time.Duration {
	return Tick * time.Duration(1+(len(h.peers)-1)/probesPerTick)
}

// ProbesDue reports whether it is time to probe every peer, which the caller must then do.
func (h *Monitor) ProbesDue() bool {
	if h.now() < h.probeAt {
		return false
	}
	h.probeAt = h.now() + h.probeInterval()
	return true
}

// NoteProbe takes a probe that a peer sent at a time of its own clock.
func (h *Monitor) NoteProbe(from roster.NodeID, sentAt time.Duration) {
	if m := &h.peer(from).meter; m.noteAsked(sentAt, h.probeInterval()) {
		h.blameStall(m)
	}
}

// NoteEcho takes the answer to a probe that this node sent.
func (h *Monitor) NoteEcho(from roster.NodeID, sentAt time.Duration) {
	if m := &h.peer(from).meter; m.add(sentAt, h.now()-sentAt) {
		h.blameStall(m)
	}
}

// blameStall holds a stall against the peer, unless this node has just been paused too.
func (h *Monitor) blameStall(m *meter) {
	if h.noteOwnPause(); h.awake() >= h.wakingUntil {
		m.samples[0].stalledAlone = true
	}
}

func (h *Monitor) noteOwnPause() {
	if asleep := h.now() - h.awake(); asleep > h.asleep {
		h.asleep, h.wakingUntil = asleep, h.awake()+wakingTime
	}
}

// noteAsked finds stalls by the gaps between a peer's own probes. No link has a part in those, so
// they show the stalls that a long round trip hides.
func (m *meter) noteAsked(sentAt, interval time.Duration) (paused bool) {
	if paused = m.askedAt != 0 && sentAt-m.askedAt > interval+stallExcess; paused {
		m.samples[0].pauses++
	}
	m.askedAt = max(m.askedAt, sentAt)
	return paused
}

func (m *meter) add(sentAt, trip time.Duration) (stalled bool) {
	s := &m.samples[0]
	if s.echoes == 0 || trip < s.fastest {
		s.fastest = trip
	}
	s.echoes++
	if m.latest = trip; m.answeredAt == 0 || trip < m.least {
		m.least = trip
	}
	s.slowest, m.answeredAt = max(s.slowest, trip), max(m.answeredAt, sentAt)
	base := m.fastest(2) // so that a new route's longer trip is soon no stall
	excess := trip - base
	if excess > stallExcess {
		s.late++
	}
	// TCP takes one more round trip for a burst that its window cannot hold.
	if stalled = excess > stallExcess+base; stalled {
		s.stalls++
	}
	if excess > severeExcess {
		s.severe++
	}
	return stalled
}

// fastest returns the shortest round trip of the last seconds that had any, or else zero.
func (m *meter) fastest(seconds int) (least time.Duration) {
	found := 0
	for i := 0; i < len(m.samples) && found < seconds; i++ {
		if s := &m.samples[i]; s.echoes > 0 {
			if found == 0 || s.fastest < least {
				least = s.fastest
			}
			found++
		}
	}
	return least
}

func (m *meter) worstFastest() (worst time.Duration) {
	for _, s := range m.samples[:lastingSeconds] {
		worst = max(worst, s.fastest)
	}
	return worst
}

// closeSample ends a second. A peer that is heard but answers nothing has stalled throughout.
func (h *Monitor) closeSample(p *peer) {
	m, s := &p.meter, &p.meter.samples[0]
	if waited := h.now() - m.answeredAt; s.echoes == 0 && h.cluster.Contact(p.id).Heard && m.answeredAt > 0 {
		missed := int(time.Second / h.probeInterval())
		s.echoes, s.late, s.stalls, s.severe, s.fastest, s.slowest = missed, missed, missed, missed, waited, waited
		h.blameStall(m)
	}
	s.stalls = max(s.stalls, s.pauses)
	segments, resent := h.cluster.Segments(p.id)
	if segments >= m.segments && resent >= m.resent { // A new connection counts from zero.
		s.segments, s.resent = segments-m.segments, resent-m.resent
	}
	m.segments, m.resent = segments, resent
	if h.importFits(m) {
		s.peersWork = false
	}
	switch {
	case !s.bulkWork || h.findings[p.id].Distrusted:
	case s.pauses > 0 && h.cluster.Report(p.id).Paused: // no work keeps all of a node's threads from running
		s.fastest, s.segments, s.resent = m.least, 0, 0
	default:
		s.excuse()
	}
}

// excuse leaves out what bulk work explains. That includes loss, by which TCP finds a link's capacity.
// Work that is not the peer's own delays the other links as much, so the fastest round trip still counts.
func (s *sample) excuse() {
	if s.peersWork {
		*s = sample{peersWork: true}
		return
	}
	*s = sample{echoes: s.echoes, fastest: s.fastest, slowest: s.fastest}
}

func (m *meter) openSample() {
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = sample{}
}

// total sums the samples. It also counts those that had echoes, and retransmissions.
func (m *meter) total() (sum sample, measured, lossy int) {
	for _, s := range m.samples {
		sum.echoes, sum.late, sum.stalls, sum.severe = sum.echoes+s.echoes, sum.late+s.late, sum.stalls+s.stalls, sum.severe+s.severe
		sum.segments, sum.resent, sum.slowest = sum.segments+s.segments, sum.resent+s.resent, max(sum.slowest, s.slowest)
		measured, lossy = measured+min(s.echoes, 1), lossy+int(min(s.resent, 1))
	}
	return sum, measured, lossy
}

// keepsStalling tells recurring stalls from one busy spell, such as a well node has when windows fall due.
func (m *meter) keepsStalling(paused bool) bool {
	var ages []int
	for age, s := range m.samples {
		if s.stalledAlone && (paused || !s.saturated) {
			ages = append(ages, age)
		}
	}
	return len(ages) >= stalledSecondsMin && ages[len(ages)-1]-ages[0] >= stalledSpanMin
}

// prompt reports whether a link is answering about as fast as it can.
func (h *Monitor) prompt(p *peer) bool {
	return h.cluster.Reachable(p.id) && h.overdue(p) < severeExcess
}
