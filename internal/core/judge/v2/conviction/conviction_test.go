package conviction_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const intervalMs = 1800_000

// member is tried once an interval, by twelve hosts in turn, on a site of 400,000.
type member struct {
	conviction.Record
	policy     model.Policy
	random     *rand.Rand
	number     uint64
	nowMs      int64
	hosts      uint64
	passkey    model.PasskeyTag
	passkeyUse conviction.PasskeyUse
	dialled    bool
	byTCP      bool
}

func newMember(seed uint64) *member {
	m := &member{
		policy: model.DefaultPolicy(intervalMs, intervalMs), random: rand.New(rand.NewPCG(seed, 1)), nowMs: model.DayMs,
		hosts: 12, passkey: 1, passkeyUse: conviction.PasskeyUse{Sole: true, Owned: true}, dialled: true,
	}
	m.policy.Members = 400_000
	return m
}

// client returns what it claims for a request of t bytes from a host.
type client func(t int64, host model.HostID) int64

func tripler(t int64, _ model.HostID) int64 { return 3 * t }

func honest(t int64, _ model.HostID) int64 { return t + 13 }

func (m *member) next(c client) evidence.Trial {
	m.number, m.nowMs = m.number+1, m.nowMs+intervalMs
	t := evidence.Trial{
		Kind: model.AuditTrial, Host: model.HostID(1 + m.number%m.hosts), TakeBytes: model.TrialBytesMin << m.random.IntN(model.TrialSizes),
		Period:      model.Period{FromMs: m.nowMs - intervalMs, ToMs: m.nowMs},
		TrialResult: evidence.TrialResult{Number: m.number, Passkey: m.passkey, Dialled: m.dialled, Concealed: m.policy.Follows(model.OwnersEvidence) && !m.byTCP},
	}
	t.Claimed = c(t.TakeBytes, t.Host)
	return t
}

func (m *member) observe(trials ...evidence.Trial) { m.observeIn(model.InfoHash{1}, trials...) }

func (m *member) observeIn(swarm model.InfoHash, trials ...evidence.Trial) {
	m.passkeyUse.Numbered = m.number
	m.Observe(swarm, trials, m.passkeyUse, &m.policy, m.nowMs)
}

func (m *member) try(c client, count int) {
	for range count {
		m.observe(m.next(c))
	}
}

// until tries the member until its status changes, and returns how many trials that took.
func (m *member) until(c client) (trials int) {
	for before := m.Status(); m.Status() == before && trials < 1000; trials++ {
		m.try(c, 1)
	}
	return trials
}

func (m *member) want(t *testing.T, status conviction.Status, wins, losses int) {
	t.Helper()
	if s := m.Summary(&m.policy); m.Status() != status || s.Wins != wins || s.Losses != losses {
		t.Fatalf("status %d with %+v, want %d with %d wins and %d losses", m.Status(), s, status, wins, losses)
	}
}

// steady has a multiple of exactly 2 at every size.
func steady(t int64, _ model.HostID) int64 { return 3*t + t/20 + 16 }

// With s = 1 the bar needs 4^k ≥ 2 × 40,000,000, so k = 14. Twelve hosts in turn have a = b = 2 by then.
func TestTheBarTakesEighteenWinsFromTwelveHosts(t *testing.T) {
	m := newMember(1)
	m.try(steady, 18) // the first is no bet
	m.want(t, conviction.Below, 17, 0)
	if want := 13*math.Log(4) - math.Log(2); math.Abs(m.LogEValue()-want) > 0.1 {
		t.Errorf("the log e-value is %v, want %v", m.LogEValue(), want)
	}
	m.try(steady, 1)
	m.want(t, conviction.Proven, 18, 0)
}

func TestALaterStartIsPaidFor(t *testing.T) {
	m := newMember(1)
	m.try(steady, 1)
	for range 99 {
		lost := m.next(steady)
		lost.End = evidence.TrialMissing
		m.observe(lost)
	}
	// s = 100 needs 4^k ≥ 10,100 × 40,000,000, so k = 20, and the losses before it count for nothing.
	if trials := m.until(steady); trials != 24 {
		t.Errorf("convicted after %d more wins, want 24", trials)
	}
}

func TestTwoHostsConvictNobody(t *testing.T) {
	two := newMember(1)
	two.hosts = 2
	two.try(steady, 500)
	three := newMember(1)
	three.hosts = 3
	if trials := three.until(steady); two.LogEValue() != 0 || trials != 43 {
		t.Errorf("two hosts reach a log e-value of %v, and three need %d trials", two.LogEValue(), trials)
	}
}

// A discount by a host's lifetime total would let it lose for a while, and then win for free.
func TestAHostCannotBankLosses(t *testing.T) {
	m := newMember(1)
	m.hosts = 1
	m.try(steady, 1)
	for range 25 {
		lost := m.next(steady)
		lost.Spoiled = true
		m.observe(lost)
	}
	m.try(steady, 100)
	if m.LogEValue() != 0 {
		t.Errorf("one host reaches a log e-value of %v", m.LogEValue())
	}
}

