//go:build debian

package endtoend_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestCorrectionsReachTheSiteOnce(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		correct := func(upload, download int64) {
			_, err := api.Correct.Call(t.Context(), b.api, &api.CorrectionRequest{MemberRef: api.MemberRef{ID: 1}, Upload: upload, Download: download, Reason: "r"})
			must(t, err)
		}
		figures := fmt.Sprintf("SELECT uploaded, downloaded FROM (%s) t WHERE id = 1", b.totals)
		correct(1000, 50)
		b.await(figures, "1000 50")
		bridge.kill()
		correct(-1500, -20)
		bridge.start()
		b.await(figures, "0 30")
		b.trade(0, "started")
		b.trade(10_000, "")
		b.await(figures, "9500 30")
	})
}
