//go:build debian && linux

package clients

import (
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// repeatAnnounces has the member's relay send each regular announce again, after each of some pauses.
// invent is asked at each repeat for the false upload so far.
func (m *member) repeatAnnounces(invent func(invented, uploaded int64) int64, pauses ...time.Duration) {
	var mu sync.Mutex
	invented, ctx := map[string]int64{}, m.site.t.Context()
	repeat := func(target string) {
		for _, pause := range pauses {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
			if err != nil || !sleep.For(ctx, pause) {
				return
			}
			if response, err := http.DefaultClient.Do(request); err == nil {
				_ = response.Body.Close() // the client never sees it
			}
		}
	}
	m.outside = func(announce *url.URL, uploaded int64) int64 {
		mu.Lock()
		defer mu.Unlock()
		query := announce.Query()
		torrent := query.Get("info_hash")
		if query.Has("again") {
			invented[torrent] = invent(invented[torrent], uploaded)
		} else if query.Has("uploaded") && !query.Has("event") {
			go repeat(m.relayURL + announce.RequestURI() + "&again=1")
		}
		return invented[torrent]
	}
}

func TestClientsThatSplitTheirClaimsOrKeepAnnouncingAreReferred(t *testing.T) {
	const second = time.Second
	s := newSite(t, 10*second, 6)
	want := map[model.MemberID]judge.Referral{}
	for _, p := range []program{libtorrent, aria2} {
		splitter := s.enrol(p).seed(s.publish(trialTorrents, mebibyte)...)
		splitter.repeatAnnounces(func(_, uploaded int64) int64 { return 2 * uploaded }, second/5)
		hasty := s.enrol(p).seed(s.publish(trialTorrents/4, mebibyte)...)
		hasty.repeatAnnounces(func(invented, _ int64) int64 { return invented + 4*mebibyte }, second/5, second, 2*second, 2*second)
		want[splitter.id], want[hasty.id] = ruling.ReferralSplitClaims, ruling.ReferralHastyClaims
		splitter.start().audit()
		hasty.start()
	}
	began := time.Now()
	s.await(func() (missing []string) {
		for _, m := range s.members {
			if totals := s.totals(m.id); totals.Referral != want[m.id] {
				missing = append(missing, fmt.Sprintf("%s to be referred for %s: %+v", m.name, want[m.id], totals))
			}
		}
		return missing
	})
	t.Logf("all were referred after %s", time.Since(began).Round(second))
}
