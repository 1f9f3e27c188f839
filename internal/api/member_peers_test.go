package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// heavyMember returns the lines of member 1, with two peers on each of so many torrents.
func heavyMember(torrents int) string {
	lines := []byte(memberLine(1))
	for n := range uint64(torrents) {
		hash := fmt.Sprintf("%016x%016x%08x", model.Mix(n+1), model.Mix(^n), n)
		lines = fmt.Appendf(lines, `{"type":"torrent","info_hash":%q,"size":1048576,"piece_length":16384}`+"\n", hash)
		for id := 1; id <= 2; id++ {
			lines = fmt.Appendf(lines, `{"type":"peer","member":1,"info_hash":%q,"peer_id":"%040d","ip":"192.0.2.9","port":%[2]d,"uploaded":0,"downloaded":0,"left":0}`+"\n", hash, id)
		}
	}
	return string(lines)
}

func TestPagesOfAMembersPeersAddUpToTheWholeList(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.want("POST /v1/import", heavyMember(200), 200, "")
	read := func(query string) (list api.MemberPeerList) {
		got := write{route: "GET /v1/members/1/peers" + query}.sendTo(handlerOf(s.Service))
		if err := json.Unmarshal([]byte(got.body), &list); err != nil || got.status != http.StatusOK {
			t.Fatal(got, err)
		}
		return list
	}
	whole := read("")
	for _, limit := range []int{1, 45, 150, 5000} {
		var paged []torrent.Peer
		for from := new(model.InfoHash); from != nil; {
			page := read(fmt.Sprintf("?limit=%d&from=%v", limit, from))
			if len(page.Peers) > limit+1 || page.Seeding != len(page.Peers) {
				t.Fatalf("a page of %d peers, %d of them seeding, under a limit of %d", len(page.Peers), page.Seeding, limit)
			}
			paged, from = append(paged, page.Peers...), page.Next
		}
		if len(paged) != 400 || !reflect.DeepEqual(paged, whole.Peers) {
			t.Errorf("pages of %d give %d peers, and the whole list has %d", limit, len(paged), len(whole.Peers))
		}
	}
	s.want("GET /v1/members/1/peers?limit=5001", "", 400, "limit")
}

func TestNearTheMemoryBudgetAnImportMayChangeManyRowsAndAddFew(t *testing.T) {
	t.Parallel()
	s := start(t)
	members := func(count int) (lines string) {
		for id := 1; id <= count; id++ {
			lines += memberLine(id)
		}
		return lines
	}
	s.want("POST /v1/import", members(1100), 200, "")
	s.Service.Admission = func(fsm.Group) model.Admission { return model.AdmitKnownMembers }
	s.want("POST /v1/import", members(1200), 200, "")
	s.want("POST /v1/import", heavyMember(400), 503, "memory budget")
}
