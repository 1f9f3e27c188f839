package v2

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Where witnesses have reached few members, nothing tells a faker that announces a whole copy from an honest seeder.
func TestKnownBugFakeSeedersHoldHonestUploadInASmallStormWithFewAudits(t *testing.T) {
	honest, _ := smallStorm{fakersLeft: 0}.play(t, closedAgeMax+2)
	knownbug.Expect(t, honest >= 0.999, "%.1f%% of the honest bytes are backed in the end", 100*honest)
}

// Nobody lies. The slowest eighth of the leechers vanish before they report their download.
func TestKnownBugAStormHoldsTheSurplusOfMembersThatNoWitnessReaches(t *testing.T) {
	const members = 200
	h, record := &history{size: 1 << 30, claims: crowd(members, 0, 1).Claims}, &evidence.Storm{StartMs: firstMs, Toured: true}
	for i := range h.claims {
		record.Members = append(record.Members, h.claims[i].Member)
	}
	unreached := h.claims[1]
	h.claims = slices.DeleteFunc(h.claims, func(c evidence.Claim) bool { return c.Member%8 == 1 })
	var result evidence.Result
	var paid int64
	for n := range int64(closedAgeMax) {
		in := h.inputs(n, result.ScorerState)
		if in.Audited = true; n == 0 {
			in.Storm = record
		}
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: member != unreached.Member})
		}
		result = mustScore(t, in)
		for i := range result.Findings {
			if f := &result.Findings[i]; f.Member == unreached.Member {
				paid += f.Backed + f.Released
			}
		}
	}
	knownbug.Expect(t, paid > unreached.Downloaded, "it is paid %d of %d bytes", paid, unreached.Uploaded)
}
