package v2_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inflaterFirst has an inflater send one copy of seventeen and claim twelve, before the first window ends at minute 30.
// Four seeders send the rest, and announce as they are told. Nobody has a record.
func inflaterFirst(t *testing.T, announce func(seeder *client, sent int64)) *site {
	const seeders, leechers = 4, 17
	s := newSite(t)
	sw := s.swarm(gB, false)
	for i := range model.MemberID(leechers) {
		sw.start(100+i, 6*minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0)
	}
	sw.start(cheat, minute, 0).announce(28*minute, model.EventNone, 12*gB, 0, 0)
	for i := range model.MemberID(seeders) {
		announce(sw.start(200+i, 5*minute, 0), (leechers-1)*gB/seeders)
	}
	s.play()
	return s
}

func TestAnInflaterGainsNothingByAnnouncingFirst(t *testing.T) {
	for _, c := range []struct{ seedersAt, reportedEarlier int64 }{{29, 0}, {31, 0}, {35, 0}, {55, 0}, {31, mB}, {35, 256 * mB}, {55, mB}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := inflaterFirst(t, func(seeder *client, sent int64) {
				if c.reportedEarlier > 0 {
					seeder.announce(8*minute, model.EventNone, c.reportedEarlier, 0, 0)
				}
				seeder.announce(c.seedersAt*minute, model.EventNone, sent, 0, 0)
			})
			s.wantCredit(cheat, 0, 100.0*2/12)
			for i := range model.MemberID(4) {
				s.wantCredit(200+i, 95, 100)
			}
		})
	}
}

// The claim that came first is true. Another seeder was there too and has announced again, and three fakers come after the leechers.
func TestLateSeedersDoNotUnseatTheFirstSeeder(t *testing.T) {
	for name, idle := range map[string]bool{"alone": false, "beside an idle seeder": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			for i := range model.MemberID(12) {
				sw.start(100+i, 6*minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0)
			}
			sw.start(seeder, minute, 0).announce(28*minute, model.EventNone, 12*gB, 0, 0)
			if idle {
				sw.start(199, 2*minute, 0).announce(8*minute, model.EventNone, 0, 0, 0)
			}
			for i := range model.MemberID(3) {
				sw.start(200+i, 8*minute, 0).announce(29*minute, model.EventNone, 4*gB, 0, 0)
			}
			s.play()
			s.wantCredit(seeder, 95, 100)
		})
	}
}

// The seeder's first report is the period's largest claim, and its second comes after the window.
func TestAnInflaterGainsNothingByAnnouncingBetweenALargerSeedersReports(t *testing.T) {
	const leechers = 27
	s := newSite(t)
	sw := s.swarm(gB, false)
	for i := range model.MemberID(leechers) {
		sw.start(100+i, 6*minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0)
	}
	sw.start(cheat, minute, 0).announce(28*minute, model.EventNone, 10*gB, 0, 0)
	sw.start(seeder, 5*minute, 0).announce(12*minute, model.EventNone, 12*gB, 0, 0).announce(42*minute, model.EventNone, (leechers-1)*gB, 0, 0)
	s.play()
	s.wantCredit(cheat, 0, 20)
	s.wantCredit(seeder, 95, 100)
}
