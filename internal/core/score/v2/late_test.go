package v2

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// during is a span from the start of one window to just after the start of another.
func during(from, to int64) model.Period {
	return model.Period{FromMs: firstMs + from*windowMs, ToMs: firstMs + to*windowMs + 1000}
}

// follow scores so many windows, in which every member has a newcomer's record unless edit changes that.
// It returns the findings of member 1.
func (h *history) follow(t *testing.T, windows int64, edit func(n int64, in *evidence.Inputs)) (findings []evidence.Finding) {
	t.Helper()
	slices.SortStableFunc(h.claims, func(a, b evidence.Claim) int { return int(a.ToMs - b.ToMs) })
	var result evidence.Result
	for n := range windows {
		in := h.inputs(n, result.ScorerState)
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member})
		}
		edit(n, in)
		result = h.score(t, in)
		findings = append(findings, slices.DeleteFunc(result.Findings, func(f evidence.Finding) bool { return f.Member != 1 })...)
	}
	return findings
}

func paid(findings []evidence.Finding) (bytes, weighted int64) {
	for i := range findings {
		f := &findings[i]
		bytes, weighted = bytes+f.Backed+f.Released, weighted+model.Scale(f.Weighted, f.Backed, f.Claimed)+f.ReleasedWeighted
	}
	return bytes, weighted
}

func editPrior(in *evidence.Inputs, member model.MemberID, edit func(*evidence.Prior)) {
	if i := slices.IndexFunc(in.Priors, func(p evidence.Prior) bool { return p.Member == member }); i >= 0 {
		edit(&in.Priors[i])
	}
}

func dropPrior(in *evidence.Inputs, member model.MemberID) {
	in.Priors = slices.DeleteFunc(in.Priors, func(p evidence.Prior) bool { return p.Member == member })
}

func TestAnUnavailableRecordOnlyDelaysCredit(t *testing.T) {
	const size, backAt = 1 << 30, 300
	for name, c := range map[string]struct {
		missing     model.MemberID
		downPercent model.Percent
		claimed     int64
		record      evidence.Prior
		// meanwhile and after are the copies that are backed.
		meanwhile, after int64
	}{
		"a free downloader with data":      {2, 0, size, evidence.Prior{EverVerified: true}, 0, 1},
		"a free downloader without":        {2, 0, size, evidence.Prior{Possession: evidence.PossessionRefuted}, 0, 0},
		"a charged downloader":             {2, 100, size, evidence.Prior{}, 1, 1},
		"an uploader whose books balance":  {1, 100, size, evidence.Prior{}, 1, 1},
		"an uploader that claims too much": {1, 100, size * 11 / 10, evidence.Prior{}, 0, 1},
	} {
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 0), Uploaded: c.claimed, UpPercent: 100},
			{Member: 2, Period: during(0, 0), Downloaded: size, LeftBefore: size, DownPercent: c.downPercent},
			{Member: 3, Period: during(0, 0), LeftBefore: size, LeftAfter: size - (c.claimed - size)},
		}}
		findings := h.follow(t, backAt+2, func(n int64, in *evidence.Inputs) {
			in.Audited, c.record.Member = true, 2
			editPrior(in, 2, func(p *evidence.Prior) { *p = c.record })
			if n == 0 && c.record.EverVerified {
				in.Observations = append(in.Observations, goodPiece(2, 1, in.Window))
			}
			if n < backAt {
				dropPrior(in, c.missing)
			}
		})
		after, _ := paid(findings)
		meanwhile, _ := paid(slices.DeleteFunc(findings, func(f evidence.Finding) bool { return f.WindowStartMs >= firstMs+backAt*windowMs }))
		if meanwhile != c.meanwhile*size || after < c.after*size || c.after == 0 && after != 0 {
			t.Errorf("%s: %d MiB are backed meanwhile, and %d in the end", name, meanwhile>>20, after>>20)
		}
	}
}

