package endtoend_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// readDownloads follows the feed until member 2 has downloaded a total. It returns the transfers of download on the way.
func (s *site) readDownloads(cursor *string, total int64) (downloads []int64) {
	s.t.Helper()
	s.awaitMember(2, func(m api.Member) bool { return m.Downloaded == total })
	for more := true; more; {
		page, err := api.Feed.Call(s.t.Context(), s.api, &api.FeedRequest{After: *cursor})
		must(s.t, err)
		for _, transfer := range page.Transfers {
			if transfer.Downloaded > 0 {
				downloads = append(downloads, transfer.Downloaded)
			}
		}
		*cursor, more = page.Next, page.More
	}
	return downloads
}

func TestARestoredFeedRepeatsOnlyWhatItsReaderMayLack(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 1})
	s := newSite(t, &cluster.Description)
	connection := []string{"--api", s.Nodes[0].APIURL, "--token", s.Token}
	run(t, append([]string{"policy", "site", "--transfer-feed"}, connection...)...)
	s.register(2, id20(1))
	backUp := func() string {
		file := filepath.Join(t.TempDir(), "backup.zip")
		run(t, append([]string{"backup", file}, connection...)...)
		return file
	}
	restore := func(file string) {
		cluster.Stop()
		dir := filepath.Join(t.TempDir(), "restored")
		run(t, "restore", file, "--dir", dir, "--nodes", "1")
		cluster = localtest.Start(t, local.Options{Dir: dir})
		s = newSite(t, &cluster.Description)
	}
	var cursor string
	require := func(total int64, want ...int64) {
		t.Helper()
		if got := s.readDownloads(&cursor, total); !slices.Equal(got, want) {
			t.Errorf("at a total of %d the feed gives downloads of %v, want %v", total, got, want)
		}
	}
	// A verdict comes windows after its trade, and so does the moment of a backup that follows it.
	tradeAndAwait := func(total int64) {
		s.trade(total, "")
		s.awaitMember(1, func(m api.Member) bool { return m.Claimed == total && m.Pending == 0 })
	}
	s.trade(0, "started")
	tradeAndAwait(1)
	require(1, 1)
	older := backUp()
	tradeAndAwait(3) // which the reader misses
	newer := backUp()

	restore(older)
	require(1)
	s.trade(7, "")
	require(7, 6)
	restore(newer) // of which the reader lacks a part from before its cursor
	require(3, 1, 2)
}
