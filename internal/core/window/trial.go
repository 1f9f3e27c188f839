package window

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// trial is a closed audit on its way to a result. It is assigned, then opened by a
// reply that counts TrialLeechers, then ended by the first later announce that raises
// the tried peer's upload. It is finished once it has both that announce and the witness's
// final report. The site shows each rise, so one that holds the request gives its length away, and no later one may convict.
//
// The draw is Assignment.TakeBytes. Nothing here branches on it, so no reply, deadline
// or discard can depend on it. It leaves the shard only in the witness's task, and only
// while the trial is open.
type trial struct {
	model.Assignment
	openedAtMs, endedAtMs int64 // zero until then
	triedPeer
	// claimed is the rise of the upload in the announce that ended the trial.
	claimed int64
	// ports is the witness's one-time port, and namedAtMs is when a reply named it.
	ports     []netip.AddrPort
	namedAtMs int64
	report    model.TrialReport // the final one, if Final is set
	shared    bool
	disturbed bool
	stale     bool
	// These are as in evidence.TrialResult. summing is set, from feature level 4, while rises add to them.
	later, trailing               int64
	besideFounder, hasty, summing bool
	// persists is set if this trial and the one before it were hasty. Its end then does not call the witness off.
	persists bool
	// earlyUntilMs is the time before which the peer's next announce is not due.
	earlyUntilMs int64
}

func (t *trial) Code(c *codec.Coder) {
	t.Assignment.Code(c)
	for _, n := range [...]*int64{&t.openedAtMs, &t.endedAtMs, &t.claimed, &t.namedAtMs} {
		codec.Int(c, n)
	}
	codec.SliceOf(c, &t.dial, codec.AddrPort)
	codec.SliceOf(c, &t.ports, codec.AddrPort)
	t.report.Code(c)
	codec.Flags(c, &t.shared, &t.disturbed, &t.stale, &t.besideFounder, &t.hasty, &t.summing, &t.persists)
	if c.AtLevel(3) {
		codec.Uint(c, &t.peer)
	}
	if c.AtLevel(4) {
		codec.Int(c, &t.later)
		codec.Int(c, &t.trailing)
		codec.Int(c, &t.earlyUntilMs)
		codec.Uint(c, &t.timer)
	}
}

// unreported reports whether the witness has been told of the trial, and owes its report.
func (t *trial) unreported() bool { return t.openedAtMs != 0 && !t.report.Final }

// running reports whether the witness may send its request.
func (t *trial) running() bool { return t.unreported() && (t.endedAtMs == 0 || t.persists) }

// namesUntilMs is the last time at which a reply names the one-time port. It lets the
// announce after the opening one do so, and leaves time for the announce after that.
func (t *trial) namesUntilMs(policy *model.Policy) int64 {
	return t.openedAtMs + policy.TrialIntervalMs() + policy.GraceMs()/2
}

// name returns the one-time port if the reply to an announce from addr is the one to name it.
func (t *trial) name(addr netip.AddrPort, nowMs int64, policy *model.Policy) (netip.AddrPort, bool) {
	tooLate := !t.running() || t.namedAtMs != 0 || nowMs > t.namesUntilMs(policy)
	if tooLate || !slices.Contains(t.dial, addr) {
		return netip.AddrPort{}, false
	}
	i := slices.IndexFunc(t.ports, func(port netip.AddrPort) bool { return port.Addr().Is4() == addr.Addr().Is4() })
	if i < 0 {
		return netip.AddrPort{}, false
	}
	t.namedAtMs = nowMs
	return t.ports[i], true
}

// hearReport takes the first report of each kind, and ignores repeats.
func (t *trial) hearReport(report *model.TrialReport) {
	switch {
	case t.openedAtMs == 0 || t.report.Final:
	case report.Final:
		t.report = *report
		t.report.Ports = nil
	case t.ports == nil:
		t.ports = slices.Clone(report.Ports)
	}
}

