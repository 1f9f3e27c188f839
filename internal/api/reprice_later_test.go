package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// uploadAfterRounds returns what a site shows for member 1 once the automatic actions are done.
func (s site) uploadAfterRounds() int64 {
	for range 2 {
		if err := s.Service.Round(); err != nil {
			s.Fatal(err)
		}
	}
	return s.siteFigures()[0][0]
}

func (s site) pardonFirstMember() {
	s.want("POST /v1/members/1/pardon", `{"reason":"appeal"}`, 200, "")
}

// dueAfterARestart counts the repricings that are due in a copy of member 1's shard.
func (s site) dueAfterARestart() int {
	group := backtest.Layout.MemberGroup(1)
	shard := ledger.New(group, backtest.Layout, s.Engine.Directory().Policy(), new(fsm.MemoryArchive))
	if err := shard.Restore(s.Engine.Snapshot(group)); err != nil {
		s.Fatal(err)
	}
	due, err := ledger.ListDueRepricings.Decode(shard.Query(ledger.ListDueRepricings.Encode(&codec.Empty{})))
	if err != nil {
		s.Fatal(err)
	}
	late, _ := ledger.ListLateRepricings.Decode(shard.Query(ledger.ListLateRepricings.Encode(&codec.Empty{}))) // level 5 has none
	return len(due) + len(late)
}

func TestUploadThatARepricingFoundWithheldIsRepricedWhenItIsPaid(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		twin := start(t)
		twin.tradeThrough(1000, "", "")
		twin.pardonFirstMember()
		for _, blunder := range []string{`{"up_percent":1000}`, `{"up_percent":0}`} {
			s := start(t)
			call(s, api.Reprice, s.tradeThrough(1000, "PATCH /v1/settings", blunder))
			before := s.dueAfterARestart()
			s.pardonFirstMember()
			paid := s.dueAfterARestart()
			if extra := s.uploadAfterRounds() - twin.uploadAfterRounds(); max(extra, -extra) > 16 {
				t.Errorf("after %s, the pardon pays %d bytes too much", blunder, extra)
			}
			if after := s.dueAfterARestart(); before != 0 || paid != 1 || after != 0 {
				t.Errorf("%d repricings are due before the pardon, %d after it, and %d in the end", before, paid, after)
			}
		}
	})
}

func TestARepricingThatWasNarrowedDoesNotComeBackWithLateUpload(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		var figures []int64
		for _, route := range []string{"", "PATCH /v1/torrents/" + hash.String()} {
			s := start(t)
			s.wait(1)
			wide := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
			s.wait(1)
			s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
			narrow := s.tradeThrough(1000, route, `{"up_percent":1000}`)
			s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
			s.wait(1)
			wide.To = s.clock()
			if s.wait(8); route != "" {
				call(s, api.Reprice, wide)
				call(s, api.Reprice, narrow)
			}
			s.pardonFirstMember()
			figures = append(figures, s.uploadAfterRounds())
		}
		if extra := figures[1] - figures[0]; max(extra, -extra) > 16 {
			t.Errorf("the site shows %d bytes more than one without the blunder", extra)
		}
	})
}

