package limit

import (
	"context"
	"hash/maphash"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// ScrapedAtOnce is how many torrents one member's scrapes may be asking the shards about. It is
	// chosen: a whole burst then takes a few seconds and a fraction of a core.
	ScrapedAtOnce = 200
	// queues is how many sets of members wait apart.
	queues = 1024
)

type turns [queues]*semaphore.Weighted

func newTurns() (t turns) {
	for i := range t {
		t[i] = semaphore.NewWeighted(ScrapedAtOnce)
	}
	return t
}

// InTurn calls scrape once few enough of the member's others are under way. It reports
// false if that was not by the deadline. A scrape may name up to ScrapedAtOnce torrents.
func (m *Members) InTurn(member model.MemberID, torrents int, deadline time.Time, scrape func()) bool {
	queue := m.turns[maphash.Comparable(m.seed, member)%queues]
	waiting, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if err := queue.Acquire(waiting, int64(torrents)); err != nil {
		return false
	}
	defer queue.Release(int64(torrents))
	scrape()
	return true
}
