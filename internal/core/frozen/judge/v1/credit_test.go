package v1_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	seeder  model.MemberID = 1
	leecher model.MemberID = 2
	cheat   model.MemberID = 3
)

// trade has a member send one whole copy of a new torrent to a new leecher.
func (k *tracker) trade(member model.MemberID, size int64) *swarm {
	s := k.swarm(size)
	s.upload(member, k.during(0, 90), size)
	s.download(model.MemberID(1000+len(k.swarms)), k.during(10, 60))
	return s
}

func (k *tracker) wantVerdict(member model.MemberID, kind judge.Kind, reason string) {
	k.t.Helper()
	if v := k.lastVerdict(member); v.Kind != kind || !strings.Contains(judge.Explain(v), reason) {
		k.t.Fatalf("member %d got %s, %q; want %s, %q", member, v.Kind, judge.Explain(v), kind, reason)
	}
}

func TestABalancedSwarmIsCreditedAtOnce(t *testing.T) {
	for _, size := range []int64{1, 50_000, mB, 80 * gB} {
		for name, play := range map[string]func(*tracker, *swarm){
			"same window": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 90), size)
				s.download(leecher, k.during(10, 60))
			},
			"download reported after": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 99), size)
				s.download(leecher, k.during(90, 190))
			},
			"leecher's first announce is slow": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 99), size)
				s.download(leecher, k.during(101, 102))
			},
			"seeder reports hours late": func(k *tracker, s *swarm) {
				s.download(leecher, k.during(10, 20))
				s.upload(seeder, k.during(0, 2000), size)
			},
			"framing counted too": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 90), size+size*13/16384+min(100_000, size/10))
				s.download(leecher, k.during(10, 60))
			},
			"download shown only by left": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 90), size)
				s.download(leecher, k.during(10, 60)).Downloaded = 0
			},
			"download shown only by a restart": func(k *tracker, s *swarm) {
				s.upload(seeder, k.during(0, 90), size)
				s.add(evidence.Claim{Member: leecher, Period: k.during(60, 60), LeftBefore: size, Joined: true})
			},
		} {
			t.Run(name, func(t *testing.T) {
				k := newTracker(t)
				play(k, k.swarm(size))
				k.run(20)
				k.wantVerdict(seeder, judge.Plausible, "nothing speaks against it")
				k.wantCredit(seeder, 100, 100)
				k.wantStanding(seeder, judge.Good)
			})
		}
	}
}

func TestSteadyTrafficIsCreditedWindowByWindow(t *testing.T) {
	k := newTracker(t)
	s := k.swarm(20 * gB)
	s.upload(seeder, k.during(-70, 30), 30*gB/100)
	for i := range int64(20) {
		s.upload(seeder, k.during(30+100*i, 130+100*i), min(gB, (2000-30-100*i)*gB/100))
		s.add(evidence.Claim{Member: leecher, Period: k.during(100*i, 100*i+100), Downloaded: gB, LeftBefore: (20 - i) * gB, LeftAfter: (19 - i) * gB})
	}
	k.run(22)
	for _, v := range k.verdicts[seeder] {
		if v.Kind != judge.Plausible {
			t.Errorf("%s: %s", v.Kind, judge.Explain(&v))
		}
	}
}

func TestAWitnessProvesItsOwnBytesAndNoOthers(t *testing.T) {
	k := newTracker(t)
	for member, claimed := range []int64{seeder: 10 * mB, cheat: 30 * mB} {
		if claimed > 0 {
			s := k.swarm(gB)
			s.witness(1, model.MemberID(member), k.during(10, 20), 10*mB)
			s.upload(model.MemberID(member), k.during(0, 400), claimed)
		}
	}
	k.drain()
	k.wantVerdict(seeder, judge.Verified, "independent check")
	k.wantCredit(cheat, 33, 35)
	if r := k.lastVerdict(cheat).Residuals(); *r.Balance < 3 || r.Uplink == nil {
		t.Errorf("residuals %+v", r)
	}
}

func TestALateDownloadReleasesHeldBytes(t *testing.T) {
	k := newTracker(t)
	s := k.swarm(gB)
	s.upload(seeder, k.during(0, 90), gB).UpPercent = 200
	s.silent = []evidence.Silent{{Member: leecher, LastAtMs: k.doneMs + 1, Left: gB}}
	s.download(leecher, k.during(0, 1000))
	k.run(5)
	k.wantVerdict(seeder, judge.InsufficientEvidence, "have not all been reported")
	k.wantCredit(seeder, 0, 0)
	k.wantStanding(seeder, judge.Good)
	k.run(7)
	k.wantCredit(seeder, 100, 100)
	if awarded := k.record(seeder).Awarded; awarded != 2*gB {
		t.Errorf("awarded %d for a doubled gibibyte", awarded)
	}
}

