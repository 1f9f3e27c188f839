package conviction_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// baited is an honest client from which an enemy takes the same amount in every trial.
func baited(t int64, _ model.HostID) int64 { return t + t/20 + 16 + 2400 }

// slander returns a trial of host 1 or 2, which takes what gives the multiple that baited has at one size.
func (m *member) slander(size int, slowMs int64) evidence.Trial {
	t := m.next(func(t int64, _ model.HostID) int64 { return t + t/20 + 16 + 2400*t/(model.TrialBytesMin<<size) })
	t.Host, t.FromMs, t.ToMs = model.HostID(1+t.Number%2), t.FromMs-slowMs, t.ToMs-slowMs
	return t
}

func (m *member) observeElsewhere(t evidence.Trial) {
	m.observeIn(model.InfoHash{2, byte(t.Number), byte(t.Number >> 8)}, t)
}

// steer plays one round. The liars report two high and two low multiples, so that the next is the
// median, and keep some other reports back. Once an honest host's trial has ended, they report the
// one that matches it, and say that the rest sent no request. Their trials are on a shard whose clock
// is behind by slowMs.
func (m *member) steer(withheld int, slowMs int64) {
	for _, size := range []int{0, 0, model.TrialSizes - 1, model.TrialSizes - 1} {
		m.observeElsewhere(m.slander(size, slowMs))
	}
	var trials []evidence.Trial
	for i := range withheld {
		trials = append(trials, m.slander(1+i, slowMs))
	}
	bet := m.next(baited)
	if slowMs > 0 {
		bet.FromMs = bet.ToMs - slowMs/2
	}
	bet.Host = model.HostID(3 + m.random.Uint64N(m.hosts-2))
	for i, t := range trials {
		if bet.TakeBytes != model.TrialBytesMin<<(1+i) {
			t.End = evidence.TrialDiscarded
		}
		m.observeElsewhere(t)
	}
	m.observe(bet)
}

// The site shows a claim at once, so an enemy knows a trial's multiple as soon as it has ended.
func TestReportsThatFollowABetCannotMoveItsMultiple(t *testing.T) {
	for _, members := range []int64{200, 400_000} {
		for _, withheld := range []int{4, 8} {
			var wins, bets, convicted int
			for seed := range uint64(20) {
				m := newMember(seed)
				m.policy.Members = members
				for range 50 {
					m.steer(withheld, 0)
				}
				s := m.Summary(&m.policy)
				wins, bets = wins+s.Wins, bets+s.Wins+s.Losses
				if m.Status() != conviction.Below {
					convicted++
				}
			}
			t.Logf("%d members, %d reports kept back: %d of %d bets win, and %d of 20 victims are convicted", members, withheld, wins, bets, convicted)
			if convicted > 0 || 5*wins > bets {
				t.Error("the liars have steered the bets")
			}
		}
	}
}

func TestTheMultipleComesFromTheSameSwarmOrFromResultsThatPrecededTheNumber(t *testing.T) {
	tenfold := func(t int64, _ model.HostID) int64 { return 10 * t }
	for _, arrivedFirst := range []bool{false, true} {
		m := newMember(1)
		m.try(steady, 1)
		others := []evidence.Trial{m.next(tenfold), m.next(tenfold)}
		var bet evidence.Trial
		if !arrivedFirst {
			bet = m.next(tenfold)
		}
		m.observeElsewhere(others[0])
		m.observeElsewhere(others[1])
		if arrivedFirst {
			bet = m.next(tenfold)
		}
		m.observe(bet)
		if s := m.Summary(&m.policy); s.Wins+s.Losses != 1 || (s.Wins == 1) != arrivedFirst {
			t.Errorf("with the other swarms' results first %v: %+v", arrivedFirst, s)
		}
	}
}

// An uploader can make two info hashes begin alike. A liar's late report in one swarm would
// then decide whether a trial in the other was a bet.
func TestATrialInAnotherSwarmMakesNoBet(t *testing.T) {
	m := newMember(1)
	m.observeIn(model.InfoHash{0: 1, 19: 1}, m.next(steady))
	m.try(steady, 1)
	m.want(t, conviction.Below, 0, 0)
}
