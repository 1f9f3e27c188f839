package storm

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

const minuteMs, intervalMs, whole = 60_000, 30 * minuteMs, evidence.WholeCopy

func everyone(model.MemberID) bool { return true }

// ringRecord has a first seeder, and members who each know the next few and download in ten
// minutes. Member n claims what uploaded gives, in copies.
func ringRecord(members, next int, uploaded func(n int) float64) *evidence.Storm {
	r := new(evidence.Storm)
	for n := range members {
		r.Members = append(r.Members, model.MemberID(n+1))
		for k := 1; k <= next; k++ {
			r.Pairs = append(r.Pairs, evidence.Pair{uint32(n), uint32((n + k) % members)})
		}
	}
	for step := range uint32(5) {
		for n := range members {
			p := evidence.Progress{Member: uint32(n), AfterMs: step * 5 * minuteMs, Uploaded: uint32(uploaded(n)*whole) * min(step, 2) / 2}
			if n > 0 {
				p.Downloaded = min(step, 2) * whole / 2
				p.Left = uint16(whole - p.Downloaded)
			}
			r.Progress = append(r.Progress, p)
		}
	}
	return r
}

func TestWhatAuditsTakeBreaksNoBound(t *testing.T) {
	const neighbours, probes = 4, 3.0 / 16
	for auditCopies, breaks := range map[float64]bool{0: true, probes: false} {
		var s State
		s.Enter(ringRecord(40, neighbours/2, func(int) float64 { return neighbours + probes }), intervalMs, auditCopies, everyone)
		if least := s.Members[10].Least; least > 0 != breaks {
			t.Errorf("with %v copies for audits, the bound is %v", auditCopies, least)
		}
	}
}

func TestPredictorsIgnoreTheSizeOfAClaimAndBoundIt(t *testing.T) {
	var s State
	s.Enter(ringRecord(40, 2, func(n int) float64 { return map[int]float64{10: 1, 20: 3, 30: 12}[n] }), intervalMs, 0, everyone)
	one, three, twelve := s.Members[10].Predictors, s.Members[20].Predictors, s.Members[30].Predictors
	if one.Headroom != exact.Fix(math.Log(4.01)) || one.Share != exact.Fix(math.Log(1.01)) || one.Peak != exact.Fix(math.Log(0.11)) {
		t.Errorf("among four neighbours a member has %+v", one)
	}
	if one.Least != 0 || three.Least != 0 || twelve.Least != exact.Fix(math.Log(12/(4*1.02+0.05))) {
		t.Errorf("the bounds are %v, %v and %v", one.Least, three.Least, twelve.Least)
	}
	three.Rate = one.Rate
	if three != one {
		t.Errorf("tripling a claim turned %+v into %+v", one, three)
	}
	if !s.Members[0].Source || one.Source {
		t.Error("the first seeder is not the only source")
	}
}

func TestAFounderThatHadDownloadedIsNoSource(t *testing.T) {
	r := ringRecord(40, 2, func(int) float64 { return 1 })
	r.Founders = 10
	r.Progress[1].Left, r.Progress[1].Downloaded, r.Progress[2].Left = 0, 1, 0
	var s State
	s.Enter(r, intervalMs, 0, everyone)
	if !s.Members[0].First || s.Members[1].Source || !s.Members[2].Source || s.Members[2].First {
		t.Errorf("the first members are %+v", s.Members[:3])
	}
}

func TestAFirstSeedersAnnounceMayBeLate(t *testing.T) {
	r := ringRecord(40, 2, func(int) float64 { return 1 })
	r.Members = append(r.Members, 41, 42)
	r.Progress = slices.Insert(r.Progress, 120, evidence.Progress{Member: 40, AfterMs: 10 * minuteMs}, evidence.Progress{Member: 41, AfterMs: 12 * minuteMs})
	var s State
	s.Enter(r, intervalMs, 0, everyone)
	if !s.Members[40].Source || s.Members[41].Source {
		t.Errorf("five and seven minutes after the first download came %+v", s.Members[40:])
	}
}

func TestOnlyTheEarliestSourceMayOutrunItsProbe(t *testing.T) {
	claims, gap := madeUp(2000, 11)
	for _, c := range claims[1:3] {
		c.Source, c.Downloaded, c.ProbeHost, c.Rate = true, false, 1, 3*exact.One
	}
	claims[1].First = true
	if got := paid(claims, gap); got[1] != claims[1].Copies || got[2] > claims[2].Copies/8 {
		t.Errorf("of %.2f and %.2f they got %.2f", claims[1].Copies, claims[2].Copies, got[1:3])
	}
}

