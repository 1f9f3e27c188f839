// Package limit bounds the rate of each member's requests on one node.
//
// A seedbox that restarts sends as fast as a flood does, and a refused `stopped` loses
// its bytes. The two differ in that a seedbox names each torrent a few times and is then
// done. So a member has an everyday allowance, and behind it a large reserve of which
// each torrent may use only a little. Final events have a reserve of their own, which
// no other announce can use up.
//
// The limits let a seedbox of 50,000 hybrid torrents restart on both address families.
package limit

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The limits are derived from a seedbox of 50,000 torrents that announces each under two
// hashes over both address families, all to one node. That is 111 announces a second at the
// default interval, and 200,000 each of `stopped` and `started` for a restart.
const (
	AnnouncesPerSec = 500
	AnnounceBurst   = 5000

	Reserve       = 200_000
	ReservePerSec = 100
	// ReservePerTorrent is how much of either reserve one torrent may use in a RepeatPeriod.
	ReservePerTorrent = 16
	RepeatPeriod      = 5 * time.Minute

	// A scrape is charged by the torrents that it names.
	ScrapedPerSec = 500
	ScrapedBurst  = 100_000
)

// repeatsMax bounds the memory for counting repeats. Past it the counts start again early.
const repeatsMax = 1 << 20

// Members holds every member's allowances. It is safe for concurrent use.
type Members struct {
	origin                             time.Time
	everyday, reserve, finals, scraped *buckets
	turns                              turns

	mu           sync.Mutex
	seed         maphash.Seed
	repeats      map[uint64]uint8 // uses of a reserve, by the hash of a repeatKey
	repeatsUntil time.Duration
}

type repeatKey struct {
	member model.MemberID
	hash   model.InfoHash
	final  bool
}

// New returns full allowances.
func New() *Members {
	return &Members{
		origin: time.Now(), seed: maphash.MakeSeed(), repeats: map[uint64]uint8{}, turns: newTurns(),
		everyday: newBuckets(AnnouncesPerSec, AnnounceBurst), scraped: newBuckets(ScrapedPerSec, ScrapedBurst),
		reserve: newBuckets(ReservePerSec, Reserve), finals: newBuckets(ReservePerSec, Reserve),
	}
}

// Announce charges an announce to its member, or reports that it is over the limit.
func (m *Members) Announce(a *model.Announce, at time.Time) bool {
	now := at.Sub(m.origin)
	if m.everyday.take(a.Member, 1, now) {
		return true
	}
	reserve, final := m.reserve, a.Event == model.EventStopped || a.Event == model.EventCompleted
	if final {
		reserve = m.finals
	}
	key := maphash.Comparable(m.seed, repeatKey{a.Member, a.InfoHash, final})
	m.mu.Lock()
	defer m.mu.Unlock()
	if now >= m.repeatsUntil || len(m.repeats) >= repeatsMax {
		m.repeats, m.repeatsUntil = map[uint64]uint8{}, now+RepeatPeriod
	}
	allowed := m.repeats[key] < ReservePerTorrent && reserve.take(a.Member, 1, now)
	if allowed {
		m.repeats[key]++
	}
	return allowed
}

// Scrape charges a scrape of so many torrents, or reports that it is over the limit.
func (m *Members) Scrape(member model.MemberID, torrents int, at time.Time) bool {
	return m.scraped.take(member, torrents, at.Sub(m.origin))
}
