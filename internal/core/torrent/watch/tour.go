package watch

import (
	"cmp"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// surplusOneIn is measured: that share of a storm's leechers end with a surplus.
const surplusOneIn = 3

// asksEarly reports whether members are booked as they arrive, while tours have room to spare. The
// fastest finish and leave before a second announce can show their surplus.
func asksEarly(sw *swarms.Swarm) bool {
	const piecesMin = 512 // derived: a piece from everyone then takes under a quarter of the witnesses' budget
	return sw.Size/piecesMin >= sw.PieceLength
}

// describeStorm looks ahead by the time that another tour takes to arrive.
func (s *Watch) describeStorm(sw *swarms.Swarm) Storm {
	soonMs, buffer := s.Clock.NowMs+s.Policy.IntervalMs/8, cmp.Or(sw.Buffer, new(window.Buffer))
	owing, leechers, calm := sw.Storm.PiecesOwed(func(member model.MemberID) bool {
		_, booked := buffer.TourWitness(member, soonMs)
		return booked
	}, s.Clock.NowMs)
	if !asksEarly(sw) {
		leechers /= surplusOneIn
	}
	tours, places := buffer.Tours(sw.PieceLength, soonMs)
	return Storm{InfoHash: sw.Hash, Calm: calm, Tours: tours, Unplaced: max(0, owing+leechers-places), Busy: buffer.BusyWitnesses()}
}

// bookTour has a member of a storm asked for a piece, if its announce shows that it owes one.
func (s *Watch) bookTour(sw *swarms.Swarm, p *swarms.Peer, draw uint64) {
	if !sw.Watched {
		return
	}
	var endpoints [2]netip.AddrPort
	member, owes := p.Member, sw.Storm.OwesPiece(p.Member)
	if owes {
		sw.Buffer.LeaveOutgrownTour(member, s.heldBytes(sw, member), s.Clock.NowMs)
	}
	wanted := owes || asksEarly(sw) && sw.Storm.Arriving(member)
	if wanted && sw.Buffer.Book(member, sw.AppendAddrs(endpoints[:0], p), owes, draw, sw.PieceLength, s.Clock.NowMs) {
		sw.Storm.NoteTour(member)
	}
}

// noteHolding follows an announce of a member in a watched swarm, or a new audit of it. It goes by what witnesses are told.
func (s *Watch) noteHolding(sw *swarms.Swarm, member model.MemberID) {
	asked := s.Policy.Follows(model.DrawnPieces) && member != 0 && sw.Buffer.Asks(member)
	if asked && sw.LatestPeer(member) != nil {
		sw.Buffer.NoteHolding(member, sw.Size-s.leastLeft(sw, member), sw.Size)
	}
}

// InfoHash implements window.Swarm.
func (m matcher) InfoHash() model.InfoHash { return m.Hash }

// InStorm implements window.Swarm.
func (m matcher) InStorm() bool { return m.Storm != nil }

// tourStops returns the peers that a tour's witness is to dial.
func tourStops(sw *swarms.Swarm, a *model.Assignment) (stops []*swarms.Peer) {
	for _, member := range sw.Buffer.Booked(a.ID) {
		if p := sw.LatestPeer(member); p != nil && peerlist.AwaitsTour(sw, member) {
			stops = append(stops, p)
		}
	}
	return stops
}

// notePieces tells a storm who has sent a witness a good piece.
func (s *Watch) notePieces(sw *swarms.Swarm, observations []evidence.Observation) {
	for i := 0; i < len(observations) && sw.Storm != nil && s.Policy.Follows(model.StormTours); i++ {
		if e := &observations[i]; e.TakeBytes > 0 && e.Verified > 0 {
			sw.Storm.NotePiece(e.Member, e.PartBytes)
		}
	}
}