func TestClaimsAfterTheNeighboursFinishedBreakTheBoundUnlessOneIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		r := ringRecord(40, 2, func(int) float64 { return 0 })
		r.Progress = append(r.Progress, evidence.Progress{Member: 10, AfterMs: 40 * minuteMs, Uploaded: 1, Downloaded: whole},
			evidence.Progress{Member: 10, AfterMs: 60 * minuteMs, Uploaded: whole / 2, Downloaded: whole})
		for i := range r.Progress {
			if p := &r.Progress[i]; silent && p.Member == 11 {
				p.Downloaded, p.Left = 0, whole
			}
		}
		var s State
		s.Enter(r, intervalMs, 0, everyone)
		if (s.Members[10].Least == 0) != silent {
			t.Errorf("with a silent neighbour %v, the bound is %v", silent, s.Members[10].Least)
		}
	}
}

func TestWhatAuditsShow(t *testing.T) {
	trial := func(claimed int64) evidence.Trial {
		return evidence.Trial{Kind: model.AuditTrial, Member: 1, Host: 3, TakeBytes: 10_000, Claimed: claimed}
	}
	pass, eleven, disturbed := trial(10_000), trial(110_500), trial(110_500)
	disturbed.Disturbed = true
	second := eleven
	second.Host = 4
	probe := evidence.Trial{Kind: model.AuditProbe, Member: 1, Host: 3, Received: 5300, UnchokedMs: 5000}
	logEleven := exact.Fix(math.Log(11))
	for name, c := range map[string]struct {
		trials  []evidence.Trial
		revoked []model.HostID
		want    Audits
	}{
		"a probe":                    {[]evidence.Trial{probe}, nil, Audits{ProbeHost: 3, Reading: exact.Fix(math.Log(0.001))}},
		"one excess, then a pass":    {[]evidence.Trial{eleven, pass}, nil, Audits{TrialHost: 3}},
		"a steady one, then a pass":  {[]evidence.Trial{second, eleven, pass}, nil, Audits{TrialHost: 3, SecondHost: 4, Factor: logEleven, Steady: 2}},
		"one host's, then a pass":    {[]evidence.Trial{eleven, eleven, pass}, nil, Audits{TrialHost: 3}},
		"one of two hosts revoked":   {[]evidence.Trial{second, eleven}, []model.HostID{3}, Audits{TrialHost: 4, Factor: logEleven, Steady: 1}},
		"an excess beside a leecher": {[]evidence.Trial{disturbed}, nil, Audits{}},
		"a revoked host":             {[]evidence.Trial{probe, eleven}, []model.HostID{3}, Audits{}},
	} {
		var s, decoded State
		s.Observe(c.trials, 1e6, &model.Policy{RevokedHosts: c.revoked})
		if err := codec.Decode(codec.Encode(&s), &decoded); err != nil || decoded.Members[0].Audits != c.want {
			t.Errorf("%s: %+v, %v", name, decoded.Members, err)
		}
	}
}

// madeUp returns claims whose log upload is their Share and some noise, of which every twentieth is
// multiplied, and their false copies. It uses no arithmetic that differs between processors.
func madeUp(n int, factor float64) (claims []Claim, gap float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		m := &Member{Predictors: Predictors{Share: exact.Fixed(random.IntN(256) - 128), Peak: exact.Fixed(random.IntN(64)), Downloaded: true}}
		c := Claim{Member: m, Record: belief.Even, Copies: exact.Exp((m.Share + exact.Fixed(random.IntN(40)+random.IntN(40))).Float())}
		if i%20 == 0 {
			gap, c.Copies = gap+float64(c.Copies*(factor-1)), c.Copies*factor
		}
		claims = append(claims, c)
	}
	return claims, gap
}

func paid(claims []Claim, gap float64) []float64 {
	results, payees := Solve(claims, gap), make([]Payee, len(claims))
	for i, c := range claims {
		payees[i] = Payee{Posterior: &results[i].Posterior, Claimed: c.Copies, Most: c.Copies, Source: c.Source}
	}
	backed, _ := Pay(payees, 7, math.Inf(1))
	return backed
}

