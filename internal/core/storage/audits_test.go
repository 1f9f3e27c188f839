package storage_test

import (
	"flag"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var (
	seed    = flag.Uint64("seed", 1, "the seed of TestVerifiedTimeFollowsWhatIsHeld")
	members = flag.Int("members", 8, "its members with each habit")
)

func TestVerifiedTimeFollowsWhatIsHeld(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const days = 30
	for name, test := range map[string]struct {
		habit
		least, most float64
	}{
		"idle":                         {habit{}, 0.999, 1},
		"behind a firewall":            {habit{silent: 0.4}, 0.97, 1},
		"always saturated":             {habit{silent: 0.3}, 0.98, 1},
		"saturated, and needs 9 tries": {habit{silent: 0.1, extraTries: 8}, 0.95, 1},
		"never finishes a piece":       {habit{extraTries: 1000}, 0, 0},
		"deaf half of each day":        {habit{deafHours: 12}, 0.85, 1},
		"off two thirds of each day":   {habit{offHours: 16}, 0.99, 1},
		"keeps a torrent for a month":  {habit{keepsDays: 30}, 0.97, 1},
		"keeps a torrent for 3 days":   {habit{keepsDays: 3}, 0.93, 1},
		"holds nothing":                {habit{lacks: 1}, 0, 0},
		"sends junk":                   {habit{lacks: 1, sendsJunk: true}, 0, 0},
		"holds half of its torrents":   {habit{lacks: 0.5}, 0.4, 0.7},
		"holds half of each torrent":   {habit{lacksPieces: 0.5}, 0.4, 0.7},
		"fakes only after each pass":   {habit{lacks: 0.75, dodges: true}, 0.4, 0.85},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCommunity(t, *seed)
			for range *members {
				c.enrol(test.habit, 4)
			}
			c.run(days)
			var share, truth float64
			unproven := 0
			for _, m := range c.members {
				account := c.account(m)
				share += c.share(m) / float64(*members)
				truth += (1 - m.lacksPieces) * float64(m.heldIntervals) / float64(m.allIntervals) / float64(*members)
				if account.Storage.Status() == storage.Unproven {
					unproven++
				}
				if account.SeededMs < int64(m.allIntervals-4*storage.DayIntervals)*intervalMs {
					t.Errorf("member %d lost claimed time: %d ms for %d intervals", m.id, account.SeededMs, m.allIntervals)
				}
				if !m.sendsJunk && (account.Standing != judge.Good || account.JudgedHeld() != 0) {
					t.Errorf("member %d is %s, with %d of its %d bytes held", m.id, account.Standing, account.JudgedHeld(), account.Claimed)
				}
			}
			t.Logf("%.2f%% verified of a true %.1f%%, %d unproven, %.2f tries and %.2f pieces a day",
				100*share, 100*truth, unproven, float64(c.tries)/float64(*members*days), float64(c.takenBytes/pieceLength)/float64(*members*days))
			if share < test.least || share > test.most+1e-9 || test.most == 0 && unproven < *members || test.least > 0.9 && unproven > 0 {
				t.Errorf("want from %v to %v", test.least, test.most)
			}
			if draws, differences := c.replay(func(*ledger.DrawEvent) {}); draws < int64(*members*days/2) || len(differences) > 0 {
				t.Errorf("replayed %d draws, with the differences %v", draws, differences)
			}
		})
	}
}

func TestNothingIsVerifiedBeforeTheFirstPassAndTheFigureOnlyGrows(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 2)
	m := c.enrol(habit{silent: 1}, 4)
	if c.run(4); c.share(m) != 0 || new(c.account(m).Storage).Status() != storage.Unproven {
		t.Fatalf("a silent member has %+v", c.account(m).Storage)
	}
	var verifiedMs int64
	for round := range 30 * roundsPerDay {
		m.silent = float64(round / (5 * roundsPerDay) % 2)
		c.step()
		account := c.account(m)
		if account.Storage.VerifiedMs < verifiedMs || account.Storage.VerifiedMs > account.SeededMs {
			t.Fatalf("%d ms became %d, of %d", verifiedMs, account.Storage.VerifiedMs, account.SeededMs)
		}
		verifiedMs = account.Storage.VerifiedMs
	}
	if share := c.share(m); share == 0 || share == 1 {
		t.Errorf("%v is verified of a member that answered for 15 days of 34", share)
	}
}

