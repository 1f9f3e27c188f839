package api_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestACorrectionGoesOnceIntoTotalsOfItsOwn(t *testing.T) {
	s := start(t)
	s.trade()
	want := call(s, api.GetMember, api.MemberRef{ID: 1}).Totals
	who, _ := s.Service.Authenticate(directory.HashSecret(apitest.Token), false)
	for range 2 {
		if _, err := api.Correct.RunOnce(s.Service, who, "key", &api.CorrectionRequest{MemberRef: api.MemberRef{ID: 1}, Upload: -700, Download: 50, Reason: "a slip"}); err != nil {
			t.Fatal(err)
		}
	}
	const route = "POST /v1/members/1/corrections"
	s.want(route, `{"upload":200,"download":-5,"reason":"too much"}`, 200, `"upload_added":200`)
	s.want(route, `{"reason":"nothing"}`, 400, "upload")
	s.want(route, `{"upload":1}`, 400, "reason")
	s.want(route, `{"download":-9223372036854775808,"reason":"x"}`, 400, "download")
	s.want("POST /v1/members/9/corrections", `{"upload":1,"reason":"x"}`, 404, "unknown member")
	want.Corrected = ledger.Corrected{UploadAdded: 200, UploadRemoved: 700, DownloadAdded: 50, DownloadRemoved: 5}
	if got := call(s, api.GetMember, api.MemberRef{ID: 1}).Totals; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	s.trade()
	s.want("GET /v1/feed", "", 200, `"upload_removed":700`)
	s.want("GET /v1/members/1/entries", "", 200, `"reason":"a slip","upload_removed":700,"download_added":50`)
	s.want("GET /v1/members/1/replay", "", 200, `"differences":0`)
	if other := call(s, api.GetMember, api.MemberRef{ID: 2}).Corrected; other != (ledger.Corrected{}) {
		t.Errorf("another member has %+v", other)
	}
}

func (s site) clock() string { return time.UnixMilli(s.Engine.NowMs()).Format(time.RFC3339) }

// tradeThrough has member 1 send to member 2 every 10 minutes, and claim so many times that. One announce of each
// falls into the 21 s of a blunder, if route is not empty.
func (s site) tradeThrough(claimed int64, route, blunder string) (period api.RepricingRequest) {
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.want("PATCH /v1/members/1", `{"up_percent":150}`, 200, "")
	sleep := func(ms int64) {
		if err := s.Engine.Advance(s.Engine.NowMs() + ms); err != nil {
			s.Fatal(err)
		}
	}
	for i, event := int64(0), model.EventStarted; i <= 40; i, event = i+1, model.EventNone {
		slips := i == 20 && route != ""
		if slips {
			period.From = s.clock()
			s.want(route, blunder, 200, "")
		}
		s.announce(model.Announce{Member: 1, Event: event, Uploaded: claimed * i << 20})
		s.announce(model.Announce{Member: 2, Event: event, Downloaded: i << 20, Left: torrentBytes - i<<20})
		if sleep(21_000); slips {
			s.undo(s.lastEntry().Change)
			period.To, period.Reason = s.clock(), "a blunder"
		}
		sleep(579_000)
	}
	s.wait(8)
	return period
}

// siteFigures is what a site shows for members 1 and 2.
func (s site) siteFigures() (figures [2][2]int64) {
	for i := range figures {
		m := call(s, api.GetMember, api.MemberRef{ID: model.MemberID(i + 1)})
		figures[i] = [2]int64{m.Awarded + m.UploadAdded - m.UploadRemoved, m.Charged + m.DownloadAdded - m.DownloadRemoved}
	}
	return figures
}

func TestRepricingGivesTheFiguresOfASiteWithoutTheBlunder(t *testing.T) {
	twin := start(t)
	twin.tradeThrough(1, "", "")
	for _, c := range [][2]string{
		{"PATCH /v1/settings", `{"up_percent":1000,"down_percent":1000}`}, {"PATCH /v1/settings", `{"up_percent":0}`},
		{"PATCH /v1/torrents/" + hash.String(), `{"up_percent":300,"down_percent":200}`}, {"PATCH /v1/members/1", `{"up_percent":50}`},
	} {
		s := start(t)
		period := s.tradeThrough(1, c[0], c[1])
		dry := period
		dry.DryRun = true
		foretold := call(s, api.Reprice, dry)
		if s.siteFigures() == twin.siteFigures() {
			t.Fatalf("%s did no harm, or the dry run mended it", c)
		}
		if done := call(s, api.Reprice, period); fmt.Sprint(done) != fmt.Sprint(foretold) || s.siteFigures() != twin.siteFigures() {
			t.Errorf("%s: foretold %+v, did %+v, left %v, want %v", c, foretold, done, s.siteFigures(), twin.siteFigures())
		}
		wider, shifted := period, period
		wider.To, shifted.From, shifted.To = s.clock(), period.To, s.clock()
		if again := call(s, api.Reprice, period).Members + call(s, api.Reprice, wider).Members; again != 0 {
			t.Errorf("%s: repeats corrected %d members", c, again)
		}
		if _, err := api.Reprice.Call(t.Context(), s.Client, &shifted); err == nil || !strings.Contains(err.Error(), "covers both") {
			t.Errorf("%s: an overlapping period got %v", c, err)
		}
	}
}

func TestRepricingTakesNothingForWithheldUploadUntilItIsPaid(t *testing.T) {
	s, twin := start(t), start(t)
	twin.tradeThrough(1000, "", "")
	period := s.tradeThrough(1000, "PATCH /v1/settings", `{"up_percent":1000,"down_percent":0}`)
	for _, note := range []string{"is withheld", ""} {
		notes := strings.Join(call(s, api.Reprice, period).Notes, " ")
		got, want := s.siteFigures(), twin.siteFigures()
		// Each split of a hold rounds its worth. The download that was offered free stays free.
		if off := got[0][0] - want[0][0]; off*off > 100 || got[1][1] != want[1][1]-1<<20 || !strings.Contains(notes, note) {
			t.Errorf("got %v and %q, want %v", got, notes, want)
		}
		for _, each := range []site{s, twin} {
			each.want("POST /v1/members/1/pardon", `{"reason":"appeal"}`, 200, "")
		}
	}
}
