package v2

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// onePieceFaker never gives more than a partial proof.
const onePieceFaker = 1002

// partlyProved is a storm in which some members give only a partial proof, and all others a whole one.
type partlyProved struct {
	claims    []evidence.Claim
	partial   []model.MemberID
	partBytes int64
	// left is set if those have left when the record ends. If wholeAt is set, they give a whole proof in that window.
	left    bool
	wholeAt int64
	// noPiece is set if they give not even a partial proof at first.
	noPiece bool
}

// play returns the copies that those members are paid, and those that the others are.
func (c partlyProved) play(t *testing.T) (theirs, others float64) {
	h, record := &history{size: twinSize, claims: c.claims}, &evidence.Storm{StartMs: firstMs, Toured: true}
	for i := range c.claims {
		member := c.claims[i].Member
		record.Members = append(record.Members, member)
		piece := evidence.Observation{Session: 1, Host: 7, Member: member, Period: during(0, 0), Received: 1, Verified: 1, TakeBytes: twinSize, Tour: true}
		if slices.Contains(c.partial, member) || member == onePieceFaker {
			piece.PartBytes = c.partBytes
		}
		if !c.noPiece || !slices.Contains(c.partial, member) {
			h.reports = append(h.reports, piece)
		}
	}
	for i := 0; i < len(c.partial) && c.wholeAt != 0; i++ {
		h.reports = append(h.reports, evidence.Observation{
			Session: 2, Host: 8, Member: c.partial[i], Period: during(c.wholeAt, c.wholeAt), Received: 1, Verified: 1, TakeBytes: twinSize, Tour: true,
		})
	}
	var result evidence.Result
	for n := range closedAgeMax + c.wholeAt {
		in := h.inputs(n, result.ScorerState)
		if in.Audited = true; n == 0 {
			in.Storm = record
		}
		if n == 0 && c.left {
			in.PastAudits = c.partial
		}
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: true})
		}
		result = mustScore(t, in)
		for i := range result.Findings {
			if f := &result.Findings[i]; slices.Contains(c.partial, f.Member) {
				theirs += float64(f.Backed+f.Released) / twinSize
			} else {
				others += float64(f.Backed+f.Released) / twinSize
			}
		}
	}
	return theirs, others
}

// Ten accounts each report one copy down and two up, which is within the spread of the honest claims.
func TestAPartialProofReleasesOnlyWhatItVouchesFor(t *testing.T) {
	for _, members := range []int{200, 400} {
		for _, c := range []struct {
			partlyProved
			copiesMax float64
		}{
			{partlyProved{partBytes: 1}, 10},
			{partlyProved{partBytes: 1, left: true}, 10},
			{partlyProved{partBytes: twinSize * 3 / 8}, 15},
		} {
			c.claims = crowd(members, 0, 1).Claims
			for n := range model.MemberID(datalessAccounts) {
				claim := c.claims[0]
				claim.Member, claim.Uploaded = model.MemberID(members)+1+n, 2*twinSize
				c.claims, c.partial = append(c.claims, claim), append(c.partial, claim.Member)
			}
			if theirs, others := c.play(t); theirs > c.copiesMax+0.001 || others < 0.98*float64(members) {
				t.Errorf("of %d, with %d bytes proved and left=%t: they are paid %.1f copies, and the others %.1f", members, c.partBytes, c.left, theirs, others)
			}
		}
	}
}

// A faker keeps the gap open. Ten honest members with a surplus have choked their tours.
func TestAnHonestPartialProofIsPaidAfterAnAuditOrAsALeaver(t *testing.T) {
	const claimed = 40
	story := Story{Sent: fanOut(200, 4), Invented: []Report{{Member: onePieceFaker, Uploaded: 190 * twinSize}}}
	claims, partial := claimsOf(story.reports()), []model.MemberID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	for _, c := range []struct {
		partlyProved
		copies float64
	}{{partlyProved{}, 10}, {partlyProved{wholeAt: 40}, claimed}, {partlyProved{left: true}, claimed}} {
		c.claims, c.partial, c.partBytes = claims, partial, 1
		if theirs, others := c.play(t); theirs < 0.98*c.copies || theirs > c.copies+0.001 {
			t.Errorf("with left=%t and a whole proof at %d, they are paid %.1f copies and not %.1f, and the others %.1f", c.left, c.wholeAt, theirs, c.copies, others)
		}
	}
}

// Member 2 sends a tour a foreseeable piece, and leaves. Either it sent four copies, or it has no data, and the inflater 1001 sent those.
func TestALeaverIsPaidWhatAnInflaterMayHaveSent(t *testing.T) {
	const leaver, inflater = 2, 1001
	honest := Story{Sent: fanOut(200, 4), Invented: []Report{{Member: inflater, Uploaded: 190 * twinSize}}}
	twin := Story{Sent: slices.Clone(honest.Sent), Invented: []Report{{Member: inflater, Uploaded: 186 * twinSize}, {Member: leaver, Uploaded: 4 * twinSize}}}
	for i := range twin.Sent {
		if sent := &twin.Sent[i]; sent.From == leaver {
			sent.From = inflater
		}
	}
	storm := partlyProved{claims: claimsOf(Twins(t, leaver, honest, twin)), partial: []model.MemberID{leaver}, partBytes: 1, left: true}
	if theirs, others := storm.play(t); theirs < 3.5 || theirs+others > 200*1.02 {
		t.Errorf("it is paid %.1f copies, and the others %.1f", theirs, others)
	}
}
