package conviction_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// batchSwarms is how many swarms the planner tries a member in at once.
const batchSwarms = 24

// twoSizes is the worst that the null hypothesis allows: two sizes of ten have a multiple of 2.
// The others are usable too, so that every trial is a bet.
func twoSizes(t int64, host model.HostID) int64 {
	excess := int64(2 * 1024)
	if t > 1024 {
		excess = 2 * model.TrialBytesMax
	}
	return steady(t, host) - 2*t + excess
}

func matches(t *evidence.Trial) bool {
	return t.TakeBytes == 1024 || t.TakeBytes == model.TrialBytesMax
}

// batch numbers one trial in each swarm, each by another host.
func (m *member) batch(c client) (trials [batchSwarms]evidence.Trial) {
	for i := range trials {
		trials[i] = m.next(c)
		trials[i].Host = model.HostID(1 + i)
	}
	return trials
}

func (m *member) observeBatch(trials *[batchSwarms]evidence.Trial) {
	for i := range trials {
		m.observeIn(model.InfoHash{byte(i)}, trials[i])
	}
}

// newVictim is due a bet on a multiple of 2 in each swarm, on a site where α is 0.01.
func newVictim(seed uint64) *member {
	m := newMember(seed)
	m.policy.Members = 1
	m.observeBatch(new(m.batch(steady)))
	return m
}

// The enemy lets the highest number run first, and works downward. Once a run that starts at the
// latest result is four wins ahead, it stops the rest. Hosts 1 and 2 are its own, and always win.
func TestAnEnemyWhoStopsTrialsAfterSeeingLaterOnesGainsNothing(t *testing.T) {
	const victims, liars, needed = 5000, 2, 4
	reached := 0
	for seed := range uint64(victims) {
		m := newVictim(seed)
		trials, lead := m.batch(twoSizes), 0
		for i := batchSwarms - 1; i >= 0; i-- {
			switch trial := &trials[i]; {
			case i < liars:
				trial.Claimed = steady(trial.TakeBytes, trial.Host)
			case lead >= needed:
				trial.End = evidence.TrialDiscarded
			case matches(trial):
				lead++
			default:
				lead = max(0, lead-1)
			}
		}
		m.observeBatch(&trials)
		if m.Status() != conviction.Below {
			reached++
		}
	}
	t.Logf("%d of %d victims reach the bar", reached, victims)
	if 100*reached > victims {
		t.Error("that is more than α")
	}
}

// A shard whose clock is two minutes behind makes the liars' reports seem older than a bet that lasts one.
func TestAWrongClockLetsNobodySteerTheMultiple(t *testing.T) {
	convicted := 0
	for seed := range uint64(20) {
		m := newMember(seed)
		for range 50 {
			m.steer(8, 120_000)
		}
		if m.Status() != conviction.Below {
			convicted++
		}
	}
	if convicted > 0 {
		t.Errorf("%d of 20 victims are convicted", convicted)
	}
}

// vacate has a cheat win 17 bets, one short of the bar, with a discard in another swarm among them.
func vacate() (m *member, other model.InfoHash, owner model.HostID) {
	m, other = newMember(1), model.InfoHash{2}
	m.observeIn(other, m.next(steady))
	m.try(steady, 5)
	discarded := m.next(steady)
	discarded.End = evidence.TrialDiscarded
	m.observeIn(other, discarded)
	m.try(steady, 13)
	return m, other, discarded.Host
}

func TestADiscardCostsABetOnlyUntilItsSlotIsFilled(t *testing.T) {
	m, _, _ := vacate()
	m.try(steady, 1)
	m.want(t, conviction.Below, 18, 0)

	m, other, owner := vacate()
	next := m.next(steady)
	next.Host = owner
	m.observeIn(other, next)
	m.want(t, conviction.Proven, 18, 0)
}

func TestABetTakesNoSlotIfItsShardHadForgottenTheSwarm(t *testing.T) {
	m := newMember(1)
	m.try(steady, 18)
	first := m.next(steady)
	first.First = true
	m.observe(first)
	m.want(t, conviction.Below, 18, 0)
	m.try(steady, 1)
	m.want(t, conviction.Proven, 19, 0)
}

// Otherwise an enemy would stop the trials of honest hosts until its own got the slot.
func TestTwoHostsGainNothingByFillingOthersSlots(t *testing.T) {
	for byLiars, want := range map[bool]conviction.Status{false: conviction.Proven, true: conviction.Below} {
		m := newMember(1)
		m.observeBatch(new(m.batch(steady)))
		var owners []model.HostID
		for swarm := byte(2); swarm < batchSwarms; swarm++ {
			m.try(steady, 1)
			discarded := m.next(steady)
			discarded.End, discarded.Host = evidence.TrialDiscarded, 100+model.HostID(swarm)
			m.observeIn(model.InfoHash{swarm}, discarded)
			owners = append(owners, discarded.Host)
		}
		for i, owner := range owners {
			filler := m.next(steady)
			filler.Host = owner
			if byLiars {
				filler.Host = model.HostID(1 + i%2)
			}
			m.observeIn(model.InfoHash{byte(2 + i)}, filler)
		}
		if m.Status() != want {
			t.Errorf("filled by the liars %v: status %d, want %d", byLiars, m.Status(), want)
		}
	}
}

// In each case the record cannot tell what was fixed for the 40 trials under way.
func TestTrialsUnderWayConvictNobodyOnceTheirOrderIsUncertain(t *testing.T) {
	for name, upset := range map[string]func(m *member, trials []evidence.Trial) []evidence.Trial{
		"a stale assignment": func(_ *member, trials []evidence.Trial) []evidence.Trial {
			trials[0].Stale = true
			return trials
		},
		"a number that is given up": func(m *member, trials []evidence.Trial) []evidence.Trial {
			m.observe(trials[1])
			m.nowMs += model.DayMs
			return trials[2:]
		},
		"a pardon that seems earlier, by another clock": func(m *member, trials []evidence.Trial) []evidence.Trial {
			m.Reset(1)
			return trials
		},
		"too many swarms to remember": func(m *member, trials []evidence.Trial) []evidence.Trial {
			m.Record, m.number = conviction.Record{}, 257+uint64(len(trials))
			for i := range uint64(257) {
				first := trials[0]
				first.Number = 1 + i
				m.observeIn(model.InfoHash{2, byte(i), byte(i >> 8)}, first)
			}
			trials = slices.Clone(trials)
			for i := range trials {
				trials[i].Number = 258 + uint64(i)
			}
			return trials
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(1)
			m.try(steady, 1)
			var trials []evidence.Trial
			for range 40 {
				trials = append(trials, m.next(steady))
			}
			m.observe(upset(m, trials)...)
			if m.LogEValue() != 0 {
				t.Errorf("they reach a log e-value of %v", m.LogEValue())
			}
			if m.until(steady); m.Status() != conviction.Proven {
				t.Errorf("later trials lead to status %d", m.Status())
			}
		})
	}
}
