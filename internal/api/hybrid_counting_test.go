package api_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func TestASecondHashThatIsServedAgainRecountsNothing(t *testing.T) {
	s, second := start(t), model.InfoHash{2}
	report := func(under model.InfoHash, uploaded int64) {
		s.pass(60_000)
		a := model.Announce{Member: 1, InfoHash: under, PeerID: model.PeerID{1}, Uploaded: uploaded}
		if err := s.Engine.Feed(&trace.Line{Type: trace.TypeAnnounce, AtMs: s.Engine.NowMs(), Announce: a}); err != nil {
			t.Fatal(err)
		}
	}
	const line = `{"type":"torrent","info_hash":"%s","size":9,"piece_length":9%s}`
	s.want("POST /v1/import", fmt.Sprintf(line, second, ""), 200, "")
	report(hash, 0)
	report(second, 0)
	s.want("POST /v1/import", fmt.Sprintf(line, hash, fmt.Sprintf(`,"info_hash_v2":"%s"`, second)), 200, "")
	report(hash, 1000)
	s.want("DELETE /v1/torrents/"+hash.String(), "", 200, "")
	report(second, 1000)
	report(second, 1200)
	s.wait(1)
	if claimed := call(s, api.GetMember, api.MemberRef{ID: 1}).Claimed; claimed != 1200 {
		t.Errorf("of 1200 bytes, %d are claimed", claimed)
	}
}
