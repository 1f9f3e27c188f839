package directory

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An owner whose torrents were all deleted is active all the same, so its shard must hear of its endpoint.
func TestAnAnnounceForADeletedTorrentGoesToItsShard(t *testing.T) {
	f := start(t)
	f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{InfoHash: hash}))
	a := model.Announce{InfoHash: hash}
	if _, err := f.Authorize(&a, passkey(1)); !errors.Is(err, ErrUnregistered) || !a.CountOnly || a.Member != 1 {
		t.Errorf("got %+v, %v", a, err)
	}
}
