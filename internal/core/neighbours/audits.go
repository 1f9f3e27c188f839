package neighbours

import (
	"container/heap"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// auditedOneIn is chosen: a claim under that part of a copy is not worth an audit in bulk.
const auditedOneIn = 20

// worthAuditing does not ask whether the member has finished, or one that never does would never be probed.
func (g *Graph) worthAuditing(n *node) bool {
	return !n.stopped && n.uploaded > g.size/auditedOneIn
}

// Busy reports whether a member gets the short interval: it or a neighbour downloads, or
// witnesses are about and it still awaits one. Those who cannot be dialled meet a witness
// only through a reply.
func (g *Graph) Busy(member model.MemberID, nowMs int64, witnesses bool) bool {
	self, known := g.Number(member)
	if !known {
		return false
	}
	n, atMs := g.nodes.at(self), g.sinceStart(nowMs)
	return n.left > 0 || witnesses && g.worthAuditing(n) && (!n.probed || !n.tried) || g.leechedMs(self, atMs) == atMs
}

// NoteAudit records that a member has had its probe or its closed audit assigned.
func (g *Graph) NoteAudit(member model.MemberID, kind model.AuditKind) {
	if self, known := g.Number(member); known {
		n := g.nodes.edit(self)
		n.probed, n.tried = n.probed || kind == model.AuditProbe, n.tried || kind == model.AuditTrial
	}
}

// RepeatProbes has members whose probe got nothing await another. One that cannot be dialled
// often has no connection to spare when it is shown the witness.
func (g *Graph) RepeatProbes(members []model.MemberID) {
	for _, member := range members {
		if self, known := g.Number(member); known && g.nodes.at(self).missedProbes < model.ProbesMax-1 {
			n := g.nodes.edit(self)
			n.missedProbes, n.probed = n.missedProbes+1, false
		}
	}
}

// DoubtProbe has a member await another probe if its line, by this one, cannot have carried
// its claim in all the time before the calm. Otherwise one machine's word would hold its bytes.
func (g *Graph) DoubtProbe(member model.MemberID, bytes, ms int64) {
	if self, known := g.Number(member); known && model.Scale(bytes, g.traffic.quietMs, max(1, ms)) < g.nodes.at(self).uploaded {
		g.nodes.edit(self).doubted = true
		g.RepeatProbes([]model.MemberID{member})
	}
}

// secondOpinionCopies is fitted: few claims are so large, and one of them can be most of a storm's false bytes.
const secondOpinionCopies = 8

// DoubtLargeClaim has the member of one await another probe, whatever the last one showed. A machine that
// vouches for cheats has its probes dropped, which would otherwise leave their claims unchecked.
func (g *Graph) DoubtLargeClaim(member model.MemberID) {
	if self, known := g.Number(member); known && g.nodes.at(self).probed && g.nodes.at(self).uploaded/secondOpinionCopies >= g.size {
		g.nodes.edit(self).doubted = true
		g.RepeatProbes([]model.MemberID{member})
	}
}

// Unaudited returns up to so many members that await a probe, and finished ones that await
// a closed audit, the largest claims first. A probe needs an idle line, so both wait until the
// traffic has died down. A closed audit also waits for the member's neighbours to finish.
func (g *Graph) Unaudited(probesMax, trialsMax int, nowMs int64) (probes, trials []model.MemberID) {
	if g.traffic.quietMs == 0 {
		return nil, nil
	}
	atMs := g.sinceStart(nowMs)
	unprobed, untried := make(claims, 0, g.Len()), make(claims, 0, g.Len())
	for i := range g.nodes.len {
		n := g.nodes.at(i)
		if !g.worthAuditing(n) || !g.present(n, atMs) {
			continue
		}
		const doubtedOneIn = 16 // chosen: most such claims are false, so first probes of large ones come before them
		if !n.probed && n.doubted {
			unprobed = append(unprobed, claim{n.uploaded / doubtedOneIn, i})
		} else if !n.probed {
			unprobed = append(unprobed, claim{n.uploaded, i})
		}
		if !n.tried && n.left == 0 {
			untried = append(untried, claim{n.uploaded, i})
		}
	}
	probed := map[uint32]bool{}
	for heap.Init(&unprobed); len(unprobed) > 0 && len(probes) < probesMax; heap.Pop(&unprobed) {
		i := unprobed[0].node
		probes, probed[i] = append(probes, g.record.Members[i]), true
	}
	for heap.Init(&untried); len(untried) > 0 && len(trials) < trialsMax; heap.Pop(&untried) {
		if i := untried[0].node; !probed[i] && g.leechedMs(i, atMs) < g.nodes.at(i).heardMs {
			trials = append(trials, g.record.Members[i])
		}
	}
	return probes, trials
}

// EarlySeeders returns, until the traffic has died down, the first few members that seed without having downloaded.
func (g *Graph) EarlySeeders() (members []model.MemberID) {
	const seedersMax = 16 // derived: the scorer takes no more for first seeders
	for i := uint32(0); i < g.nodes.len && len(members) < seedersMax && g.traffic.quietMs == 0; i++ {
		if n := g.nodes.at(i); n.lacks == 0 && n.downloaded == 0 && !n.stopped {
			members = append(members, g.record.Members[i])
		}
	}
	return members
}

type claim struct {
	bytes int64
	node  uint32
}

// claims is a heap with the largest first. A round takes few of a storm's, so a sort would be wasted.
type claims []claim

func (c *claims) Len() int { return len(*c) }

func (c *claims) Less(i, j int) bool {
	a, b := (*c)[i], (*c)[j]
	return a.bytes > b.bytes || a.bytes == b.bytes && a.node < b.node
}

func (c *claims) Swap(i, j int) { (*c)[i], (*c)[j] = (*c)[j], (*c)[i] }

func (c *claims) Push(item any) {
	added, _ := item.(claim)
	*c = append(*c, added)
}

// Pop returns nothing, which spares an allocation. Callers read the first claim beforehand.
func (c *claims) Pop() any {
	*c = (*c)[:len(*c)-1]
	return nil
}
