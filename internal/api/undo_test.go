package api_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (s site) lastEntry() api.LogEntry {
	s.Helper()
	return call(s, api.AuditLog, api.LogListing{Last: 1}).Entries[0]
}

func (s site) undo(change directory.ActID) api.Undone {
	s.Helper()
	return call(s, api.Undo, api.UndoRequest{ChangeRef: api.ChangeRef{Change: change}})
}

func (s site) passkeyOf(id int) string {
	member, _ := s.Engine.Directory().Member(model.MemberID(id))
	return string(member.Passkey[:])
}

func TestABadImportIsForetoldLoggedAndUndone(t *testing.T) {
	const members = 10_000
	s := start(t)
	var good, bad strings.Builder
	for id := 1; id <= members; id++ {
		good.WriteString(memberLine(id))
		fmt.Fprintf(&bad, `{"type":"member","id":%d,"passkey":"bad%029d"}`+"\n", id+1, id+1)
	}
	s.want("POST /v1/import", good.String(), 200, "")
	logged := s.lastEntry().N
	s.want("POST /v1/import/dry-run", bad.String(), 200, `"members":{"added":1,"changed":9999},"torrents":{"added":0,"changed":0},"changed_fields":{"passkey":9999}`)
	s.want("POST /v1/import/dry-run", fmt.Sprintf(`{"type":"member","id":1,"passkey":"%032d"}`, 2), 400, "line 1: passkey")
	if s.lastEntry().N != logged || s.passkeyOf(2) != fmt.Sprintf("%032d", 2) {
		t.Fatal("a dry run changed something")
	}

	s.want("POST /v1/import", bad.String(), 200, "")
	entry := s.lastEntry()
	if entry.Changed != members || entry.Changes[0].Member != 2 || entry.Changes[0].Field != "passkey" {
		t.Fatalf("the log has %+v", entry)
	}
	for route, body := range map[string]string{"GET /v1/audit-log": "", fmt.Sprint("GET /v1/changes/", entry.Change, "?after=9990"): "", "POST /v1/import/dry-run": good.String()} {
		if _, reply := s.send(apitest.Token, route, body); strings.Contains(reply, strings.Repeat("0", 20)) || !strings.Contains(reply, "(hidden)") {
			t.Errorf("%s shows a passkey, or no change: %.300s", route, reply)
		}
	}
	// Member 3 gets a new passkey, 4 gets one and then the imported one again, 5 is erased, and 1 takes the old one of 6.
	for _, change := range []string{fmt.Sprintf("3 new%029d", 3), fmt.Sprintf("4 new%029d", 4), fmt.Sprintf("4 bad%029d", 4), fmt.Sprintf("1 %032d", 6)} {
		s.want("PATCH /v1/members/"+change[:1], fmt.Sprintf(`{"passkey":%q}`, change[2:]), 200, "")
	}
	s.want("DELETE /v1/members/5", "", 200, "")
	kept, err := directory.ReadEdits.Call(s.Engine.Caller(), fsm.Directory, &directory.EditsRequest{Acts: []directory.ActID{entry.Change}, Page: directory.Page{After: 3, Limit: 1}})
	if err != nil || kept[0].Edits[0].Member != 5 || kept[0].Edits[0].Old+kept[0].Edits[0].New != "" {
		t.Errorf("an erased member leaves %+v, %v", kept, err)
	}
	want := map[int]string{}
	for _, id := range []int{1, 3, 4, 5, 6} {
		want[id] = s.passkeyOf(id)
	}
	if undone := s.undo(entry.Change); undone.Restored != members-4 || undone.LeftAlone != 4 {
		t.Errorf("the undo says %+v", undone)
	}
	for id := 1; id <= members; id++ {
		if later, changed := want[id]; changed && s.passkeyOf(id) != later || !changed && s.passkeyOf(id) != fmt.Sprintf("%032d", id) {
			t.Fatalf("member %d has the passkey %q", id, s.passkeyOf(id))
		}
	}
	s.want(fmt.Sprint("GET /v1/members/", members+1), "", 200, `"disabled":true`)
	if again := s.undo(entry.Change); again.Restored != 0 {
		t.Errorf("a second undo says %+v", again)
	}
	s.want("POST /v1/changes/0123456789abcdef/undo", "", 404, "no changes")
	s.want("POST /v1/changes/7/undo", "", 400, "16 hex digits")
}

