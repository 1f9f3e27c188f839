package v1_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// client says what a member sends to a witness that asks for take bytes, and what
// it claims. take is zero when no witness is shown.
type client func(take int64) (sent, claimed int64)

func tripling(take int64) (int64, int64)        { return take, 3 * take }
func fakingWhenShown(take int64) (int64, int64) { return 0, min(take, 1) * 70 * mB }
func fakingAlways(int64) (int64, int64)         { return 0, 70 * mB }

// auditor runs closed audits, one a window, around its torrents and machines.
type auditor struct {
	*tracker
	random   *rand.Rand
	torrents []*swarm
	hosts    int
	// liar, unless zero, reports that it received nothing.
	liar model.HostID
}

func newAuditor(t reporter, seed uint64, torrents, hosts int) *auditor {
	a := &auditor{tracker: newTracker(t), random: rand.New(rand.NewPCG(seed, 0)), hosts: hosts}
	for range torrents {
		a.torrents = append(a.torrents, a.swarm(gB))
	}
	return a
}

func (a *auditor) audit(member model.MemberID, behave client, trials int) {
	const shownPercent, levels = 40, 16
	for range trials {
		s := a.torrents[a.random.IntN(len(a.torrents))]
		trial := evidence.Trial{
			Kind: model.AuditClosed, Member: member, Host: model.HostID(1 + a.random.IntN(a.hosts)), Period: a.during(0, 90),
			Shown: a.random.IntN(100) < shownPercent, ShownPercent: shownPercent,
			TakeBytes: mB * (1 + a.random.Int64N(levels)), TakeStepBytes: mB, TakeLevels: levels,
		}
		var take int64
		if trial.Shown {
			take = trial.TakeBytes
		}
		trial.Received, trial.Claimed = behave(take)
		if trial.Host == a.liar {
			trial.Received = 0
		}
		trial.Verified = trial.Received
		if trial.Shown {
			s.witness(trial.Host, member, a.during(20, 60), trial.Received)
			s.observations[len(s.observations)-1].Audit = true
		}
		s.trials = append(s.trials, trial)
		s.upload(member, trial.Period, trial.Claimed)
		a.run(1)
	}
}

func (k *tracker) wantUnconvicted(member model.MemberID) {
	k.t.Helper()
	if r := k.record(member); r.Standing == judge.Convicted || r.GuiltyVerdicts > 0 || r.Forfeited > 0 {
		k.t.Fatalf("member %d was convicted: %s", member, r.Reason(&k.policy))
	}
}

func TestAuditsConvictEachKindOfFaker(t *testing.T) {
	for name, c := range map[string]struct {
		behave client
		reason string
	}{
		"proxy":      {tripling, "claimed more than it sent"},
		"when shown": {fakingWhenShown, "forfeited"},
		"always":     {fakingAlways, "upload that nobody received"},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAuditor(t, 1, 12, 3)
			a.audit(cheat, c.behave, 80)
			a.wantStanding(cheat, judge.Convicted)
			a.wantVerdict(cheat, judge.Guilty, c.reason)
			r := a.record(cheat)
			if r.Held() != 0 || r.ConvictedAtMs == 0 || a.lastVerdict(cheat).Confidence() < 1-1e-5 || r.Evidence(&a.policy).Hosts < 2 {
				t.Errorf("convicted with %+v", r)
			}
			credited := r.Credited
			a.trade(cheat, gB)
			a.drain()
			if a.record(cheat).Credited != credited {
				t.Error("credit went on after the conviction")
			}
		})
	}
}

func TestGuiltNeedsMoreThanEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		torrents, hosts int
		adjust          func(*auditor)
	}{
		"one machine":      {12, 1, func(*auditor) {}},
		"two swarms":       {2, 3, func(*auditor) {}},
		"paused":           {12, 3, func(a *auditor) { a.policy.ConvictionsPaused = true }},
		"holding only":     {12, 3, func(a *auditor) { a.policy.Enforcement = model.EnforceHold }},
		"revoked machines": {12, 3, func(a *auditor) { a.policy.RevokedHosts = []model.HostID{1, 2} }},
		"missing reports": {12, 3, func(a *auditor) {
			for _, s := range a.torrents {
				s.missing = true
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAuditor(t, 2, c.torrents, c.hosts)
			c.adjust(a)
			a.audit(cheat, tripling, 200)
			a.wantUnconvicted(cheat)
			a.wantStanding(cheat, judge.Suspect)
		})
	}
}

// The bound must hold for each honest member whatever it is like, and not just on average.
func TestHonestMembersPassOneOverAlphaNoMoreOftenThanAlpha(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const members, trials = 200, 80
	var random *rand.Rand
	for name, behave := range map[string]client{
		"blocks witnesses":      func(int64) (int64, int64) { return 0, 9 * mB * random.Int64N(2) },
		"steady outside peers":  func(take int64) (int64, int64) { return take, take + 9*mB },
		"erratic outside peers": func(take int64) (int64, int64) { return take, take + mB*random.Int64N(2)*random.Int64N(40) },
		"shares a full uplink":  func(take int64) (int64, int64) { return take, 17 * mB },
	} {
		t.Run(name, func(t *testing.T) {
			var passed [3]int
			alphas := [...]float64{0.1, 0.01, 0.001}
			for seed := range uint64(members) {
				a := newAuditor(t, seed, 8, 3)
				random = rand.New(rand.NewPCG(seed, 1))
				a.audit(seeder, behave, trials)
				a.wantUnconvicted(seeder)
				if len(a.verdicts[seeder]) == 0 {
					t.Fatal("the member got no verdict to check")
				}
				for i, alpha := range alphas {
					if slices.ContainsFunc(a.verdicts[seeder], func(v judge.Verdict) bool { return v.Confidence() >= 1-alpha }) {
						passed[i]++
					}
				}
			}
			for i, alpha := range alphas {
				if float64(passed[i]) > alpha*members {
					t.Errorf("%d of %d passed 1/%v", passed[i], members, alpha)
				}
			}
		})
	}
}

func TestCleanAuditsBuyNoCover(t *testing.T) {
	a := newAuditor(t, 3, 12, 3)
	a.audit(cheat, func(take int64) (int64, int64) { return take, take + mB }, 1000)
	a.wantUnconvicted(cheat)
	a.audit(cheat, func(take int64) (int64, int64) { return take, 11*take + mB }, 120)
	a.wantStanding(cheat, judge.Convicted)
}

// Without assignments, witnesses convict only what the totals refute as well.
func TestNeitherBalanceNorWitnessConvictsAlone(t *testing.T) {
	for name, c := range map[string]struct {
		play func(k *tracker, s *swarm, round int) (served int64)
		want judge.Standing
	}{
		"faker":         {func(*tracker, *swarm, int) int64 { return 0 }, judge.Convicted},
		"outside peers": {func(*tracker, *swarm, int) int64 { return mB }, judge.Suspect},
		"blocklist": {func(k *tracker, s *swarm, _ int) int64 {
			s.download(leecher, k.during(10, 60))
			return 0
		}, judge.Good},
		"both, with a backed record": {func(k *tracker, _ *swarm, round int) int64 {
			if round%3 == 0 {
				k.trade(seeder, gB)
			}
			return 0
		}, judge.Suspect},
		"blocklist, framed by one leecher": {func(k *tracker, s *swarm, _ int) int64 {
			s.add(evidence.Claim{Member: leecher, Period: k.during(5, 5), LeftBefore: gB, LeftAfter: gB, Joined: true})
			return 0
		}, judge.Suspect},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTracker(t)
			for round := range 80 {
				s := k.swarm(gB)
				s.upload(seeder, k.during(0, 90), gB)
				s.witness(model.HostID(1+round%4), seeder, k.during(10, 50), c.play(k, s, round))
				k.run(1)
			}
			k.wantStanding(seeder, c.want)
		})
	}
}

