package watch

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Debtor is a member whose record in a swarm calls for a piece.
type Debtor struct {
	Candidate
	Debt possession.Debt
}

// Code implements codec.Value.
func (d *Debtor) Code(c *codec.Coder) {
	d.Candidate.Code(c)
	d.Debt.Code(c)
}

// debtors returns those that can be audited now. Of a crowd it draws some by their unproved bytes, and by a secret seed.
func (s *Watch) debtors(sw *swarms.Swarm, seed uint64) (debtors []Debtor) {
	debts := sw.Buffer.Owing(model.Shape{Size: sw.Size, PieceLength: sw.PieceLength}, func(member model.MemberID) (int64, bool) {
		if sw.LatestPeer(member) == nil {
			return 0, false
		}
		return s.leastLeft(sw, member), true
	})
	if len(debts) > freePerSwarmMax {
		slices.SortStableFunc(debts, func(a, b possession.Debt) int {
			return cmp.Compare(b.Priority(model.Mix(seed^uint64(b.Member))), a.Priority(model.Mix(seed^uint64(a.Member))))
		})
	}
	for i := 0; i < len(debts) && len(debtors) < freePerSwarmMax; i++ {
		if candidate, ok := s.candidate(sw, debts[i].Member); ok && !candidate.Audited {
			debtors = append(debtors, Debtor{candidate, debts[i]})
		}
	}
	return debtors
}

// StayOf implements that of possession.Window.
func (s *Watch) StayOf(sw *swarms.Swarm, member model.MemberID, during model.Period) possession.Stay {
	stay := possession.Stay{BeyondReach: s.hosts.lacks != Families{}}
	for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		if s.hosts.lacks != (Families{}) && !slices.ContainsFunc(sw.AppendAddrs(nil, p), s.hosts.lacks.leaveOut) {
			continue
		}
		stay.BeyondReach = false
		listed := p.Listed() && p.HeardAtMs >= s.Clock.Ago(window.ListedMs(&s.Policy))
		if 1000*int64(p.Activity.StartedAtSec) <= during.FromMs && (listed || p.HeardAtMs >= during.ToMs) {
			return possession.Stay{Lasted: true, Left: s.swarms.Counted(p).Left()}
		}
	}
	return stay
}

// Families is a set of address families.
type Families struct{ V4, V6 bool }

// Code implements codec.Value.
func (f *Families) Code(c *codec.Coder) { codec.Flags(c, &f.V4, &f.V6) }

func (f Families) leaveOut(endpoint netip.AddrPort) bool {
	if endpoint.Addr().Unmap().Is4() {
		return !f.V4
	}
	return !f.V6
}