func TestALongRecordCoversOnlyDaysWithoutData(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 3)
	m := c.enrol(habit{}, 2)
	c.run(100)
	before := c.account(m)
	for i := range m.torrents {
		m.torrents[i].held = false
	}
	for range 200 {
		m.torrents = append(m.torrents, seeded{hash: c.publish()})
	}
	c.run(8)
	after := c.account(m)
	if days := (after.Storage.VerifiedMs - before.SeededMs) / (2 * model.DayMs); days > 14 || after.Storage.Status() != storage.Unproven {
		t.Errorf("a hundred times as many torrents, none of them held, gained %d days of its real seeding; it is %s", days, after.Storage.Status())
	}
}

func TestTheWitnessesFaultsCostAMemberNothing(t *testing.T) {
	for name, fault := range map[string]func(*community, bool){
		"away": func(c *community, on bool) { c.away = on },
		"mute": func(c *community, on bool) { c.mute = on },
		"no budget": func(c *community, on bool) {
			c.must(directory.ChangeRules.Do(c, directory.Act{}, &directory.RulesChange{WitnessBudgetPPM: new(map[bool]int64{false: 2500}[on])}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommunity(t, 4)
			m := c.enrol(habit{}, 4)
			c.run(2)
			fault(c, true)
			takenBytes := c.takenBytes
			if c.run(20); c.share(m) > 0.6 || c.takenBytes != takenBytes || new(c.account(m).Storage).Status() != storage.Proven {
				t.Errorf("without audits, %v is verified: %+v", c.share(m), c.account(m).Storage)
			}
			fault(c, false)
			if c.run(4); c.share(m) != 1 {
				t.Errorf("afterwards %v is verified", c.share(m))
			}
		})
	}
}

func TestAShortBudgetMakesDrawsRarerAndVerifiesAsMuch(t *testing.T) {
	const days, ppm = 20, 10
	c := newCommunity(t, 5)
	c.must(directory.ChangeRules.Do(c, directory.Act{}, &directory.RulesChange{WitnessBudgetPPM: new(int64(ppm))}))
	for range 40 {
		c.enrol(habit{}, 2)
	}
	c.run(days)
	dailyBytes := new(c.groups[fsm.Directory].(*directory.Directory).Policy()).StorageBudgetBytes(0)
	if c.takenBytes > (days+1)*(dailyBytes+pieceLength) || c.takenBytes < days*dailyBytes/2 {
		t.Errorf("witnesses took %d bytes in %d days, with %d a day", c.takenBytes, days, dailyBytes)
	}
	var share float64
	for _, m := range c.members {
		share += c.share(m) / float64(len(c.members))
	}
	if share < 0.95 {
		t.Errorf("%v is verified", share)
	}
	for _, group := range layout.TorrentGroups() {
		if reply, err := torrent.ReadSpend.Call(c, group, &torrent.SpendRequest{}); err != nil || reply.Spend.WitnessBytes != 0 {
			t.Errorf("the budget of upload audits was charged %d bytes, error %v", reply.Spend.WitnessBytes, err)
		}
	}
}

func TestATorrentWithoutItsFileIsNeitherVerifiedNorFailed(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 6)
	c.withoutFiles = true
	m := c.enrol(habit{}, 2)
	c.run(10)
	if tally := c.account(m).Storage; tally.Draws < 8 || tally.Status() != storage.Untested || tally.VerifiedMs != 0 || c.tries != 0 {
		t.Errorf("%d tries, and %+v", c.tries, tally)
	}
}

