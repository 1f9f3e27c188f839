package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// reviewClaims follows a finding. It shows staff the patterns that an honest member can have too, and that therefore change no standing.
func (s *Shard) reviewClaims(account *Account, f *evidence.Finding, atMs int64) {
	if !s.policy().Follows(model.ClaimConcerns) {
		return
	}
	unchecked := account.UncheckedClaims()
	if unchecked == 0 {
		s.concerns.withdraw(account.Member, ConcernUncheckedClaims)
	}
	if !account.OwesProofs() {
		s.concerns.withdraw(account.Member, ConcernUnprovedDownloads)
	}
	if telling := f.Hold != evidence.HoldNone || len(f.Trials)+len(f.Hosts) > 0 || unchecked > 0 || f.FreeBytes.Missed > 0; !telling {
		return
	}
	raise := func(kind ConcernKind, amount int64, others []model.MemberID) {
		if amount > 0 && !s.passkeyUse.row(account.Member).own.erased() {
			s.raise(Concern{Member: account.Member, Kind: kind, Amount: amount, Others: others}, atMs)
		}
	}
	raise(ConcernUncheckedClaims, unchecked, nil)
	missed, uploaders := account.UnprovedDownloads()
	raise(ConcernUnprovedDownloads, missed, uploaders)
	raise(ConcernLateClaims, account.LateClaims(), nil)
	if account.SeemsToHaveData() {
		s.concerns.withdraw(account.Member, ConcernUnprovedCircle)
		s.concerns.withdraw(account.Member, ConcernNoData)
		return
	}
	bytes, takers := account.UnprovedCircle()
	raise(ConcernUnprovedCircle, bytes, takers)
	raise(ConcernNoData, account.DatalessClaims(), nil)
}

func (t *concernTable) withdraw(member model.MemberID, kind ConcernKind) {
	if i, raised := t.search(member, kind); raised {
		*t = slices.Delete(*t, i, i+1)
	}
}
