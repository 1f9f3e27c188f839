package swarm_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

func community() swarm.Community {
	return swarm.Community{
		Seed: 7, Duration: time.Minute, Members: 300, FirstMember: 100, Cast: map[string]int{"ring": 24, "ring-freeleech": 8, "racer": 2},
		UplinkBytesPerSec: 1_000_000, TorrentBytes: 1 << 20, OldTorrents: 50, SeedsPerMember: 3, Releases: 12, Crowd: 20, RingShare: 0.4,
		StormPeers: 200, StormBytes: 1 << 20, StormAnnounceEvery: time.Second,
	}
}

func mustPlan(t *testing.T, c swarm.Community) *swarm.Plan {
	t.Helper()
	plan, err := c.Plan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestThePlanFollowsFromTheSeed(t *testing.T) {
	other := community()
	other.Seed++
	if plan := mustPlan(t, community()); !reflect.DeepEqual(plan, mustPlan(t, community())) || reflect.DeepEqual(plan, mustPlan(t, other)) {
		t.Error("equal seeds must give equal plans, and other seeds other plans")
	}
}

func TestOneRingIsItsShareOfEachRelease(t *testing.T) {
	plan := mustPlan(t, community())
	leechers := map[*swarm.Content]map[string]int{}
	for _, m := range plan.Members {
		joined := map[*swarm.Content]bool{}
		for _, visit := range m.Visits {
			if joined[visit.Content] {
				t.Errorf("member %d joins one torrent twice", m.ID)
			}
			joined[visit.Content] = true
			if visit.Seeding || visit.AnnounceEvery > 0 {
				continue
			}
			if leechers[visit.Content] == nil {
				leechers[visit.Content] = map[string]int{}
			}
			leechers[visit.Content][m.Ring]++
		}
	}
	if len(leechers) != community().Releases {
		t.Fatalf("%d releases have leechers", len(leechers))
	}
	for content, byRing := range leechers {
		for ring, count := range byRing {
			// The first seeder may have been drawn into the crowd as well.
			if honest := ring == ""; len(byRing) != 2 || honest && count != 11 && count != 12 ||
				!honest && (count != 8 || content.Freeleech != strings.HasPrefix(ring, "ring-freeleech")) {
				t.Errorf("%s, freeleech %t, has leechers %v", content.Name(), content.Freeleech, byRing)
			}
		}
	}
}

func TestABadRecipeNamesTheField(t *testing.T) {
	for field, change := range map[string]func(*swarm.Community){
		"cast:":             func(c *swarm.Community) { c.Cast["pirate"] = 1 },
		"cast, in all:":     func(c *swarm.Community) { c.Cast["ring"] = 300 },
		"members:":          func(c *swarm.Community) { c.Members = 0 },
		"torrent-bytes:":    func(c *swarm.Community) { c.TorrentBytes = 0 },
		"seeds-per-member:": func(c *swarm.Community) { c.OldTorrents = 0 },
		"ring-share:":       func(c *swarm.Community) { c.RingShare = 40 },
		"storm-peers:":      func(c *swarm.Community) { c.StormPeers = 301 },
		"storm-bytes:":      func(c *swarm.Community) { c.StormBytes = -1 },
		"duration:":         func(c *swarm.Community) { c.Duration = 0 },
	} {
		c := community()
		change(&c)
		if _, err := c.Plan(); err == nil || !strings.HasPrefix(err.Error(), field) {
			t.Errorf("%s got %v", field, err)
		}
	}
}
