package replica

import (
	"slices"
	"time"
)

// A link that cannot carry its traffic falls further behind every second, while its frames
// keep arriving. No election timer runs out, and announces pile up as they would behind a
// dead leader. So such a backlog is looked for on every tick, and acted on as quickly.

const (
	// A link has a backlog if a frame arrives while its probes are backlogOverdue overdue, and they
	// still are after backlogLasts. After a pause or a lost segment everything comes at once instead.
	// They are derived: together they stay under leaderSilenceMax.
	backlogOverdue = 600 * time.Millisecond
	backlogLasts   = 300 * time.Millisecond
)

// backlog is what one link's probes have shown lately.
type backlog struct {
	// overdueAt is since when they are overdue, and heardAt when a frame came after that. Either may be zero.
	overdueAt, heardAt time.Duration
	lasts              bool
}

// overdue returns how much later than it could the link has answered its probes.
func (h *Host) overdue(p *peer) time.Duration {
	return h.now.Elapsed - p.meter.answeredAt - p.meter.fastest(meterSeconds) - h.probeInterval()
}

func (h *Host) measureBacklog(p *peer) {
	b := &p.meter.backlog
	switch {
	case p.meter.answeredAt == 0 || h.overdue(p) < backlogOverdue || p.lost:
		*b = backlog{}
	case b.overdueAt == 0:
		b.overdueAt = h.awake
	case b.heardAt != 0:
		b.lasts = h.awake-b.heardAt >= backlogLasts
	case p.heardAt > b.overdueAt:
		b.heardAt = p.heardAt
	}
}

// steady reports whether a link has been prompt for the last seconds.
func (h *Host) steady(p *peer) bool {
	return h.prompt(p) && h.awake-p.meter.lateAt >= lastingSeconds*time.Second
}

// findBacklogs finds the peers slow whose links have a backlog, if at least as many are steady.
// Under an overload that all share, each is prompt now and then.
func (h *Host) findBacklogs() {
	balance := 0
	for _, p := range h.peers {
		h.measureBacklog(p)
		if !h.prompt(p) {
			p.meter.lateAt = h.awake
		} else {
			h.health.promptAt = h.awake
		}
		if p.meter.backlog.lasts {
			balance--
		} else if h.steady(p) {
			balance++
		}
	}
	for _, p := range h.peers {
		f := h.health.findings[p.id]
		if p.meter.backlog.lasts && balance >= 0 && f.Symptom == "" && !h.doesBulkWork(p) && !h.carriesFullLink(p) {
			f.Symptom, f.Severe, f.RoundTripMs = Delay, true, (h.now.Elapsed - p.meter.answeredAt).Milliseconds()
			h.health.findings[p.id], h.nodeHeartbeats.urgent = f, true
		}
		if f.Symptom != "" {
			h.updateProbation(p)
		}
	}
}

// ownLinkIsBehind reports whether this node's side is at fault: no link has been prompt in the time that a backlog
// takes to show, and one has a backlog although that peer is in service and has a prompt link elsewhere. The
// others' findings would wait in the same backlog. So does the word of a choked peer, and any pause
// makes the sound links late for a moment.
func (h *Host) ownLinkIsBehind() bool {
	return h.awake-h.health.promptAt >= backlogOverdue-severeExcess+backlogLasts && slices.ContainsFunc(h.peers, func(p *peer) bool {
		return p.meter.backlog.lasts && !p.nodeHeartbeat.info.OutOfService && p.nodeHeartbeat.info.PromptLinks > 0
	})
}
