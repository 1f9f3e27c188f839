//go:build debian

package endtoend_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

func TestTheBridgesServiceMovesASiteInAsPrinted(t *testing.T) {
	t.Parallel()
	b, machine := newSmallSite(t, unit3dSite, 2), newComputer(t)
	listen, err := freeport.Addrs("127.0.0.1", 1)
	must(t, err)
	blocks := printed(t, "bridge.md", "Running it as a service")
	settings := strings.NewReplacer(
		"http://10.0.0.1:7002,http://10.0.0.2:7002,http://10.0.0.3:7002", b.Nodes[0].APIURL, "TOKEN=...", "TOKEN="+b.Token, "KEY=...", "KEY="+siteKey,
		"user:password@tcp(db:3306)/site", b.dsn, "/var/www/html/storage/app/files/torrents/files", b.folder, "10.0.0.9:34000", listen[0],
	).Replace(blocks[0])
	machine.run("cat >bridge.env <<'END'\n" + settings + "END\n" + blocks[1])
	b.awaitMoveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 100)
	b.await(b.totals, "1 0 100, 2 0 0")
}
