package conviction_test

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const liars = 2 // hosts 1 and 2

// game plays trials against a record in any order. It keeps the slots of the proof apart from the
// record's: each gets its owner and its coin when its first trial is numbered.
type game struct {
	*member
	heads  float64
	slots  []coin
	swarms [8]swarm
	// closed holds the results that the record has not been given.
	closed []result
}

type coin struct{ honest, heads bool }

type swarm struct {
	armed bool
	slot  int // from 1, while it is being tried or is vacant
	open  *evidence.Trial
}

type result struct {
	evidence.Trial
	swarm int
	won   bool
}

func (g *game) assign(s *swarm) {
	s.open = new(g.next(steady))
	s.open.Host = model.HostID(1 + g.random.IntN(int(g.hosts)))
	if s.armed && s.slot == 0 {
		g.slots = append(g.slots, coin{honest: s.open.Host > liars, heads: g.random.Float64() < g.heads})
		s.slot = len(g.slots)
	}
}

// end has the liars win whenever they finish a trial. The enemy stops a trial most often when it has seen a later one win.
func (g *game) end(i int) {
	s := &g.swarms[i]
	r := result{Trial: *s.open, swarm: i}
	s.open = nil
	overtaken := slices.ContainsFunc(g.closed, func(later result) bool { return later.won && later.Number > r.Number })
	switch draw := g.random.Float64(); {
	case r.Host > liars && (draw < 0.2 || overtaken && draw < 0.8):
		r.End = evidence.TrialDiscarded
	case draw > 0.98:
		r.End, s.slot = evidence.TrialMissing, 0
	case draw > 0.96:
		r.Claimed, s.armed, s.slot = r.TakeBytes, false, 0
	default:
		r.won = r.Host <= liars || s.slot > 0 && g.slots[s.slot-1].heads
		r.Spoiled, s.armed, s.slot = !r.won, true, 0
	}
	g.closed = append(g.closed, r)
}

func (g *game) takeResult() result {
	i := g.random.IntN(len(g.closed))
	r := g.closed[i]
	g.closed = slices.Delete(g.closed, i, i+1)
	return r
}

func (g *game) step() {
	g.nowMs = model.DayMs // so no result is ever given up
	switch i := g.random.IntN(len(g.swarms)); {
	case len(g.closed) > 0 && g.random.IntN(3) == 0:
		r := g.takeResult()
		g.observeIn(model.InfoHash{byte(r.swarm)}, r.Trial)
	case g.swarms[i].open == nil:
		g.assign(&g.swarms[i])
	default:
		g.end(i)
	}
}

// logBound is the highest that the proof's martingales have been, each over its s(s+1).
func (g *game) logBound() (best float64) {
	run := math.Inf(-1)
	for i, c := range g.slots {
		run = max(run, -math.Log(float64((i+1)*(i+2))))
		if c.honest && c.heads {
			run += math.Log(4)
		} else if c.honest {
			run -= math.Log(4)
		}
		best = max(best, run)
	}
	return best
}

// The proof's fifth step holds for any coins, so these come up often enough for high e-values.
func TestTheEValueNeverPassesTheMartingaleOfTheProof(t *testing.T) {
	const games = 400
	high := 0
	for seed := range uint64(games) {
		g := &game{member: newMember(seed), heads: 0.4 + 0.1*float64(seed%6)}
		g.hosts, g.policy.Members = 3+seed%40, 1<<60
		for range 300 {
			if g.step(); g.LogEValue() > g.logBound()+0.01 {
				t.Fatalf("seed %d: the log e-value is %v, and its bound %v", seed, g.LogEValue(), g.logBound())
			}
		}
		if g.LogEValue() > math.Log(100) {
			high++
		}
	}
	if high < games/10 {
		t.Errorf("only %d games end with a high e-value", high)
	}
}

// Each of these comes when the enemy has seen the results that the record has not.
func (g *game) upset() {
	switch g.random.IntN(4) {
	case 0:
		g.Reset(1)
	case 1:
		host := model.HostID(1 + g.random.IntN(int(g.hosts)))
		g.policy.RevokedHosts = append(g.policy.RevokedHosts, host)
		g.Void(host, &g.policy)
	case 2:
		g.closed[0].Stale = true
	default:
		g.takeResult() // which is lost
		g.nowMs += 2 * model.DayMs
		for len(g.closed) > 0 {
			r := g.takeResult()
			g.observeIn(model.InfoHash{byte(r.swarm)}, r.Trial)
		}
	}
}

func TestPardonsRevocationsAndLostResultsKeepTheRiskWithinAlpha(t *testing.T) {
	const victims = 1000
	reached := 0
	for seed := range uint64(victims) {
		g := &game{member: newMember(seed), heads: 0.2}
		g.hosts, g.policy.Members = 5+seed%20, 1
		for step := 0; step < 300 && g.Status() == conviction.Below; step++ {
			g.step()
			if len(g.closed) > 0 && !g.closed[0].won && g.random.IntN(60) == 0 {
				g.upset()
			}
		}
		if g.Status() != conviction.Below {
			reached++
		}
	}
	t.Logf("%d of %d victims reach the bar", reached, victims)
	if 100*reached > victims {
		t.Error("that is more than α")
	}
}

// call has the dial of an open trial fail. A neighbour takes the request and wins, and the trial's slot stays vacant.
func (g *game) call(i int) {
	if s := &g.swarms[i]; s.open != nil {
		s.open.Dialled = false
		g.closed, s.open = append(g.closed, result{Trial: *s.open, swarm: i}), nil
	}
}

// A risk within α shows little, since it is far from the bound. This holds each game to its own martingale.
func TestNoUpsetAndNoNeighbourTakesTheEValuePastTheMartingale(t *testing.T) {
	const games = 400
	high := 0
	for seed := range uint64(games) {
		g := &game{member: newMember(seed), heads: 0.4 + 0.1*float64(seed%6)}
		g.hosts, g.policy.Members = 3+seed%40, 1<<60
		highest := 0.0
		for range 400 {
			g.step()
			if g.random.IntN(10) == 0 {
				g.call(g.random.IntN(len(g.swarms)))
			}
			if len(g.closed) > 0 && !g.closed[0].won && g.random.IntN(60) == 0 {
				g.upset()
			}
			if highest = max(highest, g.LogEValue()); g.LogEValue() > g.logBound()+0.01 {
				t.Fatalf("seed %d: the log e-value is %v, and its bound %v", seed, g.LogEValue(), g.logBound())
			}
		}
		if highest > math.Log(100) {
			high++
		}
	}
	if high < games/10 {
		t.Errorf("only %d games reach a high e-value", high)
	}
}
