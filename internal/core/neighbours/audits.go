package neighbours

import (
	"cmp"
	"slices"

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
	self, known := g.byMember[member]
	if !known {
		return false
	}
	n, atMs := &g.nodes[self], g.sinceStart(nowMs)
	return n.left > 0 || witnesses && g.worthAuditing(n) && (!n.probed || !n.tried) || g.leechedMs(self, atMs) == atMs
}

// NoteAudit records that a member has had its probe or its closed audit assigned.
func (g *Graph) NoteAudit(member model.MemberID, kind model.AuditKind) {
	if self, known := g.byMember[member]; known {
		n := &g.nodes[self]
		n.probed, n.tried = n.probed || kind == model.AuditProbe, n.tried || kind == model.AuditTrial
	}
}

// RepeatProbes has members whose probe got nothing await another. One that cannot be dialled
// often has no connection to spare when it is shown the witness.
func (g *Graph) RepeatProbes(members []model.MemberID) {
	const repeatsMax = 2 // chosen: it bounds the turns that a blocklist takes from others
	for _, member := range members {
		if self, known := g.byMember[member]; known && g.nodes[self].missedProbes < repeatsMax {
			g.nodes[self].missedProbes++
			g.nodes[self].probed = false
		}
	}
}

// Unaudited returns up to so many members that await a probe, and finished ones that await
// a closed audit, the largest claims first. A probe needs an idle line, so both wait until the
// traffic has died down. A closed audit also waits for the member's neighbours to finish.
func (g *Graph) Unaudited(probesMax, trialsMax int, nowMs int64) (probes, trials []model.MemberID) {
	if g.traffic.calmMs == 0 {
		return nil, nil
	}
	atMs := g.sinceStart(nowMs)
	var waiting []claim
	for i := range g.nodes {
		if n := &g.nodes[i]; g.worthAuditing(n) && g.present(n, atMs) && (!n.probed || !n.tried) {
			waiting = append(waiting, claim{n.uploaded, uint32(i)})
		}
	}
	slices.SortFunc(waiting, largestFirst)
	for _, c := range waiting {
		switch n := &g.nodes[c.node]; {
		case !n.probed && len(probes) < probesMax:
			probes = append(probes, g.record.Members[c.node])
		case !n.tried && n.left == 0 && len(trials) < trialsMax && g.leechedMs(c.node, atMs) < n.heardMs:
			trials = append(trials, g.record.Members[c.node])
		}
	}
	return probes, trials
}

// Outgrowing returns the members that are on course to claim more than they download, the largest
// surplus first. A leecher's claim is scaled to a whole copy, since it may leave on finishing.
func (g *Graph) Outgrowing(nowMs int64) []model.MemberID {
	const scaleMax = 4 // chosen: the start of a download says little of the rest
	atMs := g.sinceStart(nowMs)
	var surpluses []claim
	for i := range g.nodes {
		n := &g.nodes[i]
		surplus := n.uploaded - n.downloaded
		if n.left > 0 && surplus > 0 {
			surplus = model.Scale(surplus, g.size, max(n.downloaded, g.size/scaleMax, 1))
		}
		if surplus > 0 && g.worthAuditing(n) && g.present(n, atMs) {
			surpluses = append(surpluses, claim{surplus, uint32(i)})
		}
	}
	slices.SortFunc(surpluses, largestFirst)
	members := make([]model.MemberID, len(surpluses))
	for i, c := range surpluses {
		members[i] = g.record.Members[c.node]
	}
	return members
}

// Calm reports whether the downloads have died down.
func (g *Graph) Calm() bool { return g.traffic.calmMs != 0 }

type claim struct {
	bytes int64
	node  uint32
}

func largestFirst(a, b claim) int {
	return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.node, b.node))
}
