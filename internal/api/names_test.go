package api_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestSearchFindsNamesIdsAndShortHashes(t *testing.T) {
	s := start(t)
	other := model.InfoHash{0xab, 0xcd, 0xef, 1}
	s.wantAs(apitest.Token, "POST /v1/import", fmt.Sprintf(`{"type":"member","id":17,"passkey":"%032d","name":"Adaïr"}
{"type":"member","id":18,"passkey":"%032d","name":"Ada"}
{"type":"torrent","info_hash":"%v","size":9,"piece_length":9,"site_id":17,"name":"Live at \"Ada\""}`, 17, 18, other), 200, "")
	for text, want := range map[string]string{
		"ADA": "[18 17] 1", "adaÏr": "[17] 0", "17": "[17] 1", "#18": "[18] 0", "ABCDEF01": "[] 1", "nobody": "[] 0",
	} {
		found := call(s, api.Search, api.SearchRequest{Text: text})
		var ids []model.MemberID
		for _, m := range found.Members {
			ids = append(ids, m.Member)
		}
		if got := fmt.Sprint(ids, len(found.Torrents)); got != want {
			t.Errorf("%q finds %s, want %s", text, got, want)
		}
	}
	s.wantAs(apitest.Token, "PATCH /v1/members/17", `{"name":"Renamed"}`, 200, `"name":"Renamed"`)
	s.wantAs(apitest.Token, "PATCH /v1/members/17", `{"name":"two\nlines","disabled":true}`, 400, "name")
	s.wantAs(apitest.Token, "GET /v1/members/17", "", 200, `"disabled":false`)

	call(s, api.EraseMember, api.MemberRef{ID: 17})
	if snapshot := s.Engine.Directory().Snapshot(nil); bytes.Contains(snapshot, []byte("Renamed")) || bytes.Contains(snapshot, []byte("Adaïr")) {
		t.Error("an erased member's name is still stored")
	}
	s.wantAs(apitest.Token, "GET /v1/members/18", "", 200, `"name":"Ada"`)
}

func TestHoldsByTorrentAddUpToTheTotals(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	site, members := apitest.StartWithCheats(t)
	// The last announces are pending in their torrent shards before the ledger has them.
	if err := site.Engine.Advance(site.Engine.NowMs() + 10_000); err != nil {
		t.Fatal(err)
	}
	var all api.Hold
	for i, m := range members {
		ref := api.MemberRef{ID: m.Member}
		if i%2 == 0 {
			apitest.Call(t, site, api.Pardon, api.Decision{MemberRef: ref, Reason: "test"})
		}
		var sum api.Hold
		for _, hold := range apitest.Call(t, site, api.Holds, api.HoldListing{MemberRef: ref}).Holds {
			sum.Pending, sum.Recovering = sum.Pending+hold.Pending, sum.Recovering+hold.Recovering
			sum.Forfeited, sum.Compensated = sum.Forfeited+hold.Forfeited, sum.Compensated+hold.Compensated
			all.Released += hold.Released
		}
		totals := apitest.Call(t, site, api.GetMember, ref)
		if want := (api.Hold{Pending: totals.Pending, Recovering: totals.Held - totals.Pending, Forfeited: totals.Forfeited, Compensated: totals.Compensated}); !reflect.DeepEqual(sum, want) {
			t.Errorf("member %d: holds add up to %+v, want %+v", m.Member, sum, want)
		}
		all.Pending, all.Recovering, all.Compensated = all.Pending+sum.Pending, all.Recovering+sum.Recovering, all.Compensated+sum.Compensated
	}
	if min(all.Pending, all.Recovering, all.Released, all.Compensated) == 0 {
		t.Errorf("some kind of hold never came up: %+v", all)
	}
}
