//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
)

// balanced sums the transfers that have been written.
var balanced = map[string]string{
	"gazelle": "SELECT SUM(Balance) FROM torrents_leech_stats", "unit3d": "SELECT SUM(balance) FROM torrents",
	"nexusphp": "SELECT COUNT(*) FROM lanternhold_given", // each has one byte, which waits for its verdict
}

// A database that stops soon after a dump was loaded keeps the statistics of empty tables.
func TestASiteWithStaleStatisticsIsJoinedByKey(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const members = 16
		s := &largeSite{bridged: newBridged(t, f, local.Options{}, "--innodb-stats-auto-recalc=0")}
		s.fill(members)
		s.database.kill()
		s.database.start()
		eventually(t, s.db.Ping)
		s.await("SELECT table_rows FROM information_schema.tables WHERE table_schema = 'test' AND table_name = 'torrents'", "0")

		s.startBridge()
		s.awaitMoveIn()
		for uploaded := range 2 {
			for n := range 5 * members {
				target := fmt.Sprintf("%s/%s/announce?info_hash=%s&peer_id=%s&port=6881&uploaded=%d&downloaded=0&left=0",
					s.Nodes[0].AnnounceURL, passkey(n/5+1), escapeHash(s.hashes[n%len(s.hashes)]), id20(n/5+1), uploaded)
				if !acknowledged(getWith(t.Context(), http.DefaultClient, target)) {
					t.Fatalf("%s was not acknowledged", target)
				}
			}
		}
		s.await(balanced[f.name], fmt.Sprint(5*members))
		// This counts the joins that scanned a table other than their first.
		s.await("SHOW GLOBAL STATUS LIKE 'Select_full_join'", "Select_full_join 0")
	})
}
