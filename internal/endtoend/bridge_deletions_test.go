//go:build debian

package endtoend_test

import (
	"fmt"
	"net/url"
	"testing"
)

func TestARestoreBringsBackNoTorrentThatACallHasDeleted(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	backup, torrent := b.backUp(), fmt.Sprintf("/v1/torrents/%x", id20(2))
	b.exec("DELETE FROM torrents WHERE ID = 2")
	request := "GET " + siteKey + "/update?action=delete_torrent&id=2&reason=1&info_hash=" + url.QueryEscape(id20(2))
	b.makeCalls("/", []siteCall{{request, "", "success", torrent, `"deleted":true`}})
	b.exec("UPDATE lanternhold_notes SET at = at - 86400000") // a day passes
	b.restore(backup, bridge)
	b.requireAPI(torrent, `"deleted":true`)
}
