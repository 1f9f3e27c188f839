package api_test

import (
	"bytes"
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/replay"
)

func TestBadRequestsNameTheFieldAndChangeNothing(t *testing.T) {
	s := start(t)
	before := s.Engine.Directory().Snapshot(nil)
	torrent, other := "/v1/torrents/"+hash.String(), strings.Repeat("ab", 20)
	balance := `{"type":"balance","member":%d,"uploaded":%d,"downloaded":0}` + "\n"
	for _, c := range []struct {
		route, body string
		status      int
		part        string
	}{
		{"POST /v1/import", memberLine(3) + "\n" + `{"type":"member","id":4,"passkey":"short"}`, 400, "line 3: passkey"},
		{"POST /v1/import", memberLine(3) + fmt.Sprintf(`{"type":"member","id":4,"passkey":"%032d"}`, 1), 400, "line 2: passkey"},
		{"POST /v1/import", memberLine(3) + fmt.Sprintf(balance, 4, 1), 400, "line 2: member"},
		{"POST /v1/import", memberLine(3) + fmt.Sprintf(balance+balance, 3, 1, 3, 2), 400, "line 3: member"},
		{"POST /v1/import", `{"type":"outage","at":5,"from":1}`, 400, "line 1: type"},
		{"POST /v1/import", "[" + memberLine(3) + "]", 400, "line 1"},
		{"POST /v1/import", strings.Repeat(memberLine(3), api.LinesMax+1), 400, "line 100001"},
		{"PUT /v1/torrents/" + other, torrentFile, 400, "info_hash: the file's is"},
		{"PUT /v1/torrents/xyz", torrentFile, 400, "info_hash: must be 40 hex digits"},
		{"PUT " + torrent, torrentFile[:60], 400, "body: is not a torrent file"},
		{"PUT " + torrent, "d4:info" + strings.Repeat("l", 1<<20), 400, "nests deeper"},
		{"PATCH " + torrent, `{"freelech":true}`, 400, "freelech: is not a field"},
		{"PATCH " + torrent, `{"freeleech":"yes"}`, 400, "freeleech: must be true or false"},
		{"PATCH " + torrent, `{"up_percent":1001}`, 400, "up_percent: must be from 0 to 1000"},
		{"PATCH " + torrent, `{"up_percent":1.5}`, 400, "up_percent"},
		{"PATCH " + torrent + "?freeleech=true", "", 400, "freeleech: is not a parameter"},
		{"PATCH /v1/torrents/" + other, `{}`, 404, "unknown torrent"},
		{"DELETE " + torrent, `{"reason":"a\r\nb"}`, 400, "reason"},
		{"PATCH /v1/members/3", `{"disabled":true}`, 404, "unknown member 3"},
		{"PATCH /v1/members/1", `{"passkey":"short"}`, 400, "passkey: must be 32"},
		{"PATCH /v1/members/1", `{"disabled":true} {}`, 400, "body: must be one JSON object"},
		{"PATCH /v1/members/1", strings.Repeat(" ", 1<<19), 413, "body"},
		{"GET /v1/members/3", "", 404, "unknown member"},
		{"GET /v1/members/3/verdicts", "", 404, "unknown member"},
		{"GET /v1/members/x", "", 400, "id"},
		{"GET /v1/members/1/verdicts?after=-1", "", 400, "after"},
		{"POST /v1/members/1/pardon", `{}`, 400, "reason: is required"},
		{"POST /v1/members/1/ban", `{"reason":"x"}`, 409, "not convicted"},
		{"POST /v1/members/1/audit", `{"duration_ms":60}`, 400, "duration_ms"},
		{"POST /v1/witness-machines", `{"name":""}`, 400, "name"},
		{"POST /v1/witness-machines", `{"name":7}`, 400, "name: must be a JSON string"},
		{"PATCH /v1/policy", `{"enforcement":"strict"}`, 400, "enforcement"},
		{"PATCH /v1/policy", `{"held_expiry_ms":30}`, 400, "held_expiry_ms"},
		{"PUT /v1/convictions", `{}`, 400, "paused: is required"},
		{"PUT /v1/tokens/x", `{"scopes":["admin"]}`, 400, "scopes"},
		{"PUT /v1/staff/a%20b", `{"role":"admin"}`, 400, "name"},
		{"GET /v1/audit-log?brief=maybe", "", 400, "brief: must be true or false"},
		{"GET /v1/feed?after=AAAA", "", 400, "after"},
		{"POST /v1/members/1", "", 405, "no route"},
		{"GET /v2/members", "", 404, "no route"},
	} {
		s.want(c.route, c.body, c.status, c.part)
	}
	if !bytes.Equal(before, s.Engine.Directory().Snapshot(nil)) {
		t.Error("a refused request changed the directory")
	}
}