// changeAtRandom changes one or two values.
func (s site) changeAtRandom(random *rand.Rand) {
	n, flag := random.IntN(3), random.IntN(2) == 0
	pick := func(fields ...string) string {
		fields = append(fields, fmt.Sprint(`"up_percent":`, 100*n), fmt.Sprint(`"down_percent":`, 50*n))
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		return strings.Join(fields[:2], ",")
	}
	field := func(name string, value any) string { return fmt.Sprintf("%q:%#v", name, value) }
	name := field("name", fmt.Sprint("a name ", n))
	member := pick(name, field("disabled", flag), field("can_leech", flag), field("download_slots", n-1), field("hide_address", flag))
	torrent := pick(name, field("freeleech", flag), field("neutral", flag), field("status", []string{"approved", "pending", "rejected"}[n]))
	switch random.IntN(5) {
	case 0:
		s.want("PATCH /v1/members/1", "{"+member+"}", 200, "")
	case 1:
		s.want("PATCH /v1/torrents/"+hash.String(), fmt.Sprintf(`{%s,"site_id":%d}`, torrent, n+1), 200, "")
	case 2:
		s.want("POST /v1/import", fmt.Sprintf(`{"type":"member","id":1,"passkey":"p%031d",%s}`+"\n"+
			`{"type":"torrent","info_hash":"%s","size":1,"piece_length":1,%s}`, n, member, hash, torrent), 200, "")
	case 3:
		list := []string{`[]`, `["-qB5"]`, `["a \" ]","é"]`}[n]
		s.want("PATCH /v1/settings", "{"+pick(`"clients":`+list, `"denied_clients":`+list, field("moving_in", flag), field("peers_per_member", n+1),
			field("multipliers", []string{"best", "product"}[n%2]), field("transfer_feed", flag))+"}", 200, "")
	default:
		s.want("PATCH /v1/policy", fmt.Sprintf(`{"enforcement":%q,"automatic_bans":%v,"witness_budget_ppm":%d,"allowance_percent":%d,"allowance_bytes":%d,"allowance_floor_bytes":%d}`,
			[]string{"observe", "hold", "convict"}[n], flag, n, 10*n, n<<30, n<<30), 200, "")
	}
}

func TestUndoingChangesInReverseGivesEachEarlierState(t *testing.T) {
	s, random := start(t), rand.New(rand.NewPCG(1, 2))
	state := func() string {
		rules := call(s, api.GetRules, api.None{})
		rules.Revision = 0
		_, torrent := s.send(apitest.Token, "GET /v1/torrents/"+hash.String(), "")
		return fmt.Sprintf("%+v %s %+v %s", rules, s.passkeyOf(1), call(s, api.GetMember, api.MemberRef{ID: 1}), torrent)
	}
	var states []string
	var changes []directory.ActID
	for range 150 {
		before := state()
		s.changeAtRandom(random)
		if change := s.lastEntry().Change; (change == 0) != (state() == before) {
			t.Fatalf("the log has %+v for the step from\n%s\n%s", s.lastEntry(), before, state())
		} else if change != 0 {
			states, changes = append(states, before), append(changes, change)
		}
	}
	for i := len(changes) - 1; i >= 0; i-- {
		if s.undo(changes[i]); state() != states[i] {
			t.Fatalf("undo %d left\n%s, want\n%s", i, state(), states[i])
		}
	}
}

func TestAnUndoDeletesOnlyTheAddedTorrentsThatNobodyHasTouched(t *testing.T) {
	s := site{apitest.Start(t), t}
	hashes := []model.InfoHash{{}, {2}, hash}
	var lines string
	for _, h := range hashes {
		lines += fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1,"piece_length":1}`+"\n", h)
	}
	s.want("POST /v1/import", lines, 200, "")
	change := s.lastEntry().Change
	s.want("PATCH /v1/torrents/"+hashes[1].String(), `{"freeleech":true}`, 200, "")
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	for _, want := range [][]bool{{true, false, false}, {false, false, false}} {
		change = s.undo(change).Change
		var deleted []bool
		for _, h := range hashes {
			deleted = append(deleted, call(s, api.GetTorrent, api.TorrentRef{InfoHash: h}).Deleted)
		}
		if !reflect.DeepEqual(deleted, want) {
			t.Errorf("deleted: %v, want %v", deleted, want)
		}
	}
}

func TestAnUndoSetsBackARowThatTheImportNamedTwice(t *testing.T) {
	s := start(t)
	priced := func(id, percent int) string {
		return strings.Replace(memberLine(id), "{", fmt.Sprintf(`{"up_percent":%d,`, percent), 1)
	}
	disabled := strings.Replace(memberLine(4), "{", `{"disabled":true,`, 1)
	lines := []string{priced(1, 150), priced(2, 150)}
	for id := 3; id <= 3000; id++ {
		lines = append(lines, memberLine(id))
	}
	s.want("POST /v1/import", strings.Join(lines, "")+priced(1, 1000)+priced(2, 100)+priced(3, 1000)+disabled, 200, "")
	s.undo(s.lastEntry().Change)
	s.want("GET /v1/members/1", "", 200, `"up_percent":100,`)
	s.want("GET /v1/members/2", "", 200, `"up_percent":100,`)
	s.want("GET /v1/members/3", "", 200, `"disabled":true`)
	s.want("GET /v1/members/4", "", 200, `"disabled":true`)
}

func TestAnErasedMembersChangeIsNotShownAsItsAddition(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/members/1", `{"up_percent":1000}`, 200, "")
	change := s.lastEntry().Change
	s.want("DELETE /v1/members/1", "", 200, "")
	s.want(fmt.Sprint("GET /v1/changes/", change), "", 200, `"field":"erased_values"`)
}
