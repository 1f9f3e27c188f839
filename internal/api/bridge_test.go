package api_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/replay"
)

func TestTransfersGiveEachTorrentsTotalsOnce(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true,"multipliers":"best","up_percent":150,"down_percent":50}`, 200, `"multipliers":"best"`)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"up_percent":200,"down_percent":25,"site_id":77}`, 200, "")
	s.trade()
	feed, sums := call(s, api.Feed, api.FeedRequest{}), map[model.MemberID]ledger.Amounts{}
	for _, t := range feed.Transfers {
		sum := sums[t.Member]
		sums[t.Member] = ledger.Amounts{
			Claimed: sum.Claimed + t.Claimed, Downloaded: sum.Downloaded + t.Downloaded, Charged: sum.Charged + t.Charged,
			Credited: sum.Credited + t.Credited, Awarded: sum.Awarded + t.Awarded, SeededMs: sum.SeededMs + t.SeededMs,
		}
		if t.SiteID != 77 || t.MemberTotals != sums[t.Member] || t.PairTotals.Amounts != sums[t.Member] || t.JudgedHeld != 0 {
			s.Errorf("got %+v after %+v", t, sum)
		}
	}
	seeder := ledger.Amounts{Claimed: torrentBytes, Credited: torrentBytes, Awarded: 2 * torrentBytes, SeededMs: apitest.IntervalMs}
	if sums[1] != seeder || sums[2] != (ledger.Amounts{Downloaded: torrentBytes, Charged: torrentBytes / 4}) {
		t.Errorf("got %+v", sums)
	}
	s.want("GET /v1/feed?after="+feed.Next, "", 200, `"transfers":[]`)
	if listed := call(s, api.MemberTorrents, api.TorrentTotalsListing{MemberRef: api.MemberRef{ID: 1}}).Torrents; len(listed) != 1 || listed[0].Amounts != seeder {
		t.Errorf("got %+v", listed)
	}
	s.want("GET /v1/members/1/torrents?after="+hash.String(), "", 200, `"torrents":[]`)
	s.want("PATCH /v1/settings", `{"transfer_feed":false}`, 200, "")
	s.want("GET /v1/members/1/torrents", "", 409, "transfer_feed")
}

func TestTransfersShowHeldBytesAndTheirRelease(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.wait(1)
	s.announce(model.Announce{Member: 1, Uploaded: 1 << 40})
	s.wait(8)
	held := call(s, api.GetMember, api.MemberRef{ID: 1}).Held
	s.want("POST /v1/members/1/pardon", `{"reason":"a test"}`, 200, "")
	var judgedHeld, released, credited int64
	for _, transfer := range call(s, api.Feed, api.FeedRequest{}).Transfers {
		credited += transfer.Credited
		if transfer.InfoHash == hash {
			judgedHeld, released = judgedHeld+max(0, transfer.JudgedHeld), released+max(0, -transfer.JudgedHeld)
		}
	}
	if held == 0 || judgedHeld != held || released != held || credited != 1<<40 {
		t.Errorf("of %d held, %d were doubted, %d released and %d credited", held, judgedHeld, released, credited)
	}
}

func TestPeerChangesHideAddressesAndStartAgainAfterARestore(t *testing.T) {
	s := start(t)
	s.want("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":%d,"piece_length":16384,"site_id":7,"snatches":12}`, hash, torrentBytes), 200, "")
	s.want("PATCH /v1/members/2", `{"hide_address":true}`, 200, `"hide_address":true`)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: 1})
	s.wait(1)
	page := call(s, api.PeerChanges, api.PeerChangesRequest{})
	if len(page.Peers) != 2 || len(page.Torrents) != 1 || page.Torrents[0].Counts != (model.Counts{Seeders: 1, Leechers: 1, Snatches: 12}) {
		t.Fatalf("got %+v", page)
	}
	for _, p := range page.Peers {
		if p.SiteID != 7 || (len(p.Addrs) == 0) != (p.Member == 2) {
			t.Errorf("got %+v", p)
		}
	}
	s.want("GET /v1/peer-changes?after="+page.Next, "", 200, `{"peers":[],"torrents":[]`)
	s.want("GET /v1/peer-changes?after=nonsense", "", 400, "after")
	s.Restores.Add(1)
	if again := call(s, api.PeerChanges, api.PeerChangesRequest{After: page.Next}); !again.Gap || len(again.Peers) != 2 {
		t.Errorf("after a restore: %+v", again)
	}
}

func TestTokensAreChangedInBulkAndListedAndPasskeysFound(t *testing.T) {
	s := start(t)
	token := func(member int, rest string) string {
		return fmt.Sprintf(`{"member":%d,"info_hash":"%s"%s}`, member, hash, rest)
	}
	s.want("POST /v1/freeleech-tokens", `{"tokens":[`+token(2, `,"ends_at_snatch":true`)+","+token(1, "")+","+token(9, "")+"]}", 200, `"skipped":1`)
	list := call(s, api.ListFreeleech, api.FreeleechListing{})
	if len(list.Tokens) != 2 || list.Tokens[0].EndsAtSnatch || !list.Tokens[1].EndsAtSnatch {
		t.Errorf("got %+v", list)
	}
	s.want("GET /v1/freeleech-tokens?after="+list.Next, "", 200, `"tokens":[]`)
	s.want("POST /v1/freeleech-tokens", `{"tokens":[`+token(1, `,"remove":true`)+"]}", 200, `"skipped":0`)
	s.want("GET /v1/freeleech-tokens", "", 200, `{"tokens":[{"member":2,`)
	s.want(fmt.Sprintf("GET /v1/passkeys/%032d", 2), "", 200, `"id":2`)
	s.want(fmt.Sprintf("GET /v1/passkeys/%032d", 3), "", 404, "unknown passkey")
}

// The leecher was told the long interval, and reports a whole one later than the seeder.
func TestAShorterIntervalWaitsForClientsThatHeardTheOld(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.want("PATCH /v1/settings", `{"announce_interval_ms":999}`, 400, "announce_interval_ms")
	s.want("PATCH /v1/settings", `{"announce_interval_ms":60000}`, 200, `"announce_interval_ms":60000`)
	intervalAfterRound := func() int64 {
		if err := s.Service.Round(); err != nil {
			t.Fatal(err)
		}
		return call(s, api.GetRules, api.None{}).IntervalMs
	}
	s.announce(model.Announce{Member: 1, Event: model.EventStopped, Uploaded: torrentBytes})
	s.wait(1)
	if got := intervalAfterRound(); got != apitest.IntervalMs {
		t.Errorf("windows already follow %d ms", got)
	}
	s.announce(model.Announce{Member: 2, Event: model.EventCompleted, Downloaded: torrentBytes})
	s.wait(2)
	if got := intervalAfterRound(); got != 60_000 {
		t.Errorf("windows still follow %d ms", got)
	}
	s.wait(2)
	s.want("PATCH /v1/settings", `{"announce_interval_ms":2700000}`, 200, `"interval_ms":2700000`)
	s.announce(model.Announce{Member: 2, Downloaded: torrentBytes, Uploaded: 1000})
	s.wait(8)
	s.want("GET /v1/members/1", "", 200, `"credited":67108864`)
	run := replay.Run{Client: s.Client}
	if err := run.All(t.Context()); err != nil || run.Report().Verdicts < 2 || run.Report().Differences > 0 {
		t.Errorf("got %+v, %v", run.Report(), err)
	}
}