// Each client meets the null hypothesis, and keeps nearly every trial usable. On a site of one
// member the bar is 100, so at most one in a hundred may ever reach it.
func TestTheNullHypothesisHoldsTheRisk(t *testing.T) {
	for name, build := range map[string]func(*rand.Rand) client{
		"outside traffic that guesses the size": func(r *rand.Rand) client {
			return func(t int64, _ model.HostID) int64 { return t + 2*model.TrialBytesMin<<r.IntN(model.TrialSizes) }
		},
		"one reaction to the size, which makes two sizes match": func(*rand.Rand) client {
			return func(t int64, _ model.HostID) int64 {
				if t <= 512 {
					return t + t/20 + 16 + 512
				}
				return t + t/20 + 16 + 4096
			}
		},
		"the same outside traffic, and two lying hosts": func(r *rand.Rand) client {
			return func(t int64, host model.HostID) int64 {
				if host <= 2 {
					return steady(t, host)
				}
				return t + 2*model.TrialBytesMin<<r.IntN(model.TrialSizes)
			}
		},
	} {
		reached, bets := 0, 0
		for seed := range uint64(300) {
			m := newMember(seed)
			m.policy.Members, m.hosts = 1, 60
			m.try(build(rand.New(rand.NewPCG(seed, 2))), 80)
			if m.Status() != conviction.Below {
				reached++
			}
			bets += m.Summary(&m.policy).Losses
		}
		if reached > 3 || bets < 300*30 {
			t.Errorf("%s: %d of 300 reach the bar, in %d lost bets", name, reached, bets)
		}
	}
}

// Version 1 convicted all such clients. With the new sizes, an excess equal to the smallest take is constant.
func TestAnExcessThatDoesNotRiseWithTheRequestConvictsNobody(t *testing.T) {
	for _, excess := range []int64{0, 13, 256, 4096, 20 << 20} {
		m := newMember(1)
		m.try(func(t int64, _ model.HostID) int64 { return t + excess }, 500)
		if m.LogEValue() > 0 {
			t.Errorf("an excess of %d bytes reaches a log e-value of %v", excess, m.LogEValue())
		}
	}
}

func TestWhatIsABetAndWhatLoses(t *testing.T) {
	for name, c := range map[string]struct {
		change       func(*evidence.Trial)
		wins, losses int // of the changed trial and one more after it
	}{
		"unchanged":                 {func(*evidence.Trial) {}, 2, 0},
		"missing":                   {func(t *evidence.Trial) { t.End = evidence.TrialMissing }, 1, 1},
		"discarded":                 {func(t *evidence.Trial) { t.End = evidence.TrialDiscarded }, 1, 0},
		"spoiled":                   {func(t *evidence.Trial) { t.Spoiled = true }, 1, 1},
		"disturbed":                 {func(t *evidence.Trial) { t.Disturbed = true }, 2, 0},
		"no excess, so no next bet": {func(t *evidence.Trial) { t.Claimed = t.TakeBytes }, 0, 1},
		"over 100, so no next bet":  {func(t *evidence.Trial) { t.Claimed = 102 * t.TakeBytes }, 0, 1},
		"just under √2 times":       {func(t *evidence.Trial) { t.TakeBytes, t.Claimed = 1000, 1066+2820 }, 2, 0},
		"just over √2 times":        {func(t *evidence.Trial) { t.TakeBytes, t.Claimed = 1000, 1066+2835 }, 1, 1},
		"just over a √2nd":          {func(t *evidence.Trial) { t.TakeBytes, t.Claimed = 1000, 1066+1420 }, 2, 0},
		"just under a √2nd":         {func(t *evidence.Trial) { t.TakeBytes, t.Claimed = 1000, 1066+1405 }, 1, 1},
		"stamped by a slow clock":   {func(t *evidence.Trial) { t.FromMs -= 10 * intervalMs }, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(1)
			for range 3 {
				first := m.next(steady)
				first.TakeBytes, first.Claimed = 1000, 3066
				m.observe(first)
			}
			changed := m.next(steady)
			c.change(&changed)
			m.observe(changed, m.next(steady))
			m.want(t, conviction.Below, 2+c.wins, c.losses)
		})
	}
}

func TestTheFirstTrialInEachSwarmIsNoBet(t *testing.T) {
	m := newMember(1)
	for swarm := range byte(30) {
		m.observeIn(model.InfoHash{swarm}, m.next(steady))
	}
	m.want(t, conviction.Below, 0, 0)
}