// limit returns how long the shard must have served since a time for the trial to be late.
// Opening it never brings that forward.
func (t *trial) limit(policy *model.Policy) (sinceMs, limitMs int64) {
	if t.openedAtMs == 0 {
		return t.FromMs, policy.TrialIntervalMs() + policy.GraceMs()
	}
	intervalMs := policy.TrialIntervalMs()
	if policy.Follows(model.DialledTrials) && !t.report.Final {
		intervalMs = max(intervalMs, t.LengthMs()) // its witness was given that long, though the interval has fallen since
	}
	return t.openedAtMs, 2*intervalMs + policy.GraceMs()
}

// end returns how the trial ends, if that is closed.
func (t *trial) end(clock *Clock, policy *model.Policy) (end evidence.TrialEnd, ended bool) {
	sinceMs, limitMs := t.limit(policy)
	late := sinceMs <= clock.Ago(limitMs)
	switch {
	case t.openedAtMs == 0:
		// No witness was told of it, so no request was sent.
		return evidence.TrialDiscarded, late
	case t.report.Final && !t.report.Requested:
		return evidence.TrialDiscarded, true
	case t.report.Final && t.endedAtMs != 0:
		return evidence.TrialFinished, true
	}
	return evidence.TrialMissing, late
}

// reachedTheMember reports whether the request went over the witness's own dial, or over the only
// connection that followed the naming reply. Even that one may be a neighbour's, and so convicts nobody.
func (t *trial) reachedTheMember(policy *model.Policy) bool {
	if t.report.Dialled {
		return t.ports == nil && t.report.Connections == 0
	}
	afterMs := t.report.ConnectedAtMs - t.namedAtMs
	inTime := afterMs >= -model.TrialClockSlackMs && afterMs <= policy.TrialConnectMs()
	return t.namedAtMs != 0 && t.report.Connections == 1 && inTime
}

func (t *trial) result(end evidence.TrialEnd, nowMs int64, policy *model.Policy) evidence.Trial {
	result := evidence.Trial{
		Kind: model.AuditTrial, Member: t.Member, Host: t.Host, TakeBytes: t.TakeBytes, Claimed: t.claimed, Disturbed: t.disturbed,
		Period: model.Period{FromMs: t.openedAtMs, ToMs: t.endedAtMs},
		TrialResult: evidence.TrialResult{
			Number: t.Number, Passkey: t.Passkey, End: end, Unreported: t.unreported(), Stale: t.stale, First: t.Follows == 0,
			BesideFounder: t.besideFounder, Later: t.later, Trailing: t.trailing, Hasty: t.hasty,
		},
	}
	if end == evidence.TrialFinished {
		result.Spoiled = t.shared || !t.reachedTheMember(policy)
		result.Dialled = t.report.Dialled && (!result.Spoiled || policy.Follows(model.DialledTrials))
		result.Concealed = t.report.Concealed
	}
	if t.endedAtMs == 0 {
		result.ToMs = nowMs
	}
	if t.openedAtMs == 0 {
		result.FromMs = nowMs
	}
	return result
}

// TrialHistory is how a member's recent trials in one swarm went. It steers later
// trials, and is no evidence.
type TrialHistory struct {
	// Latest is the number of the last that was assigned. An assignment with no higher one is a repeat.
	Latest uint64
	// Usable counts the trials with an excess that a proxy could have, and Passed those since
	// the last of them that had none.
	Usable, Passed int64
	// Fruitless counts the latest trials in a row that were neither, apart from the doing of
	// other leechers and of silent witnesses.
	Fruitless int64
	// Retry is the host of the last trial, if that was the first in a row to be discarded. The
	// next trial fills its slot among the bets, where it counts for most with the same host.
	Retry model.HostID
	// Shown lists the latest witness addresses that the member was given to call, from the first trial
	// that could not dial it. From feature level 3 that includes those of its other audits, and begins anew when a trial first dials it.
	Shown []netip.Addr

	// The rest is zero below feature level 4.

	// Reachable is set once a trial has dialled the member, and Hasty if the last trial had announces that were not due.
	Reachable, Hasty bool
	// QuietUntilMs is how long another audit would cut off the tail of a trial that has passed so far.
	QuietUntilMs int64
}

