package health

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// A node that is slowed by its own work is not sick, and that work would follow its shards
// to any other. So each node says what it is doing, and the others leave out the seconds
// which that explains.

// All of these are chosen.
const (
	// importBytesMin a second in the directory's log is an import. One torrent file is far less.
	importBytesMin = 1 << 20
	// evenEchoesMin round trips in a second can show that a delay is even.
	evenEchoesMin = 10
	// ownWorkMemory covers the queues and the garbage that such work leaves behind.
	ownWorkMemory = 2 * time.Second
)

// CPUTime describes the last second of a node's process.
type CPUTime struct {
	// Ran is how long its threads ran, and Waited how long they waited for a processor.
	Ran, Waited time.Duration
	// RanInTLS is the part of Ran that was its TLS process's.
	RanInTLS time.Duration
	Cores    int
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
	// importUntil is when this node no longer counts as taking part in an import.
	importUntil time.Duration
	// directoryBytes counts this second's new entries.
	directoryBytes int
}

// SetCPUTime is called once a second, where the system tells.
func (h *Monitor) SetCPUTime(cpu CPUTime) {
	w := &h.ownWork
	copy(w.saturated[1:], w.saturated[:])
	w.saturated[0] = 2*cpu.Ran > time.Duration(cpu.Cores)*time.Second
	if cpu.Paused {
		w.pausedUntil = h.awake() + meterSeconds*time.Second
	}
	copy(w.cpuWaits[1:], w.cpuWaits[:])
	w.cpuWaits[0] = int64(100 * cpu.Waited / max(cpu.Ran, cpuTimeFloor))
}

// NoteDirectoryEntries counts what the directory has logged under a leader. That leader's word that it is
// sending an import would wait behind the import, so its followers tell for themselves.
func (h *Monitor) NoteDirectoryEntries(leader roster.NodeID, bytes int) {
	w := &h.ownWork
	if w.directoryBytes += bytes; w.directoryBytes < importBytesMin {
		return
	}
	h.NoteBulkWork()
	if w.importUntil = w.bulkUntil; leader != 0 && leader != h.self {
		h.peer(leader).meter.importUntil = w.importUntil
	}
}

// NoteBulkWork says that this node is catching up or moving a snapshot.
func (h *Monitor) NoteBulkWork() { h.ownWork.bulkUntil = h.awake() + ownWorkMemory }

func (h *Monitor) markOwnWork() {
	for _, p := range h.peers {
		s := &p.meter.samples[0]
		s.peersWork = s.peersWork || h.doesBulkWork(p)
		s.bulkWork = s.bulkWork || s.peersWork || h.awake() < h.ownWork.bulkUntil
		s.saturated = s.saturated || h.cluster.Report(p.id).Saturated
	}
}

// importFits ends a second of a peer's import. It reports whether that does not explain a delay now: the link has
// carried about as much of it without a queue, or the delay is even. An import's queue rises and falls with each step.
func (h *Monitor) importFits(m *meter) bool {
	s, bytes := &m.samples[0], h.ownWork.directoryBytes
	switch {
	case h.awake() >= m.importUntil:
		m.importCarried = 0
	case s.echoes > 0 && max(s.slowest, h.now()-m.answeredAt-h.probeInterval()) <= 2*m.least+stallExcess:
		m.importCarried = max(m.importCarried, bytes)
	}
	even := s.echoes >= evenEchoesMin && s.slowest > s.fastest && s.slowest-s.fastest <= stallExcess/2 // they are equal if none came
	return bytes >= importBytesMin && (even || bytes <= m.importCarried*3/2)
}

// busy reports whether a node's threads may be waiting for each other.
func (n *Report) busy() bool { return n.Saturated && !n.Paused || n.BulkWork }

// doesBulkWork reports whether a peer has work that the others do not. All log an import, but only one sends it.
func (h *Monitor) doesBulkWork(p *peer) bool {
	if h.awake() < h.ownWork.importUntil {
		return h.awake() < p.meter.importUntil
	}
	return h.cluster.Report(p.id).BulkWork
}
