package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Twenty honest members of a storm send their first good piece after the usual life of a period.
// A faker keeps the gap open. The regression runs only in the larger storm.
func TestAStormHoldsASurplusUntilAGoodPieceComes(t *testing.T) {
	const unproved, size, provedAt = 20, 1 << 30, 300
	for _, c := range []struct {
		members     int
		downPercent model.Percent
		most        int64
		level       model.Level
	}{
		{200, 100, size, 0}, {200, 50, size / 2, 0}, {200, 0, 0, 0}, {400, 100, size, 0}, {400, 0, 0, 0},
		{200, 50, size / 2, model.Level5}, {200, 0, 0, model.Level5}, {400, 0, 0, model.Level5},
	} {
		ownPiece := c.downPercent < 100 && c.level == 0 // from level 6 a free download needs a piece of this torrent
		h, record := &history{size: size, claims: crowd(c.members, 0, 1).Claims, level: c.level}, &evidence.Storm{StartMs: firstMs, Toured: true}
		for i := range unproved {
			h.claims[i].DownPercent = c.downPercent
		}
		h.claims = append(h.claims, evidence.Claim{Member: 9999, Period: during(0, 0), Uploaded: 40 * size, UpPercent: 100})
		for i := range h.claims {
			record.Members = append(record.Members, h.claims[i].Member)
		}
		var result evidence.Result
		paid := map[model.MemberID]int64{}
		for n := range int64(2 * provedAt) {
			if n > 0 && result.RevisitAtMs > firstMs+(n+1)*windowMs {
				continue
			}
			in := h.inputs(n, result.ScorerState)
			if in.Audited = true; n == 0 {
				in.Storm = record
			}
			if ownPiece && n >= provedAt {
				for _, claim := range h.claims[:unproved] {
					in.Observations = append(in.Observations, goodPiece(claim.Member, 1, in.Window))
				}
				ownPiece = false
			}
			for _, member := range Members(in) {
				in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: member != 9999 && (member > unproved || n >= provedAt)})
			}
			result = h.score(t, in)
			for i := range result.Findings {
				f := &result.Findings[i]
				if paid[f.Member] += f.Backed + f.Released; f.Member <= unproved && n < provedAt && paid[f.Member] > c.most {
					t.Fatalf("%+v: member %d has %d bytes without a piece", c, f.Member, paid[f.Member])
				}
			}
		}
		for _, claim := range h.claims[:unproved] {
			if paid[claim.Member] != claim.Uploaded {
				t.Errorf("%+v: member %d has %d of %d bytes after its piece", c, claim.Member, paid[claim.Member], claim.Uploaded)
			}
		}
	}
}

// Its members have left, and no tour could have asked them. One faker keeps the gap open.
func TestTheSwitchToLevel3HoldsNoUploadOfAStormThatHadNoTours(t *testing.T) {
	const size, faker = 1 << 30, 9999
	for _, members := range []int{200, 400} {
		h := &history{size: size, claims: crowd(members, 0, 1).Claims, level: model.Level2, switchAt: 1}
		h.claims = append(h.claims, evidence.Claim{Member: faker, Period: during(0, 0), Uploaded: 40 * size, UpPercent: 100})
		record := &evidence.Storm{StartMs: firstMs}
		for i := range h.claims {
			record.Members = append(record.Members, h.claims[i].Member)
		}
		var result evidence.Result
		paid := map[model.MemberID]int64{}
		for n := range int64(80) {
			in := h.inputs(n, result.ScorerState)
			if in.Audited = true; n == 0 {
				in.Storm = &evidence.Storm{StartMs: firstMs}
			} else if n == 1 {
				in.Storm = record
			}
			for _, member := range Members(in) {
				in.Priors = append(in.Priors, evidence.Prior{Member: member})
			}
			result = mustScore(t, in)
			for i := range result.Findings {
				paid[result.Findings[i].Member] += result.Findings[i].Backed + result.Findings[i].Released
			}
		}
		for _, claim := range h.claims[:members] {
			if paid[claim.Member] != claim.Uploaded || paid[faker] > 0 {
				t.Fatalf("member %d of %d has %d of %d bytes, and the faker %d", claim.Member, members, paid[claim.Member], claim.Uploaded, paid[faker])
			}
		}
	}
}
