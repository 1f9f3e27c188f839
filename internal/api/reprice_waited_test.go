package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// uploadLate has member 1 send 7 MiB to member 2. It reports one under a rule, after a resume and out of its pace, so that this
// counts only hours later, with the next. meanwhile runs just before that. It returns the rule's period.
func (s site) uploadLate(rule string, meanwhile func()) api.RepricingRequest {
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
	s.wait(8)
	return period
}

func (s site) briefly(rule string, during func()) api.RepricingRequest {
	period := api.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", rule, 200, "")
	during()
	s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	return period
}

func (s site) wantUploadAfter(period api.RepricingRequest, bytes int64) {
	s.Helper()
	if call(s, api.Reprice, period); s.siteFigures()[0][0] != bytes {
		s.Errorf("the site shows %d bytes for %d", s.siteFigures()[0][0], bytes)
	}
}

func TestARepricingCorrectsUploadThatWasCountedHoursLater(t *testing.T) {
	for _, rule := range []string{`{"up_percent":300}`, `{"up_percent":0}`} {
		s := start(t)
		period := s.uploadLate(rule, func() {})
		s.wantUploadAfter(period, 7<<20)
		s.want("PATCH /v1/settings", `{"up_percent":300}`, 200, "")
		s.wait(2)
		s.wantUploadAfter(period, 7<<20)
	}
}

func TestARepricingLeavesTheLateUploadOfAnEarlierPromotion(t *testing.T) {
	s := start(t)
	var period api.RepricingRequest
	s.uploadLate(`{"up_percent":300}`, func() {
		period = s.briefly(`{"up_percent":1000}`, func() {})
		s.wait(6)
	})
	s.wantUploadAfter(period, 9<<20)
}

func TestARepricingLeavesTheUploadOfAPromotionHoursLater(t *testing.T) {
	s := start(t)
	s.wait(4)
	period := s.briefly(`{"up_percent":1000}`, func() {})
	s.wait(8)
	s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
	s.trade()
	s.wantUploadAfter(period, 2*torrentBytes)
}

// The verdict does not say that the MiB was priced after the promotion had ended.
func TestKnownBugANearbyChangeLessensARepricing(t *testing.T) {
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
	call(s, api.Reprice, period)
	got := s.siteFigures()[0][0]
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 1 << 20, Worst: 2 << 20}, "the site shows %d bytes for a MiB", got)
}

func TestLateUploadBesideASecondBlunderIsCorrectedOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1, 0, 1}, {1, 0, 1, 0}} {
		s := start(t)
		var periods [2]api.RepricingRequest
		periods[0] = s.uploadLate(`{"up_percent":300}`, func() { periods[1] = s.briefly(`{"up_percent":150}`, func() {}) })
		call(s, api.Reprice, periods[order[0]])
		for _, i := range order[1:] {
			s.wantUploadAfter(periods[i], 7<<20)
		}
	}
}

// The second period begins hours before its blunder, and so takes in the window in which the first one's upload has counted.
func TestKnownBugAWidePeriodCorrectsAnotherBlundersLateUploadAgain(t *testing.T) {
	s := start(t)
	var from string
	first := s.uploadLate(`{"up_percent":300}`, func() { from = s.clock() })
	second := s.briefly(`{"up_percent":150}`, func() {})
	second.From = from
	s.wait(8)
	s.wantUploadAfter(first, 7<<20)
	call(s, api.Reprice, second)
	got := s.siteFigures()[0][0]
	knownbug.Expect(t, 7<<20-got, knownbug.Bound[int64]{Right: 0, Worst: 2 << 20}, "the site shows %d bytes for 7 MiB", got)
}