// Another member has a few bytes held now and then, so the periods before and after the pardon merge.
func TestAPardonHasPaidNoLaterClaim(t *testing.T) {
	h := &history{size: 1 << 30}
	h.claims = []evidence.Claim{
		{Member: 1, Period: during(4, 4), Uploaded: h.size, UpPercent: 100},
		{Member: 2, Period: during(3, 50), Downloaded: h.size, LeftBefore: h.size, DownPercent: 100},
	}
	for n := int64(0); n < 45; n += 3 {
		h.claims = append(h.claims, evidence.Claim{Member: 3, Period: during(n, n), Uploaded: 1 << 20, UpPercent: 100})
	}
	bytes, _ := paid(h.follow(t, 120, func(n int64, in *evidence.Inputs) {
		if n >= 3 {
			editPrior(in, 1, func(p *evidence.Prior) { p.ForgivenMs = firstMs + windowMs })
		}
	}))
	if bytes != h.size {
		t.Errorf("%d MiB are backed", bytes>>20)
	}
}

func TestLateBackingIsPaidAtItsOwnMultiplier(t *testing.T) {
	const step, steps = 256 << 20, 12
	for changeAt := range int64(steps) {
		h, due := &history{size: steps * step}, int64(0)
		for n := range int64(steps) {
			percent := model.Percent(100 + 100*min(1, max(0, n-changeAt)))
			due += step * int64(percent) / 100
			h.claims = append(h.claims,
				evidence.Claim{Member: 1, Period: during(n, n+1), Uploaded: step, UpPercent: percent},
				evidence.Claim{Member: 2, Period: during(n, n+1), Downloaded: step / 2, DownPercent: 100})
			if n%4 == 3 {
				h.claims = append(h.claims, evidence.Claim{Member: 3, Period: during(n-3, n+1), Downloaded: 2 * step, DownPercent: 100})
			}
		}
		if bytes, weighted := paid(h.follow(t, 80, func(int64, *evidence.Inputs) {})); bytes != steps*step || weighted != due {
			t.Errorf("with a change after window %d, %d MiB are worth %d, want %d", changeAt, bytes>>20, weighted>>20, due>>20)
		}
	}
}

func TestATakerIsGivenNoMoreThanItTook(t *testing.T) {
	h := &history{size: 5 << 20, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: 200 << 20, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Downloaded: 5 << 20, LeftBefore: 5 << 20, DownPercent: 100},
	}}
	if takers := h.follow(t, 1, func(int64, *evidence.Inputs) {})[0].Takers; len(takers) != 1 || takers[0].Bytes != h.size {
		t.Errorf("the takers are %+v", takers)
	}
}

