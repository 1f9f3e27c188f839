package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// modelClaim is one verdict's bytes, on a torrent of their own, so that the ledger's totals by torrent show what became of them.
type modelClaim struct {
	hash                         model.InfoHash
	windowMs, multiplier         int64
	bytes, backed, excused, lost int64
	// settled is set once a pardon has shown it, or the observing stage has paid it.
	settled bool
	// advanceable is set if it has had an excuse, so that the allowance may have paid it.
	advanceable bool
}

// creditModel is the slow, obvious account of one member's claims.
type creditModel struct {
	*fixture
	random *rand.Rand
	claims []*modelClaim
}

func (m *creditModel) claim() {
	c := &modelClaim{hash: model.InfoHash{2, byte(len(m.claims))}, windowMs: m.NowMs, multiplier: 1 + m.random.Int64N(3), bytes: (1 + m.random.Int64N(100)) * mebibyte}
	switch m.random.IntN(3) {
	case 0:
		c.backed = c.bytes
	case 1:
		c.excused, c.advanceable = c.bytes, true
	}
	c.settled, m.claims = m.policy.Enforcement == model.EnforceObserve, append(m.claims, c)
	f := m.finding(1, c.bytes, c.backed)
	f.InfoHash, f.Weighted, f.Excused = c.hash, c.multiplier*c.bytes, c.excused
	m.deliverFinding(f)
}

// back reports a late download for some or all of a claim's unbacked bytes.
func (m *creditModel) back(c *modelClaim) {
	bytes := (c.bytes - c.backed) >> m.random.IntN(2)
	f := m.finding(1, 0, 0)
	f.InfoHash, f.Released, f.ReleasedWeighted, f.Excused = c.hash, bytes, c.multiplier*bytes, -min(bytes, c.excused)
	f.Releases = []evidence.Release{{AgeMs: m.NowMs - c.windowMs, Bytes: bytes, Weighted: f.ReleasedWeighted}}
	c.backed, c.excused = c.backed+bytes, c.excused+f.Excused
	m.deliverFinding(f)
}

// pardonTwice has some verdicts come between the look and the pardon, whose request is then repeated.
func (m *creditModel) pardonTwice() {
	seen := SeenOf(new(call(m.fixture, GetMember, 1)))
	for _, c := range m.claims {
		c.settled = true
	}
	for range m.random.IntN(3) {
		m.claim()
	}
	for _, c := range m.claims {
		c.excused = 0
	}
	m.NowMs += windowMs
	for range 2 {
		call(m.fixture, DecideOnce, FencedDecision{fsm.Ticket(0).Next(m.NowMs), Decision{Member: 1, Kind: StepPardon, Actor: "ada"}, &seen})
	}
}

func (m *creditModel) expire() {
	sums := m.byTorrent()
	for _, c := range m.claims {
		c.lost += sums[c.hash].JudgedHeld
	}
	m.expireAll()
}

// convictAndRevoke stops credit for a while. Nothing that is backed meanwhile may be lost.
func (m *creditModel) convictAndRevoke() {
	m.convict(1)
	for range 6 {
		m.claim()
		m.back(m.claims[m.random.IntN(len(m.claims))])
	}
	m.revise(func(p *model.Policy) { p.RevokedHosts = []model.HostID{1} })
	m.tend()
	m.check()
	for _, c := range m.claims {
		c.lost = max(c.lost, c.bytes-c.backed)
	}
}

func (m *creditModel) check() {
	m.Helper()
	sums := m.byTorrent()
	for _, c := range m.claims {
		least, most := c.backed, c.backed
		if c.advanceable {
			most = c.bytes
		}
		if c.lost > 0 {
			least = 0
		}
		if c.settled {
			least, most = c.bytes, c.bytes
		}
		if got := sums[c.hash]; got.Awarded < c.multiplier*least || got.Awarded > c.multiplier*most {
			m.Fatalf("after %d claims, %+v has %+v", len(m.claims), *c, got.Amounts)
		}
	}
}

func TestEachClaimIsPaidWhatBacksItAtItsOwnPrice(t *testing.T) {
	for seed := range uint64(24) {
		m := creditModel{fixture: startWithTransfers(t), random: rand.New(rand.NewPCG(seed, 5))}
		m.claim()
		for step := range 80 {
			switch draw := m.random.IntN(20); {
			case step == 40 && seed%4 == 1:
				m.convictAndRevoke()
			case draw == 0 && seed%4 == 2:
				m.expire()
			case draw == 0 && seed%4 == 3:
				m.revise(func(p *model.Policy) { p.Enforcement = model.EnforceObserve })
				m.claim()
				m.revise(func(p *model.Policy) { p.Enforcement = model.EnforceConvict })
			case draw == 1 && seed >= 4:
				m.pardonTwice()
			case draw < 10:
				m.claim()
			default:
				m.back(m.claims[m.random.IntN(len(m.claims))])
			}
			m.check()
		}
		m.wantReplay()
	}
}

func TestReplayFindsAWrongPriceThatTheHistoryAgreesWith(t *testing.T) {
	f := startWithTransfers(t)
	f.holdOn(1, 100*mebibyte, 1)
	f.excuseOn(3, 10*mebibyte, 3)
	f.deliverFinding(f.finding(1, 500*mebibyte, 500*mebibyte))
	page := call(f, History, HistoryRequest{Member: 1})
	last, trusting := &page.Steps[len(page.Steps)-1], Replayer{Midway: true}
	if last.Price == nil || len(new(Replayer).Check(&page)) > 0 {
		t.Fatalf("the advance has the price %v, or does not replay", last.Price)
	}
	last.Price.Paid, last.Price.Held, last.Outcome.Later.Awarded = last.Price.Paid+1, last.Price.Held-1, last.Outcome.Later.Awarded+1
	trusting.Check(&page)
	last.Digest = digestOf(trusting.scratch, &f.policy)
	if len((&Replayer{Midway: true}).Check(&page)) > 0 || len(new(Replayer).Check(&page)) != 1 {
		t.Error("want a history that agrees with itself, and one difference from the recomputed price")
	}
}

func TestHoldsAndAdvancesOfLevel4ArePaidInFullAtLevel5(t *testing.T) {
	for seed := range uint64(6) {
		policy := model.FourthLevelPolicy(windowMs, windowMs)
		policy.TransferFeed = true
		b := claims{fixture: startWith(t, policy), random: rand.New(rand.NewPCG(seed, 6))}
		for n := range 200 {
			if b.step([]int{4, 250}[seed%2]); n == 100 {
				b.revise(func(p *model.Policy) { p.Level = model.Level5 })
			}
		}
		b.pardon()
		for pair, totals := range b.listPairs(1) {
			if torrent := pair.InfoHash[0]; totals.Awarded != int64(torrent%4)*b.claimed[torrent] || totals.JudgedHeld != 0 {
				t.Fatalf("seed %d: torrent %d has %+v", seed, torrent, totals)
			}
		}
		b.wantReplay()
	}
}

func TestARepricingIsGivenOnlyItsOwnWindowsOfAShortList(t *testing.T) {
	f := start(t)
	period := model.Period{FromMs: f.NowMs, ToMs: f.NowMs}
	f.claim(1, mebibyte, 0)
	f.claim(1, 2*mebibyte, 0)
	if withheld := call(f, ListActive, ActiveRequest{Period: period})[0].Withheld; len(withheld) != 1 || withheld[0].Bytes != mebibyte {
		t.Errorf("got %+v", withheld)
	}
}
