package window

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A tour is a possession audit of many members, from feature level 3. It is assigned empty, and
// members are booked on it as they announce. Its witness takes one piece from each.

// TourMembers returns how many members fit on a tour that may take so many pieces. Chosen: the
// rest is for pieces that are broken off, and for members with an address in each family.
func TourMembers(pieces int64) int64 { return pieces - pieces/4 }

// places returns how many more members a tour takes. Its last third is left for those that it has.
func (a *audit) places(pieceLength, atMs int64) int64 {
	if atMs >= a.ToMs-a.LengthMs()/3 {
		return 0
	}
	return max(0, TourMembers(a.TakeBytes/max(1, pieceLength))-int64(len(a.booked)))
}

func (cov *coverage) touring(a *audit, nowMs int64) bool {
	s := cov.sessionOf(a)
	return nowMs < a.ToMs && s != nil && s.present()
}

// Book puts a member that has no other audit on a tour, which the draw chooses, and reports whether it did.
// A third of the places are kept for urgent bookings. A witness that has joined in the family of one of the member's endpoints comes first.
func (b *Buffer) Book(member model.MemberID, endpoints []netip.AddrPort, urgent bool, draw uint64, pieceLength, nowMs int64) bool {
	tours := b.indexed().tours
	if len(tours) == 0 || b.tourOf(member, nowMs) != nil || b.UnderAudit(member) || b.OnTrial(member) {
		return false
	}
	var chosen *audit
	for i := range tours {
		a := tours[(draw%uint64(len(tours))+uint64(i))%uint64(len(tours))]
		places := a.places(pieceLength, nowMs)
		hasRoom := places > int64(len(a.booked))/2 || urgent && places > 0
		if hasRoom && b.touring(a, nowMs) && !slices.Contains(a.booked, member) {
			if chosen = cmp.Or(chosen, a); b.sessionOf(a).witnessShown().reaches(endpoints) {
				chosen = a
				break
			}
		}
	}
	if chosen != nil {
		chosen.booked = append(chosen.booked, member)
		b.bookings()[member] = append(b.bookings()[member], chosen)
	}
	return chosen != nil
}

// bookings returns each member's tours. It is kept apart from the index, which Advance drops.
func (b *Buffer) bookings() map[model.MemberID][]*audit {
	if b.toured == nil && len(b.indexed().tours) > 0 {
		b.toured = map[model.MemberID][]*audit{}
		for _, a := range b.indexed().tours {
			for _, member := range a.booked {
				b.toured[member] = append(b.toured[member], a)
			}
		}
	}
	return b.toured
}

// tourOf returns the tour whose witness is calling on a member, or nil. A session that was given
// up can come back, so there may be two, and their order differs after a restore.
func (b *Buffer) tourOf(member model.MemberID, nowMs int64) (found *audit) {
	for _, a := range b.bookings()[member] {
		earlier := found == nil || a.ID < found.ID
		if earlier && b.touring(a, nowMs) && !b.hasOutgrown(member, a) {
			found = a
		}
	}
	return found
}

// Toured reports whether a tour's witness may still take from a member, which rules out a trial.
func (b *Buffer) Toured(member model.MemberID) bool { return len(b.bookings()[member]) > 0 }

// TourWitness returns the witness that is calling on a member, if there is one.
func (b *Buffer) TourWitness(member model.MemberID, nowMs int64) (_ Witness, booked bool) {
	a := b.tourOf(member, nowMs)
	if a == nil {
		return Witness{}, false
	}
	return b.sessionOf(a).witnessShown(), true
}

// Booked returns the members of the tour with this ID, but for those that have outgrown it.
func (b *Buffer) Booked(id uint64) []model.MemberID {
	if i := slices.IndexFunc(b.indexed().tours, func(a *audit) bool { return a.ID == id }); i >= 0 {
		a := b.indexed().tours[i]
		return slices.DeleteFunc(slices.Clone(a.booked), func(member model.MemberID) bool { return b.hasOutgrown(member, a) })
	}
	return nil
}

// Tours returns how many are under way, and for how many more members they will have room at a time.
func (b *Buffer) Tours(pieceLength, atMs int64) (tours, places int64) {
	for _, a := range b.indexed().tours {
		if s := b.sessionOf(a); s != nil && s.open() {
			tours, places = tours+1, places+a.places(pieceLength, atMs)
		}
	}
	return tours, places
}

// WitnessName tells one witness from all others.
type WitnessName struct {
	Host model.HostID
	Name string
}

// Code implements codec.Value.
func (w *WitnessName) Code(c *codec.Coder) {
	codec.Uint(c, &w.Host)
	codec.String(c, &w.Name)
}

// BusyWitnesses lists, perhaps twice, those for which Hosts holds.
func (b *Buffer) BusyWitnesses() (busy []WitnessName) {
	for _, a := range b.audits {
		busy = append(busy, WitnessName{a.Host, a.Witness})
	}
	for _, s := range b.sessions {
		if s.open() {
			busy = append(busy, WitnessName{s.host, s.witness})
		}
	}
	return busy
}

// markTour confines a tour's take, and its word on pieces, to the members that were booked on it.
func (b *Buffer) markTour(session uint64, observations []evidence.Observation) {
	g := b.grantOf(session)
	if !g.tour {
		return
	}
	if at := slices.IndexFunc(b.audits, func(a *audit) bool { return a.session == session }); at >= 0 {
		g.booked = b.audits[at].booked
	}
	for i := range observations {
		e := &observations[i]
		if e.Tour = true; e.Member != 0 && !slices.Contains(g.booked, e.Member) {
			e.TakeBytes = 0
		}
	}
}

// endTour forgets a tour that is past its time, and reports whether it did. It keeps one for a while if
// its reports are still to come, and then leaves its members to the session's grant.
func (b *Buffer) endTour(a *audit, voidBeforeMs int64) bool {
	if s := b.sessionOf(a); s != nil && s.joined && !s.complete() && a.ToMs >= voidBeforeMs {
		return false
	}
	if at, found := b.findGrant(a.session); found {
		b.grants[at].booked = a.booked
	}
	for _, member := range a.booked {
		if tours := slices.DeleteFunc(b.toured[member], func(other *audit) bool { return other == a }); len(tours) > 0 {
			b.toured[member] = tours
		} else {
			delete(b.toured, member)
		}
	}
	if len(b.toured) == 0 {
		b.toured = nil
	}
	return true
}
