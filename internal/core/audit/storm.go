package audit

import (
	"github.com/lanternhold/lanternhold/internal/core/exp"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// probeBytes is the most that a probe takes. Measured: stock seeders then show 89 to 97%
	// of lines up to 300 Mbit/s.
	probeBytes = 32 << 20
	// probeOneIn is chosen: a probe takes at most that part of a small torrent.
	probeOneIn = 16
	// probeMsMin is derived: a seeder may take ten seconds to unchoke, and is then timed for five.
	probeMsMin = 20_000
)

// proposeProbes measures the uplinks of a storm's members. A witness is in a swarm once at
// a time, so a probe ends before the next round, and yet after the member's next announce.
func (r *round) proposeProbes() {
	periodMs := PeriodMs(r.policy)
	for i := range r.unprobed {
		c := &r.unprobed[i]
		if t := r.torrents[c.InfoHash]; t != nil && !r.posted[posting{infoHash: c.InfoHash, member: c.Member}] {
			j := r.auditJob(model.AuditProbe, forProbe, c, min(probeBytes, t.Size/probeOneIn))
			j.untilMs, j.stakeBytes = r.nowMs+max(probeMsMin, periodMs-periodMs/16), c.Uploaded
			r.jobs = append(r.jobs, j)
		}
	}
}

// reserveForProbes keeps other audits from the members that await a probe, or repeated trials
// would leave it no turn. It does so in every other round, since the budget may deny the probe.
func (r *round) reserveForProbes() map[posting]bool {
	if len(r.unprobed) == 0 || r.Random.IntN(2) == 0 {
		return nil
	}
	reserved := make(map[posting]bool, len(r.unprobed))
	for i := range r.unprobed {
		reserved[posting{infoHash: r.unprobed[i].InfoHash, member: r.unprobed[i].Member}] = true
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

// proposeProofs asks for one piece from the members of a storm whose claims outgrow their downloads.
// Like a probe, each audit ends before the next round.
func (r *round) proposeProofs() {
	periodMs := PeriodMs(r.policy)
	for i := range r.unproved {
		if c := &r.unproved[i]; r.torrents[c.InfoHash] != nil {
			j := r.auditJob(model.AuditKind(exp.Kind), forProbe, c, 1)
			j.untilMs, j.stakeBytes = r.nowMs+max(probeMsMin, periodMs-periodMs/16), c.Uploaded
			r.jobs = append(r.jobs, j)
		}
	}
}
