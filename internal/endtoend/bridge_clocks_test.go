//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

// showClusterTime has the cluster's clock seem so far ahead of this machine's, to the bridges that start from now on.
func (b *bridged) showClusterTime(ahead time.Duration) {
	b.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(client.TimeHeader, strconv.FormatInt(time.Now().Add(ahead).UnixMilli(), 10))
		return false
	})
}

func TestABridgeDatesDiscountsByTheClustersClock(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.showClusterTime(time.Hour)
	b.moveIn()
	b.await(fmt.Sprintf("SELECT value > %d FROM lanternhold_marks WHERE name = 'discounts_seen'", time.Now().Add(50*time.Minute).UnixMilli()), "1")
}

func TestATokenEndsAtItsSnatchAlthoughTheSitesMachineIsAhead(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.showClusterTime(-time.Hour)
	// The snatches have the cluster's real time. By the lead that the bridge sees, the first token was bought before them and the second after.
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW() + INTERVAL 50 MINUTE), (2, 1, NOW() + INTERVAL 70 MINUTE)")
	b.moveIn()
	b.snatch(1, 1)
	b.snatch(2, 1)
	b.await("SELECT UserID, Expired FROM users_freeleeches JOIN xbt_snatched ON uid = UserID ORDER BY uid", "1 1, 2 0")
}
