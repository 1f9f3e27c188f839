package audit

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// probeMsMin is derived: a seeder may take ten seconds to unchoke, and is then timed for five.
const probeMsMin = 20_000

// StormPeriodMs is how often RunStorms should run. Fitted: a storm's fastest members finish and leave within minutes.
func StormPeriodMs(policy *model.Policy) int64 { return max(500, PeriodMs(policy)/4) }

// RunStorms plans, from feature level 3, only what cannot wait for Run: the tours of storms, and
// the probes of their members that claim a copy or more. Without a storm it changes nothing.
func (p *Planner) RunStorms(nowMs int64) ([]model.Assignment, error) {
	r, missed := p.newRound(nowMs)
	if missed != nil || !r.policy.Follows(model.StormTours) || len(r.hosts) == 0 {
		return nil, missed
	}
	replies, failures := fsm.AskEach(r.Together, r.Layout.TorrentGroups(), func(group fsm.Group) (torrent.SurveyReply, error) {
		return torrent.Survey.Call(r.Caller, group, &torrent.SurveyRequest{Witnesses: r.witnesses(), StormsOnly: true})
	})
	for i, err := range failures {
		if missed = errors.Join(missed, err); err == nil {
			r.account(&replies[i])
			r.noteStorms(&replies[i])
		}
	}
	if err := r.lookUpTorrents(); err != nil {
		return nil, err
	}
	r.unprobed = slices.DeleteFunc(r.unprobed, func(c torrent.Candidate) bool {
		t := r.torrents[c.InfoHash]
		return t == nil || c.Uploaded < t.Size
	})
	r.proposeProbes()
	r.proposeTours()
	r.assignJobs()
	sent, err := r.send()
	return sent, errors.Join(missed, err)
}

// noteStorms keeps jobs from witnesses that a storm's shard would decline, or the largest claims would lose their turn.
func (r *round) noteStorms(reply *torrent.SurveyReply) {
	r.needProof, r.unprobed = append(r.needProof, reply.NeedProof...), append(r.unprobed, reply.Unprobed...)
	r.storms = append(r.storms, reply.Storms...)
	for _, storm := range reply.Storms {
		for _, w := range storm.Busy {
			r.assigned[witnessInSwarm{infoHash: storm.InfoHash, host: w.Host, witness: w.Name}] = true
		}
	}
}

// proposeProbes measures the uplinks of a storm's members. A witness is in a swarm once at
// a time, so a probe ends before the next round, and yet after the member's next announce.
func (r *round) proposeProbes() {
	periodMs := PeriodMs(r.policy)
	for i := range r.unprobed {
		c := &r.unprobed[i]
		if t := r.torrents[c.InfoHash]; t != nil && !r.assigned[witnessInSwarm{infoHash: c.InfoHash, member: c.Member}] {
			j := r.auditJob(model.AuditProbe, forProbe, c, model.ProbeBytes(t.Size))
			j.untilMs, j.stakeBytes = r.nowMs+max(probeMsMin, periodMs-periodMs/16), c.Uploaded
			r.jobs = append(r.jobs, j)
		}
	}
}

// reserveForProbes keeps other audits from the members that await a probe, or repeated trials
// would leave it no turn. It does so in every other round, since the budget may deny the probe.
func (r *round) reserveForProbes() map[witnessInSwarm]bool {
	if len(r.unprobed) == 0 || r.Random.IntN(2) == 0 {
		return nil
	}
	reserved := make(map[witnessInSwarm]bool, len(r.unprobed))
	for i := range r.unprobed {
		reserved[witnessInSwarm{infoHash: r.unprobed[i].InfoHash, member: r.unprobed[i].Member}] = true
	}
	return reserved
}

// witnesses counts those of all live hosts.
func (r *round) witnesses() (count int) {
	for _, h := range r.hosts {
		count += len(h.Witnesses)
	}
	return count
}
