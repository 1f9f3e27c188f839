//go:build debian && linux

package clients

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

func TestLibtorrentCountsOnceOnAHybridThatIsRegisteredAsTwoTorrents(t *testing.T) {
	const size, pieceBytes, leechers = 32 * mebibyte, 256 << 10, 4
	s := newSite(t, 6*time.Second, 0)
	seeder := s.enrol(libtorrent)
	data := seeder.path("data", "hybrid")
	must(t, os.WriteFile(data, bytesOf(t, &swarm.Content{Seed: 1, Size: size}), 0o600))
	for range leechers {
		s.enrol(libtorrent)
	}
	for _, m := range s.members {
		hashes, err := exec.CommandContext(t.Context(), "/usr/bin/python3", "testdata/make_hybrid.py",
			data, strconv.Itoa(pieceBytes), m.relayURL+"/announce", m.path("watch", "hybrid.torrent")).Output()
		must(t, err)
		for hash := range strings.FieldsSeq(string(hashes)) {
			must(t, s.api.Import(t.Context(), fmt.Appendf(nil, `{"type":"torrent","info_hash":%q,"size":%d,"piece_length":%d}`+"\n", hash, size, pieceBytes)))
		}
		m.uplinkKiB = 2048
		m.start()
	}
	s.await(func() (missing []string) {
		for _, m := range s.members {
			m.mu.Lock()
			announced := slices.Collect(maps.Values(m.announced))
			m.mu.Unlock()
			got, fetches := s.totals(m.id), m != seeder
			if len(announced) != 2 || announced[0] != announced[1] || got.Claimed < announced[0] || fetches && got.Snatches == 0 {
				missing = append(missing, fmt.Sprintf("member %d, which has announced %d and has %+v", m.id, announced, got))
			}
		}
		return missing
	})
	for _, m := range s.members {
		if got := s.totals(m.id); 2*got.Claimed > m.announcedTotal() || got.Downloaded >= 3*size/2 || got.Snatches > 1 {
			t.Errorf("member %d has announced %d bytes under both hashes together, and has %+v", m.id, m.announcedTotal(), got)
		}
	}
}
