//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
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

		backup := b.backUp()
		correct(400, 0)
		b.await(figures, "9900 30")
		b.restore(backup, bridge)
		correct(7, 0)
		b.await(figures, "9507 30")
	})
}

func TestALostCorrectionOfAMemberWithoutTotalsIsTakenBack(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	correct := func(member model.MemberID) {
		_, err := api.Correct.Call(t.Context(), b.api, &api.CorrectionRequest{MemberRef: api.MemberRef{ID: member}, Upload: 1000, Reason: "r"})
		must(t, err)
	}
	correct(1)
	backup := b.backUp()
	correct(2)
	b.await(b.totals, "1 1000 0, 2 1000 0")
	b.restore(backup, bridge)
	b.await(b.totals, "1 1000 0, 2 0 0")
}

func TestABridgeReportsItsHealth(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn()
	await := func(path string, want int, part string) (reply string) {
		eventually(t, func() error {
			var status int
			if status, reply = b.call(http.MethodGet, path, ""); status != want || !strings.Contains(reply, part) {
				return fmt.Errorf("%s: %d %s", path, status, reply)
			}
			return nil
		})
		return reply
	}
	await("/healthz", http.StatusOK, "ok")
	must(t, checkMonitored(await("/metrics", http.StatusOK, "lanternhold_bridge_database_up 1"), true))
	b.database.kill()
	await("/healthz", http.StatusServiceUnavailable, "database")
	await("/metrics", http.StatusOK, "lanternhold_bridge_database_up 0")
	b.database.start()
	await("/healthz", http.StatusOK, "ok")
	b.cluster.KillNode(0)
	await("/healthz", http.StatusServiceUnavailable, "cluster")
}
