package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

const (
	// clockToleranceMs is how far a clock may be from the median and still stamp.
	clockToleranceMs = 2000
	// stampLeadMsMax keeps a stamp within that although a clock that runs fast reads the others' a little late.
	stampLeadMsMax = clockToleranceMs * 19 / 20
	// clockMemory is how long after the last frame from any peer a node may stamp.
	clockMemory = 5 * time.Second
	// bootTimeStepMs and checkedAtStepMs are the least changes that are written to the restart marker.
	bootTimeStepMs  = clockToleranceMs / 20
	checkedAtStepMs = clockToleranceMs / 2
)

func agree(aMs, bMs int64) bool { return aMs >= bMs-clockToleranceMs && aMs <= bMs+clockToleranceMs }

// readClock takes the time from a frame. One that was delayed looks like a clock that went back, so only
// an echo can show that: see receiveProbe. Until then the reading has no say.
func (h *Host) readClock(p *peer, unixMs int64, first bool) {
	h.holdover.alone, h.frameAt = h.holdover.alone || h.silenceHasLasted(), h.now.Elapsed
	p.frameUnixMs, p.clockShownUntil = unixMs, 0
	baseMs := unixMs - h.now.Elapsed.Milliseconds()
	if first || baseMs > p.clockBaseMs {
		p.clockBaseMs = baseMs
	}
	if agree(baseMs, p.clockBaseMs) {
		p.clockShownUntil = h.now.Elapsed + leaderSilenceMax
	}
}

// silenceHasLasted also counts the time for which this node was paused.
func (h *Host) silenceHasLasted() bool { return h.now.Elapsed-h.frameAt > clockMemory }

func (h *Host) clockOf(p *peer) int64 { return p.clockBaseMs + h.now.Elapsed.Milliseconds() }

// appendClocks appends this node's, and those that frames have just shown, the earliest first.
func (h *Host) appendClocks(clocks []int64) []int64 {
	clocks = append(clocks, h.now.UnixMs)
	for _, p := range h.peers {
		if !p.lost && h.now.Elapsed < p.clockShownUntil {
			clocks = append(clocks, h.clockOf(p))
		}
	}
	slices.Sort(clocks)
	return clocks
}

// chooseClock returns the best of the clocks, and what the holdover should become, which is not known if nothing bears that clock out.
// It then prefers the earlier: a stamp that is late delays a deadline, but one that is early expires them all for good.
//
// The holdover moves only as far as every clock of a majority demands. If it followed any one clock,
// that could go wrong in small steps and drag it along.
func (h *Host) chooseClock(clocks []int64) (unixMs int64, next holdover) {
	median, heldMs := clocks[(len(clocks)-1)/2], h.holdover.read(h.now).UnixMs
	agreeing, earliest, latest := 0, median, median
	for _, clock := range clocks {
		if agree(clock, median) {
			agreeing, earliest, latest = agreeing+1, min(earliest, clock), max(latest, clock)
		}
	}
	if agreeing > max(1, len(clocks)/2) {
		next = holdover{checkedAt: h.now.Elapsed, outvoted: !agree(h.now.UnixMs, median)}
		next.set(min(max(cmp.Or(heldMs, median), earliest), latest), h.now)
		return median, next
	}
	if h.holdover.known {
		if i := slices.IndexFunc(clocks, func(clock int64) bool { return agree(clock, heldMs) }); i >= 0 {
			return clocks[i], h.holdover
		}
		return heldMs, holdover{}
	}
	next.outvoted = h.holdover.outvoted
	// An earlier run's holdover may only bear a clock out, since a container can have an uptime of its own.
	keptMs := h.kept.BootTimeMs + h.uptimeMs()
	if i := slices.IndexFunc(clocks, func(clock int64) bool { return agree(clock, keptMs) }); i >= 0 && h.kept.BootTimeMs != 0 {
		next.checkedAt, next.alone = h.now.Elapsed-time.Duration(max(0, keptMs-h.kept.CheckedAtMs))*time.Millisecond, true
		next.set(keptMs, h.now)
		return clocks[i], next
	}
	possible := slices.IndexFunc(clocks, func(clock int64) bool { return !h.behindLogs(clock) })
	if possible >= 0 && !agree(clocks[possible], median) && clocks[possible] > median {
		next.checkedAt = h.now.Elapsed
		next.set(clocks[possible], h.now)
		return clocks[possible], next
	}
	return median, holdover{}
}

func (h *Host) tickClock() {
	if _, next := h.chooseClock(h.appendClocks(make([]int64, 0, roster.NodesMax))); next.known {
		h.keepHoldover(next)
	}
}

// keepHoldover also has it outlast the process.
func (h *Host) keepHoldover(next holdover) {
	nowMs := next.read(h.now).UnixMs
	kept := KeptHoldover{nowMs - h.uptimeMs(), nowMs - (h.now.Elapsed - next.checkedAt).Milliseconds(), next.outvoted}
	moved := max(kept.BootTimeMs-h.kept.BootTimeMs, h.kept.BootTimeMs-kept.BootTimeMs) > bootTimeStepMs
	if moved || kept.CheckedAtMs > h.kept.CheckedAtMs+checkedAtStepMs || kept.Outvoted != h.kept.Outvoted {
		h.kept = kept
		h.env.RestartMarker.SetHoldover(kept)
	}
	h.holdover = next
}

// hearHoldover skips a frame that the last echo has overtaken, since only that echo bounds the delay.
func (h *Host) hearHoldover(from *peer, theirs holdoverReading) {
	if from.frameUnixMs < from.echoUnixMs {
		return
	}
	// After a reboot there is only the wall clock. It stands if the peer's may have gained that much, since the earlier time is the safe one.
	if ownMs := h.now.UnixMs; !h.holdover.known && h.kept.BootTimeMs == 0 && theirs.mayHaveGainedOn(ownMs) && !h.behindLogs(ownMs) {
		h.holdover.set(ownMs, h.now)
		h.holdover.checkedAt = h.now.Elapsed
	}
	h.holdover.hear(theirs, h.now.Elapsed-from.echoedProbeAt, h.now)
}

// behindLogs reports whether a clock is too far behind what has been logged to be right.
func (h *Host) behindLogs(unixMs int64) bool { return unixMs < h.causal.UnixMs()-2*clockToleranceMs }

func (h *Host) uptimeMs() int64 { return (h.config.Uptime + h.now.Elapsed).Milliseconds() }

// NowMs returns the time that this node would stamp an entry with.
func (h *Host) NowMs() int64 {
	unixMs, _ := h.trustedClock()
	return unixMs
}

// trustedClock returns the time to stamp entries with, and whether this node could compare its own
// clock. That is its own, unless it is far from the best.
func (h *Host) trustedClock() (unixMs int64, compared bool) {
	clocks := h.appendClocks(make([]int64, 0, roster.NodesMax))
	unixMs, next := h.chooseClock(clocks)
	if agree(unixMs, h.now.UnixMs) {
		unixMs = min(h.now.UnixMs, unixMs+stampLeadMsMax)
	}
	if !next.known {
		next = h.holdover
	}
	// A holdover that has run alone may have run fast. Peers tell theirs.
	if next.known && (next.alone || h.silenceHasLasted()) {
		return unixMs, false
	}
	heard := func(p *peer) bool { return p.boot != 0 && h.awake-p.heardAt < clockMemory }
	return unixMs, len(clocks) > 1 || h.holdover.known && slices.ContainsFunc(h.peers, heard)
}
