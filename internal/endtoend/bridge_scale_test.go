//go:build debian

package endtoend_test

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
)

var bridgeMembers = flag.Int("bridge-members", 0, "move in a site of so many members, with five times as many peers, and log the times")

// bulk fills a site's tables. Its values are the numbers of members, torrents and peers. Peer
// n seeds torrent n modulo the torrents, for member n/5, as in largeSite.peer.
var bulk = map[string]string{
	"gazelle": `INSERT INTO users_main (ID, Username, torrent_pass) SELECT seq, CONCAT('user', seq), LPAD(seq, 32, '0') FROM seq_1_to_%[1]d;
		INSERT INTO users_leech_stats (UserID) SELECT ID FROM users_main;
		INSERT INTO xbt_files_users (fid, uid, peer_id, active, ip) SELECT seq %% %[2]d + 1, seq DIV 5 + 1, LPAD(seq DIV 5 + 1, 20, '0'), 1, '127.0.0.1'
			FROM seq_0_to_%[3]d ORDER BY 1, 2`,
	"unit3d": `INSERT INTO users (id, username, passkey) SELECT seq, CONCAT('user', seq), LPAD(seq, 32, '0') FROM seq_1_to_%[1]d;
		INSERT INTO peers SELECT seq DIV 5 + 1, seq %% %[2]d + 1, LPAD(seq DIV 5 + 1, 20, '0'), x'7f000001', 6881, '', 0, 0, 0, 1, 1, 1, NULL, NULL FROM seq_0_to_%[3]d`,
	"nexusphp": `INSERT INTO users (id, username, passkey) SELECT seq, seq, LPAD(seq, 32, '0') FROM seq_1_to_%[1]d;
		INSERT INTO peers (userid, torrent, peer_id, ip, port, seeder, last_action)
		SELECT seq DIV 5 + 1, seq %% %[2]d + 1, LPAD(seq DIV 5 + 1, 20, '0'), '127.0.0.1', 6881, 'yes', ` + inChina + ` - INTERVAL 20 MINUTE FROM seq_0_to_%[3]d`,
}

// announcedRows counts the rows of the peers that have reported upload.
var announcedRows = map[string]string{
	"gazelle": "SELECT COUNT(*) FROM xbt_files_users WHERE mtime > 0", "unit3d": "SELECT COUNT(*) FROM peers WHERE uploaded > 0",
	"nexusphp": "SELECT COUNT(*) FROM peers WHERE uploaded > 0",
}

type largeSite struct {
	*bridged
	hashes []string
	client *http.Client
}

func (s *largeSite) fill(members int) {
	var inserts strings.Builder
	inserts.WriteString("BEGIN;")
	for id := 1; id <= members*3/8; id++ {
		content, path := &swarm.Content{Seed: uint64(id), Size: 16 << 10}, filepath.Join(s.folder, s.fileOf(uint64(id)))
		must(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(s.t, os.WriteFile(path, content.File("http://tracker.invalid/announce"), 0o600))
		hash := content.Torrent().InfoHash
		s.hashes = append(s.hashes, string(hash[:]))
		fmt.Fprintf(&inserts, s.addTorrent, id, hash, content.Size)
		if id%5000 == 0 || id == members*3/8 {
			s.exec("%s COMMIT", inserts.String())
			inserts.Reset()
			inserts.WriteString("BEGIN;")
		}
	}
	s.exec(bulk[s.name], members, len(s.hashes), 5*members-1)
}

// load has peers from one number up to another announce once each at a rate, and returns
// how long after the last one the site's table has them all.
func (s *largeSite) load(from, to, perSec int) (took, lag time.Duration) {
	const workers = 256
	began := time.Now()
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for n := from + worker; n < to; n += workers {
				time.Sleep(time.Until(began.Add(time.Duration(n-from) * time.Second / time.Duration(perSec))))
				target := fmt.Sprintf("%s/%s/announce?info_hash=%s&peer_id=%s&port=6881&uploaded=1&downloaded=0&left=0",
					s.Nodes[n%len(s.Nodes)].AnnounceURL, passkey(n/5+1), escapeHash(s.hashes[n%len(s.hashes)]), id20(n/5+1))
				for !acknowledged(getWith(s.t.Context(), s.client, target)) && s.t.Context().Err() == nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	ended := time.Now()
	s.awaitLong(announcedRows[s.name], fmt.Sprint(to))
	return ended.Sub(began), time.Since(ended)
}

func (s *largeSite) awaitLong(query, want string) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		got, err := s.rows(query)
		if got == want {
			return
		}
		if time.Since(began) > 15*time.Minute {
			s.t.Fatalf("%s: got %q, %v, want %q", query, got, err, want)
		}
	}
}

func TestALargeSiteMovesInAndKeepsUp(t *testing.T) {
	if *bridgeMembers == 0 {
		t.Skip("needs -bridge-members")
	}
	forEverySite(t, func(t *testing.T, f family) {
		s := &largeSite{
			bridged: newBridged(t, f, local.Options{}, "--innodb-buffer-pool-size=2G", "--innodb-log-file-size=1G"),
			client:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}},
		}
		s.fill(*bridgeMembers)
		s.bridgeOption = nil
		began := time.Now()
		s.startBridge()
		s.awaitLong("SELECT moved_in FROM lanternhold_state", "1")
		t.Logf("moving in took %v", time.Since(began))
		// The bridge first passes over the imported peers.
		_, lag := s.load(0, 1, 1)
		t.Logf("the first announce reached the tables after %v", lag)
		steady := *bridgeMembers / 8
		took, lag := s.load(1, steady, 1100)
		t.Logf("after %d announces in %v the tables were %v behind", steady, took, lag)
		took, lag = s.load(steady, 3**bridgeMembers, 20_000)
		t.Logf("after %d announces of different peers in %v they were %v behind", 3**bridgeMembers-steady, took, lag)
	})
}