func TestLinesMayBeUntidyAndRepeated(t *testing.T) {
	s := start(t)
	lines := "\xef\xbb\xbf" + strings.ReplaceAll(memberLine(3)+"\n"+memberLine(3), "\n", "\r\n") +
		`{"type":"torrent","info_hash":"` + strings.Repeat("AB", 20) + `","size":5,"piece_length":1,"freeleech":true,"site_id":9,"name":"x"}`
	for range 2 {
		s.want("POST /v1/import", lines, 200, "")
		s.want("GET /v1/torrents/"+strings.Repeat("ab", 20), "", 200, `"site_id":9`)
		s.want("GET /v1/stats", "", 200, `"members":3,"registered_torrents":2`)
	}
	s.want("GET /v1/members/3", "", 200, `{"member":3,"standing":"good","claimed":0,"credited":0,"held":0,"forfeited":0,"guilty_verdicts":0,"downloaded":0`)
	s.want("GET /v1/members/3/verdicts?after=99999999999999", "", 200, `{"verdicts":[]}`)
}

func TestATradeReachesReadsAndTheFeedWithItsMultipliers(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"up_percent":200,"site_id":77}`, 200, "")
	s.want("PUT /v1/members/2/freeleech/"+hash.String(), "", 200, "")
	s.trade()

	s.want("GET /v1/members/1/verdicts", "", 200, `"witness":null},"claimed":67108864,"credited":67108864`)
	s.want("GET /v1/members/1/verdicts?after=1", "", 200, `{"verdicts":[]}`)
	s.want("GET /v1/members/1/entries", "", 200, `"cause":"verdict","verdict":1,"credited":67108864,"forfeited":0,"awarded":134217728`)
	s.want("GET /v1/members/2/snatches", "", 200, `"n":1,"info_hash":"`+hash.String())
	feed := call(s, api.Feed, api.FeedRequest{})
	totals := map[model.MemberID]api.Totals{}
	for _, member := range feed.Members {
		totals[member.Member] = member
	}
	if seeder := totals[1]; seeder.Awarded != 2*torrentBytes || seeder.SeededMs != apitest.IntervalMs {
		t.Errorf("the seeder has %+v", seeder)
	}
	if leecher := totals[2]; leecher.Downloaded != torrentBytes || leecher.Charged != 0 || leecher.Snatches != 1 {
		t.Errorf("the leecher has %+v", leecher)
	}
	if len(feed.Activity) < 2 || feed.Activity[0].SiteID != 77 || feed.More || feed.Restored {
		t.Errorf("got %+v", feed)
	}
	s.want("GET /v1/feed?after="+feed.Next, "", 200, `{"members":[],"activity":[],"outages":[]`)

	s.Restores.Add(1)
	again := call(s, api.Feed, api.FeedRequest{After: feed.Next})
	if after := call(s, api.Feed, api.FeedRequest{After: again.Next}); !again.Restored || len(again.Members) != 2 || after.Restored || len(after.Members) > 0 {
		t.Errorf("after a restore: %+v, and then %+v", again, after)
	}
}

func TestErasureDropsAddressesAndKeepsReplayExact(t *testing.T) {
	s := start(t)
	s.trade()
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.want("GET /v1/members/1/peers", "", 200, "192.0.2.1:6881")
	s.want("DELETE /v1/members/1", "", 200, "")
	s.want("GET /v1/members/1/peers", "", 200, `{"seeding":0,"leeching":0,"peers":[]}`)
	s.want("GET /v1/members/1", "", 200, `"credited":67108864`)
	s.want("POST /v1/import", memberLine(1), 400, "erased")
	run := replay.Run{Client: s.Client}
	if err := run.All(t.Context()); err != nil || run.Report().Verdicts != 1 || run.Report().Windows == 0 || run.Report().Differences > 0 {
		t.Errorf("got %+v, %v", run.Report(), err)
	}
}

