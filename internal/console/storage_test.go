package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

func TestAFailedDrawIsShownWithItsReasonAndAnOpenOneKeepsItsTorrentSecret(t *testing.T) {
	site, hash, ref := apitest.Start(t), model.InfoHash{0xab, 0xcd}, api.MemberRef{ID: 1}
	apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: ref, Passkey: new(model.Passkey([]byte(strings.Repeat("a", 32))))})
	token, err := site.Client.AddWitnessHost(t.Context(), "machine")
	plan := func(plan ledger.DrawPlan) {
		if err == nil {
			_, err = ledger.PlanDraws.Call(site.Service.Cluster, site.Service.Layout.MemberGroup(1), &plan)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	plan(ledger.DrawPlan{Key: [2]uint64{1, 100}, Witnessed: true})
	site.Deliver(t, outbox.Usage{Member: 1, InfoHash: hash, SeededMs: model.DayMs})
	try := func(assignment uint64, result storage.Result) error {
		due, _ := ledger.ReadDueDraws.Call(site.Service.Cluster, site.Service.Layout.MemberGroup(1), &ledger.DueDrawsRequest{NowMs: 1 << 60, Limit: 1})
		plan(ledger.DrawPlan{Key: [2]uint64{1, assignment}, Tries: []ledger.PlannedTry{{
			ID: 1, DueAtMs: due.Draws[0].DueAtMs, DrawTry: ledger.DrawTry{Assignment: assignment, Host: 1},
		}}})
		body := fmt.Appendf(nil, `{"reports":[{"member":1,"draw":1,"assignment":%d,"result":%q,"piece":4711,"ports":[{"port":6881,"connectable":true}]}]}`, assignment, result)
		_, err := site.ClientOf(t, token).Do(t.Context(), http.MethodPost, "/v1/witness/storage", "application/json", body)
		return err
	}
	b := newBrowser(t, site)
	b.signIn(addStaff(t, site, "viewer"))

	if err := try(1, storage.PassedLately); client.StatusOf(err) != http.StatusBadRequest {
		t.Errorf("a result that no witness can have got %v", err)
	}
	for i, step := range []struct {
		result  storage.Result
		outcome storage.Outcome
		reason  string
	}{{storage.Choked, storage.Open, "upload slot"}, {storage.Junk, storage.Failed, "wrong hash"}} {
		if err := try(uint64(2+i), step.result); err != nil {
			t.Fatal(err)
		}
		draw, shown := apitest.Call(t, site, api.GetStorageAudits, ref).Draws[0], step.outcome != storage.Open
		if draw.Outcome != step.outcome || len(draw.Tries) != i+1 || (draw.InfoHash == hash) != shown || (draw.Piece != nil) != shown {
			t.Errorf("after %s the draw is %+v", step.result, draw)
		}
		page := b.open("/console/members/1", nil)
		b.want(page, http.StatusOK, step.reason)
		b.want(page, http.StatusOK, "Port 6881 answered")
		if strings.Contains(page.text, hash.String()) != shown || strings.Contains(page.text, ">4711<") != shown {
			t.Errorf("after %s the page must show the torrent and the piece: %t", step.result, shown)
		}
	}
	if fed := apitest.Call(t, site, api.Feed, api.FeedRequest{}).Members[0]; fed.Connectable == nil || !*fed.Connectable || fed.SeededMs != model.DayMs || fed.VerifiedSeededMs != 0 {
		t.Errorf("the feed has %+v", fed)
	}
}
