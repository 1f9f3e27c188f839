package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/lane"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// bootsMax is how many of a peer's runs are remembered for late requests.
const bootsMax = 4

// peer is another node, as this one sees it.
type peer struct {
	id   roster.NodeID
	boot uint64 // zero until it is heard
	// heardAt starts as the time at which the peer became known.
	heardAt, lostAt time.Duration
	lost            bool
	// clockBaseMs is its wall clock less this node's elapsed time. A jump of this
	// node's own wall clock shows against it at once.
	clockBaseMs int64
	// clockShownUntil is how long that counts toward the median. It is zero if the last frame did not bear it out.
	clockShownUntil time.Duration
	// echoedProbeAt is when this node sent the probe of its last echo, and echoUnixMs is that echo's frameUnixMs.
	echoedProbeAt time.Duration
	echoUnixMs    int64
	// frameUnixMs is its wall clock when it began the frame that is being read.
	frameUnixMs   int64
	throttle      throttle
	beat          peerBeat
	window        lane.Window
	budget        lane.Budget
	nodeHeartbeat nodeHeartbeat
	reports       map[fsm.Group]report
	attempts      []lastAttempt
	frame         codec.Coder
	// frameCausal is the latest time that frame holds.
	frameCausal CausalTime
	frameSplits splitCount // likewise
	// pressing is set if the frame holds something that cannot wait for the pacer.
	pressing bool
}

type lastAttempt struct{ boot, attempt uint64 }

// peer returns a node's record, which it makes on first mention.
func (h *Host) peer(id roster.NodeID) *peer {
	i, known := slices.BinarySearchFunc(h.peers, id, func(p *peer, id roster.NodeID) int { return int(p.id) - int(id) })
	if !known {
		p := &peer{id: id, heardAt: h.awake, lost: true, reports: map[fsm.Group]report{}}
		h.peers = slices.Insert(slices.Clip(h.peers), i, p) // A loop may be ranging over the old slice.
		h.health.Meet(id)
	}
	return h.peers[i]
}

func (h *Host) hear(p *peer, head *header) {
	first := p.boot == 0
	if head.Boot != p.boot {
		p.boot, p.nodeHeartbeat, p.lost, p.lostAt = head.Boot, nodeHeartbeat{}, true, h.awake
		h.health.Meet(p.id)
		clear(p.reports)
	}
	if p.lost && !first {
		h.resendTo(p.id)
	}
	if !h.hears(p) {
		h.nodeHeartbeats.urgent = true
	}
	h.readClock(p, head.UnixMs, first)
	if p.heardAt, p.lost = h.awake, false; first {
		h.tickClock() // It may be gone again by the next tick.
	}
}

// PeerLost says that a node's connection has broken. It is only a hint, which
// shortens the wait for a leader whose process has died.
func (h *Host) PeerLost(node roster.NodeID) {
	if node == 0 || node == h.config.Self {
		return
	}
	p := h.peer(node)
	if !p.lost {
		p.lost, p.lostAt = true, h.awake+1
	}
}

func (h *Host) hears(p *peer) bool { return !p.lost && h.awake-p.heardAt < leaderSilenceMax }

// reachable reports whether frames pass both ways between this node and another.
func (h *Host) reachable(node roster.NodeID) bool {
	if node == h.config.Self {
		return true
	}
	p := h.peer(node)
	return h.hears(p) && slices.Contains(p.nodeHeartbeat.Hears, h.config.Self)
}

// takeAttempt reports whether a request is newer than all that came from that run.
func (p *peer) takeAttempt(boot, attempt uint64) bool {
	i := slices.IndexFunc(p.attempts, func(a lastAttempt) bool { return a.boot == boot })
	if i < 0 {
		p.attempts = append(p.attempts[max(0, len(p.attempts)+1-bootsMax):], lastAttempt{boot: boot})
		i = len(p.attempts) - 1
	}
	fresh := attempt > p.attempts[i].attempt
	p.attempts[i].attempt = max(p.attempts[i].attempt, attempt)
	return fresh
}
