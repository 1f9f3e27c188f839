package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Member 1 claims three copies, which members 2 to 4 say that they downloaded.
func TestDownloadsOfAccountsThatMayHoldNoData(t *testing.T) {
	possession := func(member model.MemberID, verified int64) evidence.Trial {
		return evidence.Trial{Kind: model.AuditPossession, Member: member, Host: 1, Period: model.Period{ToMs: firstMs}, Received: verified, Verified: verified, Reached: true, WantedMs: 60_000}
	}
	faker := evidence.Prior{MemberBelief: evidence.MemberBelief{Final: evidence.Likelihoods{4: 9 * exact.One}}}
	known, proved := evidence.Prior{EverVerified: true}, evidence.Prior{EverVerified: true, Possession: evidence.PossessionProved}
	for name, c := range map[string]struct {
		level       model.Level
		downPercent model.Percent
		audited     bool
		unauditable bool
		uploader    evidence.Prior
		downloader  evidence.Prior
		audits      []evidence.Trial
		// paidAt is the window by which all is backed, or -1 if next to nothing ever is.
		paidAt int64
		capped bool
	}{
		"a site without witnesses":   {paidAt: 0, capped: true},
		"known to send good data":    {audited: true, downloader: known, paidAt: -1},
		"the same at level 5":        {level: model.Level5, audited: true, downloader: known, paidAt: 0, capped: true},
		"refused two hosts since":    {audited: true, downloader: evidence.Prior{EverVerified: true, Possession: evidence.PossessionRefuted}, paidAt: -1},
		"seen to by two hosts":       {audited: true, downloader: proved, paidAt: -1},
		"by two hosts, at level 5":   {level: model.Level5, audited: true, downloader: proved, paidAt: 0},
		"a sample that passes":       {audited: true, audits: []evidence.Trial{possession(2, 1)}, paidAt: missedAge + 2, capped: true},
		"the same at level 6":        {level: model.Level6, audited: true, audits: []evidence.Trial{possession(2, 1)}, paidAt: 1, capped: true},
		"no sample in time":          {audited: true, paidAt: -1},
		"none in time, at level 2":   {level: model.Level2, audited: true, paidAt: possessionWaitAge, capped: true},
		"a torrent without its file": {audited: true, unauditable: true, paidAt: 0, capped: true},
		"a sample that fails":        {audited: true, audits: []evidence.Trial{possession(2, 0)}, paidAt: -1},
		"refuted elsewhere":          {downloader: evidence.Prior{Possession: evidence.PossessionRefuted}, paidAt: -1},
		"charged, from one":          {downPercent: 100, audited: true, downloader: evidence.Prior{Possession: evidence.PossessionRefuted}, paidAt: 0},
		"charged, among known fakes": {downPercent: 100, audited: true, uploader: faker, downloader: faker, paidAt: -1},
	} {
		h, span := &history{size: 1 << 30, level: c.level, stays: c.audits != nil}, model.Period{FromMs: firstMs, ToMs: firstMs + windowMs/2}
		h.claims = []evidence.Claim{{Member: 1, Period: span, Uploaded: 3 * h.size, UpPercent: 100}}
		c.uploader.Member = 1
		priors := []evidence.Prior{c.uploader}
		for c.downloader.Member = 2; c.downloader.Member <= 4; c.downloader.Member++ {
			priors = append(priors, c.downloader)
			h.claims = append(h.claims, evidence.Claim{Member: c.downloader.Member, Period: span, Downloaded: h.size, LeftBefore: h.size, DownPercent: c.downPercent})
		}
		var result evidence.Result
		backed, paidAt, capped := int64(0), int64(-1), false
		for n := range int64(closedAgeMax + 1) {
			in := h.inputs(n, result.ScorerState)
			in.Audited, in.Unauditable, in.Priors, in.SealedAtMs = c.audited, c.unauditable, priors, in.Window.ToMs
			if n == 1 {
				in.Trials = c.audits
			}
			result = h.score(t, in)
			for _, f := range result.Findings {
				backed, capped = backed+f.Backed+f.Released, capped || len(f.Free) > 0
			}
			if backed == 3*h.size && paidAt < 0 {
				paidAt = n
			}
		}
		if paidAt != c.paidAt || paidAt < 0 && backed > h.size/100 || paidAt >= 0 && capped != c.capped {
			t.Errorf("%s: %d is backed, all by window %d; named for the cap: %v", name, backed, paidAt, capped)
		}
	}
}

// The first member claims a hundredth more than the books have room for, beside some waste. Witnesses are away until some window.
func TestAnOutageOfTheWitnessesDoesNotEndTheWaitForThem(t *testing.T) {
	const size, windows = 1 << 30, 80
	for _, backAt := range []int64{0, 40, windows} {
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 0), Uploaded: size / 100, UpPercent: 100},
			{Member: 2, Period: during(0, 0), Downloaded: size, LeftBefore: size, DownPercent: 100},
			{Member: 3, Period: during(0, 0), Uploaded: size + size/200, UpPercent: 100},
		}}
		paidAt := int64(windows)
		for _, f := range h.follow(t, windows, func(n int64, in *evidence.Inputs) {
			in.Audited, in.WitnessesAwayMs = true, firstMs+(1+min(n, backAt))*windowMs
		}) {
			if f.Backed+f.Released > 0 {
				paidAt = min(paidAt, (f.WindowStartMs-firstMs)/windowMs)
			}
		}
		if want := min(windows, backAt+unaskedAge); paidAt != want {
			t.Errorf("with witnesses back in window %d, it is paid in %d, want %d", backAt, paidAt, want)
		}
	}
}
