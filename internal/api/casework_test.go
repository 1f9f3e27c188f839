package api_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

func TestACaseOfSeveralMembersHasOneOwnerAndAllTheirNotes(t *testing.T) {
	s := start(t)
	for _, pair := range [][2]model.MemberID{{1, 2}, {2, 1}} {
		concern := ledger.Concerns{{Member: pair[0], Kind: ledger.ConcernSharedAddress, Amount: 2, Others: pair[1:]}}
		if _, err := ledger.RaiseConcerns.Call(s.Engine.Caller(), s.Engine.Layout().MemberGroup(pair[0]), &concern); err != nil {
			t.Fatal(err)
		}
	}
	ada := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: "moderator"}).Token
	call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "vi"}, Role: "viewer"})
	s.wantAs(ada, "POST /v1/members/2/notes", `{"text":"Jo Bloggs's brother.\r\nAsked by mail."}`, 200, "")
	s.want("POST /v1/members/1/notes", `{"text":"No answer"}`, 200, "")
	s.wantAs(ada, "PUT /v1/cases/2/owner", `{"owner":"ada","from":""}`, 200, "")
	s.want("PUT /v1/cases/1/owner", `{"owner":"operator","from":""}`, 409, "has gone to ada")
	s.want("PUT /v1/cases/1/owner", `{"owner":"vi"}`, 400, "owner: ")
	s.want("PUT /v1/cases/1/owner", `{"owner":null}`, 400, "owner: ")
	s.want("PUT /v1/cases/3/owner", `{"owner":"ada"}`, 404, "unknown member")
	for text, cause := range map[string]string{" ": "is required", "a\\u001b[2J": "control characters", strings.Repeat("n", 2001): "longer than 2000"} {
		s.want("POST /v1/members/1/notes", `{"text":"`+text+`"}`, 400, cause)
	}
	file := call(s, api.GetCase, api.MemberRef{ID: 1})
	if file.Name != "ada" || len(file.Notes) != 2 || file.Notes[0].Actor != "staff:ada" || file.Notes[0].Text != "Jo Bloggs's brother.\nAsked by mail." {
		t.Errorf("the case has %+v and %+v", file.Owner, file.Notes)
	}
	s.want("GET /v1/cases?owner=ada", "", 200, `"note_count":2`)
	s.want("GET /v1/cases?owner=operator", "", 200, `"cases":[]`)

	s.want("DELETE /v1/members/1/notes/1", "", 404, "has no note 1")
	s.want("DELETE /v1/members/1/notes/2", "", 200, "")
	s.want("PUT /v1/cases/1/owner", `{"owner":""}`, 200, "")
	s.want("DELETE /v1/members/2", "", 200, "")
	s.want("POST /v1/members/2/notes", `{"text":"Gone"}`, 409, "erased")
	for _, route := range []string{"GET /v1/members/1/notes", "GET /v1/members/2/notes"} {
		s.want(route, "", 200, `{"notes":[]}`)
	}
	if _, log := s.send(apitest.Token, "GET /v1/audit-log", ""); strings.Contains(log, "Bloggs") || !strings.Contains(log, "cases.note") {
		t.Errorf("the audit log is %s", log)
	}
	for range directory.NotesPerMemberMax {
		s.want("POST /v1/members/1/notes", `{"text":"n"}`, 200, "")
	}
	s.want("POST /v1/members/1/notes", `{"text":"n"}`, 409, "200 notes already")
}

func TestOnlyTheScopePeersSeesWhoWasRefusedWhere(t *testing.T) {
	s, from := start(t), netip.MustParseAddr("192.0.2.77")
	s.Announces.Add(2, &announcelog.Entry{AtMicros: 1000 * s.Engine.NowMs(), Cause: model.CauseClientDenied, From: from})
	unixSec := s.Engine.NowMs() / 1000
	s.Traffic.Add(unixSec, s.Traffic.Draw(unixSec, true), traffic.Request{From: from, Member: 2, Cause: model.CauseClientDenied})
	if _, reply := s.send(s.tokenWith("read", "review"), "GET /v1/members/2/announces", ""); strings.Contains(reply, "192.0.2") || !strings.Contains(reply, "client_denied") {
		t.Errorf("without that scope the announces are %s", reply)
	}
	s.wantAs(s.tokenWith("read", "peers"), "GET /v1/members/2/announces", "", 200, `"address":"192.0.2.77"`)
	s.want("GET /v1/peer-search?q=192.0.2.0/24", "", 200, `"refused":[{"member":2,`)
	s.want("GET /v1/peer-search?q=192.0.2.78", "", 200, `"refused":[]`)
	s.want("POST /v1/bans", `{"target":"192.0.2.0/24","reason":"r"}`, 200, "")
	s.want("GET /v1/traffic", "", 200, `"refused_members":[{"address":"192.0.2.77","member":2,"requests":1,"cause":"client_denied","address_banned":true}]`)
	s.want("GET /v1/traffic?minutes=61", "", 400, "minutes")
	s.want("DELETE /v1/members/2", "", 200, "")
	for _, route := range []string{"GET /v1/members/2/announces", "GET /v1/peer-search?q=192.0.2.0/24", "GET /v1/traffic"} {
		if _, reply := s.send(apitest.Token, route, ""); strings.Contains(reply, "192.0.2.77") {
			t.Errorf("after an erasure %s gives %s", route, reply)
		}
	}
}