// If one sent a copy and another only says so, cutting both alike would pay the cheat.
func TestATieWaitsForEvidenceFromElsewhere(t *testing.T) {
	k := newTracker(t)
	k.trade(seeder, 10*gB).upload(cheat, k.during(0, 90), 10*gB)
	k.run(100)
	k.wantCredit(seeder, 0, 0)
	k.wantCredit(cheat, 0, 0)
	k.wantStanding(seeder, judge.Good)
	for range 3 {
		k.swarm(gB).upload(cheat, k.during(0, 90), 10*gB)
	}
	k.drain()
	k.wantVerdict(cheat, judge.InsufficientEvidence, "far less than this claim alone")
	k.wantCredit(seeder, 100, 100)
	k.wantCredit(cheat, 0, 0)
	k.wantStanding(cheat, judge.Suspect)
}

func TestAnAbsurdClaimCostsItsNeighboursNothing(t *testing.T) {
	for _, bytes := range []int64{20 * gB, math.MaxInt64} {
		k := newTracker(t)
		s := k.trade(seeder, gB)
		s.upload(cheat, k.during(0, 50), bytes)
		s.upload(cheat, k.during(50, 90), bytes)
		k.drain()
		k.wantCredit(seeder, 100, 100)
		k.wantStanding(seeder, judge.Good)
		k.wantStanding(cheat, judge.Suspect)
		if credited := k.record(cheat).Credited; credited > gB/20 {
			t.Errorf("claims of %d were credited %d", bytes, credited)
		}
	}
}

func TestDownloadsThatBackNothing(t *testing.T) {
	for name, play := range map[string]func(*tracker, *swarm){
		"one's own":       func(k *tracker, s *swarm) { s.download(cheat, k.during(10, 60)) },
		"one begun later": func(k *tracker, s *swarm) { s.download(leecher, k.during(130, 160)) },
		"one that vanished": func(k *tracker, s *swarm) {
			s.silent = []evidence.Silent{{Member: leecher, LastAtMs: k.doneMs + 1, Left: gB}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTracker(t)
			s := k.swarm(gB)
			s.upload(cheat, k.during(0, 90), gB)
			play(k, s)
			k.drain()
			k.wantCredit(cheat, 0, 0)
		})
	}
}

func TestAMemberBacksOneCopy(t *testing.T) {
	for _, apart := range []int{0, 1, 10} {
		k := newTracker(t)
		s := k.swarm(gB)
		for range 20 {
			s.upload(cheat, k.during(0, 90), gB)
			s.download(leecher, k.during(10, 60))
			k.run(apart)
		}
		k.drain()
		k.wantCredit(cheat, 0, 6.5)
	}
}

func TestFreeDownloadsBetweenTheSameMembersAreCapped(t *testing.T) {
	for name, c := range map[string]struct {
		adjust      func(claim *evidence.Claim, round int)
		least, most float64
	}{
		"paid":      {func(*evidence.Claim, int) {}, 100, 100},
		"freeleech": {func(claim *evidence.Claim, _ int) { claim.DownPercent = 0 }, 10, 11.1},
		"hidden":    {func(claim *evidence.Claim, _ int) { claim.Downloaded = 0 }, 10, 11.1},
		"strangers": {func(claim *evidence.Claim, round int) { claim.DownPercent, claim.Member = 0, model.MemberID(100+round) }, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTracker(t)
			for round := range 40 {
				s := k.swarm(gB)
				s.upload(seeder, k.during(0, 90), gB)
				c.adjust(s.download(leecher, k.during(10, 60)), round)
				k.run(1)
			}
			k.drain()
			k.wantCredit(seeder, c.least, c.most)
		})
	}
}

