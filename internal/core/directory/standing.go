package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Standing is the directory's copy of what a member's shard says of it.
//
// Any node may write a copy that it read a while ago, so each carries a fencing token:
// the length of the member's history when it was read.
type Standing struct {
	Member   model.MemberID
	Banned   bool
	Referral ruling.Referral
	// CreditStopped is copied under model.SiteWording, and holds unless the tracker only observes.
	CreditStopped bool
	// Epoch is the cluster's id. A restored cluster has a new one, and may have shorter histories.
	Epoch uint64
	Steps uint32
}

// Code implements codec.Value.
func (s *Standing) Code(c *codec.Coder) {
	s.Member.Code(c)
	codec.Flags(c, &s.Banned, &s.CreditStopped)
	codec.Uint(c, &s.Referral)
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.Steps)
}

// CopyStanding replaces a member's copy, unless that was read later.
var CopyStanding = action(80, func(d *Directory, at fsm.Stamp, r *Standing) error {
	defer d.watchAccess(r.Member, at.AtMs)()
	member, err := d.member(r.Member)
	if kept := d.standings[r.Member]; err != nil || kept.Epoch == r.Epoch && kept.Steps > r.Steps {
		return err
	}
	if d.standings == nil {
		d.standings = map[model.MemberID]Standing{}
	}
	d.standings[r.Member] = *r
	d.setBanned(member, r.Banned)
	return nil
}).since(model.Level2)

func (s *state) setBanned(member *Member, banned bool) {
	member.Banned = banned
	delete(s.banned, member.ID)
	if banned {
		s.banned[member.ID] = true
	}
}

// Standings returns the members of the local copy that are banned, referred to staff or without credit.
func (d *Directory) Standings() map[model.MemberID]Standing {
	d.mu.RLock()
	defer d.mu.RUnlock()
	standings := map[model.MemberID]Standing{}
	for id := range d.banned {
		standings[id] = Standing{Member: id, Banned: true}
	}
	for id, standing := range d.standings {
		if standing.Referral != ruling.ReferralNone || standing.CreditStopped {
			standing.Banned = d.banned[id]
			standings[id] = standing
		}
	}
	return standings
}
