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

// Unaskable lists the members of a swarm that owed a piece at a time, and to which no witness could be sent.
type Unaskable struct {
	InfoHash model.InfoHash
	AtMs     int64
	Members  []model.MemberID
}

// Code implements codec.Value.
func (u *Unaskable) Code(c *codec.Coder) {
	u.InfoHash.Code(c)
	codec.Int(c, &u.AtMs)
	codec.Slice(c, &u.Members)
}

// surveyDebts adds those that can be asked now, and those that cannot. Of a crowd it draws some by their unproved bytes, and by a secret seed.
func (s *Watch) surveyDebts(sw *swarms.Swarm, seed uint64, reply *SurveyReply) {
	debts, unaskable := sw.Buffer.Owing(model.Shape{Size: sw.Size, PieceLength: sw.PieceLength}, func(member model.MemberID) (int64, bool) {
		p := s.auditedPeer(sw, member)
		return s.leastLeft(sw, member), p != nil && s.isHeard(p) && s.isWithinReach(sw, p)
	})
	if len(unaskable) > 0 {
		reply.Unaskable = append(reply.Unaskable, Unaskable{sw.Hash, s.Clock.NowMs, unaskable})
	}
	if len(debts) > freePerSwarmMax {
		priority := func(d possession.Debt) int64 { return possession.Priority(d.Bytes, model.Mix(seed^uint64(d.Member))) }
		slices.SortStableFunc(debts, func(a, b possession.Debt) int { return cmp.Compare(priority(b), priority(a)) })
	}
	for i, most := 0, len(reply.Debtors)+freePerSwarmMax; i < len(debts) && len(reply.Debtors) < most; i++ {
		if candidate, ok := s.candidate(sw, debts[i].Member); ok && !candidate.Audited {
			reply.Debtors = append(reply.Debtors, Debtor{candidate, debts[i]})
		}
	}
}

func (s *Watch) isHeard(p *swarms.Peer) bool {
	return p.HeardAtMs >= s.Clock.Ago(window.ListedMs(&s.Policy))
}

// isWithinReach reports whether some witness machine has an address of the same family as one of a peer's.
func (s *Watch) isWithinReach(sw *swarms.Swarm, p *swarms.Peer) bool {
	return s.hosts.lacks == Families{} || slices.ContainsFunc(sw.AppendAddrs(nil, p), s.hosts.lacks.leaveOut)
}

// StayOf implements that of possession.Window.
func (s *Watch) StayOf(sw *swarms.Swarm, member model.MemberID, during model.Period) possession.Stay {
	stay := possession.Stay{BeyondReach: s.hosts.lacks != Families{}}
	for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		if !s.isWithinReach(sw, p) {
			continue
		}
		stay.BeyondReach = false
		listed := p.Listed() && s.isHeard(p)
		if 1000*int64(p.Activity.StartedAtSec) <= during.FromMs && (listed || p.HeardAtMs >= during.ToMs && p.Flags&swarms.FlagCutOff == 0) {
			if stay = (possession.Stay{Lasted: true, Left: s.swarms.Counted(p).Left(), Gone: !listed}); listed {
				break
			}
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
