//go:build debian

package endtoend_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// Both members have the data. Member 2 cannot be dialled, and calls the witness that its reply names.
func TestTheSiteGetsVerifiedSeedingTimeAndConnectability(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b, content := newBridged(t, f, local.Options{Cluster: quick, Nodes: 1}), &swarm.Content{Seed: 1, Size: 1 << 20}
		table, member := "peers", "user_id"
		if f.name == "gazelle" {
			table, member = "xbt_files_users", "uid"
		}
		b.exec("ALTER TABLE %s ADD connectable TINYINT NOT NULL DEFAULT 7", table)
		b.addMembers(2)
		hash := b.publish(1, content)
		b.moveIn()
		b.awaitPass()
		token, err := b.api.AddWitnessHost(t.Context(), "machine")
		must(t, err)
		background(t, localtest.Binary(t), "witness", "--api", b.Nodes[0].APIURL, "--token", token, "--listen", "127.2.0.1:0", "--spool", t.TempDir())
		for id, want := range map[int]string{1: "1 proven 1", 2: "1 proven 0"} {
			client, err := stock.Start(stock.Config(netip.MustParseAddrPort("127.0.0.1:0"), rate.NewLimiter(rate.Inf, 0)))
			must(t, err)
			t.Cleanup(func() { client.Close() })
			seeding, err := client.Join(content.Info(), content, true)
			must(t, err)
			port := fmt.Sprint(client.Addr.Port())
			if id == 2 {
				notAPeer := httptest.NewServer(http.NotFoundHandler())
				t.Cleanup(notAPeer.Close)
				port = notAPeer.URL[strings.LastIndex(notAPeer.URL, ":")+1:]
			}
			target := strings.Replace(peer{member: id, hash: hash}.target(), fmt.Sprint("port=", 1000+id), "port="+port, 1)
			eventually(t, func() error {
				_, reply := get(t.Context(), b.Nodes[0].AnnounceURL+target)
				if _, peers, invited := strings.Cut(reply, "5:peers6:"); invited {
					stock.Meet(seeding, netip.AddrPortFrom(netip.AddrFrom4([4]byte([]byte(peers))), binary.BigEndian.Uint16([]byte(peers[4:]))))
				}
				got, err := b.rows(fmt.Sprintf(`SELECT CONCAT_WS(' ', verified_seeded_ms DIV seeded_ms, storage, p.connectable)
					FROM lanternhold_seeding JOIN %s p ON p.%s = id WHERE id = %d`, table, member, id))
				if err == nil && got != want {
					err = fmt.Errorf("member %d has %q, want %q", id, got, want)
				}
				return err
			})
		}
	})
}
