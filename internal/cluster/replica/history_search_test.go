package replica

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

var modelWalks = flag.Int("model-walks", 3000, "how many random histories the model of replication goes through")

// searchHistories tries every order of steps within a budget, and returns the number of states.
func searchHistories(budget historyBudget, flaw flaw) (m *historyModel, states int) {
	m, first := newHistoryModel(budget, flaw)
	seed, seen := maphash.MakeSeed(), map[uint64]bool{}
	var open []historyState
	m.next = func(s historyState) {
		if key := maphash.Comparable(seed, s); !seen[key] {
			seen[key] = true
			open = append(open, s)
			m.check(&s)
		}
	}
	for m.next(first); len(open) > 0 && m.broken == ""; {
		s := open[0]
		open = open[1:]
		m.step(&s)
	}
	return m, len(seen)
}

// walkHistories takes random steps within a budget that is too large to search. A step that spends some of it is
// taken less often, so that the group gets somewhere between two faults.
func walkHistories(walks int, replacing bool, flaw flaw) *historyModel {
	const steps = 150
	m, first := newHistoryModel(historyBudget{elections: 6, plain: 3, suspensions: 2, swaps: 1, reboots: 5, waivers: 2, replacing: replacing}, flaw)
	for walk := 0; walk < walks && m.broken == ""; walk++ {
		random, s := rand.New(rand.NewPCG(uint64(walk), 0)), first
		var chosen historyState
		var total float64
		m.next = func(next historyState) {
			weight := 1.0
			switch {
			case next == s:
				return
			case next.left.reboots < s.left.reboots:
				weight = 0.02
			case next.left != s.left:
				weight = 0.2
			}
			m.check(&next)
			if total += weight; random.Float64()*total < weight {
				chosen = next
			}
		}
		for step := 0; step < steps && m.broken == ""; step++ {
			chosen, total = s, 0
			m.step(&s)
			s = chosen
		}
	}
	return m
}

var historyBudgets = []historyBudget{
	{plain: 1, suspensions: 1, reboots: 1, waivers: 1},
	{elections: 1, suspensions: 1, reboots: 1},
	{suspensions: 1, reboots: 2},
	{suspensions: 2, reboots: 1},
	{suspensions: 2, reboots: 1, waivers: 1},
	{replacing: true, reboots: 1},
	{replacing: true, plain: 1, reboots: 1},
	{replacing: true, reboots: 1, waivers: 2},
}

func TestNoOrderOfChangesAndRebootsLosesAnEntry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, budget := range historyBudgets {
		t.Run(fmt.Sprintf("%+v", budget), func(t *testing.T) {
			t.Parallel()
			m, states := searchHistories(budget, noFlaw)
			if m.broken != "" || m.byPartner == 0 || m.byOthers == 0 {
				t.Errorf("with %d clearances by a partner and %d by others: %s", m.byPartner, m.byOthers, m.broken)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestNoLongHistoryLosesAnEntry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, replacing := range []bool{false, true} {
		if m := walkHistories(*modelWalks, replacing, noFlaw); m.broken != "" || m.byPartner == 0 || m.byOthers == 0 {
			t.Errorf("with %d clearances by a partner and %d by others: %s", m.byPartner, m.byOthers, m.broken)
		}
	}
}

func TestASuspensionNeedsEachPartOfItsRule(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for flaw, budget := range map[flaw]historyBudget{
		lateShunning:   {plain: 1, suspensions: 1, reboots: 1},
		earlyWelcome:   {suspensions: 1, reboots: 1},
		blindAnswer:    {plain: 1, suspensions: 1, reboots: 1},
		needlessWaiver: {plain: 1, suspensions: 1, reboots: 1, waivers: 1},
		secretWaiver:   {elections: 1, suspensions: 1, reboots: 1, waivers: 1},
		fedVoter:       {elections: 1, plain: 1, suspensions: 1, reboots: 1},
		swapWelcome:    {replacing: true, plain: 1, reboots: 1},
		unfencedSwap:   {replacing: true, plain: 1, reboots: 1},
	} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			m, states := searchHistories(budget, flaw)
			if m.broken == "" {
				t.Error("the model finds no fault")
			}
			t.Logf("%s, within %d states", m.broken, states)
		})
	}
}
