package window

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// index spares each announce a walk over the sessions and audits, of which a storm
// has hundreds. It follows from them, and whatever changes them drops it.
type index struct {
	shown       []Witness                 // to everyone
	audits      map[model.MemberID]*audit // a member has at most one
	undisturbed []*audit
	tours       []*audit
}

func (b *Buffer) indexed() *index {
	if b.index != nil {
		return b.index
	}
	b.index = &index{}
	for _, s := range b.sessions {
		if s.present() && s.public {
			b.index.shown = append(b.index.shown, s.witnessShown())
		}
	}
	for _, a := range b.audits {
		if a.Member != 0 {
			if b.index.audits == nil {
				b.index.audits = map[model.MemberID]*audit{}
			}
			b.index.audits[a.Member] = a
		}
		if a.IsTour() {
			b.index.tours = append(b.index.tours, a)
		}
		if !a.trial.Disturbed {
			b.index.undisturbed = append(b.index.undisturbed, a)
		}
	}
	return b.index
}

// Witness is a witness as a peer list shows it.
type Witness struct {
	PeerID          model.PeerID
	addr, otherAddr netip.AddrPort
}

func (s *session) witnessShown() Witness { return Witness{s.join.PeerID, s.join.Addr, s.otherAddr} }

// AddrFor returns its endpoint in a member's address family, if it has one. The member is not
// shown both, since a call from an address that it has not announced would be a stranger's.
func (w Witness) AddrFor(member netip.Addr) netip.AddrPort {
	if w.otherAddr.IsValid() && w.otherAddr.Addr().Is4() == member.Unmap().Is4() {
		return w.otherAddr
	}
	return w.addr
}

// reaches reports whether it has the address family of one of some endpoints.
func (w Witness) reaches(endpoints []netip.AddrPort) bool {
	return slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return w.AddrFor(e.Addr()).Addr().Is4() == e.Addr().Is4() })
}

// Witnesses returns those that a member is shown, which the caller must not change.
// Member zero gets those that everyone is.
func (b *Buffer) Witnesses(member model.MemberID, nowMs int64) (shown []Witness) {
	if !b.Isolates(member) && !b.OnTrial(member) {
		shown = b.indexed().shown
	}
	if a := b.indexed().audits[member]; a != nil && a.Shown && nowMs < a.ToMs {
		if s := b.sessionOf(a); s != nil && s.present() && !s.public {
			return append(slices.Clip(shown), s.witnessShown())
		}
	}
	return shown
}

// UnderAudit reports whether a member has an audit here, of any kind.
func (b *Buffer) UnderAudit(member model.MemberID) bool { return b.indexed().audits[member] != nil }
