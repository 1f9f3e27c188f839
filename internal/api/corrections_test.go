package api_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/codec"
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
func (s site) tradeThrough(claimed int64, route, blunder string) (period reprice.RepricingRequest) {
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
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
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
			if new(s.Engine.Directory().Policy()).Follows(model.PriceRevisions) { // so only a true overlap is refused
				end, _ := time.Parse(time.RFC3339, period.To)
				shifted.From = end.Add(-time.Second).Format(time.RFC3339)
			}
			if _, err := api.Reprice.Call(t.Context(), s.Client, &shifted); err == nil || !strings.Contains(err.Error(), "covers both") {
				t.Errorf("%s: an overlapping period got %v", c, err)
			}
		}
	})
}

func TestRepricingTakesNothingForWithheldUploadUntilItIsPaid(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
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
	})
}

func TestARepeatedRepricingCorrectsNothingWhateverHasChangedSince(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		torrent, blunder := "/v1/torrents/"+hash.String(), `{"up_percent":1000}`
		for name, later := range map[string][][2]string{
			"the torrent is uploaded again": {{"DELETE " + torrent, ""}, {"PUT " + torrent, torrentFile}},
			"the interval is shortened":     {{"PATCH /v1/settings", `{"announce_interval_ms":60000}`}},
			"the interval is lengthened":    {{"PATCH /v1/settings", `{"announce_interval_ms":86400000,"up_percent":200}`}},
			"the member is erased":          {{"DELETE /v1/members/1", ""}},
		} {
			s := start(t)
			s.want("PATCH "+torrent, `{"up_percent":200}`, 200, "")
			period := s.tradeThrough(1, "PATCH /v1/members/1", blunder)
			first := call(s, api.Reprice, period)
			for _, request := range later {
				s.want(request[0], request[1], 200, "")
			}
			s.wait(4)
			if again := call(s, api.Reprice, period); first.Members != 1 || again.Members != 0 {
				t.Errorf("%s: corrected %+v, and then %+v", name, first.Largest, again.Largest)
			}
		}
	})
}

func TestRepricingLeavesAPromotionFromBeforeTheSwitchOfLevel(t *testing.T) {
	s := site{apitest.StartUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Level = model.Level3
		return policy
	}), t}
	s.want("POST /v1/import", memberLine(1)+memberLine(2), 200, "")
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	s.pass(60_000) // since a window includes its end
	var period reprice.RepricingRequest
	for i, percent := range []int{200, 200, 200, 100, 100, 100, 1000, 100} {
		if i == 4 {
			if err := directory.RaiseToLevel4.Do(s.Engine.Caller(), directory.Act{}, &codec.Empty{}); err != nil {
				t.Fatal(err)
			}
		}
		if percent == 1000 {
			period.From = s.clock()
		}
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"up_percent":%d}`, percent), 200, "")
		event, sent := map[bool]model.Event{true: model.EventStarted}[i == 0], int64(i)<<20
		s.announce(model.Announce{Member: 1, Event: event, Uploaded: sent})
		s.announce(model.Announce{Member: 2, Event: event, Downloaded: sent, Left: torrentBytes - sent})
		s.pass(600_000)
	}
	period.To, period.Reason = s.clock(), "a blunder"
	s.wait(8)
	notes := strings.Join(call(s, api.Reprice, period).Notes, " ")
	if got, want := s.siteFigures()[0][0], int64(2*2+5)<<20; got != want || !strings.Contains(notes, "feature level 4") {
		t.Errorf("got %d and %q, want %d", got, notes, want)
	}
}

// slip has member 1 send a MiB to member 2 at ten times its price, and then lets more happen before that is set back.
func (s site) slip(more func()) reprice.RepricingRequest {
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.pass(60_000)
	period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"up_percent":1000}`, 200, "")
	s.move(1)
	more()
	s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	return period
}

func (s site) move(totalMiB int64) {
	s.announce(model.Announce{Member: 1, Uploaded: totalMiB << 20})
	s.announce(model.Announce{Member: 2, Downloaded: totalMiB << 20, Left: torrentBytes - totalMiB<<20})
}

// wantRepriced checks what member 1 has beyond its credited bytes. The slack may have paid a little more at any price.
func (s site) wantRepriced(period reprice.RepricingRequest, surplus int64) {
	s.Helper()
	s.wait(8)
	call(s, api.Reprice, period)
	if off := s.siteFigures()[0][0] - call(s, api.GetMember, api.MemberRef{ID: 1}).Credited - surplus; max(off, -off) > 1<<15 {
		s.Errorf("the repricing left %d bytes too many", off)
	}
}

func TestARepeatedRepricingIgnoresHoldsThatHaveMerged(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		s.ClaimUnbacked(t, 1, 130)
		period := s.slip(func() {})
		for i := range int64(6) {
			s.wait(1)
			if s.announce(model.Announce{Member: 1, Uploaded: (3 + i) << 20}); i == 0 {
				s.wantRepriced(period, 0)
			}
		}
		s.wantRepriced(period, 0)
	})
}

func TestAnAbsurdClaimLeavesARepricingRight(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		s.wantRepriced(s.slip(func() {
			s.wait(4)
			s.announce(model.Announce{Member: 1, Uploaded: 1 << 62})
		}), 0)
	})
}

func TestRepricingLeavesAPromotionThatBeginsInItsLastWindow(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		period, policy := s.slip(func() {}), s.Engine.Directory().Policy()
		s.pass(policy.WindowMs + policy.DueAfterMs() + 60_000)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		s.move(21)
		s.wantRepriced(period, 20<<20)
	})
}

func TestAMultiplierThatCameWithANewMemberIsRepriced(t *testing.T) {
	s := site{apitest.Start(t), t}
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	s.want("POST /v1/import", memberLine(2), 200, "")
	s.wait(4)
	from := s.clock()
	s.want("POST /v1/import", strings.Replace(memberLine(1), "{", `{"up_percent":300,`, 1), 200, "")
	period := s.slip(func() { s.want("PATCH /v1/members/1", `{"up_percent":100}`, 200, "") })
	period.From = from
	s.wantRepriced(period, 0)
}
