package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// A member that fetches a torrent from its own seedbox claims an upload that only its own download accounts for.
// That is never paid. From level 6 it also opens no gap, so it is no evidence against anyone.

// noteOwnTransfer sets apart as much of an upload as nobody else can have received, and another client of its member did.
func (s *scorer) noteOwnTransfer(b *windowEvents, a *account, u *upload, own, others, excuses float64) {
	const wasteOneIn = 3 // measured: duplicate blocks stay below that
	if excuses < own/wasteOneIn {
		excuses = 0 // they can all be its own download's
	}
	bytes := min(u.possible-exact.Amount(float64(balance.Slack*others)+excuses), exact.Amount(balance.Slack*own))
	if bytes > 0 && s.in.Policy.Follows(model.OwnTransfers) && s.uploadsBesideOwnLeecher(b, a.Member) {
		a.toItself, u.receivable = model.Add(a.toItself, bytes), min(u.receivable, u.possible-bytes)
	}
}

// uploadsBesideOwnLeecher reports whether one of a member's clients uploaded while another downloaded.
// The claims of one client never overlap.
func (s *scorer) uploadsBesideOwnLeecher(b *windowEvents, member model.MemberID) bool {
	leecher := bymember.Find(b.Ahead, member)
	if leecher == nil {
		return false
	}
	claims := s.claimsOf(b, member)
	return slices.ContainsFunc(claims, func(up *evidence.Claim) bool {
		// The leecher's claims may have come in earlier windows.
		seeds := up.LeftBefore == 0 && up.LeftAfter == 0 && up.Downloaded == 0
		return up.Uploaded > 0 && (seeds && leecher.OverlapMs(up.Period) > 0 || leecher.ToMs > up.FromMs && leecher.ToMs < up.ToMs ||
			slices.ContainsFunc(claims, func(down *evidence.Claim) bool {
				return down != up && down.Downloaded > 0 && down.OverlapMs(up.Period) > 0
			}))
	})
}

// claimsOf returns a member's first claims in and after the window. Few windows need them, so they are indexed at the first call.
func (s *scorer) claimsOf(b *windowEvents, member model.MemberID) []*evidence.Claim {
	const claimsMax = 64 // chosen: it bounds the pairs that are compared
	if b.claims == nil {
		b.claims = map[model.MemberID][]*evidence.Claim{}
		for _, claims := range [...][]evidence.Claim{s.in.Claims, s.in.Later} {
			for i := range claims {
				if c := &claims[i]; len(b.claims[c.Member]) < claimsMax {
					b.claims[c.Member] = append(b.claims[c.Member], c)
				}
			}
		}
	}
	return b.claims[member]
}

// mostlyToItself reports whether such transfers are most of what is unpaid.
func (a *account) mostlyToItself() bool { return a.toItself > (a.claimed-a.paid)/2 }

func (p *period) hasOwnTransfers() bool {
	return slices.ContainsFunc(p.accounts, func(a account) bool { return a.toItself > 0 })
}

func (p *period) codeOwnTransfers(c *codec.Coder) {
	for i := range p.accounts {
		codec.Int(c, &p.accounts[i].toItself)
	}
}
