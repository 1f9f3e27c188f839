package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const owner model.MemberID = 4

// home starts the owner's second client, at another port.
func (s *swarm) home(atMs int64) *client {
	c := s.start(owner, atMs, s.Size)
	c.Addr = addressOf(owner + 5000)
	s.lines[len(s.lines)-1].Announce = c.Announce
	return c
}

// serveHome has a seedbox announce every half hour, and send so many copies while its owner's home client takes one.
func (c *client) serveHome(atMs, takesMs, copies int64) {
	sentBy := func(ms int64) int64 { return model.Scale(c.Size, max(0, min(ms-atMs, takesMs)), takesMs) }
	home := c.home(atMs)
	for ms := atMs + 30*minute; ms < atMs+takesMs; ms += 30 * minute {
		home.announce(ms, model.EventNone, 0, sentBy(ms), c.Size-sentBy(ms))
	}
	home.announce(atMs+takesMs, model.EventCompleted, 0, c.Size, 0).announce(atMs+takesMs+minute, model.EventStopped, 0, c.Size, 0)
	ms := atMs - 4*minute
	for ; ms < atMs+takesMs+30*minute; ms += 30 * minute {
		c.announce(ms, model.EventNone, copies*sentBy(ms), c.Downloaded, 0)
	}
	c.announce(ms, model.EventStopped, c.Uploaded, c.Downloaded, 0)
}

func (s *swarm) fetchToSeedbox(atMs int64) *client {
	s.upload(seeder, atMs, s.Size)
	return s.start(owner, atMs+5*minute, s.Size).announce(atMs+8*minute, model.EventCompleted, 0, s.Size, 0)
}

func TestFetchingFromOnesOwnSeedboxIsNoEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		freeleech bool
		fetch     func(sw *swarm, atMs int64)
	}{
		"an hour later": {false, func(sw *swarm, atMs int64) { sw.fetchToSeedbox(atMs).serveHome(atMs+72*minute, 12*minute, 1) }},
		"for free":      {true, func(sw *swarm, atMs int64) { sw.fetchToSeedbox(atMs).serveHome(atMs+72*minute, 12*minute, 1) }},
		"slowly":        {false, func(sw *swarm, atMs int64) { sw.fetchToSeedbox(atMs).serveHome(atMs+72*minute, 4*hour, 1) }},
		"its own release": {false, func(sw *swarm, atMs int64) {
			sw.start(owner, atMs, 0).serveHome(atMs+15*minute, 5*minute, 1)
		}},
		"its own free release": {true, func(sw *swarm, atMs int64) {
			sw.start(owner, atMs, 0).serveHome(atMs+15*minute, 50*minute, 1)
		}},
		"while the seedbox downloads": {false, func(sw *swarm, atMs int64) {
			sw.upload(seeder, atMs, sw.Size)
			sw.start(owner, atMs+minute, sw.Size).announce(atMs+20*minute, model.EventStopped, sw.Size, sw.Size, 0)
			sw.home(atMs+2*minute).announce(atMs+20*minute, model.EventStopped, 0, sw.Size, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for i := range int64(12) {
				c.fetch(s.swarm(850*mB, c.freeleech), 6*i*hour)
			}
			// A little that is unexplained would be enough, had the transfers harmed its record.
			s.swarm(10*mB, false).upload(owner, 80*hour, 10*mB)
			s.play()
			s.wantCredit(owner, 0, 2.3) // the slack, and the allowance that it earns
			if len(s.verdicts[seeder]) > 0 && !c.freeleech {
				s.wantCredit(seeder, 100, 100)
			}
			s.wantStanding(owner, judge.Good)
			for _, v := range s.verdicts[owner][:len(s.verdicts[owner])-1] {
				if v.Suspect || v.Hold != evidence.HoldOwnTransfer && !c.freeleech {
					t.Fatalf("a verdict is %+v", v)
				}
			}
		})
	}
}

func TestAnOwnDownloadExplainsNoMoreThanItsSizeAndOnlyBesideASecondClient(t *testing.T) {
	for name, lie := range map[string]func(sw *swarm, atMs int64){
		"three copies": func(sw *swarm, atMs int64) { sw.fetchToSeedbox(atMs).serveHome(atMs+72*minute, 12*minute, 3) },
		"one client": func(sw *swarm, atMs int64) {
			sw.fetchToSeedbox(atMs).announce(atMs+28*minute, model.EventStopped, sw.Size, sw.Size, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for i := range int64(12) {
				lie(s.swarm(850*mB, false), 6*i*hour)
			}
			s.play()
			s.wantCredit(owner, 0, 2)
			s.wantStanding(owner, judge.Suspect)
		})
	}
}
