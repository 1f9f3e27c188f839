package api_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// sendBytes has member 1 send to member 2, in runs of their own that take a minute.
func (s site) sendBytes(run uint64, bytes int64) {
	s.Helper()
	s.announce(model.Announce{Member: 1, Key: run, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Key: run, Event: model.EventStarted, Left: torrentBytes})
	s.pass(50_000)
	s.announce(model.Announce{Member: 2, Key: run, Event: model.EventStopped, Downloaded: bytes, Left: torrentBytes - bytes})
	s.announce(model.Announce{Member: 1, Key: run, Event: model.EventStopped, Uploaded: bytes})
	s.pass(10_000)
}

// uploadAgain deletes the torrent, and gives its hash a new id.
func (s site) uploadAgain(rules string) {
	s.Helper()
	s.want("DELETE /v1/torrents/"+hash.String(), "", 200, "")
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	s.want("PATCH /v1/torrents/"+hash.String(), rules, 200, "")
	s.pass(10_000)
}

// seedersUpload sums member 1's transfers by site id.
func (s site) seedersUpload(transfers []api.Transfer) map[uint64]ledger.Amounts {
	s.Helper()
	sums, awarded := map[uint64]ledger.Amounts{}, int64(0)
	for _, t := range transfers {
		if t.Member != 1 {
			continue
		}
		sum := sums[t.SiteID]
		sums[t.SiteID] = ledger.Amounts{Claimed: sum.Claimed + t.Claimed, Credited: sum.Credited + t.Credited, Awarded: sum.Awarded + t.Awarded}
		if awarded += t.Awarded; t.MemberTotals.Awarded != awarded || t.PairTotals != nil && t.PairTotals.Awarded != awarded {
			s.Errorf("the transfers award %d, and the totals of %+v differ", awarded, t)
		}
	}
	return sums
}

const oldBytes, newBytes = torrentBytes / 4, torrentBytes / 2

var uploadByID = map[uint64]ledger.Amounts{
	7: {Claimed: oldBytes, Credited: oldBytes, Awarded: oldBytes},
	8: {Claimed: newBytes, Credited: newBytes, Awarded: 2 * newBytes},
}

func startUnderTwoIDs(t *testing.T, apartMs int64) site {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
	s.sendBytes(1, oldBytes)
	s.pass(apartMs)
	s.uploadAgain(`{"site_id":8,"up_percent":200}`)
	s.sendBytes(3, newBytes)
	s.wait(4)
	return s
}

func TestBytesKeepTheSiteIDUnderWhichTheyWereAnnounced(t *testing.T) {
	for name, apartMs := range map[string]int64{"in one window": 0, "before the verdict": apitest.IntervalMs, "after it": 5 * apitest.IntervalMs} {
		t.Run(name, func(t *testing.T) {
			s := startUnderTwoIDs(t, apartMs)
			feed := call(s, api.Feed, api.FeedRequest{})
			if got := s.seedersUpload(feed.Transfers); !maps.Equal(got, uploadByID) {
				t.Errorf("got %+v", got)
			}
			if len(feed.Activity) != 2 || feed.Activity[0].SiteID != 7 || feed.Activity[1].SiteID != 8 {
				t.Errorf("the seeding times are %+v", feed.Activity)
			}
		})
	}
}

// announceAdmitted sends member 1's announce with all that the directory adds to it.
func (s site) announceAdmitted(a model.Announce) {
	s.Helper()
	a.InfoHash = hash
	if _, err := s.Engine.Directory().Authorize(&a, model.Passkey([]byte(fmt.Sprintf("%032d", 1)))); err != nil {
		s.Fatal(err)
	}
	s.announce(a)
}

func TestAPeersClaimsAreNotMergedAcrossAChangeOfSiteID(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
	s.announceAdmitted(model.Announce{Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.pass(50_000)
	s.announce(model.Announce{Member: 2, Event: model.EventStopped, Downloaded: torrentBytes})
	s.announceAdmitted(model.Announce{Uploaded: oldBytes})
	s.uploadAgain(`{"site_id":8}`)
	s.announceAdmitted(model.Announce{Event: model.EventStopped, Uploaded: oldBytes + 1000})
	s.wait(4)
	if got := s.seedersUpload(call(s, api.Feed, api.FeedRequest{}).Transfers); got[7].Credited != oldBytes || got[8].Credited != 1000 {
		t.Errorf("got %+v", got)
	}
}

// Nothing is delivered until time passes, as while a member shard is down.
func TestUsageThatIsDeliveredLateKeepsItsSiteID(t *testing.T) {
	for name, change := range map[string]func(s site){
		"uploaded again": func(s site) {
			s.want("DELETE /v1/torrents/"+hash.String(), "", 200, "")
			s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
		},
		"renumbered": func(site) {},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
			s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
			s.announceAdmitted(model.Announce{Key: 1, Event: model.EventStarted})
			s.pass(50_000)
			s.announceAdmitted(model.Announce{Key: 1, Event: model.EventStopped, Uploaded: oldBytes})
			change(s)
			s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":8}`, 200, "")
			s.announceAdmitted(model.Announce{Key: 2, Event: model.EventStarted})
			s.announceAdmitted(model.Announce{Key: 2, Uploaded: newBytes})
			s.pass(10_000)
			feed := call(s, api.Feed, api.FeedRequest{})
			if got := s.seedersUpload(feed.Transfers); got[7].Claimed != oldBytes || got[8].Claimed != newBytes {
				t.Errorf("got %+v", got)
			}
			if len(feed.Activity) != 1 || feed.Activity[0].SiteID != 7 {
				t.Errorf("the seeding times are %+v", feed.Activity)
			}
		})
	}
}