func TestARevokedHostHasDeniedItsTake(t *testing.T) {
	const take = 128 << 20
	for name, seen := range map[string]evidence.Observation{
		"a watch that reported": {Member: 1, Received: take, Verified: take},
		"one that did not":      {},
		"an audit":              {Member: 1, Audit: true},
	} {
		seen.Session, seen.Host, seen.Period, seen.TakeBytes = 1, 7, during(0, 0), take
		h := &history{size: 1 << 30, reports: []evidence.Observation{seen}, claims: []evidence.Claim{{Member: 1, Period: during(0, 0), Uploaded: take, UpPercent: 100}}}
		f := h.follow(t, 1, func(_ int64, in *evidence.Inputs) { in.Policy.RevokedHosts = []model.HostID{7} })[0]
		if !slices.Equal(f.Hosts, []evidence.HostObservation{{Host: 7, Denied: take}}) || f.Seen || f.Backed != 0 || f.ClaimScore.Confidence() > 0.9 {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestTheSwitchToLevel3LosesAndAddsNoBacking(t *testing.T) {
	var unswitched, switched float64
	for seed := range uint64(200) {
		h, twin := newHistory(seed, false), newHistory(seed, false)
		h.level, h.switchAt = model.Level2, 1+int64(seed%12)
		h.play(t, 0)
		twin.play(t, 0)
		switched += float64(h.check(t, seed, true)) / float64(h.size)
		unswitched += float64(twin.check(t, seed, true)) / float64(h.size)
	}
	if switched < 0.98*unswitched {
		t.Errorf("%.0f copies are backed across the switch, and %.0f without it", switched, unswitched)
	}
}

func TestAClaimAcrossAnOutageIsHeldAndBlamesNobody(t *testing.T) {
	for outageMs, blamed := range map[int64]bool{0: true, windowMs / 2: false, 11 * windowMs: false} {
		h := &history{size: 1 << 30, claims: []evidence.Claim{{Member: 1, Period: during(0, 12), Uploaded: 1 << 30, UpPercent: 100}}}
		var explained int64
		var against bool
		findings := h.follow(t, 80, func(_ int64, in *evidence.Inputs) {
			in.Outages = []model.Period{{FromMs: firstMs + 1, ToMs: firstMs + 1 + outageMs}}
		})
		for _, f := range findings {
			explained, against = explained+f.Explained, against || slices.Max(f.BeliefUpdate.Revised[:]) > 0
		}
		if bytes, _ := paid(findings); bytes != 0 || against != blamed || (explained == h.size) == blamed {
			t.Errorf("after an outage of %d ms, %d bytes are backed and %d explained, and its record is told: %v", outageMs, bytes, explained, against)
		}
	}
}

func TestALateReportGoesToTheWindowInWhichItBegins(t *testing.T) {
	const take = 64 << 20
	h := &history{size: 1 << 30, claims: []evidence.Claim{{Member: 1, Period: model.Period{FromMs: firstMs, ToMs: firstMs + windowMs - 1}, Uploaded: take, UpPercent: 100}}}
	bytes, _ := paid(h.follow(t, 40, func(n int64, in *evidence.Inputs) {
		if span := (model.Period{FromMs: firstMs + windowMs/2, ToMs: firstMs + windowMs + 1000}); n == 5 {
			in.Observations = []evidence.Observation{{Session: 1, Host: 1, Member: 1, Period: span, Received: take, Verified: take, TakeBytes: take, Final: true}}
		}
	}))
	if bytes != take {
		t.Errorf("%d MiB are backed", bytes>>20)
	}
}

func TestAnotherMembersClaimAcrossAnOutageBlamesNoBystander(t *testing.T) {
	h := &history{size: 1 << 30, claims: []evidence.Claim{
		{Member: 1, Period: during(11, 12), Uploaded: 1 << 30, UpPercent: 100},
		{Member: 2, Period: during(0, 12), Uploaded: 1 << 30, UpPercent: 100},
		{Member: 3, Period: during(11, 12), Downloaded: 1 << 30, LeftBefore: 1 << 30, DownPercent: 100},
	}}
	for _, f := range h.follow(t, 80, func(_ int64, in *evidence.Inputs) { in.Outages = []model.Period{during(0, 10)} }) {
		if slices.Max(f.BeliefUpdate.Revised[:]) > 0 || f.Claimed-f.Backed > max(0, f.Explained) {
			t.Errorf("the bystander has %+v", f)
		}
	}
}

// Past six periods that hold bytes, neighbours merge. Member 1's first claim is at half the multiplier of its second.
func TestALateDownloadPassesOverClaimsThatEndedBeforeIt(t *testing.T) {
	const size = 1 << 30
	for name, c := range map[string]struct {
		pardoned bool
		download model.Period
		bytes    int64
	}{
		"a pardoned claim":              {true, during(3, 50), size},
		"one that may have expired":     {false, during(3, 50), size},
		"a pardoned one that it covers": {true, during(0, 50), 0},
	} {
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 0), Uploaded: size, UpPercent: 100},
			{Member: 1, Period: during(4, 4), Uploaded: size, UpPercent: 200},
			{Member: 2, Period: c.download, Downloaded: size, LeftBefore: size, DownPercent: 100},
		}}
		for n := int64(6); n < 45; n += 3 {
			h.claims = append(h.claims, evidence.Claim{Member: 3, Period: during(n, n), Uploaded: 1 << 20, UpPercent: 100})
		}
		bytes, weighted := paid(h.follow(t, 120, func(n int64, in *evidence.Inputs) {
			if n >= 3 && c.pardoned {
				editPrior(in, 1, func(p *evidence.Prior) { p.ForgivenMs = firstMs + windowMs })
			}
		}))
		// Member 3's claims lie within the download's span too.
		if rivals := int64(13 << 20); bytes < c.bytes-rivals || bytes > c.bytes || weighted < 2*(c.bytes-rivals) || weighted > 2*bytes {
			t.Errorf("%s: %d MiB are backed, and worth %d", name, bytes>>20, weighted>>20)
		}
	}
}