// told returns the refusal or the warning that a member's client would get.
func (s site) told(member int) string {
	var passkey model.Passkey
	copy(passkey[:], fmt.Sprintf("%032d", member))
	conditions, err := s.Engine.Directory().Authorize(&model.Announce{InfoHash: hash, Addr: netip.MustParseAddrPort("192.0.2.1:6881")}, passkey)
	if err != nil {
		return "refused: " + s.Engine.Directory().Word(err, passkey)
	}
	return conditions.Warning
}

func TestTheSiteWordsItsBansAndWarnsOfAStoppedCredit(t *testing.T) {
	s := start(t)
	want := func(member int, text string) {
		t.Helper()
		if err := s.Service.Round(); err != nil || s.told(member) != text {
			t.Errorf("member %d is told %q, want %q; error %v", member, s.told(member), text, err)
		}
	}
	for body, cause := range map[string]string{
		`{"banned":"Appeal before the DEADline"}`: `banned: has \"dead\"`, `{"banned":"b","credit_stopped":"What you uploaded is held"}`: `credit_stopped: has \"uploaded\"`,
		`{"disabled":"unknown (a bad request, and no fault of the torrent or the passkey)"}`: "clean-up tools", `{"banned":"a\nb"}`: "one line",
		`{"banned":"` + strings.Repeat("b", 201) + `"}`: "longer than 200", `{}`: "give banned",
	} {
		s.want("PATCH /v1/wording", body, 400, cause)
	}
	s.Inflate(t, 1, true)
	want(1, "")
	s.want("PATCH /v1/wording", `{"banned":"See /appeal","address_banned":"No VPN","credit_stopped":"You earn nothing"}`, 200, `"disabled":""`)
	want(1, "You earn nothing")
	want(2, "")
	s.want("PATCH /v1/policy", `{"enforcement":"observe"}`, 200, "")
	want(1, "")
	s.want("PATCH /v1/policy", `{"enforcement":"convict"}`, 200, "")
	s.want("GET /v1/members/1/held", "", 200, `"credit_stopped":true`)
	s.want("POST /v1/members/1/ban", `{"reason":"r"}`, 200, "")
	want(1, "refused: See /appeal")
	s.want("POST /v1/members/1/pardon", `{"reason":"r"}`, 200, "")
	want(1, "")
	s.Inflate(t, 2, false)
	want(2, "You earn nothing")
	s.want("PATCH /v1/members/2", `{"disabled":true}`, 200, "")
	want(2, "refused: this account is disabled")
	s.want("PATCH /v1/wording", `{"disabled":"Inactive"}`, 200, `"banned":"See /appeal"`)
	want(2, "refused: Inactive")
	s.want("POST /v1/bans", `{"target":"192.0.2.1","reason":"r"}`, 200, "")
	want(1, "refused: No VPN")
}

func TestABanWithoutACaseLastsUntilADismissal(t *testing.T) {
	s := start(t)
	s.want("POST /v1/members/1/ban", `{"reason":"Flood","without_case":true}`, 200, `"banned":true`)
	s.trade()
	if err := s.Service.Round(); err != nil || !s.totals(1).Banned || s.told(1) == "" {
		t.Errorf("after a verdict the member has %+v; error %v", s.totals(1), err)
	}
	s.want("GET /v1/members/1/entries", "", 200, `"cause":"ban_without_case"`)
	s.want("POST /v1/members/1/dismiss", `{"reason":"Mended"}`, 200, "")
	if got := s.totals(1); got.Banned || got.Standing != judge.Good || s.told(1) != "" {
		t.Errorf("after the dismissal it has %+v", got)
	}
	s.want("GET /v1/members/1/replay", "", 200, `"differences":0`)
}

func TestATorrentIsFoundByTheNameInItsFileUntilTheSiteNamesIt(t *testing.T) {
	s := start(t)
	named := func(want string) {
		t.Helper()
		s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, `"name":"`+want+`"`)
		if found := call(s, api.Search, api.SearchRequest{Text: want}).Torrents; len(found) != 1 {
			t.Errorf("%q finds %+v", want, found)
		}
	}
	s.want("GET /v1/search?q=a", "", 200, `"name":"a"`)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"name":"The site's"}`, 200, "")
	named("The site's")
	s.want("PATCH /v1/torrents/"+hash.String(), `{"name":""}`, 200, "") // as one that an earlier release registered
	named("a")
}
