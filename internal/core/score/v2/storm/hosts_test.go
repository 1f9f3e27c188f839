package storm

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// audited has hosts 1 to 4 probe and try everyone, and tell the truth. Each gets as many inflaters.
func audited() (claims []Claim, gap float64) {
	claims, gap = madeUp(2000, 11)
	for i, c := range claims {
		c.ProbeHost, c.TrialHost, c.Reading, c.Rate = model.HostID(1+i/20%4), model.HostID(1+(i/20+1)%4), c.Share, c.Share-exact.One
		if i%20 == 0 {
			c.Rate, c.Factor, c.Steady = c.Rate+exact.Fix(math.Log(11)), exact.Fix(math.Log(11)), 1
		}
	}
	return claims, gap
}

func frame(c *Claim, host model.HostID) {
	if c.ProbeHost == host {
		c.Reading -= 5 * exact.One
	}
	if c.TrialHost == host {
		c.Factor, c.Steady = exact.Fix(math.Log(11)), 1
	}
}

func TestOnlyAHostThatStandsOutLosesItsAudits(t *testing.T) {
	for _, liar := range []model.HostID{0, 2} {
		claims, _ := audited()
		for i := range claims {
			frame(&claims[i], liar)
		}
		stored := claims[21].Member
		DropOutlyingAudits(claims)
		for i, c := range claims {
			probedBy, triedBy := model.HostID(1+i/20%4), model.HostID(1+(i/20+1)%4)
			if (c.ProbeHost == 0) != (probedBy == liar) || (c.TrialHost == 0) != (triedBy == liar) {
				t.Fatalf("with the liar %d, member %d is left with %+v", liar, i, c.Audits)
			}
		}
		if stored.ProbeHost != 2 {
			t.Error("the scorer's state was changed")
		}
	}
}

func TestOneHostAloneCannotMarkARecord(t *testing.T) {
	claims, gap := audited()
	probed, tried, both := 21, 1, 22
	claims[both].TrialHost = 2
	for _, i := range []int{probed, tried, both} {
		frame(&claims[i], 2)
	}
	results := Solve(claims, 2*gap)
	for _, i := range []int{probed, tried, both} {
		if honest := results[i].Corroborated[belief.Honest]; honest < 0.9 {
			t.Errorf("victim %d is honest with probability %v", i, honest)
		}
	}
	for i := 0; i < len(results); i += 20 {
		if honest := results[i].Corroborated[belief.Honest]; honest > 0.01 {
			t.Fatalf("inflater %d is honest with probability %v", i, honest)
		}
	}
}

func TestARepeatedProbeStandsInOnlyWhereTheFirstIsLeftOut(t *testing.T) {
	var a Audits
	for host, received := range []int64{1: 1 << 14, 2: 1 << 25} {
		a.observe(&evidence.Trial{Kind: model.AuditProbe, Host: model.HostID(host), Received: received, UnchokedMs: 5000}, 1<<30, true)
	}
	first, second := a.without(2, probeAudits), a.without(1, probeAudits)
	if a.ProbeHost != 1 || first.Reading != a.Reading || second.ProbeHost != 2 || second.Reading <= a.Reading || first.SpareHost+second.SpareHost != 0 {
		t.Errorf("%+v leaves %+v without the second host, and %+v without the first", a, first, second)
	}
}

// The member's line is as fast as an inflater claims to be, and it may leave before a second probe.
func TestOneHostsAuditsMakeNoMemberSuspectThatIsSparedWithoutThem(t *testing.T) {
	const fast, suspectBelow = 20, 0.25
	slow, elevenfold := -5*exact.One, exact.Fix(math.Log(11))
	for name, c := range map[string]struct {
		Audits
		least   exact.Fixed
		suspect bool
	}{
		"no audit":                      {},
		"a slow probe":                  {Audits: Audits{ProbeHost: 2, Reading: slow}},
		"a fast probe":                  {Audits: Audits{ProbeHost: 2, Fast: true}},
		"an excess":                     {Audits: Audits{TrialHost: 2, Factor: elevenfold, Steady: 1}},
		"both from one host":            {Audits: Audits{ProbeHost: 2, Reading: slow, TrialHost: 2, Factor: elevenfold, Steady: 1}},
		"a slow probe beside a pass":    {Audits: Audits{ProbeHost: 2, Reading: slow, TrialHost: 3}},
		"an excess beside a fast probe": {Audits: Audits{ProbeHost: 3, Fast: true, TrialHost: 2, Factor: elevenfold, Steady: 1}},
		"two slow probes":               {Audits: Audits{ProbeHost: 2, Reading: slow, SpareHost: 3, SpareReading: slow}, suspect: true},
		"a slow probe and an excess":    {Audits: Audits{ProbeHost: 2, Reading: slow, TrialHost: 3, Factor: elevenfold, Steady: 1}, suspect: true},
		"over its neighbours' bound":    {least: exact.One, suspect: true},
		"the same with a slow probe":    {Audits: Audits{ProbeHost: 2, Reading: slow}, least: exact.One, suspect: true},
	} {
		gaps := []float64{1, 2}
		if c.suspect {
			gaps = gaps[1:] // where the others' lies fill the gap, one more is unlikely
		}
		for _, times := range gaps {
			claims, gap := audited()
			claims[fast].Audits, claims[fast].Least, claims[fast].Served = c.Audits, c.least, true
			AskForProof(claims, true)
			if honest := Solve(claims, times*gap)[fast].Corroborated[belief.Honest]; (honest < suspectBelow) != c.suspect {
				t.Errorf("%s, with %v times the gap: it is honest with probability %v", name, times, honest)
			}
		}
	}
}
