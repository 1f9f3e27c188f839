package pipeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const (
	tradeWindowMs, tradeStepMs = 600_000, 20_000
	tradeWindows, seeders      = 4, 12
)

// fault holds the first torrent shard up for so long, from just before the first window is due.
type fault struct {
	lastsMs int64
	stage   faultStage
}

type faultStage string

const (
	notDelivering faultStage = "not delivering"
	notFinalizing faultStage = "not finalizing"
	// down takes no announce either, and puts the shard's windows off.
	down faultStage = "down"
)

// trade has each seeder send in four windows on some torrents, each with its own multiplier. One leecher in
// twelve crashes before it has reported everything. It returns the seeders' histories.
func trade(t *testing.T, policy model.Policy, seed uint64, f fault) (histories [][]ledger.StoredStep) {
	s, random, late := newSite(t, policy), rand.New(rand.NewPCG(seed, 55)), layout.TorrentGroups()[0]
	dueMs := s.nowMs + tradeWindowMs + policy.DueAfterMs()
	fails := model.Period{FromMs: dueMs - 2*tradeStepMs, ToMs: dueMs - 2*tradeStepMs + f.lastsMs}
	leecher := model.MemberID(seeders)
	for endMs := dueMs + 16*tradeWindowMs; s.nowMs < endMs; s.nowMs += tradeStepMs {
		failing := s.nowMs > fails.FromMs && s.nowMs <= fails.ToMs
		if s.down = 0; failing && f.stage == down {
			s.down = late
		}
		for _, shard := range layout.TorrentGroups() {
			if shard != s.down {
				_, err := torrent.Tick.Call(s, shard, &torrent.TickRequest{Served: f.stage != down || shard != late || s.nowMs != fails.ToMs+tradeStepMs})
				s.must(err)
			}
		}
		if window := (s.nowMs - model.DayMs) / tradeWindowMs; s.nowMs%tradeWindowMs == tradeStepMs && window < tradeWindows {
			for i := range 3 * seeders {
				hash, size := model.InfoHash{byte(i), byte(window), byte(seed)}, (1+random.Int64N(1000))<<20
				if leecher++; window < 2 || layout.TorrentGroup(hash) != late { // so that an outage refuses none
					s.transfer(hash, model.MemberID(1+i%seeders), leecher, size, size*min(100, 40+60*random.Int64N(12))/100)
				}
			}
		}
		for _, shard := range layout.TorrentGroups() {
			if shard != late || !failing || f.stage == notDelivering {
				s.must((&Finalizer{Caller: s, Layout: layout, Shard: shard}).Run())
			}
			if shard != late || !failing {
				s.must((&Courier{Caller: s, Shard: shard, Enqueues: true}).Drain())
			}
		}
		s.sequence()
	}
	for member := range model.MemberID(seeders) {
		page, err := ledger.History.Call(s, layout.MemberGroups()[0], &ledger.HistoryRequest{Member: 1 + member})
		s.must(err)
		histories = append(histories, page.Steps)
	}
	return histories
}

func (s *site) transfer(hash model.InfoHash, from, to model.MemberID, size, reported int64) {
	for _, a := range []model.Announce{
		{Member: from, Event: model.EventStarted}, {Member: to, Event: model.EventStarted, Left: size},
		{Member: from, Event: model.EventStopped, Uploaded: size}, {Member: to, Downloaded: reported, Left: size - reported},
	} {
		a.InfoHash, a.Terms = hash, model.Terms{Size: size, UpPercent: model.Percent(100 * (1 + hash[0]%5)), DownPercent: 100}
		_, err := s.Propose(layout.TorrentGroup(hash), torrent.AppendAnnounce(nil, &a))
		s.must(err)
	}
}

func awardOf(history []ledger.StoredStep) (sum int64) {
	for i := range history {
		sum += history[i].Outcome.Credit.Awarded + history[i].Outcome.Later.Awarded
	}
	return sum
}

