package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// smallStorm has 200 honest newcomers with exact books, and two fakers that claim ten copies each.
type smallStorm struct {
	// fakersLeft is what the fakers announce, and served whether witnesses have had pieces from the others.
	fakersLeft int64
	served     bool
}

// play returns the shares of the honest and the false claims that are backed after so many windows.
func (s smallStorm) play(t *testing.T, windows int64) (honest, fake float64) {
	t.Helper()
	const members, fakers, copies = 200, 2, 10
	h, record := &history{size: 1 << 30, claims: crowd(members, 0, 1).Claims}, &evidence.Storm{StartMs: firstMs, Toured: true}
	for n := range model.MemberID(fakers) {
		h.claims = append(h.claims, evidence.Claim{
			Member: members + 1 + n, Period: model.Period{FromMs: firstMs, ToMs: firstMs + windowMs},
			Uploaded: copies * h.size, UpPercent: 100, LeftBefore: s.fakersLeft, LeftAfter: s.fakersLeft,
		})
	}
	for i := range h.claims {
		record.Members = append(record.Members, h.claims[i].Member)
	}
	var result evidence.Result
	for n := range windows {
		in := h.inputs(n, result.ScorerState)
		if in.Audited = true; n == 0 {
			in.Storm = record
		}
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: s.served && member <= members})
		}
		result = mustScore(t, in)
		for i := range result.Findings {
			if f := &result.Findings[i]; f.Member <= members {
				honest += float64(f.Backed+f.Released) / float64(members*h.size)
			} else {
				fake += float64(f.Backed+f.Released) / float64(fakers*copies*h.size)
			}
		}
	}
	return honest, fake
}

func TestFakersHoldNoHonestUploadInASmallStorm(t *testing.T) {
	for _, c := range []struct {
		smallStorm
		windows int64
	}{
		{smallStorm{1 << 30, false}, 1},
		{smallStorm{1 << 30, true}, 1},
		{smallStorm{0, true}, stormAuditedAge + 2},
	} {
		if honest, fake := c.play(t, c.windows); honest < 0.999 || fake > 0 {
			t.Errorf("%+v: %.3f of the honest bytes are backed, and %.3f of the false", c, honest, fake)
		}
	}
}

// Until audits have had their time and their effect, a seeder that has sent no piece may be the one that is honest.
func TestASeederThatWitnessesHaveYetToReachStaysInTheGap(t *testing.T) {
	early, _ := smallStorm{0, true}.play(t, stormAuditedAge-1)
	unreached, _ := smallStorm{0, false}.play(t, stormAuditedAge+2)
	if early > 0.99 || unreached > 0.99 {
		t.Errorf("the others have %.3f before the audits' time, and %.3f where they reached nobody", early, unreached)
	}
}

func TestAClaimWithoutPiecesGetsOnlyWhatTheOthersLeave(t *testing.T) {
	const size = 1 << 30
	for _, c := range []struct{ left, claim, othersLeft, othersClaim, want int64 }{
		{0, size, size, size, size},
		{size, size, 0, size, 0},
		{size, size / 2, 0, size / 2, size / 2},
	} {
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 0), Uploaded: c.claim, UpPercent: 100, LeftBefore: c.left, LeftAfter: c.left},
			{Member: 2, Period: during(0, 0), Downloaded: size, LeftBefore: size, DownPercent: 100},
			{Member: 3, Period: during(0, 0), Uploaded: c.othersClaim, UpPercent: 100, LeftBefore: c.othersLeft, LeftAfter: c.othersLeft},
		}}
		if bytes, _ := paid(h.follow(t, 80, func(int64, *evidence.Inputs) {})); bytes != c.want {
			t.Errorf("%+v: %d MiB are backed", c, bytes>>20)
		}
	}
}