func TestOnlyTheAssignedHostsFirstReportCounts(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 7)
	m := c.enrol(habit{}, 1)
	c.mute = true
	var assignments []model.Assignment
	for len(assignments) == 0 {
		assignments = c.step()
	}
	a := &assignments[0]
	c.report(a, a.Host%3+1, storage.GoodPiece)
	for range 10 {
		c.report(a, a.Host, storage.NoAnswer)
	}
	c.report(a, a.Host, storage.GoodPiece)
	if tally := c.account(m).Storage; tally.Events != 2 || tally.VerifiedMs != 0 || tally.Ports != (storage.Ports{}) {
		t.Errorf("want a draw and one silence, which says nothing of the port yet, got %+v", tally)
	}
}

func TestAReplayNoticesEachChangedInput(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 8)
	c.enrol(habit{lacks: 0.5}, 4)
	c.run(10)
	for name, edit := range map[string]func(*ledger.DrawEvent){
		"a result": func(e *ledger.DrawEvent) {
			if e.Result == storage.GoodPiece {
				e.Result = storage.Junk
			}
		},
		"a time": func(e *ledger.DrawEvent) { e.TotalMs++ },
		"the figure": func(e *ledger.DrawEvent) {
			if e.Tally != nil {
				e.Tally.VerifiedMs++
			}
		},
	} {
		if _, differences := c.replay(edit); len(differences) != 1 {
			t.Errorf("with %s changed, the differences are %v", name, differences)
		}
	}
}

func TestIdleSwarmsKeepNothingOfAuditsPastTheHorizon(t *testing.T) {
	t.Parallel()
	var sizes [2]int
	for i := range sizes {
		c := newCommunity(t, 9)
		c.away = i == 0
		for range 10 {
			c.enrol(habit{}, 4)
		}
		c.run(3)
		c.away = true
		c.run(4)
		for _, group := range layout.TorrentGroups() {
			sizes[i] += len(c.groups[group].Snapshot(nil))
		}
	}
	// Each audited peer's counters have grown, and the shards have counted the hosts' work.
	if grown := (sizes[1] - sizes[0]) / 40; grown > 80 {
		t.Errorf("audits have left %d bytes for each swarm", grown)
	}
}

func TestAPassCallsForNoAuditOfUploadAndOtherUploadStillDoes(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 10)
	m := c.enrol(habit{}, 1)
	for _, uploaded := range []int64{0, pieceLength / 4} {
		c.run(2)
		m.torrents[0].uploaded += uploaded
		for range 8 {
			c.step()
		}
		targets, err := ledger.AuditTargets.Call(c, layout.MemberGroup(m.id), &ledger.TargetsRequest{NowMs: c.nowMs, Limit: 1})
		if c.must(err); (len(targets) > 0) != (uploaded > 0) || c.account(m).Credited == 0 {
			t.Errorf("after %d bytes of its own, with %d credited, the targets are %+v", uploaded, c.account(m).Credited, targets)
		}
	}
}

func TestDrawsThatNobodyTriedShowNothingAgainstAMember(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 6)
	c.withoutFiles = true
	m := c.enrol(habit{}, 2)
	c.run(3)
	if tally := c.account(m).Storage; tally.Draws < 4 || tally.ShowedNothing(new(model.DefaultPolicy(1000, 1000)), 0) {
		t.Errorf("got %+v", tally)
	}
}

func TestAMachineThatAloneReachesNobodyGetsNoTries(t *testing.T) {
	t.Parallel()
	for _, others := range []int64{0, 20} {
		c, tries := newCommunity(t, 7), 0
		c.failedTasks = [4]int64{1: 20, 2: others, 3: others}
		for range 20 {
			c.enrol(habit{}, 1)
		}
		for range 40 {
			for _, a := range c.step() {
				if a.Host == 1 {
					tries++
				}
			}
		}
		if (tries > 0) != (others > 0) {
			t.Errorf("it got %d tries, while the others had failed %d tasks", tries, others)
		}
	}
}
