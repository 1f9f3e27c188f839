package console_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func TestTheLargestClaimsIncludeThoseAfterAConviction(t *testing.T) {
	for _, later := range []int{10, 2500} {
		_, site := startSignedIn(t, 1)
		site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{WindowStartMs: site.Engine.NowMs(), Claimed: 2 << 30})
		site.Inflate(t, 1, true)
		site.ClaimUnbacked(t, 1, later)
		site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{WindowStartMs: site.Engine.NowMs(), Claimed: 3 << 30})
		e := apitest.Call(t, site, api.GetEvidence, api.MemberRef{ID: 1})
		if len(e.Claims) != 10 || e.Claims[0].Claimed != 3<<30 || e.Claims[1].Claimed != 2<<30 || e.Claims[2].Claimed != 1<<30 || len(e.Tests) == 0 {
			t.Errorf("with %d later claims, %d audits and the claims %+v", later, len(e.Tests), e.Claims)
		}
	}
}

func TestUploadByTorrentSaysWhatItLeavesOutAndLeadsToIt(t *testing.T) {
	b, site := startSignedIn(t, 1)
	site.ClaimUnbacked(t, 1, 450)
	first := b.open("/console/members/1", nil)
	b.want(first, 200, "200 of 450 torrents")
	b.want(first, 200, `href="/console/members/1/holds?after=200"`)
	last := b.open("/console/members/1/holds?after=400", nil)
	b.want(last, 200, "50 of 450 torrents")
	b.lacks(last, "More torrents")

	listed := map[model.InfoHash]bool{}
	for request := (api.HoldListing{MemberRef: api.MemberRef{ID: 1}}); ; {
		page := apitest.Call(t, site, api.Holds, request)
		for _, hold := range page.Holds {
			listed[hold.InfoHash] = true
		}
		if request.After = uint32(page.Next); page.Next == 0 {
			break
		}
	}
	if len(listed) != 450 {
		t.Errorf("the pages have %d torrents", len(listed))
	}
}

func TestWhatIsDeletedOrErasedIsNeitherAwaitedNorCounted(t *testing.T) {
	b, site := startSignedIn(t, 2)
	ref := api.TorrentRef{InfoHash: model.InfoHash{1}}
	register := api.Lines{Body: fmt.Appendf(nil, `{"type":"torrent","info_hash":"%s","size":9,"piece_length":9}`, ref.InfoHash)}
	wantCounts := func(members, torrents int) {
		t.Helper()
		if stats := apitest.Call(t, site, api.GetStats, api.None{}); stats.Members != members || stats.Registered != torrents {
			t.Errorf("%d members and %d torrents, want %d and %d", stats.Members, stats.Registered, members, torrents)
		}
	}
	apitest.Call(t, site, api.Import, register)
	site.ClaimUnbacked(t, 1, 1)
	b.want(b.open("/console/members/1", nil), 200, "next traffic")
	wantCounts(2, 1)

	for range 2 {
		apitest.Call(t, site, api.DeleteTorrent, api.TorrentDeletion{TorrentRef: ref})
		apitest.Call(t, site, api.EraseMember, api.MemberRef{ID: 2})
		wantCounts(1, 0)
	}
	p := b.open("/console/members/1", nil)
	b.want(p, 200, "no new download can back these bytes")
	b.lacks(p, "next traffic")
	if marked := strings.Count(p.text, `class="pill deleted"`); marked != 3 {
		t.Errorf("the torrent is marked in %d of its three rows", marked)
	}
	if holds := apitest.Call(t, site, api.Holds, api.HoldListing{MemberRef: api.MemberRef{ID: 1}}).Holds; len(holds) != 1 || !holds[0].Deleted {
		t.Errorf("its holds are %+v", holds)
	}
}

// A witness takes three times what the only member downloads.
func TestCoverageIsAShareOfAllDownloads(t *testing.T) {
	b, site := startSignedIn(t, 1)
	nowMs, hash := site.Engine.NowMs(), model.InfoHash{1}
	const announce = `{"type":"announce","at":%[1]d,"member":1,"info_hash":"%[2]s","peer_id":"%[2]s","ip":"192.0.2.1","port":1,"uploaded":0,"left":0,`
	text := fmt.Sprintf(`{"type":"torrent","info_hash":"%[2]s","size":4000000,"piece_length":1000000}
`+announce+`"downloaded":0,"event":"started"}
{"type":"witness_join","at":%[1]d,"witness":"w","info_hash":"%[2]s","peer_id":"%[4]s","ip":"192.0.2.2","port":1}
{"type":"witness_report","at":%[3]d,"witness":"w","info_hash":"%[2]s","seq":1,"from":%[1]d,"to":%[3]d,"final":true,"peers":[{"peer_id":"%[2]s","ip":"192.0.2.1","received":3000000}]}
`, nowMs, hash, nowMs+1000, model.InfoHash{2}) + fmt.Sprintf(announce+`"downloaded":1000000}`, nowMs+1000, hash)
	for line, err := range trace.Lines(strings.NewReader(text)) {
		if err == nil {
			err = site.Engine.Feed(line)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if spend := apitest.Call(t, site, api.GetSpend, api.SpendRequest{}); math.Round(spend.SharePercent) != 75 {
		t.Errorf("%+v", spend.Budget)
	}
	b.want(b.open("/console/witnesses", nil), 200, "<dd>75.0% ")
}
