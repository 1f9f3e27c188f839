package window

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 4 an observation says how much of the torrent its pieces prove. The shard does not learn when
// the witness drew, so it goes by the least that the member has announced since it was asked.

// pool is the least from which a session's witness can have drawn a member's piece. Only partial proofs have one.
type pool struct {
	member model.MemberID
	bytes  int64
	// outgrown is set once the member needs a better proof than this tour can get, so that the tour gives way to another.
	outgrown bool
}

func (p *pool) Code(c *codec.Coder) {
	p.member.Code(c)
	codec.Int(c, &p.bytes)
	codec.Bool(c, &p.outgrown)
}

// Asks reports whether a member has an audit or a tour, whose witness may draw a piece.
func (b *Buffer) Asks(member model.MemberID) bool {
	return b.indexed().audits[member] != nil || b.Toured(member)
}

// NoteHolding is told how much of the torrent a member has announced, when it is asked for a piece and at each announce while it is.
func (b *Buffer) NoteHolding(member model.MemberID, heldBytes, size int64) {
	if heldBytes >= size/provedGrowth {
		return
	}
	narrow := pool{member: member, bytes: max(1, heldBytes)}
	if a := b.indexed().audits[member]; a != nil {
		b.narrowPool(a.session, narrow)
	}
	for _, a := range b.bookings()[member] {
		b.narrowPool(a.session, narrow)
	}
}

// LeaveOutgrownTour frees a member that owes a piece for another tour, if it has announced far more since it was booked.
func (b *Buffer) LeaveOutgrownTour(member model.MemberID, heldBytes, nowMs int64) {
	if a := b.tourOf(member, nowMs); a != nil {
		if p := b.grantOf(a.session).poolOf(member); p != nil && heldBytes/provedGrowth > p.bytes {
			p.outgrown = true
		}
	}
}

func (cov *coverage) hasOutgrown(member model.MemberID, tour *audit) bool {
	p := cov.grantOf(tour.session).poolOf(member)
	return p != nil && p.outgrown
}

func (cov *coverage) narrowPool(session uint64, narrow pool) {
	at, found := cov.findGrant(session)
	if !found {
		return
	}
	g := &cov.grants[at]
	if p := g.poolOf(narrow.member); p != nil {
		p.bytes = min(p.bytes, narrow.bytes)
	} else {
		g.pools = append(g.pools, narrow)
	}
}

func (g grant) poolOf(member model.MemberID) *pool {
	if i := slices.IndexFunc(g.pools, func(p pool) bool { return p.member == member }); i >= 0 {
		return &g.pools[i]
	}
	return nil
}

// markProofs sets PartBytes in a report's marked observations.
func (cov *coverage) markProofs(s *session, report *model.WitnessReport, swarm Swarm, observations []evidence.Observation) {
	g := cov.grantOf(s.id)
	var drawn map[model.MemberID]bool
	if g.tour {
		drawn = s.sendersOfDrawnPieces(report, swarm)
	}
	for i := range observations {
		e := &observations[i]
		if !e.ProvesPiece() {
			continue
		}
		// A watch asks nobody by name, so its pools are unknown. Like a piece that could be foreseen, it proves next to nothing.
		if g.member == 0 && !drawn[e.Member] {
			e.PartBytes = 1
		} else if p := g.poolOf(e.Member); p != nil {
			e.PartBytes = p.bytes
		}
	}
}

// sendersOfDrawnPieces returns the members that sent a tour some piece other than those that it takes while it is choked.
// Any piece will do if those are half of the torrent.
func (s *session) sendersOfDrawnPieces(report *model.WitnessReport, swarm Swarm) map[model.MemberID]bool {
	size, pieceLength := swarm.Geometry()
	pieces := uint(max(0, size-1)/max(1, pieceLength) + 1)
	foreseen := map[uint32]bool{}
	for _, addr := range [...]netip.AddrPort{s.join.Addr, s.otherAddr} {
		if addr.IsValid() {
			for _, piece := range model.AllowedFast(swarm.InfoHash(), pieces, addr.Addr()) {
				foreseen[uint32(piece)] = true
			}
		}
	}
	if uint(provedGrowth*len(foreseen)) >= pieces {
		clear(foreseen)
	}
	senders := map[model.MemberID]bool{}
	for i, member := range swarm.Match(report) {
		seen := &report.Peers[i]
		unlisted := !seen.Checked && seen.Received > 0 // its witness names no pieces, and vouches for all that came
		if unlisted || slices.ContainsFunc(seen.Pieces, func(piece uint32) bool { return !foreseen[piece] }) {
			senders[member] = true
		}
	}
	return senders
}
