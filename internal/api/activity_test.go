package api_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// deliver hands usage to the member shards as a torrent shard's first batch.
func (s site) deliver(usage []outbox.Usage) {
	s.Helper()
	batches := map[fsm.Group][]outbox.Usage{}
	for _, u := range usage {
		group := backtest.Layout.MemberGroup(u.Member)
		batches[group] = append(batches[group], u)
	}
	for group, usage := range batches {
		batch := outbox.Batch{Source: backtest.Layout.TorrentGroups()[0], Seq: 1, Usage: usage}
		if _, err := ledger.Deliver.Call(s.Engine.Caller(), group, &batch); err != nil {
			s.Fatal(err)
		}
	}
}

func TestSeedingTimesAddUpOverPages(t *testing.T) {
	s, random := start(t), rand.New(rand.NewPCG(1, 1))
	var usage []outbox.Usage
	want := map[model.InfoHash]int64{}
	for i := range 8 * ledger.PageRowsMax {
		u := outbox.Usage{Member: model.MemberID(1 + i%4/3), InfoHash: hash, SeededMs: 1 + random.Int64N(1000)}
		if i%4 > 0 {
			binary.BigEndian.PutUint64(u.InfoHash[:], model.Mix(random.Uint64N(2*ledger.PageRowsMax)))
		}
		usage = append(usage, u)
		if u.Member == 1 {
			want[u.InfoHash] += u.SeededMs
		}
	}
	s.deliver(usage)
	got, pages := map[model.InfoHash]int64{}, 0
	for request := (api.SeedingListing{MemberRef: api.MemberRef{ID: 1}}); ; pages++ {
		page := call(s, api.MemberSeeding, request).Torrents
		if len(page) == 0 {
			break
		}
		for _, row := range page {
			got[row.InfoHash], request.After = got[row.InfoHash]+row.SeededMs, row.InfoHash
		}
	}
	if !maps.Equal(got, want) || pages != 2 {
		t.Errorf("%d pages with %d of %d torrents differ from what was delivered", pages, len(got), len(want))
	}
	one := "GET /v1/members/1/seeding?info_hash=" + hash.String()
	s.want(one, "", 200, fmt.Sprintf(`{"torrents":[{"info_hash":"%s","seeded_ms":%d}]}`, hash, want[hash]))
	s.want(one+"&after="+hash.String(), "", 200, `{"torrents":[]}`)
	s.want("GET /v1/members/3/seeding", "", 404, "unknown member")
}

func TestSnatchersAreListedOnceEachOverPages(t *testing.T) {
	s := start(t)
	var usage []outbox.Usage
	var want, got []model.MemberID
	for id := model.MemberID(1); id < 9*ledger.PageRowsMax; id++ {
		usage = append(usage, outbox.Usage{Member: id, InfoHash: model.InfoHash{1}, Snatches: 1})
		for range id % 3 {
			usage = append(usage, outbox.Usage{Member: id, InfoHash: hash, Snatches: 1})
		}
		if id%3 > 0 {
			want = append(want, id)
		}
	}
	s.deliver(usage)
	for request := (api.SnatcherListing{TorrentRef: api.TorrentRef{InfoHash: hash}}); ; {
		page := call(s, api.Snatchers, request).Snatchers
		if len(page) == 0 {
			break
		}
		for _, row := range page {
			got, request.After = append(got, row.Member), row.Member
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %d of %d snatchers", len(got), len(want))
	}
	s.want("GET /v1/torrents/"+strings.Repeat("ab", 20)+"/snatchers", "", 404, "unknown torrent")
}