func TestAMovedPeerCountsFromItsImportedCounters(t *testing.T) {
	s := start(t)
	lines := `{"type":"balance","member":1,"uploaded":5000,"downloaded":7}` + "\n" + fmt.Sprintf(
		`{"type":"peer","member":1,"info_hash":"%s","peer_id":"%s","ip":"192.0.2.1","port":6881,"uploaded":1000,"downloaded":0,"left":0}`,
		hash, model.PeerID{1, 5})
	s.want("POST /v1/import", lines, 200, `"balances":1,"peers":1`)
	s.want("GET /v1/torrents/"+hash.String(), "", 200, `"seeders":1`)
	s.wait(1)
	s.announce(model.Announce{Member: 1, Key: 5, Uploaded: 1300})
	s.want("POST /v1/import", lines, 200, "")
	s.wait(1)
	s.announce(model.Announce{Member: 1, Key: 5, Uploaded: 1400})
	s.wait(2)
	if m := call(s, api.GetMember, api.MemberRef{ID: 1}); m.Claimed != 400 || m.OpeningUploaded != 5000 {
		t.Errorf("got %+v", m)
	}
}

func TestAWitnessReportsOnceAndStaysOutOfTheSitesReads(t *testing.T) {
	s := start(t)
	token := call(s, api.AddHost, api.NewHost{Name: "rack"}).Token
	s.wantAs(token, "GET /v1/witness/torrents/"+hash.String(), "", 200, info)
	s.wantAs(token, tasksRoute, strings.Replace(poll("198.51.100.1", model.HostStatus{Process: "a"}), "198.51.100.1:1", "0.0.0.0:1", 1), 400, "addr")
	s.wantAs(token, tasksRoute, poll("198.51.100.1", model.HostStatus{Process: "a"}), 200, `"assignments":[]`)

	join := fmt.Sprintf(`{"type":"witness_join","witness":"w","info_hash":"%s","peer_id":"%s","ip":"198.51.100.1","port":1}`+"\n", hash, model.PeerID{9})
	report := fmt.Sprintf(`{"type":"witness_report","witness":"w","seq":1,"info_hash":"%s","from":%d,"to":%d,"peers":[{"peer_id":"%s","ip":"192.0.2.1","received":500}]}`,
		hash, s.Engine.NowMs()-1, s.Engine.NowMs(), model.PeerID{1})
	s.wantAs(token, "POST /v1/witness/events", join+strings.ReplaceAll(report, hash.String(), strings.Repeat("0", 40)), 400, "line 2: info_hash")
	s.wantAs(token, "POST /v1/witness/events", join+memberLine(5), 400, "line 2: type")
	s.want("GET /v1/witness-machines", "", 200, `"open_stays":0`)
	for range 2 {
		s.wantAs(token, "POST /v1/witness/events", join+report, 200, "")
	}
	if m := call(s, api.ListHosts, api.None{}).Hosts[0]; m.State != api.HostLive || m.Reports != 1 || m.Received != 500 || m.OpenSessions != 1 {
		t.Errorf("got %+v", m)
	}
	s.want("GET /v1/torrents/"+hash.String(), "", 200, `"leechers":0`)
	s.want("GET /v1/torrents/"+hash.String()+"/peers", "", 200, `{"seeding":0,"leeching":0,"peers":[]}`)
}

