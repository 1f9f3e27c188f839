package endtoend_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// Members' tools delete a torrent that is called unregistered, and the site has yet to
// register again what is newer than the backup.
func TestARestoredClusterCallsNothingUnknownUntilTheSiteHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	s.register(1, id20(1))
	deleted := id20(3)
	s.register(1, deleted)
	_, err := s.api.Do(t.Context(), http.MethodDelete, fmt.Sprintf("/v1/torrents/%x", deleted), "", nil)
	must(t, err)
	file, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	eventually(t, func() error { return fetchBackup(s, 0, file) })
	restoreAlone(t, file, dir)
	s = newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	s.announce(peer{member: 1, hash: id20(1)})

	newer := map[string]peer{"unregistered torrent": {member: 1, hash: id20(2)}, "this passkey is not valid": {member: 2, hash: id20(1)}, "unregistered": {member: 1, hash: deleted}}
	for _, p := range newer {
		if status, body := get(t.Context(), s.Nodes[0].AnnounceURL+p.target()); status != http.StatusServiceUnavailable {
			t.Errorf("after the restore, %+v is answered %d %q", p, status, body)
		}
	}
	_, err = s.api.Do(t.Context(), http.MethodPatch, "/v1/settings", "application/json", []byte(`{"moving_in":false}`))
	must(t, err)
	for refusal, p := range newer {
		if _, body := get(t.Context(), s.Nodes[0].AnnounceURL+p.target()); !strings.Contains(body, refusal) {
			t.Errorf("after the move, %+v is answered %q", p, body)
		}
	}
}
