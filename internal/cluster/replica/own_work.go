package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A node that is slowed by its own work is not sick, and that work would follow its shards
// to any other. So each node says what it is doing, and the others leave out the seconds
// which that explains.

// All of these are chosen.
const (
	// importBytesMin a second in the directory's log is an import. One torrent file is far less.
	importBytesMin = 1 << 20
	// ownWorkMemory covers the queues and the garbage that such work leaves behind.
	ownWorkMemory = 2 * time.Second
)

// CPUTime describes the last second of a node's process.
type CPUTime struct {
	// Ran is how long its threads ran, and Waited how long they waited for a processor.
	Ran, Waited time.Duration
	Cores       int
	// Paused is set if for a while none of them ran.
	Paused bool
}

// ownWork is what this node knows of its own load.
type ownWork struct {
	// cpuWaits has the last seconds' waits for a processor, in percent of the time run.
	cpuWaits [lastingSeconds]int64
	// saturated says in which of them it used half its cores.
	saturated [lastingSeconds]bool
	// pausedUntil ends the time in which that explains nothing.
	pausedUntil, bulkUntil time.Duration
	// directoryBytes counts this second's new entries.
	directoryBytes int
}

// SetCPUTime is called once a second, where the system tells.
func (h *Host) SetCPUTime(cpu CPUTime) {
	w := &h.health.ownWork
	copy(w.saturated[1:], w.saturated[:])
	w.saturated[0] = 2*cpu.Ran > time.Duration(cpu.Cores)*time.Second
	if cpu.Paused {
		w.pausedUntil = h.awake + meterSeconds*time.Second
	}
	copy(w.cpuWaits[1:], w.cpuWaits[:])
	w.cpuWaits[0] = int64(100 * cpu.Waited / max(cpu.Ran, cpuTimeFloor))
}

// noteLogged counts a replica's new entries. The leader's word that it is
// sending an import would wait behind that import, so its followers tell for themselves.
func (r *replica) noteLogged(entries []*raftpb.Entry) {
	h, w := r.host, &r.host.health.ownWork
	if r.group.name != fsm.Directory {
		return
	}
	for _, entry := range entries {
		w.directoryBytes += entryBytes(entry)
	}
	if w.directoryBytes < importBytesMin {
		return
	}
	w.bulkUntil = h.awake + ownWorkMemory
	if leader := r.timer.leader.Node(); leader != 0 && leader != h.config.Self {
		h.peer(leader).meter.importUntil = w.bulkUntil
	}
}

func (h *Host) tickOwnWork() {
	restoring := slices.ContainsFunc(h.groups, func(g *group) bool { return g.replica != nil && g.replica.restoring() })
	if restoring || h.sending > 0 || !h.readiness.caughtUp && h.awake < catchUpMax {
		h.health.ownWork.bulkUntil = h.awake + ownWorkMemory
	}
	for _, p := range h.peers {
		s := &p.meter.samples[0]
		s.bulkWork, s.saturated = s.bulkWork || h.doesBulkWork(p) || h.awake < h.health.ownWork.bulkUntil, s.saturated || p.nodeHeartbeat.info.Saturated
	}
}

func (h *Host) describeOwnWork(info *nodeInfo) {
	w := &h.health.ownWork
	info.CPUWaitPercent, info.BulkWork = slices.Min(w.cpuWaits[:]), h.awake < w.bulkUntil
	info.Saturated = slices.Contains(w.saturated[:], true) && h.awake >= w.pausedUntil
}

// busy reports whether a node's threads may be waiting for each other.
func (n *nodeInfo) busy() bool { return n.Saturated || n.BulkWork }

func (h *Host) doesBulkWork(p *peer) bool {
	return p.nodeHeartbeat.info.BulkWork || h.awake < p.meter.importUntil
}