// twoUnpaidBlunders has member 1 claim a GiB in each, which nobody has received.
func (s site) twoUnpaidBlunders(apartMs int64, percents ...int) (periods []reprice.RepricingRequest) {
	s.wait(2)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	for i, percent := range percents {
		s.pass(apartMs)
		period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"up_percent":%d}`, percent), 200, "")
		s.announce(model.Announce{Member: 1, Uploaded: int64(1+i) << 30})
		s.pass(21_000)
		s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
		s.pass(1000)
		period.To = s.clock()
		periods = append(periods, period)
	}
	s.wait(8)
	return periods
}

func TestTwoEqualCorrectionsOfLateUploadAreBothMade(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		for _, period := range s.twoUnpaidBlunders(model.DayMs/4, 1000, 1000) {
			call(s, api.Reprice, period)
		}
		if s.pardonFirstMember(); s.uploadAfterRounds() != 2<<30 {
			t.Errorf("the site shows %v for 2 GiB", s.siteFigures())
		}
	})
}

func TestARepricingThatHasCorrectedNothingYetStillRefusesOneBesideIt(t *testing.T) {
	s := startAtLevel5(t)
	periods := s.twoUnpaidBlunders(600_000, 1000, 200)
	if members := call(s, api.Reprice, periods[0]).Members; members != 0 {
		t.Fatalf("%d members are corrected, although nothing was paid", members)
	}
	if _, err := api.Reprice.Call(t.Context(), s.Client, &periods[1]); err == nil || !strings.Contains(err.Error(), "covers both") {
		t.Errorf("the second period got %v", err)
	}
	periods[1].From = periods[0].From
	call(s, api.Reprice, periods[1])
	if s.pardonFirstMember(); s.uploadAfterRounds() != 2<<30 {
		t.Errorf("the site shows %v for 2 GiB", s.siteFigures())
	}
}

func TestARepricingRunsAgainOnceItsPeriodHasAllItsVerdicts(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		const bytes = 8 << 20
		s := start(t)
		s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
		s.wait(4)
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		s.pass(60_000)
		period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
		s.want("PATCH /v1/settings", `{"up_percent":1000,"down_percent":300}`, 200, "")
		s.announce(model.Announce{Member: 1, Uploaded: bytes})
		s.announce(model.Announce{Member: 2, Downloaded: bytes, Left: torrentBytes - bytes})
		s.pass(21_000)
		s.want("PATCH /v1/settings", `{"up_percent":100,"down_percent":100}`, 200, "")
		s.pass(1000)
		period.To = s.clock()
		call(s, api.Reprice, period)
		for range 12 {
			s.uploadAfterRounds()
			s.wait(1)
		}
		if figures := s.siteFigures(); figures != [2][2]int64{{bytes, 0}, {0, bytes}} {
			t.Errorf("the site shows %v for %d bytes", figures, bytes)
		}
		for _, shard := range backtest.Layout.MemberGroups() {
			if left, err := ledger.ListUnfinished.Call(s.Service.Cluster, shard, &codec.Empty{}); err != nil || len(left) > 0 {
				t.Errorf("%v still has %v, or fails with %v", shard, left, err)
			}
		}
	})
}

func TestAMultiplierThatCameWithANewRowIsListedAsMistaken(t *testing.T) {
	s := start(t)
	s.wait(4)
	period := reprice.RepricingRequest{From: s.clock(), DryRun: true}
	s.want("POST /v1/import", strings.Replace(memberLine(77), "{", `{"up_percent":300,`, 1), 200, "")
	s.want("PATCH /v1/members/77", `{"up_percent":100,"down_percent":50}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	if listed := call(s, api.Reprice, period).Cancelled; len(listed) != 1 || listed[0].Value != "300" {
		t.Errorf("the reply lists %+v", listed)
	}
}

func TestARepricingLeavesAPromotionThatIsSetAfterIt(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		const bytes = 8 << 20
		s := start(t)
		s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
		s.wait(4)
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		s.pass(60_000)
		from := s.clock()
		s.want("PATCH /v1/settings", `{"down_percent":300}`, 200, "")
		s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
		s.pass(10_000)
		soon := time.UnixMilli(s.Service.NowMs() + 120_000).UTC().Format(time.RFC3339Nano)
		call(s, api.Reprice, reprice.RepricingRequest{From: from, To: soon, Reason: "rounded up"})
		s.pass(1000)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		s.announce(model.Announce{Member: 1, Uploaded: bytes})
		s.announce(model.Announce{Member: 2, Downloaded: bytes, Left: torrentBytes - bytes})
		s.pass(21_000)
		s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
		for range 12 {
			s.uploadAfterRounds()
			s.wait(1)
		}
		if figures := s.siteFigures(); figures != [2][2]int64{{2 * bytes, 0}, {0, bytes}} {
			t.Errorf("the site shows %v for %d bytes", figures, bytes)
		}
	})
}

