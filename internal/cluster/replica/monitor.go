package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// monitored is a Host as its health.Monitor sees it.
type monitored struct{ *Host }

func (h monitored) Time() (now, awake time.Duration)  { return h.now.Elapsed, h.awake }
func (h monitored) Plan() *roster.Plan                { return h.plan }
func (h monitored) Reachable(peer roster.NodeID) bool { return h.reachable(peer) }

func (h monitored) Contact(peer roster.NodeID) health.Contact {
	p := h.peer(peer)
	return health.Contact{HeardAt: p.heardAt, LostAt: p.lostAt, Lost: p.lost, Heard: h.hears(p)}
}

func (h monitored) Segments(peer roster.NodeID) (sent, resent uint64) {
	return h.env.Network.Segments(peer)
}

func (h monitored) Report(node roster.NodeID) *health.Report {
	return &h.nodeHeartbeatOf(node).info.Report
}

func (h monitored) Load(leader roster.NodeID) health.Load {
	return h.windowTo(leader).Load(h.now.Elapsed)
}

func (h monitored) FoundSick(peer roster.NodeID, symptom health.Symptom, probation time.Duration) {
	h.counters[nodesFoundSick]++
	h.env.Logger.Warn("a majority finds a node slow, so it will lead no shard", "node", peer, "symptom", symptom, "probation", probation)
}

// SetCPUTime is health.Monitor's, and also sets the period of the beat.
func (h *Host) SetCPUTime(cpu health.CPUTime) {
	h.health.SetCPUTime(cpu)
	h.noteCPU(cpu.Ran+cpu.Waited, cpu.Cores)
	h.beat.besideTLS = 2*cpu.RanInTLS > cpu.Ran
}

// Distance is health.Monitor's.
func (h *Host) Distance() time.Duration { return h.health.Distance() }

// NearestTrip is health.Monitor's.
func (h *Host) NearestTrip() time.Duration { return h.health.NearestTrip() }

// probe asks for its own echo. Both wait for the pacer, so they add few frames to a busy node's.
type probe struct {
	Echo bool
	// Boot and SentAt are the asker's.
	Boot   uint64
	SentAt time.Duration
}

func (*probe) tag() tag { return tagProbe }

func (p *probe) Code(c *codec.Coder) {
	codec.Bool(c, &p.Echo)
	codec.Uint(c, &p.Boot)
	codec.Int(c, &p.SentAt)
}

func (h *Host) receiveProbe(from *peer, in *probe) {
	if !in.Echo {
		h.health.NoteProbe(from.id, in.SentAt)
		in.Echo = true
		h.hold(from, in)
		return
	}
	if in.Boot != h.boot || in.SentAt > h.now.Elapsed {
		return
	}
	h.health.NoteEcho(from.id, in.SentAt)
	from.echoedProbeAt, from.echoUnixMs = in.SentAt, from.frameUnixMs
	// Its clock was read within this round trip, which bounds how far behind it can really be.
	from.clockBaseMs = min(from.clockBaseMs, from.frameUnixMs-in.SentAt.Milliseconds())
}

func (h *Host) tickHealth() {
	if h.health.ProbesDue() {
		for _, p := range h.peers {
			if !p.lost {
				h.hold(p, &probe{Boot: h.boot, SentAt: h.now.Elapsed})
			}
		}
	}
	restoring := slices.ContainsFunc(h.groups, func(g *group) bool { return g.replica != nil && g.replica.restoring() })
	catchingUp := !h.readiness.caughtUp && h.awake < catchUpMax
	if restoring || catchingUp || slices.Max(h.sending[:]) > 0 {
		h.health.NoteBulkWork()
	}
	judged, urgent := h.health.Tick()
	if judged {
		h.readiness.openSecond()
	}
	h.nodeHeartbeats.urgent = h.nodeHeartbeats.urgent || urgent
}

// noteLogged tells the monitor of the directory's new entries.
func (r *replica) noteLogged(entries []*raftpb.Entry) {
	if r.group.name == fsm.Directory {
		r.host.health.NoteDirectoryEntries(r.timer.leader.Node(), entriesBytes(entries))
	}
}