func TestInflatersAreHeldWhetherOrNotTheyPassAnAudit(t *testing.T) {
	claims, gap := madeUp(2000, 11)
	for i := 0; i < len(claims); i += 3 {
		claims[i].TrialHost = 1
	}
	for i, got := range paid(claims, gap) {
		if c := claims[i]; i%20 == 0 && got > c.Copies/11 || i%20 != 0 && got != c.Copies {
			t.Fatalf("member %d claimed %.2f and got %.2f", i, c.Copies, got)
		}
	}
}

func TestNobodyIsHeldWithoutAGap(t *testing.T) {
	claims, _ := madeUp(2000, 1)
	for i, got := range paid(claims, 0) {
		if got != claims[i].Copies {
			t.Fatalf("member %d claimed %.2f and got %.2f", i, claims[i].Copies, got)
		}
	}
}

func TestTheFixedRules(t *testing.T) {
	claims, gap := madeUp(2000, 11)
	source, liar, seeder, served, slow := &claims[1], &claims[2], &claims[3], &claims[4], &claims[5]
	source.Source, source.First, source.Downloaded, source.Copies = true, true, false, 60
	early := &claims[6]
	early.Source, early.Downloaded = true, false
	liar.Source, liar.Served, liar.Downloaded, liar.Copies, liar.Least = true, true, false, 600, exact.Fix(math.Log(10))
	seeder.Downloaded = false
	served.Downloaded, served.Served = false, true
	slow.ProbeHost, slow.Reading, slow.Rate, slow.Copies = 1, 0, 5*exact.One/2, 11*slow.Copies
	got := paid(claims, gap+600)
	if got[1] != 60 || got[2] != 50 || got[3] != 0 || got[4] != served.Copies || got[5] > slow.Copies/11 || got[6] != 0 {
		t.Errorf("they got %.2f", got[1:7])
	}
	if Solve(claims[:crowdMin-1], gap) != nil {
		t.Error("a small crowd was judged")
	}
}

func TestTheBudgetGoesToTheLikeliest(t *testing.T) {
	sure, likely := Weights{0: 1 - 1e-6, 6: 1e-6}, Weights{0: 0.95, 6: 0.05}
	payees := []Payee{
		{Posterior: &likely, Claimed: 120, Most: 120}, {Posterior: &sure, Claimed: 120, Most: 100},
		{Posterior: &likely, Claimed: 120, Most: 120, Paid: 30},
	}
	backed, believed := Pay(payees, 7, 150)
	if fmt.Sprint(backed, believed) != "[10 100 30] [120 100 120]" {
		t.Errorf("backed %v, believed %v", backed, believed)
	}
}

func TestTheRegressionIgnoresOutliers(t *testing.T) {
	honest, b := Weights{1}, new(band)
	for i := range 200 {
		x, outlier := float64(i)/100, 5*float64(i%10/9)
		b.fitted = append(b.fitted, &row{posterior: &honest, x: [designs]vector{{1, x}}, logClaim: 2 + 3*x + outlier})
	}
	b.fit()
	if math.Abs(b.coefficients[0]-2) > 0.05 || math.Abs(b.coefficients[1]-3) > 0.05 {
		t.Errorf("the fit is %.2f, where least squares is 0.5 too high", b.coefficients)
	}
}

// Recorded windows must replay, so a released scorer may never change this digest.
func TestGolden(t *testing.T) {
	var s State
	s.Enter(ringRecord(400, 5, func(n int) float64 { return float64(n%23) / 2 }), intervalMs, 0, everyone)
	claims, gap := madeUp(1000, 4)
	for i := 0; i < len(claims); i += 3 {
		claims[i].ProbeHost, claims[i].Reading = 1, exact.Fixed(i%50)
	}
	digest := fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(codec.Encode(&s), "%x", Solve(claims, gap))))
	if want := "64309ae5206a6729630d0e22"; digest != want {
		t.Errorf("the digest is %s, want %s", digest, want)
	}
}

func BenchmarkStorm(b *testing.B) {
	const members = 60_000
	b.Run("Enter", func(b *testing.B) {
		record, random := ringRecord(members, 11, func(int) float64 { return 1 }), rand.New(rand.NewPCG(1, 2))
		for i := range record.Pairs {
			record.Pairs[i][1] = random.Uint32N(members)
		}
		for b.Loop() {
			new(State).Enter(record, intervalMs, 0, everyone)
		}
	})
	b.Run("Solve", func(b *testing.B) {
		claims, gap := madeUp(members, 11)
		for b.Loop() {
			paid(claims, gap/2)
		}
	})
}
