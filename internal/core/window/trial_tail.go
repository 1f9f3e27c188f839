package window

import (
	"hash/crc32"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// tail follows a trial whose first rise may not be all of the claim, and adds the tried peer's later
// rises to its result. That lies in the buffer until its window is due, and no tail lasts longer.
//
// A tail ends as soon as anyone else can have taken bytes: a leecher, another audit or the next trial.
// It depends on the draw, but begins only once the claim that can convict is fixed.
type tail struct {
	number  uint64
	untilMs int64
	// These are the trial's.
	openedAtMs, earlyUntilMs int64
	triedPeer
}

func (t *tail) Code(c *codec.Coder) {
	codec.Uint(c, &t.number)
	codec.Int(c, &t.untilMs)
	codec.Near(c, &t.openedAtMs, t.untilMs)
	codec.Near(c, &t.earlyUntilMs, t.untilMs)
	codec.Uint(c, &t.peer)
	codec.Uint(c, &t.timer)
	codec.SliceOf(c, &t.dial, codec.AddrPort)
}

// triedPeer is the peer that a trial's opening reply went to.
type triedPeer struct {
	dial []netip.AddrPort
	// peer is its TrialPeer.Tag. It is zero if the trial opened before feature level 3.
	peer uint64
	// timer is the TrialAnnounce.timer of its first rise, from feature level 4.
	timer uint32
}

// timer tells a client's timers apart. It has one for each URL and each of its addresses, and they drift
// apart, so an announce is early only after one by the same timer.
func (a *TrialAnnounce) timer() uint32 {
	return crc32.Update(a.URL, crc32.IEEETable, a.Addr.Addr().AsSlice())
}

// includes reports whether a peer's rise can hold the request. That is so of any peer with the tried one's id or endpoint.
func (t *triedPeer) includes(peer TrialPeer) bool {
	return t.peer == 0 || t.peer == peer.Tag() || peer.IsAt(t.dial)
}

// alone reports whether an announce is the member's own, and it has had nobody but the witness to upload to since a time.
func (t *triedPeer) alone(a *TrialAnnounce, sinceMs int64) bool {
	own := !a.OldPasskey && !a.Inferred && !a.Peer.Shares(t.dial)
	return own && !a.InStorm && !a.Peer.Contested(sinceMs)
}

// noteFirstRise follows the announce that ends a trial.
func (s *subject) noteFirstRise(a *TrialAnnounce, policy *model.Policy) {
	const hurriedOneIn = 6 // as in TrialReply.Hurried
	t, toldMs := s.trial, policy.IntervalMs
	if s.hurried() {
		toldMs /= hurriedOneIn
	}
	t.summing, t.earlyUntilMs, t.timer = t.alone(a, t.openedAtMs), t.endedAtMs+toldMs/2, a.timer()
	t.hasty = t.summing && !a.Stopped && t.endedAtMs-t.openedAtMs < toldMs/2
	t.persists = t.hasty && s.Hasty
}

// addRise follows a rise between a trial's end and its report.
func (t *trial) addRise(a *TrialAnnounce, nowMs int64) {
	switch t.summing = t.summing && t.alone(a, t.openedAtMs); {
	case !t.summing:
	case nowMs < t.earlyUntilMs && a.timer() == t.timer:
		t.later = model.Add(t.later, a.Uploaded)
	default:
		t.trailing = model.Add(t.trailing, a.Uploaded)
	}
}

// beginTail follows the close of the subject's trial.
func (s *subject) beginTail(result *evidence.Trial, policy *model.Policy) {
	t := s.trial
	incomplete := result.Passed() || t.hasty || t.later > 0
	if !t.summing || result.End != evidence.TrialFinished || !incomplete {
		return
	}
	s.tail = &tail{
		number: t.Number, untilMs: t.endedAtMs + policy.DueAfterMs(),
		openedAtMs: t.openedAtMs, earlyUntilMs: t.earlyUntilMs, triedPeer: t.triedPeer,
	}
	if result.Passed() {
		s.QuietUntilMs = s.tail.untilMs
	}
	s.keptUntilMs = max(s.keptUntilMs, s.tail.untilMs)
}

// showsExcess reports whether a result makes further trials worth while.
func showsExcess(result *evidence.Trial) bool {
	_, usable := result.Multiple()
	return usable || result.InflatesLate()
}

func (s *subject) endTail() { s.tail, s.QuietUntilMs = nil, 0 }

func (s *subject) hasTail(nowMs int64) bool { return s.tail != nil && nowMs < s.tail.untilMs }

// hearTail follows any announce of the subject.
func (q *windowQueue) hearTail(s *subject, a *TrialAnnounce, nowMs int64, policy *model.Policy) {
	if !s.hasTail(nowMs) || a.Uploaded <= 0 || !s.tail.includes(a.Peer) {
		return
	}
	i := slices.IndexFunc(q.trials, func(t evidence.Trial) bool { return t.Member == s.member && t.Number == s.tail.number })
	if i < 0 || nowMs >= q.trials[i].ToMs+policy.DueAfterMs() || !s.tail.alone(a, s.tail.openedAtMs) {
		s.endTail()
		return
	}
	q.trials = slices.Clone(q.trials) // a preview may hold the list
	result := &q.trials[i]
	showed := showsExcess(result)
	if nowMs < s.tail.earlyUntilMs && a.timer() == s.tail.timer {
		result.Later, s.Hasty = model.Add(result.Later, a.Uploaded), true
	} else {
		result.Trailing = model.Add(result.Trailing, a.Uploaded)
	}
	if !result.Passed() || result.Trailing > 0 {
		s.QuietUntilMs = 0
	}
	if showsExcess(result) && !showed {
		s.count(result)
		s.excessPeer, s.keptUntilMs = s.tail.peer, nowMs+historyIntervals*policy.TrialIntervalMs()
	}
	if result.Hasty && !result.Passed() {
		s.endTail() // it keeps announcing, and each further rise would blur the multiple
	}
}
