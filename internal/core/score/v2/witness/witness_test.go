package witness

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

var minute = model.Period{FromMs: 60_000, ToMs: 120_000}

func TestWhatAWitnessBacks(t *testing.T) {
	report := func(received, verified, failed, take int64) evidence.Inputs {
		return evidence.Inputs{Observations: []evidence.Observation{
			{Session: 1, Host: 1, Member: 7, Period: minute, Received: received, Verified: verified, Failed: failed, TakeBytes: take},
		}}
	}
	missing := evidence.Inputs{Missing: []evidence.MissingReport{{Session: 1, Host: 1, Member: 7, Period: minute, TakeBytes: 100}}}
	revoked := report(50, 50, 0, 100)
	revoked.Policy.RevokedHosts = []model.HostID{1}
	for name, c := range map[string]struct {
		windows []evidence.Inputs
		want    Bytes
	}{
		"part of a piece":           {[]evidence.Inputs{report(50, 32, 0, 100)}, Bytes{32, 18, 0, 0}},
		"a piece over two reports":  {[]evidence.Inputs{report(20, 0, 0, 100), report(12, 32, 0, 100)}, Bytes{12, 20, 0, 0}},
		"a failed piece":            {[]evidence.Inputs{report(64, 32, 1, 100)}, Bytes{32, 0, 0, 0}},
		"more than the take":        {[]evidence.Inputs{report(80, 80, 0, 100), report(80, 80, 0, 100)}, Bytes{100, 0, 0, 0}},
		"no assignment":             {[]evidence.Inputs{report(800, 800, 0, 0), report(800, 800, 0, 0)}, Bytes{0, 0, 0, 1000}},
		"a report that stays lost":  {[]evidence.Inputs{report(30, 30, 0, 100), missing, missing}, Bytes{30, 70, 0, 0}},
		"one that comes after all":  {[]evidence.Inputs{missing, report(100, 100, 0, 100)}, Bytes{0, 100, 0, 0}},
		"a revoked host":            {[]evidence.Inputs{revoked}, Bytes{}},
		"a closed audit, if unread": {[]evidence.Inputs{{Trials: []evidence.Trial{{Kind: model.AuditTrial, Member: 7, TakeBytes: 64}}}}, Bytes{80, 0, 0, 0}},
	} {
		var s State
		var got Bytes
		for i := range c.windows {
			receipts, _ := s.Record(&c.windows[i], 1000)
			for _, r := range receipts {
				got.Take(&r.Bytes, r.Total())
			}
		}
		if got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

// Version 1 kept one sum for a member, and put it down to whichever host came last.
func TestARefusalStaysWithTheHostThatReportedIt(t *testing.T) {
	in := &evidence.Inputs{}
	for member := model.MemberID(1); member <= 5; member++ {
		in.Claims = append(in.Claims, evidence.Claim{Member: member, Period: minute, Uploaded: 1 << 30})
		for host := model.HostID(1); host <= 2; host++ {
			seen := evidence.Observation{Session: uint64(host), Host: host, Member: member, Period: minute, Received: 1 << 24, WantedMs: -1}
			if member == 4 && host == 1 {
				seen.Received = 0
			}
			if member != 5 || host != 1 {
				in.Observations = append(in.Observations, seen)
			}
		}
	}
	sums := map[model.MemberID]*Sums{1: {}, 2: {}, 3: {}, 4: {}, 5: {}}
	for _, c := range Compare(in, &Swarm{Size: 1 << 30, Downloads: new(balance.Timeline), Uploaders: []model.MemberID{1, 2, 3, 4, 5}}) {
		sums[c.Member].Add(&c.Sum)
	}
	m := Fit(nil, 1<<20, 1)
	for _, member := range []model.MemberID{4, 5} { // refused, and never reached
		byHost := *sums[member]
		if len(byHost) != 2 || m.Likelihood(&byHost[0])[belief.Faker] < 2 || m.Likelihood(&byHost[1])[belief.Faker] > 0.1 {
			t.Errorf("member %d has %+v", member, byHost)
		}
	}
}

func TestTheRateCentreShedsARing(t *testing.T) {
	honest, inflating := Sum{UnchokedMs: 10_000, UnchokedGot: 1e6, UnchokedClaimed: 1e6}, Sum{UnchokedMs: 10_000, UnchokedGot: 1e6, UnchokedClaimed: 11e6}
	m := Fit(slices.Concat(slices.Repeat([]Sum{honest}, 4), slices.Repeat([]Sum{inflating}, 6)), 0, 20)
	if m.rateCentre < -0.2 || m.Likelihood(&inflating)[belief.Faker-1] < 10 {
		t.Errorf("a ring of 60%% moved the centre to %v", m.rateCentre)
	}
}
