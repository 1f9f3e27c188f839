package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// checkBounds compares what the pages' bounds say of a window with a walk over its claims.
func checkBounds(t *testing.T, b *Buffer, window model.Period, policy *model.Policy) (idle int) {
	own, sinceMs, uploadSinceMs := 0, window.FromMs, window.FromMs
	var members []model.MemberID
	for claim := range b.claims.all() {
		if claim.ToMs > window.ToMs {
			break
		}
		if own, sinceMs = own+1, min(sinceMs, claim.FromMs); claim.Uploaded > 0 {
			uploadSinceMs = min(uploadSinceMs, claim.FromMs)
		}
		if slices.ContainsFunc(b.unreported, func(m evidence.MissingReport) bool { return m.OverlapMs(idleTimeOf(claim)) > 0 }) {
			members = append(members, claim.Member)
		}
	}
	slices.Sort(members)
	var joins int64
	var free bool
	for claim := range b.claims.all() {
		joins, free = joins+joinsOf(claim), free || partlyFree(claim)
	}
	if _, joined := (&Draft{claims: b.claims}).Leechers(); joined != joins || b.HasFreeDownloads() != free {
		t.Fatalf("%d leechers have joined and free downloads are %v, but a walk finds %d and %v", joined, b.HasFreeDownloads(), joins, free)
	}
	var d Draft
	b.Peek(&d, window, &Clock{NowMs: window.ToMs}, policy)
	if d.ownClaims != own || d.SinceMs != sinceMs || b.claimedSinceMs(window) != uploadSinceMs || !slices.Equal(d.IdleInGaps, slices.Compact(members)) {
		t.Fatalf("%v has %d claims since %d, uploads since %d and %v idle in gaps, but a walk finds %d, %d, %d and %v",
			window, d.ownClaims, d.SinceMs, b.claimedSinceMs(window), d.IdleInGaps, own, sinceMs, uploadSinceMs, members)
	}
	return len(members)
}

func TestThePagesBoundsAgreeWithTheirClaims(t *testing.T) {
	const peers, startMs = 3000, 1 << 30
	policy, random := model.DefaultPolicy(10_000, 20_000), rand.New(rand.NewPCG(1, 2))
	b, last, nowMs := new(Buffer), make([]ClaimID, peers), int64(startMs)
	var idle, pages int
	for step := range 60_000 {
		nowMs += random.Int64N(3)
		peer, farMs := random.IntN(peers), random.Int64N(1<<random.IntN(20))
		claim := evidence.Claim{Member: model.MemberID(1 + peer), Period: model.Period{FromMs: nowMs - random.Int64N(5000), ToMs: nowMs}}
		claim.Joined, claim.LeftAfter = random.IntN(20) == 0, random.Int64N(2)
		if claim.DownPercent = model.Percent(100 * min(1, peer)); random.IntN(4) == 0 { // one peer downloads free
			claim.Downloaded = 1
		}
		if claim.Uploaded = random.Int64N(2); random.IntN(100) == 0 {
			claim.IdleMs = uint32(farMs)
		} else if random.IntN(50) == 0 {
			claim.FromMs -= farMs / 32
		}
		if last[peer] = b.AddClaim(&claim, last[peer], &policy); step%200 != 0 {
			continue
		}
		atMs := nowMs - farMs
		b.unreported = []evidence.MissingReport{{Period: model.Period{FromMs: atMs, ToMs: atMs + 1 + random.Int64N(100)}}}
		toMs := nowMs - random.Int64N(20_000)
		idle, pages = idle+checkBounds(t, b, model.Period{FromMs: toMs - random.Int64N(100), ToMs: toMs}, &policy), max(pages, len(b.claims.rest))
		switch random.IntN(40) {
		case 0:
			sealed := random.IntN(1 + b.claims.len()/2)
			b.claimsTaken += ClaimID(sealed)
			b.claims.drop(sealed)
		case 1:
			out := codec.Encoder(nil)
			out.SetLevel(uint8(policy.Level))
			b.claims.Code(&out)
			in := codec.Decoder(out.Buffer())
			in.SetLevel(uint8(policy.Level))
			b.claims = claimList{}
			b.claims.Code(&in)
		}
	}
	if idle < 50 || pages < 3 {
		t.Errorf("only %d claims were idle in a gap, on %d pages", idle, pages)
	}
}
