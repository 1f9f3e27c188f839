package api_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// uploadLate is reportLate, and waits for the verdicts.
func (s site) uploadLate(rule string, meanwhile func()) reprice.RepricingRequest {
	defer s.wait(8)
	return s.reportLate(rule, meanwhile)
}

// reportLate has member 1 send 7 MiB to member 2. It reports one under a rule, after a resume and out of its pace, so that this
// counts only hours later, with the next. meanwhile runs just before that. It returns the rule's period.
func (s site) reportLate(rule string, meanwhile func()) reprice.RepricingRequest {
	report := func(event model.Event, run, all int64) {
		s.announce(model.Announce{Member: 1, Event: event, Uploaded: run << 20})
		s.announce(model.Announce{Member: 2, Event: event, Downloaded: run << 20, Left: torrentBytes - all<<20})
		s.pass(60_000)
	}
	s.wait(4)
	report(model.EventStarted, 0, 0)
	s.wait(4)
	report(model.EventStopped, 4, 4)
	report(model.EventStarted, 0, 4)
	s.pass(300_000)
	period := s.briefly(rule, func() { report(model.EventNone, 1, 5) })
	if s.wait(6); s.siteFigures()[0][0] != 4<<20 {
		s.Fatalf("the upload has not waited: %v", s.siteFigures())
	}
	meanwhile()
	report(model.EventNone, 2, 6)
	s.wait(1)
	report(model.EventStopped, 3, 7)
	return period
}

func (s site) briefly(rule string, during func()) reprice.RepricingRequest {
	period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", rule, 200, "")
	during()
	s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	return period
}

func (s site) wantUploadAfter(period reprice.RepricingRequest, bytes int64) {
	s.Helper()
	if call(s, api.Reprice, period); s.siteFigures()[0][0] != bytes {
		s.Errorf("the site shows %d bytes for %d", s.siteFigures()[0][0], bytes)
	}
}

func TestARepricingCorrectsUploadThatWasCountedHoursLater(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, rule := range []string{`{"up_percent":300}`, `{"up_percent":0}`} {
			s := start(t)
			period := s.uploadLate(rule, func() {})
			s.wantUploadAfter(period, 7<<20)
			s.want("PATCH /v1/settings", `{"up_percent":300}`, 200, "")
			s.wait(2)
			s.wantUploadAfter(period, 7<<20)
		}
	})
}

func TestARepricingLeavesTheLateUploadOfAnEarlierPromotion(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		var period reprice.RepricingRequest
		s.uploadLate(`{"up_percent":300}`, func() {
			period = s.briefly(`{"up_percent":1000}`, func() {})
			s.wait(6)
		})
		s.wantUploadAfter(period, 9<<20)
	})
}

func TestARepricingLeavesTheUploadOfAPromotionHoursLater(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		s.wait(4)
		period := s.briefly(`{"up_percent":1000}`, func() {})
		s.wait(8)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		s.trade()
		s.wantUploadAfter(period, 2*torrentBytes)
	})
}

func TestAPromotionThatEndedJustBeforeDoesNotLessenARepricing(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		s.wait(4)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
		s.pass(600_000)
		period := s.briefly(`{"up_percent":1000}`, func() {
			s.announce(model.Announce{Member: 1, Uploaded: 1 << 20})
			s.announce(model.Announce{Member: 2, Downloaded: 1 << 20, Left: torrentBytes - 1<<20})
		})
		s.wait(8)
		s.wantUploadAfter(period, 1<<20)
	})
}

func TestLateUploadBesideASecondBlunderIsCorrectedOnce(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, order := range [][]int{{0, 1, 0, 1}, {1, 0, 1, 0}} {
			s := start(t)
			var periods [2]reprice.RepricingRequest
			periods[0] = s.uploadLate(`{"up_percent":300}`, func() { periods[1] = s.briefly(`{"up_percent":150}`, func() {}) })
			call(s, api.Reprice, periods[order[0]])
			for _, i := range order[1:] {
				s.wantUploadAfter(periods[i], 7<<20)
			}
		}
	})
}

// The second period begins hours before its blunder, and so takes in the window in which the first one's upload has counted.
func TestAWidePeriodLeavesUploadThatWasCountedBeforeItsBlunder(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, order := range [][]int{{0, 1, 0, 1}, {1, 0, 1, 0}} {
			s := start(t)
			var from string
			periods := []reprice.RepricingRequest{s.uploadLate(`{"up_percent":300}`, func() { from = s.clock() }), s.briefly(`{"up_percent":150}`, func() {})}
			periods[1].From = from
			s.wait(8)
			s.wantUploadAfter(periods[order[0]], []int64{7 << 20, 9 << 20}[order[0]])
			for _, i := range order[1:] {
				s.wantUploadAfter(periods[i], 7<<20)
			}
		}
	})
}

// However far the second blunder is from the late upload, one of the two repricings corrects that, and only one.
func TestLateUploadIsCorrectedOnceAtAnyDistanceFromAWidePeriodsBlunder(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for steps := range int64(12) {
			s := start(t)
			var from string
			first := s.reportLate(`{"up_percent":300}`, func() { from = s.clock() })
			s.pass(steps * 600_000)
			second := s.briefly(`{"up_percent":150}`, func() {})
			second.From = from
			s.wait(8)
			call(s, api.Reprice, first)
			s.wantUploadAfter(second, 7<<20)
		}
	})
}