// sameSteps compares all that goes into the judge and comes out, in order, but for when.
func sameSteps(a, b []ledger.StoredStep) bool {
	text := func(s *ledger.StoredStep) string { return fmt.Sprintf("%x %v", codec.Encode(&s.Finding), s.Outcome) }
	return slices.EqualFunc(a, b, func(x, y ledger.StoredStep) bool { return text(&x) == text(&y) })
}

// differences counts the members whose award and whose history a fault changes.
func differences(t *testing.T, policy model.Policy, seeds uint64, f fault) (awards, histories int) {
	for seed := range seeds {
		timely, faulty := trade(t, policy, seed, fault{}), trade(t, policy, seed, f)
		for i := range timely {
			if off := awardOf(timely[i]) - awardOf(faulty[i]); max(off, -off) > 1<<20 {
				awards++
			}
			if !sameSteps(timely[i], faulty[i]) {
				histories++
			}
		}
	}
	return awards, histories
}

func TestAShardThatIsLateForLessThanAWindowChangesNoHistory(t *testing.T) {
	const longestMs = tradeWindowMs - 3*tradeStepMs
	for _, f := range []fault{{2 * tradeStepMs, down}, {longestMs, down}, {longestMs, notFinalizing}, {longestMs, notDelivering}} {
		if _, changed := differences(t, model.DefaultPolicy(tradeWindowMs, tradeWindowMs), 3, f); changed > 0 {
			t.Errorf("%+v changes the histories of %d members", f, changed)
		}
		if _, changed := differences(t, model.FifthLevelPolicy(tradeWindowMs, tradeWindowMs), 1, f); changed == 0 {
			t.Errorf("%+v changes nothing at feature level 5 either", f)
		}
	}
}

// The others go on sealing, with priors that lack the findings which wait.
func TestKnownBugAShardThatIsDownForLongerThanAWindowMovesPriors(t *testing.T) {
	changed, _ := differences(t, model.DefaultPolicy(tradeWindowMs, tradeWindowMs), 10, fault{5 * tradeWindowMs, down})
	knownbug.Expect(t, changed, knownbug.Bound[int]{Right: 0, Worst: 8}, "the awards of %d of %d newcomers change by over a MiB", changed, 10*seeders)
}

// A claim that the allowance would pay waits for the shard until a horizon has passed. Any other waits less than a window.
func TestOneShardDelaysTheOthersVerdictsOnlyForAWhile(t *testing.T) {
	late, others := layout.TorrentGroups()[0], layout.TorrentGroups()[1:]
	fifth, short, long := model.FifthLevelPolicy(60_000, 60_000), model.DefaultPolicy(20_000, 20_000), model.DefaultPolicy(tradeWindowMs, tradeWindowMs)
	for _, c := range []struct {
		policy          model.Policy
		reportedPercent int64
		down            fsm.Group
		waitMs          int64
	}{
		{fifth, 82, late, silentShardWaitMs}, {fifth, 82, 0, SlowShardWaitMs},
		{short, 100, late, silentShardWaitMs}, {short, 100, 0, SlowShardWaitMs},
		{long, 100, late, tradeWindowMs - SlowShardWaitMs}, {long, 100, 0, tradeWindowMs - SlowShardWaitMs},
		{long, 82, late, long.HorizonMs()}, {long, 82, 0, long.HorizonMs()},
	} {
		s := withDueWindowsUnder(t, c.policy, c.reportedPercent)
		s.down = c.down
		s.finish(others...)
		expect := func(when string, want int) {
			if got := s.sequence().Last.Verdicts(); int(got) != want {
				t.Errorf("%s the wait of %d ms there are %d verdicts, not %d", when, c.waitMs, got, want)
			}
		}
		s.nowMs += c.waitMs - 1
		expect("during", 0)
		s.nowMs++
		expect("at the end of", len(others))
		s.down = 0
		if s.finish(late); c.waitMs == long.HorizonMs() {
			s.finish(others...) // which have further windows due by now
		}
		expect("after", layout.TorrentShards)
	}
}
