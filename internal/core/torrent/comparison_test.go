package torrent_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// This file runs the counter of feature level 3 beside today's. The campaign behind journal/counting-by-proof.md is
//
//	go test ./internal/core/torrent -run BothCounters -v -timeout 0 -compared 20000 -history-seed 880000000

var (
	compared      = flag.Int("compared", 120, "how many histories each row of the comparison of both counters has")
	comparedAlone = flag.Bool("compared-alone", false, "leave out the counter of level 3")
	comparedEach  = flag.Bool("compared-habits", false, "show a row for each habit")
)

// comparison sums what each counter has made of the same histories, level 3's first.
type comparison struct {
	histories, requests, followUps int
	want                           [2]float64
	high, low                      [2]int
	lost                           [2][2]float64
	excess                         [2]float64
}

// add plays one history, whose count should be want and may be most. It returns today's count.
func (c *comparison) add(t *testing.T, requests []request, keepsFirst bool, want, most totals) (got totals) {
	c.histories, c.requests = c.histories+1, c.requests+len(requests)
	c.want[0], c.want[1] = c.want[0]+float64(want.uploaded), c.want[1]+float64(want.downloaded)
	for i, level := range []model.Level{model.Level3, model.LevelMax} {
		if *comparedAlone && level == model.Level3 {
			continue
		}
		r := newRigAt(t, level, usualIntervalMs)
		r.keepsFirstTrackerID = keepsFirst
		if got = r.play(slices.Clone(requests), -1); got.exceeds(most) {
			c.high[i]++
		} else if want.exceeds(got) {
			c.low[i]++
		}
		c.lost[i][0] += float64(max(0, want.uploaded-got.uploaded))
		c.lost[i][1] += float64(max(0, want.downloaded-got.downloaded))
		c.excess[i] += float64(max(0, got.uploaded-most.uploaded))
		c.followUps += r.followUps
	}
	return got
}

func (c *comparison) merge(o *comparison) {
	c.histories, c.requests, c.followUps = c.histories+o.histories, c.requests+o.requests, c.followUps+o.followUps
	for i := range 2 {
		c.want[i], c.high[i], c.low[i], c.excess[i] = c.want[i]+o.want[i], c.high[i]+o.high[i], c.low[i]+o.low[i], c.excess[i]+o.excess[i]
		c.lost[i][0], c.lost[i][1] = c.lost[i][0]+o.lost[i][0], c.lost[i][1]+o.lost[i][1]
	}
}

func (c *comparison) percent(bytes float64, way int) float64 {
	return 100 * bytes / max(1, c.want[way])
}

func (c *comparison) String() string {
	text := fmt.Sprintf("%6d", c.histories)
	for i := range 2 {
		text += fmt.Sprintf(" | level %d: %d high by %.1f%%, %d low by %.2f/%.2f%%",
			[]model.Level{model.Level3, model.LevelMax}[i], c.high[i], c.percent(c.excess[i], 0), c.low[i], c.percent(c.lost[i][0], 0), c.percent(c.lost[i][1], 1))
	}
	return text + fmt.Sprintf(" | %.2f%% redirected", 100*float64(c.followUps)/float64(max(1, c.requests)))
}

// everyClient has the generated clients that send no seq.
func everyClient() []habits {
	return slices.DeleteFunc(slices.Concat(clients, furtherClients), func(h habits) bool { return h.numbers })
}

func stockClients() []habits {
	return slices.DeleteFunc(slices.Concat(everyClient(), recordedClients), func(h habits) bool { return h.prefix == "" || h.reportsDisk })
}

func allButTransmission() []habits {
	return slices.DeleteFunc(everyClient(), func(h habits) bool { return strings.HasPrefix(h.prefix, "-TR") })
}

// compare plays a history for each seed, and returns the sums of all and of the single machines that keep the interval.
// spoil may change each history. Unless it does, no total may be too high.
func compare(t *testing.T, histories int, group []habits, n network, spoil func(*generated)) (all, patient comparison) {
	each := make([]comparison, len(group))
	for seed := *historyFirst; seed < *historyFirst+uint64(histories); seed++ {
		i := seed % uint64(len(group))
		g := generate(group[i], n, seed, *historyLongest)
		if spoil != nil {
			spoil(&g)
		}
		var one comparison
		if got := one.add(t, g.arrived, group[i].echo == firstOnly, g.want, g.most); got.exceeds(g.most) && spoil == nil {
			t.Errorf("HIGH %s seed %d, %s: counted %v of %v", t.Name(), seed, group[i].name, got, g.most)
		}
		if each[i].merge(&one); g.periodMs == usualIntervalMs && !group[i].copiesID {
			patient.merge(&one)
		}
	}
	for i := range each {
		if all.merge(&each[i]); *comparedEach {
			t.Logf("ROW %s, %-36.36s %v", t.Name(), group[i].name, &each[i])
		}
	}
	t.Logf("ROW %s, all %v", t.Name(), &all)
	t.Logf("ROW %s, those that keep the interval %v", t.Name(), &patient)
	return all, patient
}

func TestBothCountersOnGeneratedHistories(t *testing.T) {
	for name, group := range map[string][]habits{
		"stock": echoingAs(latest, stockClients()...), "echoing": echoingAs(latest, everyClient()...),
		"deaf": allButTransmission(), "first id": echoingAs(firstOnly, allButTransmission()...),
	} {
		for _, n := range networks {
			t.Run(name+"/"+n.name, func(t *testing.T) {
				t.Parallel()
				compare(t, *compared, group, n, nil)
			})
		}
	}
}

