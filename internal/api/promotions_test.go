package api_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

var torrentRoute = "PATCH /v1/torrents/" + hash.String()

// pricesIn gives the percentages of members 1 and 2.
func pricesIn(d *directory.Directory) string {
	first, _ := d.Terms(1, hash)
	second, _ := d.Terms(2, hash)
	return fmt.Sprintf("%d/%d %d/%d", first.UpPercent, first.DownPercent, second.UpPercent, second.DownPercent)
}

func TestTheSitesMultipliersReplaceATorrentsAndItsOwnerGetsTheGreater(t *testing.T) {
	s := start(t)
	var before []string
	var changes []directory.ActID
	for _, step := range []struct{ route, body, want string }{
		{torrentRoute, `{"up_percent":200,"down_percent":30,"owner":1}`, "200/30 200/30"},
		{"PATCH /v1/settings", `{"owner_up_percent":150}`, "200/30 200/30"},
		{"PATCH /v1/settings", `{"down_percent":50}`, "200/15 200/15"},
		{"PATCH /v1/settings", `{"multipliers":"replace"}`, "150/50 100/50"},
		{"PATCH /v1/members/2", `{"down_percent":0}`, "150/50 100/0"},
		{"PATCH /v1/members/1", `{"up_percent":50}`, "75/50 100/0"},
		{"PATCH /v1/settings", `{"down_percent":100,"owner_up_percent":300}`, "150/30 200/0"},
		{"PATCH /v1/settings", `{"multipliers":"best"}`, "300/30 200/0"},
		{"POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1,"piece_length":1,"owner":2}`, hash), "200/30 300/0"},
		{torrentRoute, `{"neutral":true}`, "0/0 0/0"},
		{torrentRoute, `{"neutral":false,"owner":0}`, "200/30 200/0"},
	} {
		before = append(before, pricesIn(s.Engine.Directory()))
		s.want(step.route, step.body, 200, "")
		changes = append(changes, s.lastEntry().Change)
		if got := pricesIn(s.Engine.Directory()); got != step.want {
			t.Errorf("after %s the prices are %s, and not %s", step.body, got, step.want)
		}
		restored := start(t).Engine.Directory()
		if err := restored.Restore(s.Engine.Directory().Snapshot(nil)); err != nil || pricesIn(restored) != step.want {
			t.Errorf("after %s a snapshot gives %s, %v", step.body, pricesIn(restored), err)
		}
	}
	for i := len(changes) - 1; i >= 0; i-- {
		if s.undo(changes[i]); pricesIn(s.Engine.Directory()) != before[i] {
			t.Errorf("undoing change %d gives %s, and not %s", i, pricesIn(s.Engine.Directory()), before[i])
		}
	}
	s.want("PATCH /v1/settings", `{"multipliers":"replace","owner_up_percent":1000}`, 200, `"multipliers":"replace"`)
	s.want("PATCH /v1/settings", `{"owner_up_percent":1001}`, 400, "owner_up_percent")
	s.want("PATCH /v1/settings", `{"multipliers":"sum"}`, 400, "product, best or replace")
}

func TestPromotionsAreRefusedBelowLevel6(t *testing.T) {
	s := startAtLevel5(t)
	s.want("PATCH /v1/settings", `{"multipliers":"replace"}`, 409, "feature level 6")
	s.want("PATCH /v1/settings", `{"owner_up_percent":200}`, 409, "feature level 6")
	s.want(torrentRoute, `{"owner":1}`, 409, "feature level 6")
	s.want("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1,"piece_length":1,"owner":2}`, hash), 400, "feature level 6")
	s.want("PATCH /v1/settings", `{"multipliers":"product"}`, 200, "")
	s.raiseToLevel6()
	s.want(torrentRoute, `{"owner":1}`, 200, `"owner":1`)
}

func TestAMistakenPromotionIsRepriced(t *testing.T) {
	for _, blunder := range []struct{ route, body string }{
		{"PATCH /v1/settings", `{"owner_up_percent":900}`}, {"PATCH /v1/settings", `{"multipliers":"product"}`}, {torrentRoute, `{"owner":2}`},
	} {
		var figures [2][2][2]int64
		for i, route := range []string{"", blunder.route} {
			s := start(t)
			s.want("PATCH /v1/settings", `{"multipliers":"replace","up_percent":200,"owner_up_percent":300}`, 200, "")
			s.want(torrentRoute, `{"up_percent":200,"owner":1}`, 200, "")
			var period reprice.RepricingRequest
			if period = s.tradeThrough(1, route, blunder.body); route != "" && call(s, api.Reprice, period).Members != 1 {
				t.Errorf("the repricing of %s does not correct the owner alone", blunder.body)
			}
			figures[i] = s.siteFigures()
		}
		if figures[0] != figures[1] {
			t.Errorf("after %s the site shows %v, and without it %v", blunder.body, figures[1], figures[0])
		}
	}
}