func TestCrashedLeechersAreCoveredUpToAnAllowance(t *testing.T) {
	k := newTracker(t)
	k.trade(seeder, 100*gB)
	crash := func() {
		s := k.swarm(5 * gB)
		s.upload(seeder, k.during(0, 90), 4*gB)
		s.silent = []evidence.Silent{{Member: leecher, LastAtMs: k.doneMs + 1, Left: 5 * gB}}
		k.run(2)
	}
	crash()
	k.drain()
	k.wantCredit(seeder, 100, 100)
	for range 50 {
		crash()
	}
	k.drain()
	if credited := k.record(seeder).Credited; credited > 110*gB {
		t.Errorf("100 GiB of backed upload earned %d GiB", credited/gB)
	}
}

func TestALongCleanRecordBuysNoCover(t *testing.T) {
	k := newTracker(t)
	for range 300 {
		k.trade(cheat, gB)
		k.run(1)
	}
	for range 100 {
		k.swarm(gB).upload(cheat, k.during(0, 90), 10*gB)
		k.run(1)
	}
	k.wantStanding(cheat, judge.Suspect)
	if credited := k.record(cheat).Credited; credited > 330*gB {
		t.Errorf("300 GiB of backed upload earned %d GiB", credited/gB)
	}
}

func TestARingIsOneCase(t *testing.T) {
	k := newTracker(t)
	const ring, crowd = 8, 12
	for round := range 12 {
		s := k.swarm(gB)
		for i := range ring + crowd {
			member, claimed := model.MemberID(10+i), int64(11*gB)
			if i >= ring {
				member, claimed = model.MemberID(100+(round*7+i)%60), gB
			}
			s.download(member, k.during(0, 80)).Uploaded = claimed
		}
		k.swarm(gB).upload(cheat, k.during(0, 90), gB)
		k.run(2)
	}
	k.drain()
	partners := map[model.MemberID][]model.MemberID{}
	for member, r := range k.records {
		if r.Standing != judge.Good {
			partners[member] = r.Partners()
		}
		if member >= 100 {
			k.wantCredit(member, 100, 100)
		} else if member >= 10 {
			k.wantCredit(member, 0, 10)
		}
	}
	want := [][]model.MemberID{{cheat}, {10, 11, 12, 13, 14, 15, 16, 17}}
	if cases := judge.Cases(partners); !slices.EqualFunc(cases, want, slices.Equal) {
		t.Errorf("cases %v, want %v", cases, want)
	}
}

func TestObservingCreditsEverythingAndStillSuspects(t *testing.T) {
	k := newTracker(t)
	k.policy.Enforcement = model.EnforceObserve
	for range 5 {
		k.swarm(gB).upload(cheat, k.during(0, 90), gB)
		k.run(1)
	}
	k.wantCredit(cheat, 100, 100)
	k.wantStanding(cheat, judge.Suspect)
	k.wantVerdict(cheat, judge.InsufficientEvidence, "only observes")
}

func TestDismissalLastsUntilNewEvidence(t *testing.T) {
	k := newTracker(t)
	fake := func(swarms int) {
		for range swarms {
			k.swarm(gB).upload(cheat, k.during(0, 90), gB)
		}
		k.drain()
	}
	fake(5)
	k.record(cheat).Dismiss()
	k.trade(cheat, gB)
	k.run(1)
	k.wantStanding(cheat, judge.Good)
	fake(3)
	k.wantStanding(cheat, judge.Suspect)
}

func TestHeldBytesExpireOldestFirst(t *testing.T) {
	k := newTracker(t)
	for _, bytes := range []int64{gB, 2 * gB} {
		k.swarm(gB).upload(cheat, k.during(0, 90), bytes)
		k.run(48 * 10)
	}
	if at := k.record(cheat).ExpiresAtMs(&k.policy); at != 0 {
		t.Fatalf("bytes expire at %d by default", at)
	}
	k.policy.HeldExpiryMs = 15 * model.DayMs
	k.step(cheat, func(r *judge.Record) []judge.Entry { return []judge.Entry{r.Expire(&k.policy, k.doneMs)} })
	if r := k.record(cheat); r.Forfeited != gB || r.Held() != 2*gB || r.ExpiresAtMs(&k.policy) <= k.doneMs {
		t.Errorf("after expiry: %+v", r)
	}
}

func TestOneUnknownLeecherMakesNobodySuspect(t *testing.T) {
	for seeders := range model.MemberID(3) {
		k := newTracker(t)
		s := k.swarm(12 * gB)
		for range 4 {
			for member := range seeders + 1 {
				s.upload(member+1, k.during(0, 100), gB)
			}
			k.run(1)
		}
		k.drain()
		k.wantStanding(seeder, judge.Good)
	}
}
