package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unprovedBytesMin is chosen: less is not worth staff's time.
const unprovedBytesMin = 16 << 20

// SeemsToHaveData reports whether the member has sent a good piece, or a fair part of its claims is backed.
func (s *State) SeemsToHaveData() bool {
	return len(s.hosts.everVerified) > 0 || s.backing.judged-s.backing.unbacked > s.backing.judged/recordOneIn
}

// UnprovedCircle returns the member's claims that rest on unproved downloaders, and those downloaders as far as
// they are known. It returns none unless that is most of its claims, and two hosts have asked it for a piece in vain.
func (r *Record) UnprovedCircle() (bytes int64, takers []model.MemberID) {
	b := &r.backing
	silent := r.hosts.shunsWitnesses() || len(r.hosts.refuted) >= hostsToAgree
	if !silent || r.SeemsToHaveData() || b.unproved < max(unprovedBytesMin, b.judged/2) {
		return 0, nil
	}
	for _, known := range slices.SortedStableFunc(slices.Values(r.takers.list), func(a, b taker) int { return cmp.Compare(b.units, a.units) }) {
		takers = append(takers, known.member)
	}
	return b.unproved, takers
}

// UncheckedClaims returns the unexplained bytes of a suspect that has never sent a good piece, although two hosts
// have asked it for one. No audit can convict or clear such a member.
func (r *Record) UncheckedClaims() int64 {
	if !r.hosts.shunsWitnesses() || len(r.hosts.everVerified) > 0 || r.groundInClaims() == noGround {
		return 0
	}
	return max(0, r.backing.unbacked-max(r.backing.innocent(), r.backing.dismissed))
}