// Member 1 uploads one share in a blunder, which stays withheld if nobody has received it, and one in a promotion on another torrent.
func TestALateRunOfARepricingCancelsOnlyWhatStaffWereShown(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		const bytes = 1 << 30
		for _, c := range []struct {
			name             string
			judged, repeated bool
			shares           int64
		}{{"withheld", true, false, 3}, {"unjudged", false, false, 3}, {"withheld and repeated", true, true, 2}, {"unjudged and repeated", false, true, 2}} {
			s := start(t)
			s.wait(4)
			other := model.InfoHash{7}
			s.want("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":%q,"size":%d,"piece_length":16384}`, other, torrentBytes), 200, "")
			uploadAt := func(torrent model.InfoHash, percent int) {
				s.want("PATCH /v1/torrents/"+torrent.String(), fmt.Sprintf(`{"up_percent":%d}`, percent), 200, "")
				s.announce(model.Announce{Member: 1, InfoHash: torrent, Event: model.EventStarted})
				s.pass(60_000)
				s.announce(model.Announce{Member: 1, InfoHash: torrent, Uploaded: bytes})
				s.pass(1000)
				s.want("PATCH /v1/torrents/"+torrent.String(), `{"up_percent":100}`, 200, "")
				s.pass(1000)
			}
			period := reprice.RepricingRequest{From: s.clock(), To: time.UnixMilli(s.Service.NowMs() + model.DayMs).UTC().Format(time.RFC3339Nano), Reason: "rounded up"}
			if uploadAt(hash, 1000); c.judged {
				s.wait(8)
			}
			call(s, api.Reprice, period)
			if uploadAt(other, 200); c.repeated {
				call(s, api.Reprice, period)
			}
			s.wait(8)
			s.uploadAfterRounds()
			if s.pardonFirstMember(); s.uploadAfterRounds() != c.shares*bytes {
				t.Errorf("%s: the site shows %v for %d GiB", c.name, s.siteFigures(), c.shares)
			}
		}
	})
}

func TestALaterBlunderWithinTheUnusedEndOfAPeriodLeavesItsRepricing(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		const bytes = 1 << 30
		for _, pardons := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
			s := start(t)
			s.wait(4)
			s.announce(model.Announce{Member: 1, Event: model.EventStarted})
			var periods [2]reprice.RepricingRequest
			end := time.UnixMilli(s.Service.NowMs() + 2*model.DayMs).UTC().Format(time.RFC3339)
			for i, pardonsFirst := range pardons {
				s.pass(60_000)
				periods[i] = reprice.RepricingRequest{From: s.clock(), To: end, Reason: "a blunder"}
				s.want("PATCH /v1/settings", `{"up_percent":1000}`, 200, "")
				s.announce(model.Announce{Member: 1, Uploaded: int64(1+i) * bytes})
				s.pass(1000)
				s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
				if s.pass(1000); i > 0 {
					periods[i].To = s.clock()
				}
				if s.wait(8); pardonsFirst {
					s.pardonFirstMember()
				}
				call(s, api.Reprice, periods[i])
				s.wait(12)
				s.announce(model.Announce{Member: 1, Uploaded: int64(1+i) * bytes})
			}
			if !pardons[1] {
				s.pardonFirstMember()
			}
			if s.uploadAfterRounds() != 2*bytes {
				t.Errorf("pardons %v: the site shows %v for 2 GiB", pardons, s.siteFigures())
			}
			if again := call(s, api.Reprice, periods[0]); again.Members != 0 {
				t.Errorf("pardons %v: a repeat corrects %+v", pardons, again.Largest)
			}
		}
	})
}