func TestAHybridsSecondHashIsNeitherCountedNorCalledUnregistered(t *testing.T) {
	s := start(t)
	hybrid := strings.Replace(info, "4:name", "12:meta versioni2e4:name", 1)
	authorize := func(info string) error {
		v2 := sha256.Sum256([]byte(info))
		_, err := s.Engine.Directory().Authorize(&model.Announce{InfoHash: model.InfoHash(v2[:])}, model.Passkey([]byte(fmt.Sprintf("%032d", 1))))
		return err
	}
	path := fmt.Sprintf("/v1/torrents/%x", sha1.Sum([]byte(hybrid)))
	s.want("PUT "+path, "d4:info"+hybrid+"e", 200, "")
	if served, plain := authorize(hybrid), authorize(info); !errors.Is(served, directory.ErrHybrid) || !errors.Is(plain, directory.ErrUnregistered) {
		t.Errorf("the hybrid got %v, and the v1 torrent %v", served, plain)
	}
	s.want("DELETE "+path, "", 200, "")
	if err := authorize(hybrid); !errors.Is(err, directory.ErrUnregistered) {
		t.Errorf("after deletion: %v", err)
	}
}

func TestATorrentLineCanNameAHybridsSecondHash(t *testing.T) {
	s := start(t)
	v1, v2 := model.InfoHash{1}, sha256.Sum256([]byte("info"))
	line := func(second string) string {
		return fmt.Sprintf(`{"type":"torrent","info_hash":"%s","info_hash_v2":"%s","size":1,"piece_length":1}`, v1, second)
	}
	s.want("POST /v1/import", line("abcd"), 400, "line 1: info_hash_v2")
	for _, second := range []string{fmt.Sprintf("%X", v2), fmt.Sprintf("%x", v2[:20])} {
		s.want("POST /v1/import", line(second), 200, `"torrents":1`)
		if err := s.Engine.Directory().Serves(model.InfoHash(v2[:])); !errors.Is(err, directory.ErrHybrid) {
			t.Errorf("given %s: %v", second, err)
		}
	}
	s.want("DELETE /v1/torrents/"+v1.String(), `{"reason":"trumped"}`, 200, "")
	if err := s.Engine.Directory().Serves(model.InfoHash(v2[:])); fmt.Sprint(err) != "unregistered torrent: trumped" {
		t.Errorf("after deletion: %v", err)
	}
}

func TestSlipsAreUnderstoodOrRefused(t *testing.T) {
	s := start(t)
	s.want("GET /v1/audit-log?brief", "", 200, `"entries":[]`)
	s.want("PATCH /v1/settings", `{"clients":["-qB5"," -TR4"]}`, 200, `"clients":["-qB5","-TR4"]`)
	s.want("POST /v1/members/1/pardon", `{"reason":"  "}`, 400, "reason: is required")
	s.want("POST /v1/witness-machines", `{"name":" "}`, 400, "name: is required")
	s.want("PUT /v1/cluster/nodes/4", `{"peer_addr":":7003"}`, 400, "peer_addr")
	s.want("PUT /v1/cluster/nodes/4", `{"peer_addr":"node\r:7003"}`, 400, "peer_addr")
	s.want("PUT /v1/cluster/nodes/4", `{"peer_addr":"node:70003"}`, 400, "peer_addr")
	s.want("PUT /v1/cluster/nodes/4", `{"peer_addr":"node:7003"}`, 409, "node 1 answers there")
}

func TestCompactHistoryGoesWithOtherChangesOfPolicy(t *testing.T) {
	start(t).want("PATCH /v1/policy", `{"compact_history":true,"enforcement":"hold"}`, 200, `"enforcement":"hold"`)
}

func TestTheListOfTorrentsSaysWhyOneWasDeleted(t *testing.T) {
	s := start(t)
	s.want("DELETE /v1/torrents/"+hash.String(), `{"reason":"trumped"}`, 200, "")
	s.want("GET /v1/torrents", "", 200, `"deletion_reason":"trumped"`)
}

func TestTheBriefAuditLogLeavesOutTheSitesChanges(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/convictions", `{"paused":true}`, 200, "")
	s.want("PATCH /v1/members/1", `{"disabled":true}`, 200, "")
	all, brief := call(s, api.AuditLog, api.LogListing{}), call(s, api.AuditLog, api.LogListing{Brief: true, Last: 5})
	if len(all.Entries) != 4 || brief.Length != 1 || len(brief.Entries) != 1 || brief.Entries[0].Action != "rules.pause" {
		t.Errorf("got %+v, and in brief %+v", all, brief)
	}
}