// One machine reports that the victim sends nothing, while an accomplice's small
// unannounced downloads give the other machines something to report too.
func TestSlanderWithATrickleConvictsNobody(t *testing.T) {
	for seed := range uint64(40) {
		a := newAuditor(t, seed, 12, 4)
		a.liar = 4
		a.audit(seeder, func(take int64) (int64, int64) { return take, take + mB*a.random.Int64N(2) }, 300)
		a.wantUnconvicted(seeder)
	}
}

// An enemy keeps every witness out and downloads unannounced, for as long as it likes.
func TestASiegeCannotUndoARealRecord(t *testing.T) {
	for name, past := range map[string]func(*auditor){
		"two balanced swarms": func(a *auditor) { a.trade(seeder, 10*mB); a.trade(seeder, 10*mB) },
		"one audit served":    func(a *auditor) { a.audit(seeder, func(take int64) (int64, int64) { return take, take }, 8) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAuditor(t, 1, 40, 3)
			past(a)
			a.run(1)
			a.audit(seeder, fakingAlways, 500)
			a.wantUnconvicted(seeder)
		})
	}
}

func TestPardonCompensatesOnce(t *testing.T) {
	a := newAuditor(t, 4, 12, 3)
	a.audit(cheat, tripling, 80)
	a.wantStanding(cheat, judge.Convicted)
	for range 2 {
		a.step(cheat, func(r *judge.Record) []judge.Entry { return []judge.Entry{r.Pardon(0)} })
	}
	a.trade(cheat, gB)
	a.drain()
	a.wantStanding(cheat, judge.Good)
	a.wantVerdict(cheat, judge.Plausible, "credited")
	if r := a.record(cheat); r.Awarded != r.Claimed || r.Forfeited == 0 || r.ConvictedAtMs != 0 || r.Evidence(&a.policy).BackedRatio < 0.9 {
		t.Errorf("after the pardon: %+v", r)
	}
}

func TestVoidingUndoesOnlyConvictionsThatRestOnTheHost(t *testing.T) {
	a := newAuditor(t, 5, 12, 3)
	a.audit(cheat, tripling, 200)
	void := func(host model.HostID) (touched bool) {
		a.step(cheat, func(r *judge.Record) []judge.Entry {
			var entry judge.Entry
			entry, touched = r.Void(host, &a.policy)
			return []judge.Entry{entry}
		})
		return touched
	}
	if void(9) || !void(1) {
		t.Fatal("voiding touched the wrong evidence")
	}
	a.wantStanding(cheat, judge.Convicted)
	void(2)
	a.wantStanding(cheat, judge.Suspect)
	if r := a.record(cheat); r.Awarded <= r.Credited || r.Awarded > r.Claimed*35/100 {
		t.Errorf("awarded %d of %d", r.Awarded, r.Claimed)
	}
}

func TestALyingHostIsFlaggedAndConvictsNobody(t *testing.T) {
	a := newAuditor(t, 6, 12, 4)
	const liar = 4
	for round := range 300 {
		member, s := model.MemberID(10+round%5), a.torrents[round%len(a.torrents)]
		trial := evidence.Trial{
			Kind: model.AuditClosed, Member: member, Host: model.HostID(1 + round%4), Period: a.during(0, 90),
			Shown: true, ShownPercent: 40, Claimed: 8 * mB,
		}
		if trial.Host != liar {
			trial.Received, trial.Verified = trial.Claimed, trial.Claimed
		}
		s.trials = append(s.trials, trial)
		s.upload(member, trial.Period, trial.Claimed)
		s.witness(trial.Host, member, a.during(20, 60), trial.Received)
		a.run(1)
		a.wantUnconvicted(member)
	}
	var merged judge.Tallies
	merged.Merge(*stored(a.tracker, &a.tallies))
	if flagged := merged.Disagreeing(); !slices.Equal(flagged, []model.HostID{liar}) {
		t.Errorf("flagged %v of %+v", flagged, merged)
	}
}
