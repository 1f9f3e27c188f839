package audit

import (
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// drawnIntervals is the length of a series of drawn isolations. Other audits of the member in
// that swarm wait for it.
const drawnIntervals = 8

// wantsDrawn reports whether real leechers should take the witness's place: the member is suspect,
// and trials have shown nothing, here or, if it is cleared, in another fresh swarm. Isolations
// cost an honest member uploads, so old swarms are used only if most of its claims are held.
func (r *round) wantsDrawn(t *target, c *torrent.Candidate, cleared bool) bool {
	file := r.torrents[c.InfoHash]
	if t.Standing != judge.Suspect || t.Usable || file == nil || !file.IsPrivate() || c.InStorm || !canSpare(c) {
		return false
	}
	if c.SwarmAtMs > r.freshSinceMs() {
		return cleared || c.Trials.Conclusive()
	}
	return c.Trials.Conclusive() && t.Held > t.Judged/2
}

func (r *round) assignDrawn(c *torrent.Candidate) {
	r.assigned[witnessInSwarm{infoHash: c.InfoHash, member: c.Member}] = true
	r.assignments = append(r.assignments, model.Assignment{
		ID: 1 + r.Random.Uint64N(model.AssignmentIDMax), Kind: model.AuditIsolation, InfoHash: c.InfoHash, Member: c.Member,
		Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs + drawnIntervals*r.policy.IntervalMs}, Seed: r.Random.Uint64N(model.AssignmentIDMax),
	})
}