func TestBothCountersAgainstTheTargetsForLostUpload(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	histories := max(*compared, 2000) // a smaller sample can miss them by chance
	for _, n := range networks {
		t.Run("stock/"+n.name, func(t *testing.T) {
			t.Parallel()
			if all, _ := compare(t, histories, echoingAs(latest, stockClients()...), n, nil); all.percent(all.lost[1][0], 0) > 2 {
				t.Errorf("stock clients lose over 2%%: %v", &all)
			}
		})
		if !n.orderly() {
			continue
		}
		t.Run("deaf/"+n.name, func(t *testing.T) {
			t.Parallel()
			if _, patient := compare(t, histories, allButTransmission(), n, nil); patient.percent(patient.lost[1][0], 0) > 1 {
				t.Errorf("deaf clients that keep the interval lose over 1%%: %v", &patient)
			}
		})
	}
}

var tierGroups = map[string][]tierHabits{
	"one URL":     {{tiers: 1}, {tiers: 1, verifiesWhenDone: true}, {tiers: 1, trouble: 20}},
	"two tiers":   {{tiers: 2}, {tiers: 2, fails: true}, {tiers: 2, slow: true}, {tiers: 2, trouble: 20}},
	"edits":       {{tiers: 1, adds: true}, {tiers: 1, edits: true}, {tiers: 1, newPasskey: true}, {tiers: 1, editsBack: true}, {tiers: 1, togglesSecond: true}, {tiers: 1, rearranges: true}, addsInTrouble},
	"backup URL":  {{tiers: 1, backups: 1, failsOver: true}, {tiers: 1, backups: 1, failsOver: true, oneName: true}, {tiers: 1, backups: 1, trouble: 20}},
	"added again": {{tiers: 1, readds: true}, {tiers: 2, readds: true}, {tiers: 1, backups: 1, trouble: 20, readds: true}},
	"everything":  {{tiers: 2, backups: 1, rearranges: true, slow: true}, {tiers: 2, backups: 1, rearranges: true, slow: true, trouble: 20, readds: true}},
	"one name":    {{tiers: 1, adds: true, oneName: true}, {tiers: 2, readds: true, oneName: true}, {tiers: 2, trouble: 20, oneName: true}},
}

func TestBothCountersOnTiers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, group := range tierGroups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all comparison
			each := make([]comparison, len(group))
			for seed := *historyFirst; seed < *historyFirst+uint64(*compared); seed++ {
				i := seed / 2 % uint64(len(group))
				h := group[i]
				h.prefix, h.echoes = []string{third, fourth}[seed%2], true
				sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
				want := told(sent)
				if got := each[i].add(t, sent, false, want, want); got.exceeds(want) {
					t.Errorf("HIGH %s seed %d, habit %d: counted %v of %v", t.Name(), seed, i, got, want)
				}
			}
			for i := range each {
				if all.merge(&each[i]); *comparedEach {
					t.Logf("ROW %s %d %v", t.Name(), i, &each[i])
				}
			}
			t.Logf("ROW %s, all %v", t.Name(), &all)
		})
	}
}

// Two machines that run copies of one session break the axiom that an identity has one counter.
func TestBothCountersOnTwoMachinesAtOneEndpoint(t *testing.T) {
	for name, h := range map[string]habits{
		"libtorrent": {prefix: libtorrent, idKept: true, keyKept: true, copies: 1, copiesID: true, echo: latest},
		"deaf":       {idKept: true, keyKept: true, copies: 1, copiesID: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all, _ := compare(t, *compared, []habits{h}, networks[0], func(g *generated) {
				for i := range g.arrived {
					g.arrived[i].Addr = addrOf(1)
				}
			})
			const releasedPercent = 13 // in 20,000 histories
			if all.percent(all.excess[1], 0) > releasedPercent {
				t.Errorf("more is counted twice than in the release: %v", &all)
			}
		})
	}
}

// A scanner replays requests from its own address, at any later time, and follows redirects.
func TestBothCountersBesideAScanner(t *testing.T) {
	for name, group := range map[string][]habits{"echoing": echoingAs(latest, slices.Concat(everyClient(), recordedClients)...), "deaf": everyClient()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group = slices.DeleteFunc(group, func(h habits) bool { return h.copiesID })
			all, _ := compare(t, *compared, group, networks[1], func(g *generated) {
				for i := range g.arrived {
					if q := &g.arrived[i]; q.again {
						q.Addr, q.scanned = addrOf(7), true
					}
				}
			})
			if all.high[1] > 0 {
				t.Errorf("the scanner has added bytes: %v", &all)
			}
		})
	}
}

// On a real site 19 of 20 clients are stock ones that echo, all keep the interval, and few requests meet a fault.
func TestBothCountersOnARealisticMix(t *testing.T) {
	t.Parallel()
	stock, others := echoingAs(latest, stockClients()...), slices.DeleteFunc(allButTransmission(), func(h habits) bool { return h.copiesID })
	var all comparison
	for seed := *historyFirst; all.histories < *compared; seed++ {
		h := stock[seed/20%uint64(len(stock))]
		if seed%20 == 0 {
			h = others[seed/20%uint64(len(others))]
		}
		g := generate(h, network{copied: 1, replayed: 1, delayed: 1, lost: 1}, seed, *historyLongest)
		if g.periodMs != usualIntervalMs {
			continue
		}
		if got := all.add(t, g.arrived, false, g.want, g.most); got.exceeds(g.most) {
			t.Errorf("HIGH seed %d, %s: counted %v of %v", seed, h.name, got, g.most)
		}
	}
	t.Logf("ROW %s %v", t.Name(), &all)
}