func TestAVerdictUnderTwoSiteIDsWaitsForItsTorrentShard(t *testing.T) {
	s := startUnderTwoIDs(t, 0)
	s.Down.Store(new(backtest.Layout.TorrentGroup(hash)))
	first := call(s, api.Feed, api.FeedRequest{})
	if !first.Delayed || len(first.Members) != 2 {
		t.Errorf("got %+v", first)
	}
	s.Down.Store(nil)
	transfers := slices.Concat(first.Transfers, call(s, api.Feed, api.FeedRequest{After: first.Next}).Transfers)
	if got := s.seedersUpload(transfers); !maps.Equal(got, uploadByID) {
		t.Errorf("got %+v", got)
	}
}

func TestAPeerOfADeletedTorrentEndsUnderItsSiteID(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	cursor := call(s, api.PeerChanges, api.PeerChangesRequest{}).Next
	s.uploadAgain(`{"site_id":8}`)
	s.announce(model.Announce{Member: 2, Event: model.EventStarted})
	ids := map[model.MemberID]uint64{}
	for _, peer := range call(s, api.PeerChanges, api.PeerChangesRequest{After: cursor}).Peers {
		ids[peer.Member] = peer.SiteID
	}
	if ids[1] != 7 || ids[2] != 8 {
		t.Errorf("got %v", ids)
	}
}

func TestReleasedBytesNameTheirTorrent(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.ClaimUnbacked(t, 1, 1)
	s.want("POST /v1/members/1/pardon", `{"reason":"r"}`, 200, "")
	s.wait(1)
	feed := call(s, api.Feed, api.FeedRequest{})
	if len(feed.Members) != 1 || feed.Members[0].Awarded == 0 {
		t.Fatalf("the pardon paid nothing: %+v", feed)
	}
	var named int64
	for _, transfer := range feed.Transfers {
		if transfer.InfoHash != (model.InfoHash{}) {
			named += transfer.Awarded
		}
	}
	if named != feed.Members[0].Awarded {
		t.Errorf("of %d awarded bytes, transfers give %d a torrent", feed.Members[0].Awarded, named)
	}
}

func TestAPeerKeepsItsSiteIDUntilItAnnouncesAgain(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.pass(1000)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":8}`, 200, "")
	s.want("GET /v1/peer-changes", "", 200, `"member_seeding":true,"site_id":7`)
	s.pass(1000)
	s.announce(model.Announce{Member: 1})
	s.want("GET /v1/peer-changes", "", 200, `"member_seeding":true,"site_id":8`)
}

// A storm's window is large, and its verdicts fill many pages.
func TestAWindowUnderTwoSiteIDsIsReadOnce(t *testing.T) {
	s := startUnderTwoIDs(t, 0)
	call(s, api.Feed, api.FeedRequest{})
	s.Down.Store(new(backtest.Layout.TorrentGroup(hash)))
	again := call(s, api.Feed, api.FeedRequest{})
	if got := s.seedersUpload(again.Transfers); again.Delayed || !maps.Equal(got, uploadByID) {
		t.Errorf("without the torrent's shard, delayed is %v and the upload %+v", again.Delayed, got)
	}
}

func TestAReleaseIsDividedAsItsVerdictWas(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.want("PATCH /v1/torrents/"+hash.String(), `{"site_id":7}`, 200, "")
	s.announceAdmitted(model.Announce{Event: model.EventStarted})
	s.pass(50_000)
	s.announceAdmitted(model.Announce{Uploaded: 1 << 30})
	s.uploadAgain(`{"site_id":8}`)
	s.announceAdmitted(model.Announce{Event: model.EventStopped, Uploaded: 3 << 30})
	s.wait(4)
	s.want("POST /v1/members/1/pardon", `{"reason":"test"}`, 200, "")
	s.wait(1)
	held, released := map[uint64]int64{}, map[uint64]int64{}
	for _, transfer := range call(s, api.Feed, api.FeedRequest{}).Transfers {
		held[transfer.SiteID] += max(0, transfer.JudgedHeld)
		released[transfer.SiteID] -= min(0, transfer.JudgedHeld)
	}
	if held[7] == 0 || held[8] == 0 || !maps.Equal(held, released) {
		t.Errorf("%v were held, and %v released", held, released)
	}
}