func TestALongerIntervalStrandsNoHeldBytes(t *testing.T) {
	for changeAt := int64(1); changeAt <= 4; changeAt++ {
		h := &history{size: 1 << 30, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 0), Uploaded: 1 << 30, UpPercent: 100},
			{Member: 2, Period: during(0, 4), Downloaded: 1 << 30, LeftBefore: 1 << 30, DownPercent: 100},
		}}
		bytes, _ := paid(h.follow(t, 80, func(n int64, in *evidence.Inputs) {
			if n >= changeAt {
				in.Policy.IntervalMs = 6 * windowMs
			}
		}))
		if bytes != h.size {
			t.Errorf("with a change before window %d, %d MiB are backed", changeAt, bytes>>20)
		}
	}
}

// The member has a good record, and claims a copy that nobody reports. Across an outage that costs its record nothing, so it could do so in each.
func TestARecordEarnsNoAllowanceAcrossAnOutage(t *testing.T) {
	gap := []model.Period{during(0, 1)}
	for name, c := range map[string]struct {
		outages, elsewhere  []model.Period
		believed, bystander bool
	}{
		"no outage":                           {nil, nil, true, false},
		"an outage":                           {gap, nil, false, false},
		"an outage in another member's claim": {gap, nil, false, true},
		"a restore":                           {gap, gap, true, false},
		"a move":                              {nil, gap, true, false},
	} {
		h := &history{size: 1 << 30, claims: []evidence.Claim{{Member: 1, Period: during(0, 12), Uploaded: 1 << 30, UpPercent: 100}}}
		if c.bystander {
			h.claims[0].FromMs = gap[0].ToMs + 1
			h.claims = append(h.claims, evidence.Claim{Member: 2, Period: during(0, 12), Uploaded: 1 << 10, UpPercent: 100})
		}
		var excused, most int64
		for _, f := range h.follow(t, 80, func(_ int64, in *evidence.Inputs) {
			in.Outages, in.Elsewhere, in.Priors = c.outages, c.elsewhere, []evidence.Prior{{Member: 1}}
			for level := range in.Priors[0].MemberBelief.Final {
				in.Priors[0].MemberBelief.Final[level] = -5 * exact.One
			}
		}) {
			excused += f.Excused
			most = max(most, excused)
		}
		if (most > 0) != c.believed {
			t.Errorf("with %s, the allowance may pay %d MiB", name, most>>20)
		}
	}
}

// A leecher takes 1 MiB in one interval, and 200 in each of the next three, whose announces are refused. Held bytes
// make a member suspect only if nothing explains them.
func TestARefusedLeecherExplainsWhatItsSeederSentMeanwhile(t *testing.T) {
	const size, step, rounds = 1 << 30, 200 << 20, 3
	for name, c := range map[string]struct {
		level     model.Level
		listed    bool
		explained bool
	}{"overdue": {listed: true, explained: true}, "at level 3": {level: model.Level3, listed: true}, "it has stopped": {}} {
		h := &history{size: size, level: c.level, claims: []evidence.Claim{
			{Member: 2, Period: during(-1, 0), Downloaded: 1 << 20, LeftBefore: size, LeftAfter: size - 1<<20, DownPercent: 100, Stopped: !c.listed},
		}}
		for n := range int64(rounds) {
			h.claims = append(h.claims, evidence.Claim{Member: 1, Period: during(n, n+1), Uploaded: step, UpPercent: 100})
		}
		var held, explained int64
		for _, f := range h.follow(t, rounds+1, func(_ int64, in *evidence.Inputs) {
			if c.listed {
				in.Silent = []evidence.Silent{{Member: 2, LastAtMs: during(0, 0).ToMs, Left: size - 1<<20}}
			}
		}) {
			held, explained = held+f.Claimed-f.Backed-f.Released, explained+f.Explained
		}
		if held < rounds*step-2<<20 || (explained == held) != c.explained {
			t.Errorf("%s: %d MiB are held, and %d of them explained", name, held>>20, explained>>20)
		}
	}
}
