package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// fromAnywhere says that a caller at the audit's own port sent a good piece.
func fromAnywhere() model.PeerObservation {
	seen := sent(0, 16*mB, 0)
	seen.Addr = model.Anywhere(seen.Addr.Addr())
	return seen
}

// Two members download for free, and one proxy gives both the same endpoint. A piece from there says nothing of either.
func TestMembersAtOneEndpointProveTheirDownloadsByCalling(t *testing.T) {
	for name, c := range map[string]struct {
		seen        model.PeerObservation
		least, most float64
	}{"they call": {fromAnywhere(), 100, 100}, "the endpoint answers": {sent(100, 16*mB, 0), 0, 2}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, true)
			sw.upload(seeder, 0, 2*gB)
			for i := range model.MemberID(2) {
				member := sw.start(100+i, minute, gB)
				member.Addr = addressOf(100)
				member.announce(20*minute, model.EventCompleted, 0, gB, 0).announce(50*minute, model.EventNone, 16*mB, gB, 0)
				sw.assign(1, 100+i, 21*minute, 16*mB).report(true, c.seen)
			}
			s.play()
			s.wantCredit(seeder, c.least, c.most)
		})
	}
}

func TestMembersWithAProxyEachProveTheirDownloadsAtTheirEndpoints(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, true)
	sw.upload(seeder, 0, 2*gB)
	for i := range model.MemberID(2) {
		sw.start(100+i, minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0).announce(50*minute, model.EventNone, 16*mB, gB, 0)
		sw.assign(1, 100+i, 21*minute, 16*mB).report(true, sent(100+i, 16*mB, 0))
	}
	s.play()
	s.wantCredit(seeder, 100, 100)
}

func TestASeederThatCallsFromElsewhereIsPaidBesideAFaker(t *testing.T) {
	s := newSite(t)
	s.askInVain(seeder, 0, 1, 2)
	s.askInVain(cheat, 0, 1, 2)
	sw := s.swarm(gB, false)
	sw.start(seeder, hour, 0).announce(hour+25*minute, model.EventNone, gB, 0, 0).announce(2*hour, model.EventNone, gB+16*mB, 0, 0)
	sw.download(leecher, hour, gB)
	sw.upload(cheat, hour, gB/3)
	sw.assign(1, seeder, hour+30*minute, 16*mB).report(true, fromAnywhere())
	s.play()
	s.wantCredit(seeder, 99, 100)
	s.wantCredit(cheat, 0, 0)
}
