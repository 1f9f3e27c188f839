package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// uploadLate is reportLate, and waits for the verdicts.
func (s site) uploadLate(rule string, meanwhile func()) api.RepricingRequest {
	defer s.wait(8)
	return s.reportLate(rule, meanwhile)
}

// reportLate has member 1 send 7 MiB to member 2. It reports one under a rule, after a resume and out of its pace, so that this
// counts only hours later, with the next. meanwhile runs just before that. It returns the rule's period.
func (s site) reportLate(rule string, meanwhile func()) api.RepricingRequest {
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
func TestAWidePeriodLeavesUploadThatWasCountedBeforeItsBlunder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 0, 1}, {1, 0, 1, 0}} {
		s := start(t)
		var from string
		periods := []api.RepricingRequest{s.uploadLate(`{"up_percent":300}`, func() { from = s.clock() }), s.briefly(`{"up_percent":150}`, func() {})}
		periods[1].From = from
		s.wait(8)
		s.wantUploadAfter(periods[order[0]], []int64{7 << 20, 9 << 20}[order[0]])
		for _, i := range order[1:] {
			s.wantUploadAfter(periods[i], 7<<20)
		}
	}
}

// However far the second blunder is from the late upload, one of the two repricings corrects that, and only one.
func TestLateUploadIsCorrectedOnceAtAnyDistanceFromAWidePeriodsBlunder(t *testing.T) {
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
}

// The verdict does not say whether the odd worth is from the blunder or from the promotion.
func TestKnownBugAnotherChangeLeavesLateUploadUncorrected(t *testing.T) {
	s := start(t)
	period := s.uploadLate(`{"up_percent":300}`, func() {
		s.briefly(`{"up_percent":200}`, func() {})
		s.wait(6)
	})
	call(s, api.Reprice, period)
	got := s.siteFigures()[0][0]
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 7 << 20, Worst: 9 << 20}, "the site shows %d bytes for 7 MiB", got)
}
