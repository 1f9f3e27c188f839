//go:build debian

package endtoend_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// editFeed changes the pages that the bridges get which start from now on.
func (b *bridged) editFeed(edit func(*api.FeedPage)) {
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != api.Feed.Path {
			return false
		}
		var page api.FeedPage
		if err := b.api.JSON(r.Context(), http.MethodGet, r.URL.RequestURI(), nil, &page); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		edit(&page)
		_ = json.NewEncoder(w).Encode(page) // the bridge asks again
		return true
	})
}

// hideReleases has the feed name no torrent for some torrents' released bytes, as where the ledger has not kept it.
func (b *bridged) hideReleases(siteIDs []uint64) {
	b.editFeed(func(page *api.FeedPage) {
		for i := range page.Transfers {
			if t := &page.Transfers[i]; t.JudgedHeld < 0 && slices.Contains(siteIDs, t.SiteID) {
				t.InfoHash, t.SiteID, t.PairTotals = model.InfoHash{}, 0, nil
			}
		}
	})
}

func TestReleasedBytesGoToTheHistoryOfTheirTorrent(t *testing.T) {
	t.Parallel()
	const step = 1 << 20
	for name, hidden := range map[string][]uint64{"all are named": nil, "none is": {1, 2, 3}, "the first is": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 3)
			b.hideReleases(hidden)
			b.moveIn()
			// Nobody downloads, so each claim is held. Each has a window of its own, and they are released in that order.
			for _, torrent := range []int{2, 1, 3} {
				b.announce(peer{member: 1, hash: id20(torrent), event: "started"})
				b.announce(peer{member: 1, hash: id20(torrent), uploaded: int64(torrent) * step, event: "stopped"})
				time.Sleep(time.Duration(quick.Window))
			}
			each := fmt.Sprintf("1 %d, 2 %d, 3 %d", step, 2*step, 3*step)
			b.await("SELECT torrent_id, bytes FROM lanternhold_doubted ORDER BY torrent_id", each)
			const history = "SELECT torrent_id, uploaded FROM history WHERE user_id = 1 ORDER BY torrent_id"
			b.await(history, "1 0, 2 0, 3 0")
			must(t, b.api.JSON(t.Context(), http.MethodPost, "/v1/members/1/pardon", map[string]string{"reason": "a test"}, nil))
			b.await(history, each)
			b.await("SELECT uploaded FROM users WHERE id = 1", fmt.Sprint(6*step))
			b.await("SELECT COUNT(*) FROM lanternhold_doubted", "0")
		})
	}
}