// shownMax bounds TrialHistory.Shown. It is more than the hosts that a conviction needs.
const shownMax = 24

// Code implements codec.Value.
func (h *TrialHistory) Code(c *codec.Coder) {
	codec.Uint(c, &h.Latest)
	codec.Int(c, &h.Passed)
	codec.Int(c, &h.Usable)
	fruitless := h.Fruitless
	if h.Reachable || h.Hasty || h.QuietUntilMs != 0 {
		fruitless = ^fruitless // no count is negative, so the sign says that those follow
	}
	if codec.Int(c, &fruitless); c.Decoding() {
		h.Fruitless, h.Reachable, h.Hasty, h.QuietUntilMs = max(fruitless, ^fruitless), false, false, 0
	}
	codec.Uint(c, &h.Retry)
	codec.SliceOf(c, &h.Shown, codec.Addr)
	if fruitless < 0 {
		codec.Flags(c, &h.Reachable, &h.Hasty)
		codec.Int(c, &h.QuietUntilMs)
	}
}

// A swarm is left alone after fruitlessMax trials in a row that tell nothing, or after
// fruitlessWithExcessMax once one has shown an excess, or while they are Hasty. Chosen: a bad network wastes a third of
// the trials of a member that cannot be dialled, and must not end them.
const fruitlessMax, fruitlessWithExcessMax = 3, 12

// Conclusive reports whether more trials here would tell nothing for now. One pass is enough,
// or two after a usable trial.
func (h *TrialHistory) Conclusive() bool {
	limit := int64(fruitlessMax)
	if h.Usable > 0 || h.Hasty {
		limit = fruitlessWithExcessMax
	}
	return h.Passed > min(h.Usable, 1) || h.Fruitless >= limit
}

// Unreached reports whether trials here have named ports to the member, and none has had a result.
func (h *TrialHistory) Unreached() bool { return len(h.Shown) > 0 && h.Passed+h.Usable == 0 }

// Promising reports whether trials here have shown an excess, and may go on to.
func (h *TrialHistory) Promising() bool { return h.Usable > 0 && !h.Conclusive() }

// hurried is TrialReply.Hurried.
func (h *TrialHistory) hurried() bool { return h.Promising() && !h.Hasty }

func (h *TrialHistory) count(result *evidence.Trial) {
	// A trial can end at the last of a member's early announces, and then has no Later rise.
	outran := result.Hasty && (h.Hasty || result.End == evidence.TrialDiscarded)
	h.Retry, h.Hasty = 0, result.Later > 0 || outran
	if result.End == evidence.TrialDiscarded && h.Usable > 0 && h.Fruitless == 0 {
		h.Retry = result.Host
	}
	switch {
	case showsExcess(result):
		h.Usable, h.Passed, h.Fruitless = h.Usable+1, 0, 0
	case result.Passed():
		h.Passed++
	case !result.Disturbed && !result.Unreported:
		h.Fruitless++
	}
}

// noteDialled follows a trial that a witness dialled from addr, so that the member does not block it.
func (h *TrialHistory) noteDialled(addr netip.Addr) {
	h.Reachable = true
	if i := slices.Index(h.Shown, addr); i >= 0 {
		h.Shown = slices.Concat(h.Shown[:i], h.Shown[i+1:])
	}
}

func (h *TrialHistory) show(addr netip.Addr) {
	if !slices.Contains(h.Shown, addr) {
		h.Shown = append(slices.Clone(h.Shown[max(0, len(h.Shown)+1-shownMax):]), addr)
	}
}
