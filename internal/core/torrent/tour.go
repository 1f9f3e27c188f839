package torrent

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// surplusOneIn is measured: that share of a storm's leechers end with a surplus.
const surplusOneIn = 3

// asksEarly reports whether members are booked as they arrive, while tours have room to spare. The
// fastest finish and leave before a second announce can show their surplus.
func (sw *swarm) asksEarly() bool {
	const piecesMin = 512 // derived: a piece from everyone then takes under a quarter of the witnesses' budget
	return sw.size/piecesMin >= sw.pieceLength
}

// describeStorm looks ahead by the time that another tour takes to arrive.
func (f *frame) describeStorm(sw *swarm) Storm {
	soonMs, buffer := f.clock.NowMs+f.policy.IntervalMs/8, cmp.Or(sw.buffer, new(window.Buffer))
	owing, leechers, calm := sw.storm.PiecesOwed(func(member model.MemberID) bool {
		_, booked := buffer.TourWitness(member, soonMs)
		return booked
	}, f.clock.NowMs)
	if !sw.asksEarly() {
		leechers /= surplusOneIn
	}
	tours, places := buffer.Tours(sw.pieceLength, soonMs)
	return Storm{InfoHash: sw.hash, Calm: calm, Tours: tours, Unplaced: max(0, owing+leechers-places), Busy: buffer.BusyWitnesses()}
}

// bookTour has a member of a storm asked for a piece, if its announce shows that it owes one.
func (s *Shard) bookTour(sw *swarm, p *peer, draw uint64) {
	if !sw.watched {
		return
	}
	var endpoints [2]netip.AddrPort
	member, owes := p.member, sw.storm.OwesPiece(p.member)
	if owes {
		sw.buffer.LeaveOutgrownTour(member, s.heldBytes(sw, member), s.clock.NowMs)
	}
	wanted := owes || sw.asksEarly() && sw.storm.Arriving(member)
	if wanted && sw.buffer.Book(member, sw.appendAddrs(endpoints[:0], p), owes, draw, sw.pieceLength, s.clock.NowMs) {
		sw.storm.NoteTour(member)
	}
}

// noteHolding follows an announce of a member in a watched swarm, or a new audit of it. It goes by what witnesses are told.
func (s *Shard) noteHolding(sw *swarm, member model.MemberID) {
	asked := s.policy.Follows(model.DrawnPieces) && member != 0 && sw.buffer.Asks(member)
	if asked && sw.latestPeer(member) != nil {
		sw.buffer.NoteHolding(member, sw.size-s.leastLeft(sw, member), sw.size)
	}
}

// InfoHash implements window.Swarm.
func (m matcher) InfoHash() model.InfoHash { return m.hash }

// witnessesFor returns those that a member of a watched swarm is shown. Its own comes last.
func (f *frame) witnessesFor(sw *swarm, member model.MemberID) []window.Witness {
	shown := sw.buffer.Witnesses(member, f.clock.NowMs)
	if touring, booked := sw.buffer.TourWitness(member, f.clock.NowMs); booked && sw.awaitsTour(member) {
		return append(slices.Clip(shown), touring)
	}
	return shown
}

// awaitsTour reports whether a booked member is still to be called on. Many clients take one
// connection from an address, so a tour gives way to an audit of that member alone.
func (sw *swarm) awaitsTour(member model.MemberID) bool {
	return sw.storm != nil && !sw.storm.Served(member) && !sw.buffer.UnderAudit(member)
}

// tourStops returns the peers that a tour's witness is to dial.
func (sw *swarm) tourStops(a *model.Assignment) (stops []*peer) {
	for _, member := range sw.buffer.Booked(a.ID) {
		if p := sw.latestPeer(member); p != nil && sw.awaitsTour(member) {
			stops = append(stops, p)
		}
	}
	return stops
}

// notePieces tells a storm who has sent a witness a good piece.
func (f *frame) notePieces(sw *swarm, observations []evidence.Observation) {
	for i := 0; i < len(observations) && sw.storm != nil && f.policy.Follows(model.StormTours); i++ {
		if e := &observations[i]; e.TakeBytes > 0 && e.Verified > 0 {
			sw.storm.NotePiece(e.Member, e.PartBytes)
		}
	}
}
