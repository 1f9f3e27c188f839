//go:build debian

package endtoend_test

import (
	"fmt"
	"net/url"
	"testing"
)

func TestATokenThatASecondDownloadSpendsEndsOnTheSite(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT COUNT(*) FROM xbt_snatched", "1")
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.update("add_token&userid=1&info_hash=" + url.QueryEscape(id20(1)))

	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes + 1, left: torrentBytes - 1})
	b.announce(peer{member: 1, hash: id20(1), downloaded: 2 * torrentBytes, event: "completed"})
	b.await("SELECT Expired, Downloaded, (SELECT COUNT(*) FROM xbt_snatched) FROM users_freeleeches", fmt.Sprint("1 ", torrentBytes, " 1"))
}
