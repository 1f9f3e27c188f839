//go:build debian

package endtoend_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

// announceFrom announces from 127.0.0.host, at a port of the peer's own.
func (b *bridged) announceFrom(host byte, p peer) {
	b.t.Helper()
	from := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).DialContext}}
	target := strings.Replace(p.target(), fmt.Sprint("&port=", 1000+p.member), fmt.Sprint("&port=", 2000+p.run), 1)
	eventually(b.t, func() error {
		if status, body := getWith(b.t.Context(), from, b.Nodes[0].AnnounceURL+target); !acknowledged(status, body) {
			return fmt.Errorf("%d %s", status, body)
		}
		return nil
	})
}

func TestNexusPHPGetsOneSeedingRowForEachAddressAndThreeInAll(t *testing.T) {
	t.Parallel()
	const rows = "SELECT ip, port, (SELECT seeders FROM torrents WHERE id = 1) FROM peers WHERE userid = 1 AND seeder = 'yes' ORDER BY ip"
	b := newQuietSite(t, nexusphpSite, 2)
	for n := range 2 { // as an earlier release has left them
		b.exec("INSERT INTO peers (torrent, userid, peer_id, ip, port, seeder) VALUES (2, 2, '%s', '192.0.2.1', %d, 'yes')", id20(n), 1+n)
	}
	b.moveIn()
	b.await("SELECT port FROM peers", "1")
	seed := func(run int, host byte, event string) {
		b.announceFrom(host, peer{member: 1, hash: id20(1), run: run, event: event})
	}
	seed(1, 1, "started")
	b.await(rows, "127.0.0.1 2001 1")
	seed(2, 1, "started")
	seed(3, 1, "started")
	b.announceFrom(1, peer{member: 1, hash: id20(1), run: 4, left: 1, event: "started"})
	b.await("SELECT COUNT(*) FROM peers WHERE userid = 1 AND seeder = 'no'", "1")
	seed(4, 1, "completed")
	seed(5, 2, "started")
	seed(6, 3, "started")
	b.await(rows, "127.0.0.1 2001 3, 127.0.0.2 2005 3, 127.0.0.3 2006 3")
	seed(7, 4, "started")
	b.await("SELECT COUNT(*) FROM lanternhold_surplus WHERE member_id = 1", "4")
	b.await(rows, "127.0.0.1 2001 3, 127.0.0.2 2005 3, 127.0.0.3 2006 3")

	seed(1, 1, "stopped")
	seed(2, 1, "")
	seed(3, 1, "stopped")
	b.await(rows, "127.0.0.1 2002 3, 127.0.0.2 2005 3, 127.0.0.3 2006 3")
}
