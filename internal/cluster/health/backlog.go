package health

import "time"

// A link that cannot carry its traffic falls further behind every second, while its frames
// keep arriving. No election timer runs out, and announces pile up as they would behind a
// dead leader. So such a backlog is looked for on every tick, and acted on as quickly.

const (
	// A link has a backlog if a frame arrives while its probes are backlogOverdue overdue, and they
	// still are after backlogLasts. After a pause or a lost segment everything comes at once instead.
	// They are derived: together they stay under the second for which followers wait for a leader.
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
func (h *Monitor) overdue(p *peer) time.Duration {
	return h.now() - p.meter.answeredAt - p.meter.fastest(meterSeconds) - h.probeInterval()
}

func (h *Monitor) measureBacklog(p *peer) {
	b, contact := &p.meter.backlog, h.cluster.Contact(p.id)
	switch {
	case p.meter.answeredAt == 0 || h.overdue(p) < backlogOverdue || contact.Lost:
		*b = backlog{}
	case b.overdueAt == 0:
		b.overdueAt = h.awake()
	case b.heardAt != 0:
		b.lasts = h.awake()-b.heardAt >= backlogLasts
	case contact.HeardAt > b.overdueAt:
		b.heardAt = contact.HeardAt
	}
}

// steady reports whether a link has been prompt for the last seconds.
func (h *Monitor) steady(p *peer) bool {
	return h.prompt(p) && h.awake()-p.meter.lateAt >= lastingSeconds*time.Second
}

// findBacklogs finds the peers slow whose links have a backlog, if at least as many are steady.
// Under an overload that all share, each is prompt now and then.
func (h *Monitor) findBacklogs() (found bool) {
	balance := 0
	for _, p := range h.peers {
		h.measureBacklog(p)
		if !h.prompt(p) {
			p.meter.lateAt = h.awake()
		} else {
			h.promptAt = h.awake()
		}
		if p.meter.backlog.lasts {
			balance--
		} else if h.steady(p) {
			balance++
		}
	}
	for _, p := range h.peers {
		f := h.findings[p.id]
		if balance >= 0 && f.Symptom == "" && h.isChoked(p) {
			f.Symptom, f.Severe, f.RoundTripMs = Delay, true, (h.now() - p.meter.answeredAt).Milliseconds()
			h.findings[p.id], found = f, true
		}
		if f.Symptom != "" {
			h.updateProbation(p)
		}
	}
	return found
}

// isChoked reports whether a link has a backlog that neither the peer's work nor a load too large for any link explains.
func (h *Monitor) isChoked(p *peer) bool {
	if !p.meter.backlog.lasts || h.doesBulkWork(p) {
		return false
	}
	return !h.carriesFullLink(p) || !h.movingIsFutile(p)
}

// OwnLinkIsBehind reports whether this node's side is at fault, since the others' findings would wait in its backlog.
// No link has been prompt in the time that a backlog takes to show, and two have one although their peers are in service
// and have a prompt link elsewhere. One is not enough: a choked peer's last word is that it is well.
func (h *Monitor) OwnLinkIsBehind() bool {
	backlogs := 0
	for _, p := range h.peers {
		if report := h.cluster.Report(p.id); p.meter.backlog.lasts && !report.OutOfService && report.PromptLinks > 0 {
			backlogs++
		}
	}
	return backlogs >= 2 && h.awake()-h.promptAt >= backlogOverdue-severeExcess+backlogLasts
}

// Choked is the Sickness of a node that knows only that its own link is behind.
func Choked() *Sickness { return &Sickness{Symptom: Delay, RoundTripMs: backlogOverdue.Milliseconds()} }