func TestLateUploadIsCorrectedBesideAPromotion(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, promotion := range []string{`{"up_percent":200}`, `{"up_percent":500}`} {
			s := start(t)
			period := s.uploadLate(`{"up_percent":300}`, func() {
				s.briefly(promotion, func() {})
				s.wait(6)
			})
			s.wantUploadAfter(period, 7<<20)
			s.wantUploadAfter(period, 7<<20)
		}
	})
}

func TestABlunderJustBeforeAPromotionsUploadCountsLeavesThat(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		var period reprice.RepricingRequest
		s.uploadLate(`{"up_percent":300}`, func() { period = s.briefly(`{"up_percent":1000}`, func() {}) })
		s.wantUploadAfter(period, 9<<20)
	})
}

// Each change stands for a while, over one announce, and some of them are repriced in any order. Each MiB ends at the price that was meant.
func TestRepricingsAmongPromotionsGiveEachByteItsOwnPrice(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for seed := range uint64(8) {
			s, random := start(t), rand.New(rand.NewPCG(seed, 63))
			var sent, right int64
			var blunders []reprice.RepricingRequest
			send := func(percent int64) {
				s.pass(120_000)
				sent, right = sent+1<<20, right+percent<<20/100
				s.announce(model.Announce{Member: 1, Uploaded: sent})
				s.announce(model.Announce{Member: 2, Downloaded: sent, Left: torrentBytes - sent})
				s.pass(120_000)
			}
			s.wait(4)
			s.announce(model.Announce{Member: 1, Event: model.EventStarted})
			s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
			percents := []int64{0, 50, 150, 200, 300, 1000}
			random.Shuffle(len(percents), func(i, j int) { percents[i], percents[j] = percents[j], percents[i] })
			change := func(meant func(given int64) int64) reprice.RepricingRequest {
				s.pass(1 + random.Int64N(600_000))
				given := percents[0]
				percents = percents[1:]
				return s.briefly(fmt.Sprintf(`{"up_percent":%d}`, given), func() { send(meant(given)) })
			}
			for range 2 {
				change(func(given int64) int64 { return given })
				blunders = append(blunders, change(func(int64) int64 { return 100 }))
				change(func(given int64) int64 { return given })
				for range 6 {
					s.wait(1)
					send(100)
				}
			}
			s.wait(8)
			first := random.IntN(2)
			call(s, api.Reprice, blunders[first])
			s.wantUploadAfter(blunders[1-first], right)
			s.wantUploadAfter(blunders[first], right)
		}
	})
}

func TestABlunderLeavesUploadThatWasJoinedWithThatOfAPromotionAtItsPrice(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		s.wait(4)
		s.slip(func() { s.pass(1000) })
		s.pass(1000)
		period := s.briefly(`{"up_percent":1000}`, func() { s.move(2) })
		s.wait(8)
		if call(s, api.Reprice, period); s.siteFigures()[0][0] < 11<<20 {
			t.Errorf("the site shows %d bytes, and the promotion alone gave 10 MiB", s.siteFigures()[0][0])
		}
	})
}

func TestARepeatGivesNothingBackOnceItsWindowsInputsHaveExpired(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		period := s.uploadLate(`{"up_percent":300}`, func() { s.briefly(`{"up_percent":200}`, func() {}) })
		s.wantUploadAfter(period, 7<<20)
		call(s, api.ChangePolicy, api.PolicyChange{InputsKeptMs: new(int64(model.DayMs))})
		s.pass(3 * model.DayMs)
		shard := s.Service.Layout.TorrentGroup(hash)
		err := pipeline.SetPolicy(s.Engine.Caller(), shard, new(s.Engine.Directory().Policy()))
		for range 10 { // each deletes one day
			_, tickErr := torrent.Tick.Call(s.Engine.Caller(), shard, &torrent.TickRequest{})
			err = errors.Join(err, tickErr)
		}
		page, readErr := torrent.Recorded.Call(s.Engine.Caller(), shard, &torrent.RecordedRequest{InfoHash: new(hash)})
		if err := errors.Join(err, readErr); err != nil || len(page.Records) > 0 {
			t.Fatalf("%d windows are left, %v", len(page.Records), err)
		}
		s.wantUploadAfter(period, 7<<20)
	})
}

func TestLateUploadIsToldFromThatOfALaterPromotionAtTheSamePrice(t *testing.T) {
	s := start(t)
	s.wantUploadAfter(s.uploadLate(`{"up_percent":300}`, func() { s.briefly(`{"up_percent":300}`, func() {}) }), 7<<20)
}

func TestABlunderLeavesTheLateUploadOfAnEarlierPromotionAtTheSamePrice(t *testing.T) {
	s := start(t)
	var period reprice.RepricingRequest
	s.uploadLate(`{"up_percent":300}`, func() { period = s.briefly(`{"up_percent":300}`, func() {}) })
	s.wantUploadAfter(period, 9<<20)
}
