package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Outlook is what a swarm's state says today of a member's held bytes. It is for staff to read, and decides nothing.
type Outlook uint8

// The outlooks.
const (
	// StillShort means that the downloads of that time still fall short of the claims.
	StillShort Outlook = iota
	// ReportedForLater means the same, although downloads of a later time are unclaimed.
	ReportedForLater
	// AwaitsDownloader means that enough downloads were reported, and the unused ones may be free.
	AwaitsDownloader
	// AwaitsUploader means that enough downloads were reported and charged.
	AwaitsUploader
	// Forgotten means that the swarm will release nothing.
	Forgotten
)

// OutlookOf goes by the period that holds most of the member's bytes.
func OutlookOf(scorerState []byte, member model.MemberID) (Outlook, error) {
	if len(scorerState) > 0 && isOfVersion1(scorerState) {
		return StillShort, nil
	}
	s, err := decodeState(&evidence.Inputs{ScorerState: scorerState})
	if err != nil {
		return StillShort, err
	}
	outlook, most := Forgotten, int64(0)
	for _, p := range append(s.closed, s.open) {
		if a := bymember.Find(p.accounts, member); a != nil && a.claimed-a.paid > most {
			most = a.claimed - a.paid
			outlook = s.outlookIn(&p, a)
		}
	}
	return outlook, nil
}

func (s *state) outlookIn(p *period, a *account) Outlook {
	held := a.claimed - a.paid
	if 2*p.short() > float64(held) || 2*a.pooled() < a.claimed {
		var spare int64
		for _, bucket := range s.history {
			if bucket.ToMs > p.ToMs {
				spare = model.Add(spare, bucket.Spares.Bytes()-bucket.Spares.Of(a.Member).Bytes())
			}
		}
		if spare > held/2 {
			return ReportedForLater
		}
		return StillShort
	}
	var free int64
	for _, lot := range slices.Concat(p.lots, s.stock.fresh) {
		if lot.Member != a.Member {
			free = model.Add(free, lot.Free)
		}
	}
	if free >= held/2 {
		return AwaitsDownloader
	}
	return AwaitsUploader
}
