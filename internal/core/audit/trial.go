package audit

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// trialsPerHostMax bounds a witness host's open trials, at half the tasks that it accepts.
	trialsPerHostMax = 2048
	// hostsToConvict is the fewest whose bets can reach the bar.
	hostsToConvict = 3
)

// trial is a closed audit before it has its number, its host and its draw.
type trial struct {
	*torrent.Candidate
	passkey           model.PasskeyTag
	isolated, routine bool
	number            uint64
}

func (r *round) proposeTrial(t *target, c *torrent.Candidate, isolated bool) {
	// A number that no host takes would count as a missing trial.
	i := slices.IndexFunc(r.hosts, func(h *host) bool { return h.trials+h.proposed < trialsPerHostMax && h.runs(model.AuditTrial, c.Addrs) })
	if i < 0 {
		return
	}
	r.hosts[i].proposed++
	r.assigned[witnessInSwarm{infoHash: c.InfoHash, member: c.Member}] = true
	r.trials = append(r.trials, trial{Candidate: c, passkey: t.passkey, isolated: isolated, routine: !t.suspected() && t.Held == 0})
}

func (r *round) assignTrials() {
	markUnreliable(r.hosts)
	for i := range r.trials {
		t := &r.trials[i]
		if t.number == 0 {
			continue
		}
		h := r.trialHost(t)
		h.trials++
		a := r.newAssignment(model.AuditTrial, t.InfoHash, t.Member, h, h.Witnesses[r.Random.IntN(len(h.Witnesses))])
		a.ToMs = r.nowMs + r.policy.TrialIntervalMs()
		a.Number, a.Follows, a.Passkey, a.Isolated, a.Routine = t.number, t.Trials.Latest, t.passkey, t.isolated, t.routine
		a.TakeBytes = model.TrialBytesMin << r.Random.IntN(model.TrialSizes)
		r.assignments = append(r.assignments, a)
	}
}

// trialHost gives a member's trials to the hosts in turn, since the bar leaves out the two
// with the most wins. It passes over a host that is full or that this peer has been shown, while there is another.
func (r *round) trialHost(t *trial) *host {
	able := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return !h.runs(model.AuditTrial, t.Addrs) })
	if reliable := slices.DeleteFunc(slices.Clone(able), func(h *host) bool { return h.unreliable }); len(reliable) >= hostsToConvict {
		able = reliable
	}
	able = r.upgraded(able)
	turn := int((model.Mix(uint64(t.Member))>>1 + t.number) % uint64(len(able)))
	if retry := slices.IndexFunc(able, func(h *host) bool { return h.ID == t.Trials.Retry }); retry >= 0 {
		turn = retry
	}
	able = slices.Concat(able[turn:], able[:turn])
	shown := t.passedOver(able)
	drawback := func(h *host) (drawback int) {
		if h.trials >= trialsPerHostMax {
			drawback += 2
		}
		return drawback + h.shownIn(shown)
	}
	return slices.MinFunc(able, func(a, b *host) int { return drawback(a) - drawback(b) })
}

// passedOver returns the addresses that the member may be slow to call, unless it is likely to be dialled.
func (t *trial) passedOver(hosts []*host) []netip.Addr {
	if len(t.Trials.Shown) == 0 {
		return nil // its canaries hinder no dial
	}
	shown := t.Shown()
	unseen := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.shownIn(shown) > 0 })
	if t.Trials.Reachable && len(unseen) < hostsToConvict {
		return nil // its port may be open again, and those few could never convict it
	}
	return shown
}
