//go:build debian

package endtoend_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAFreeleechThatARestoreLacksIsCharged(t *testing.T) {
	t.Parallel()
	const free, paid = 5000, 7
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 2, 0)
	file := b.backUp()
	b.exec("UPDATE torrents SET free = 100 WHERE id = 1")
	b.awaitPass()
	b.download(1, 1, free)
	b.await("SELECT downloaded, actual_downloaded FROM history WHERE torrent_id = 1", fmt.Sprint(0, free))
	b.exec("UPDATE torrents SET free = 0")
	b.restore(file, bridge)
	b.download(1, 1, free)
	b.download(1, 2, paid)
	b.await("SELECT downloaded % 10 FROM users WHERE id = 1", strconv.Itoa(paid))
	b.awaitPass()
	row, err := b.rows("SELECT downloaded FROM users WHERE id = 1")
	must(t, err)
	charged, err := strconv.Atoi(row)
	must(t, err)
	knownbug.Expect(t, charged, knownbug.Bound[int]{Right: paid, Worst: paid + free}, "the member is charged %d bytes, of which %d were free", charged, free)
}
