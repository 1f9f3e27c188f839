package replica

import "time"

// A link that cannot carry its traffic falls further behind every second, while its frames
// keep arriving. No election timer runs out, and announces pile up as they would behind a
// dead leader. So such a backlog is looked for on every tick, and acted on as quickly.

const (
	// A link has a backlog once frames have kept arriving for backlogLasts while its probes were
	// backlogMin overdue. After a pause or a lost segment they come all at once instead.
	// They are derived: together they stay under leaderSilenceMax.
	backlogMin   = 600 * time.Millisecond
	backlogLasts = 300 * time.Millisecond
)

// backlog is what one link's probes have shown lately.
type backlog struct {
	// heardAt is when a frame first arrived while probes were overdue, and zero if none are.
	heardAt time.Duration
	lasts   bool
}

// overdue returns how much later than it could the link has answered its probes.
func (h *Host) overdue(p *peer) time.Duration {
	return h.now.Elapsed - p.meter.answeredAt - p.meter.fastest(meterSeconds) - h.probeInterval()
}

func (h *Host) measureBacklog(p *peer) {
	b := &p.meter.backlog
	switch {
	case p.meter.answeredAt == 0 || h.overdue(p) < backlogMin || p.lost:
		*b = backlog{}
	case h.awake-p.heardAt > tickInterval:
	case b.heardAt == 0:
		b.heardAt = p.heardAt
	default:
		b.lasts = p.heardAt-b.heardAt >= backlogLasts
	}
}

// findBacklogs finds the peers slow whose links have a backlog, if at least as many are prompt.
func (h *Host) findBacklogs() {
	balance := 0
	for _, p := range h.peers {
		h.measureBacklog(p)
		if p.meter.backlog.lasts {
			balance--
		} else if h.prompt(p) {
			balance++
		}
	}
	for _, p := range h.peers {
		f := h.health.findings[p.id]
		if p.meter.backlog.lasts && balance >= 0 && f.Symptom == "" && !h.doesBulkWork(p) {
			f.Symptom, f.Severe, f.RoundTripMs = Delay, true, (h.now.Elapsed - p.meter.answeredAt).Milliseconds()
			h.health.findings[p.id], h.nodeHeartbeats.urgent = f, true
		}
		if f.Symptom != "" {
			h.updateProbation(p)
		}
	}
}

// ownLinkIsBehind reports whether this node's side is at fault: no link is prompt, and one has
// a backlog although that peer is in service and has a prompt link elsewhere. The others'
// findings would wait in the same backlog.
func (h *Host) ownLinkIsBehind() (behind bool) {
	for _, p := range h.peers {
		if h.prompt(p) {
			return false
		}
		behind = behind || p.meter.backlog.lasts && !p.nodeHeartbeat.info.OutOfService && p.nodeHeartbeat.info.PromptLinks > 0
	}
	return behind
}
