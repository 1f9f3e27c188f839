package health

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// Tick is how often a Monitor's Tick is called.
const Tick = 50 * time.Millisecond

// Cluster is what a Monitor asks of its node.
type Cluster interface {
	// Time returns a monotonic time, and how much of that the node has really been running.
	Time() (now, awake time.Duration)
	Plan() *roster.Plan
	Contact(peer roster.NodeID) Contact
	// Reachable reports whether frames pass both ways.
	Reachable(peer roster.NodeID) bool
	// Segments returns how many TCP segments the present connection has sent, and how many were repeats.
	Segments(peer roster.NodeID) (sent, resent uint64)
	// Report and Load also answer for the node itself.
	Report(node roster.NodeID) *Report
	Load(leader roster.NodeID) Load
	// FoundSick hears that a probation has begun.
	FoundSick(peer roster.NodeID, symptom Symptom, probation time.Duration)
}

// Contact says when a peer's frames have come. Its times are on the awake scale.
type Contact struct {
	HeardAt, LostAt time.Duration
	// Lost is set while its connection is broken, and Heard while it is neither that nor silent.
	Lost, Heard bool
}

// Report is what a node tells all others with its heartbeats.
type Report struct {
	OutOfService bool
	// PromptLinks counts its links that are answering in time, to nodes that are not sick.
	PromptLinks int
	// CPUWaitPercent is how long its threads keep waiting for a processor, against the time that they run.
	CPUWaitPercent int64
	// Saturated is set if it keeps its own cores busy. That explains stalls, unless it was Paused lately.
	Saturated, Paused bool
	// BulkWork is set while it imports, catches up or moves a snapshot.
	BulkWork bool
	Findings map[roster.NodeID]Finding
}

// Sickness is what a majority has found wrong with a node.
type Sickness struct {
	// Symptom is empty if it is well again, and on probation.
	Symptom Symptom `json:"symptom"`
	// RoundTripMs is the fastest round trip for Delay, and otherwise the slowest.
	RoundTripMs int64   `json:"round_trip_ms"`
	LossPercent float64 `json:"loss_percent"`
	// CPUWaitPercent is how long its threads wait for a processor, against the time that they run.
	CPUWaitPercent int64 `json:"cpu_wait_percent"`
}

// Monitor is one node's part in the judging. All its methods must be called from one goroutine.
type Monitor struct {
	self    roster.NodeID
	cluster Cluster
	peers   []*peer // ordered by id

	probeAt, judgeAt time.Duration
	// promptAt is when any link was last prompt.
	promptAt time.Duration
	// asleep is how long this node has been paused in all, and wakingUntil follows the last pause by wakingTime.
	asleep, wakingUntil time.Duration

	findings map[roster.NodeID]Finding
	ownWork  ownWork
	// ownTraffic is that of the shards which this node leads.
	ownTraffic traffic
}

type peer struct {
	id        roster.NodeID
	meter     meter
	traffic   traffic
	probation probation
}

// NewMonitor returns a Monitor with no peers.
func NewMonitor(self roster.NodeID, cluster Cluster) *Monitor {
	return &Monitor{self: self, cluster: cluster, findings: map[roster.NodeID]Finding{}}
}

// Meet starts to watch a peer, or starts afresh. A restart may well have been its cure.
func (h *Monitor) Meet(id roster.NodeID) {
	p := h.peer(id)
	p.meter, p.probation = meter{}, probation{}
	delete(h.findings, id)
}

func (h *Monitor) peer(id roster.NodeID) *peer {
	i, known := slices.BinarySearchFunc(h.peers, id, func(p *peer, id roster.NodeID) int { return int(p.id) - int(id) })
	if !known {
		h.peers = slices.Insert(slices.Clip(h.peers), i, &peer{id: id}) // A loop may be ranging over the old slice.
	}
	return h.peers[i]
}

// Tick does what is due. It reports whether that ended a second of measurements, and whether the others must hear of a finding at once.
func (h *Monitor) Tick() (judged, urgent bool) {
	h.noteOwnPause()
	h.markOwnWork()
	h.measureTraffic()
	if judged = h.now() >= h.judgeAt; judged {
		h.judgeAt = h.now() + time.Second
		h.judge()
		h.ownWork.directoryBytes = 0
	}
	return judged, h.findBacklogs()
}

// Report describes this node, but for OutOfService.
func (h *Monitor) Report() Report {
	w := &h.ownWork
	report := Report{
		Findings: h.findings, CPUWaitPercent: slices.Min(w.cpuWaits[:]), BulkWork: h.awake() < w.bulkUntil,
		Saturated: slices.Contains(w.saturated[:], true), Paused: h.awake() < w.pausedUntil,
	}
	for _, p := range h.peers {
		if h.prompt(p) && !h.Sick(p.id) {
			report.PromptLinks++
		}
	}
	return report
}

func (h *Monitor) now() time.Duration {
	now, _ := h.cluster.Time()
	return now
}

func (h *Monitor) awake() time.Duration {
	_, awake := h.cluster.Time()
	return awake
}

func (h *Monitor) silence(id roster.NodeID) time.Duration {
	return h.awake() - h.cluster.Contact(id).HeardAt
}
