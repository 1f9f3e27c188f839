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

func TestACallAboutOneOfTwoRowsWithAnInfoHashLeavesTheOtherServed(t *testing.T) {
	t.Parallel()
	b, hash := newSmallSite(t, unit3dSite, 1), fmt.Sprintf("%x", id20(1))
	b.moveIn()
	call := func(request string, id, status, served int) {
		t.Helper()
		body := fmt.Sprintf(`{"id":%d,"torrent_id":%[1]d,"info_hash":%q,"status":%d,"upload_factor":100,"download_factor":100}`, id, hash, status)
		b.makeCalls("/announce/"+siteKey+"/", []siteCall{{request, body, "", "", ""}})
		for _, want := range []string{fmt.Sprint(`"site_id":`, served), `"status":"approved"`, `"deleted":false`, `"down_percent":100`} {
			b.requireAPI("/v1/torrents/"+hash, want)
		}
	}
	b.exec(b.addTorrent, 2, hash, int64(torrentBytes))
	call("PUT torrents", 2, 1, 1)
	call("PUT torrents", 2, 2, 1)
	call("PUT featured-torrents", 2, 1, 1)
	call("DELETE torrents", 2, 1, 1)
	call("PUT torrents", 2, 1, 1)
	call("DELETE torrents", 1, 1, 2)
}

func TestDeletingBothRowsOfAnInfoHashBeforeEitherCommitsUnregistersIt(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec(b.addTorrent, 3, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
	b.exec(b.addTorrent, 4, fmt.Sprintf("%x", id20(2)), int64(torrentBytes))
	b.moveIn()
	for torrent, rows := range map[int][]int{1: {1, 3}, 2: {4, 2}} { // the served row goes first, or last
		hash := fmt.Sprintf("%x", id20(torrent))
		for i, id := range rows {
			b.makeCalls("/announce/"+siteKey+"/", []siteCall{{"DELETE torrents", fmt.Sprintf(`{"id":%d,"info_hash":%q}`, id, hash), "", "", ""}})
			b.requireAPI("/v1/torrents/"+hash, fmt.Sprint(`"deleted":`, i == 1))
		}
	}
}
