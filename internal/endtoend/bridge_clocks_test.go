//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
)

// showClusterTime has the cluster's clock seem so far ahead of this machine's, to the bridges that start from now on.
func (b *bridged) showClusterTime(ahead time.Duration) {
	b.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(client.TimeHeader, strconv.FormatInt(time.Now().Add(ahead).UnixMilli(), 10))
		return false
	})
}

func TestABridgeEndsTheTokenOfARemovedMemberByTheClustersClock(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("INSERT INTO freeleech_tokens VALUES (2, 1)")
	b.showClusterTime(10 * 24 * time.Hour)
	b.moveIn()
	b.exec("UPDATE users SET deleted_at = NOW() WHERE id = 2")
	eventually(t, func() error {
		list, err := api.ListFreeleech.Call(t.Context(), b.api, &api.FreeleechListing{})
		if err == nil && (len(list.Tokens) != 1 || list.Tokens[0].ExpiresAtMs < time.Now().Add(12*24*time.Hour).UnixMilli()) {
			err = fmt.Errorf("the tokens are %+v", list.Tokens)
		}
		return err
	})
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
