package limit

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func announce(member, torrent int, event model.Event) *model.Announce {
	a := &model.Announce{Member: model.MemberID(member), Event: event}
	binary.BigEndian.PutUint32(a.InfoHash[:], uint32(torrent))
	return a
}

// offer calls try at a steady rate from start on, and returns how many passed.
func offer(start time.Time, count, perSec int, try func(i int, at time.Time) bool) (passed int) {
	for i := range count {
		if try(i, start.Add(time.Duration(i)*time.Second/time.Duration(perSec))) {
			passed++
		}
	}
	return passed
}

func TestASeedboxRestartsWithoutARefusal(t *testing.T) {
	const torrents, each = 50_000, 4
	m := New()
	start := time.Now()
	for _, step := range []struct {
		event  model.Event
		perSec int
	}{{model.EventNone, torrents * each / 1800}, {model.EventStopped, 100_000}, {model.EventStarted, 100_000}, {model.EventNone, torrents * each / 1800}} {
		passed := offer(start, torrents*each, step.perSec, func(i int, at time.Time) bool { return m.Announce(announce(1, i/each, step.event), at) })
		if passed != torrents*each {
			t.Fatalf("%d announces with event %v were refused", torrents*each-passed, step.event)
		}
		start = start.Add(torrents * each * time.Second / time.Duration(step.perSec))
	}
	if scraped := offer(start, torrents, 100_000, func(_ int, at time.Time) bool { return m.Scrape(1, 2, at) }); scraped != torrents {
		t.Errorf("%d scrapes were refused", torrents-scraped)
	}
}

func TestAFloodIsCutOffAndCostsNobodyAStop(t *testing.T) {
	const perSec, seconds = 20_000, 20
	const everyday = AnnounceBurst + seconds*AnnouncesPerSec
	for torrents, want := range map[int]int{1: everyday + ReservePerTorrent, 1000: everyday + 1000*ReservePerTorrent, 1 << 20: everyday + Reserve + seconds*ReservePerSec} {
		m := New()
		passed := offer(time.Now(), perSec*seconds, perSec, func(i int, at time.Time) bool {
			if !m.Announce(announce(2+i, 0, model.EventNone), at) {
				t.Fatalf("member %d was refused for another's flood", 2+i)
			}
			if i%8 == 0 && i > perSec && !m.Announce(announce(1, i, model.EventStopped), at) {
				t.Fatalf("the flooding member's stop %d was refused", i/8)
			}
			return m.Announce(announce(1, i%torrents, model.EventNone), at)
		})
		if passed > want || passed < want-seconds*AnnouncesPerSec-ReservePerSec {
			t.Errorf("of a flood on %d torrents %d passed, want up to %d", torrents, passed, want)
		}
	}
}

func TestAllowancesComeBack(t *testing.T) {
	m, now := New(), time.Now()
	for range 2 {
		announced := offer(now, 2*AnnounceBurst, 1e9, func(_ int, at time.Time) bool { return m.Announce(announce(1, 1, model.EventNone), at) })
		scraped := offer(now, ScrapedBurst, 1e9, func(_ int, at time.Time) bool { return m.Scrape(1, 100, at) })
		if announced != AnnounceBurst+ReservePerTorrent || scraped != ScrapedBurst/100 {
			t.Fatalf("%d announces and %d scrapes passed", announced, scraped)
		}
		now = now.Add(RepeatPeriod + time.Second)
	}
}