func TestTrialsAreJudgedInTheOrderOfTheirNumbers(t *testing.T) {
	inOrder, shuffled := newMember(1), newMember(1)
	var trials []evidence.Trial
	for i := range 40 {
		trials = append(trials, inOrder.next([]client{tripler, tripler, honest}[i%3]))
	}
	inOrder.observe(trials...)
	shuffled.nowMs, shuffled.number = inOrder.nowMs, inOrder.number
	for _, i := range shuffled.random.Perm(2 * len(trials)) {
		shuffled.observe(trials[i/2])
	}
	if !bytes.Equal(codec.Encode(inOrder), codec.Encode(shuffled)) || inOrder.Passed() != 13 {
		t.Errorf("in order %+v\nshuffled %+v", inOrder.Record, shuffled.Record)
	}
}

func TestANumberWithNoResultIsMissingForGood(t *testing.T) {
	m := newMember(1)
	m.try(steady, 2)
	late := m.next(steady)
	m.try(steady, 8)
	m.want(t, conviction.Below, 1, 0)
	m.try(steady, 1)
	m.observe(late)
	m.want(t, conviction.Below, 10, 1)
}

func TestAPasskeyThatAThiefMayHoldMustBeReplaced(t *testing.T) {
	redials := map[string]func(*member){
		"another endpoint":            func(m *member) { m.passkeyUse = conviction.PasskeyUse{OtherAtMs: 5} },
		"a move since the first wins": func(m *member) { m.passkeyUse.OtherAtMs = 5 },
	}
	replacesAt(t, model.Level3, redials)
	replacesAt(t, model.LevelMax, map[string]func(*member){
		"another endpoint":      redials["another endpoint"],
		"no word from the site": func(m *member) { m.passkeyUse.Owned = false },
	})
	redials["one win that was not dialled"] = func(m *member) { m.dialled = false; m.try(steady, 1); m.dialled = true }
	replacesAt(t, model.Level2, redials)
}

func replacesAt(t *testing.T, level model.Level, redials map[string]func(*member)) {
	for name, redial := range redials {
		t.Run(fmt.Sprint(name, " at level ", level), func(t *testing.T) {
			cheat := newMember(1)
			cheat.policy.Level = level
			cheat.try(steady, 5)
			redial(cheat)
			cheat.until(steady)
			cheat.try(steady, 100)
			if cheat.Status() != conviction.AtBar || cheat.StoppedPasskey() != 1 {
				t.Fatalf("status %d under the old passkey", cheat.Status())
			}
			cheat.passkey = 2
			owner := *cheat
			owner.try(honest, 100)
			cheat.try(steady, 1)
			if trials := 1 + cheat.until(steady); owner.Status() != conviction.Retesting || cheat.Status() != conviction.Proven || trials < 18 {
				t.Errorf("the owner has status %d, and the cheat %d after %d trials", owner.Status(), cheat.Status(), trials)
			}
		})
	}
}

func TestRevokingAHostRemovesItsWinsAndKeepsItsLosses(t *testing.T) {
	m := newMember(1)
	m.try(steady, 2)
	lost := m.next(steady)
	lost.Spoiled = true
	m.observe(lost)
	m.until(steady)
	wins := m.Summary(&m.policy).Wins
	if m.Void(99, &m.policy) || !m.Void(lost.Host, &m.policy) || m.Void(lost.Host, &m.policy) {
		t.Fatal("Void misreports what it found")
	}
	m.want(t, conviction.Below, wins-1, 1)
	m.policy.RevokedHosts = []model.HostID{lost.Host}
	m.until(steady)
	if hosts := m.Summary(&m.policy).Hosts; m.Status() != conviction.Proven || slices.Contains(hosts, lost.Host) {
		t.Errorf("status %d on hosts %v", m.Status(), hosts)
	}
}

func TestAPardonedCheatIsJudgedAfresh(t *testing.T) {
	m := newMember(1)
	first := m.until(steady)
	running := m.next(steady)
	m.Reset(m.nowMs)
	m.observe(running)
	m.want(t, conviction.Below, 0, 0)
	if second := m.until(steady); m.Status() != conviction.Proven || second <= first {
		t.Errorf("status %d after %d trials, and %d the first time", m.Status(), second, first)
	}
}

func TestACopyOrAnEncodingIsASnapshot(t *testing.T) {
	m := newMember(1)
	m.passkeyUse.Sole, m.passkeyUse.Owned = false, false
	for i := range 400 {
		before, encoded := m.Record, codec.Encode(m)
		var decoded conviction.Record
		if err := codec.Decode(encoded, &decoded); err != nil {
			t.Fatal(err)
		}
		trial := m.next([]client{tripler, tripler, tripler, tripler, tripler, honest}[m.random.IntN(6)])
		m.passkeyUse.OtherAtMs, m.passkey = int64(i/50), model.PasskeyTag(i/100)
		trials := []evidence.Trial{trial}[:min(1, m.random.IntN(20))]
		m.observe(trials...)
		decoded.Observe(model.InfoHash{1}, trials, m.passkeyUse, &m.policy, m.nowMs)
		if !bytes.Equal(codec.Encode(&before), encoded) || !bytes.Equal(codec.Encode(&decoded), codec.Encode(m)) {
			t.Fatalf("trial %d: the copy changed, or the decoded record went its own way", i)
		}
	}
}
