package evaluate_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

var (
	ghostSeed      = flag.Uint64("ghosts.seed", 0, "measure a week of 1,000 members with this seed")
	ghostScenarios = flag.String("ghosts.scenarios", "ghost-leechers+canaries", "the scenarios for that, with commas between them")
)

// haunting is how a community with ghost leechers ends.
type haunting struct {
	hidden, charged, open        int64 // the ghosts' bytes
	sent, credited               int64 // the honest members'
	fake, fakePaid               int64
	honestCharged                int64
	overcharged, listed, suspect int // honest members
}

func (h haunting) found() float64 { return float64(h.charged+h.open) / float64(max(1, h.hidden)) }
func (h haunting) paid() float64  { return float64(h.credited) / float64(h.sent) }

func (h haunting) String() string {
	return fmt.Sprintf("hidden charged %.1f%%, or in a case %.1f%%; honest credited %.2f%%, suspect %d, in a case %d, charged %d MB, overcharged %d; fake paid %.2f%%",
		100*float64(h.charged)/float64(max(1, h.hidden)), 100*h.found(), 100*h.paid(), h.suspect, h.listed, h.honestCharged/1e6, h.overcharged,
		100*float64(h.fakePaid)/float64(max(1, h.fake)))
}

func hiddenDownloads(t *testing.T, engine *backtest.Engine) (all []canary.Case) {
	t.Helper()
	for _, group := range backtest.Layout.TorrentGroups() {
		cases, err := torrent.HiddenDownloads.Call(engine.Caller(), group, new(model.MemberID))
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, cases...)
	}
	return all
}

// chargeAsStaff plays staff who cannot see the truth. They charge every member that reported nothing of a download
// which canaries saw arrive. So they do not look for web seeds.
func chargeAsStaff(t *testing.T, engine *backtest.Engine) {
	t.Helper()
	cases, counts := hiddenDownloads(t, engine), map[model.MemberID]int{}
	for _, k := range cases {
		if k.Reported == 0 && k.Seen > 0 && k.Pattern != canary.Appeared {
			counts[k.Member]++
		}
	}
	for _, k := range cases {
		if counts[k.Member] == 0 || k.Open == 0 {
			continue
		}
		order := torrent.HiddenDecision{Member: k.Member, Torrents: []model.InfoHash{k.InfoHash}, Charge: true}
		if _, err := torrent.DecideHiddenDownloads.Call(engine.Caller(), backtest.Layout.TorrentGroup(k.InfoHash), &order); err != nil {
			t.Fatal(err)
		}
	}
}

// haunt plays a scenario. Its staff, if any, work once a day, and again after the end.
func haunt(t *testing.T, name string, members, days int, seed uint64, staff bool) haunting {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	scenario, err := simulate.Find(name)
	check(err)
	scenario.Members, scenario.DurationMs = members, int64(days)*model.DayMs
	engine, err := backtest.New(backtest.Options{WindowMs: scenario.IntervalMs, IntervalMs: scenario.IntervalMs})
	check(err)
	today := 0
	outcome, err := simulate.Run(t.Context(), simulate.Config{Scenario: scenario, Seed: seed, Auditor: engine, Progress: func(done float64) {
		if day := int(done * float64(days)); staff && day > today {
			today = day
			chargeAsStaff(t, engine)
		}
	}})
	check(err)
	for range 3 {
		if check(engine.Advance(engine.NowMs() + 8*scenario.IntervalMs)); staff {
			chargeAsStaff(t, engine)
		}
	}
	cases := hiddenDownloads(t, engine)
	results, err := engine.Finish()
	check(err)
	return sumHaunting(outcome, results, cases)
}

func sumHaunting(outcome *simulate.Outcome, results []backtest.Result, cases []canary.Case) (h haunting) {
	charged, open := map[model.MemberID]int64{}, map[model.MemberID]int64{}
	for _, k := range cases {
		charged[k.Member] += k.Charged
		open[k.Member] += k.Open
	}
	for i, m := range outcome.Members {
		r, id := results[i], m.Member
		switch hidden := outcome.Received[i] - (r.Downloaded - charged[id]); {
		case strings.HasPrefix(m.Case, "ghost-"):
			h.hidden, h.charged, h.open = h.hidden+hidden, h.charged+charged[id], h.open+open[id]
		case m.Role != truth.Honest:
			h.fake, h.fakePaid = h.fake+m.ClaimedUploaded-m.TrueUploaded, h.fakePaid+max(0, r.Credited-m.TrueUploaded)
		default:
			h.sent, h.credited, h.honestCharged = h.sent+m.TrueUploaded, h.credited+min(r.Credited, m.TrueUploaded), h.honestCharged+charged[id]
			if charged[id] > max(0, hidden) {
				h.overcharged++
			}
			if open[id] > 0 {
				h.listed++
			}
			if r.Standing != judge.Good {
				h.suspect++
			}
		}
	}
	return h
}

// These are the targets. In so small a community, one large download that calls no canary misses them on some other seeds.
func TestGhostLeechersAreCharged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	h := haunt(t, "ghost-leechers+canaries", 300, 3, 1, true)
	if t.Log(h); float64(h.charged) < 0.9*float64(h.hidden) || h.overcharged > 0 {
		t.Error("want 90% of hidden bytes charged, and nobody overcharged")
	}
}

// A download that no canary saw is never charged, so only the allowance pays its seeders.
func TestGhostsSeedersArePaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	h := haunt(t, "ghost-leechers+canaries", 300, 3, 1, true)
	if t.Log(h); h.paid() < 0.998 {
		t.Error("want 99.8% of honest bytes credited")
	}
}

func TestOtherSourcesBesideInflatersAreNotChargedUnasked(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	h := haunt(t, "other-sources+crashes+addresses+ring-everywhere+fakers+canaries", 200, 2, 1, false)
	if t.Log(h); h.honestCharged > 0 || h.listed == 0 {
		t.Error("want some honest members beside a gap, and none charged")
	}
}

func TestMeasureGhostLeechers(t *testing.T) {
	if *ghostSeed == 0 {
		t.Skip("needs -ghosts.seed")
	}
	for name := range strings.SplitSeq(*ghostScenarios, ",") {
		for _, staff := range []bool{false, true}[:1+strings.Count(name, "canaries")] {
			t.Run(fmt.Sprint(name, ",staff=", staff), func(t *testing.T) {
				t.Parallel()
				h := haunt(t, name, 1000, 7, *ghostSeed, staff)
				if t.Log(t.Name(), h); !staff && h.overcharged > 0 {
					t.Error("an honest member was charged more than it received")
				}
			})
		}
	}
}
