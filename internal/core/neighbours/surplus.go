package neighbours

import "github.com/lanternhold/lanternhold/internal/core/model"

// A member's surplus is what it claims beyond the download that it is charged for. From feature
// level 3 that is paid only after a good piece, so a tour asks for one as soon as there is a surplus.

// toursMax is chosen: it bounds the places that a member which never answers takes from others.
const toursMax = 8

func (n *node) hasUnprovedSurplus() bool {
	return !n.served && n.uploaded > max(n.charged, model.VouchedBytes(n.provedBytes))
}

func (n *node) owesPiece() bool { return n.hasUnprovedSurplus() && !n.stopped && n.tours < toursMax }

// NoteToursFromStart records that the storm began at a level that has tours.
func (g *Graph) NoteToursFromStart() { g.record.Toured = true }

// OwesPiece reports whether a member has a surplus that no piece vouches for, and may be asked again.
func (g *Graph) OwesPiece(member model.MemberID) bool {
	self, known := g.Number(member)
	return known && g.nodes.at(self).owesPiece()
}

// Arriving reports whether a member is beginning its download before the calm, and has never been asked.
func (g *Graph) Arriving(member model.MemberID) bool {
	self, known := g.Number(member)
	if !known {
		return false
	}
	n := g.nodes.at(self)
	return n.left > 0 && n.downloaded == 0 && n.tours == 0 && !n.stopped && g.traffic.quietMs == 0
}

// Served reports whether a member has sent a witness a good piece in this storm, and needs no better one so far.
func (g *Graph) Served(member model.MemberID) bool {
	self, known := g.Number(member)
	if !known {
		return false
	}
	n := g.nodes.at(self)
	return n.served || n.provedBytes > 0 && !n.hasUnprovedSurplus()
}

// NoteTour records that a member was booked on one.
func (g *Graph) NoteTour(member model.MemberID) {
	if self, known := g.Number(member); known {
		g.nodes.edit(self).tours++
	}
}

// NotePiece records that a member has sent a witness a good piece. partBytes is zero for a whole proof.
func (g *Graph) NotePiece(member model.MemberID, partBytes int64) {
	if self, known := g.Number(member); known {
		n := g.nodes.edit(self)
		n.served, n.provedBytes = n.served || partBytes == 0, max(n.provedBytes, partBytes)
	}
}

// PastAudits returns the uploaders that lack a whole proof and cannot give one, since they have left or have under half of the torrent.
func (g *Graph) PastAudits(nowMs int64) (members []model.MemberID) {
	atMs := g.sinceStart(nowMs)
	for i := range g.nodes.len {
		n := g.nodes.at(i)
		if canProve := g.present(n, atMs) && n.lacks <= g.size/2; n.uploaded > 0 && !n.served && !canProve {
			members = append(members, g.record.Members[i])
		}
	}
	return members
}

// PiecesOwed counts the members that owe one and are not being asked, and the leechers that may come to
// before the calm. It also reports whether that has come.
func (g *Graph) PiecesOwed(asked func(model.MemberID) bool, nowMs int64) (owing, leechers int64, calm bool) {
	atMs, calm := g.sinceStart(nowMs), g.traffic.quietMs != 0
	for i := range g.nodes.len {
		switch n := g.nodes.at(i); {
		case n.served || !g.present(n, atMs):
		case n.owesPiece() && !asked(g.record.Members[i]):
			owing++
		case n.left > 0 && n.tours == 0 && !calm:
			leechers++
		}
	}
	return owing, leechers, calm
}
