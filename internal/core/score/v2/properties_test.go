package v2_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// honestPeer moves bytes minute by minute, and reports exactly what it has moved.
type honestPeer struct {
	*client
	joinsMs, nextMs, leavesMs int64
	has, sent, bytesPerMinute int64
	// It cannot reach the tracker for up to awayMs after one announce in missesOneIn.
	missesOneIn     int
	awayMs          int64
	downloads, gone bool
}

func (p *honestPeer) report(atMs int64, event model.Event, random *rand.Rand) {
	var downloaded int64
	if p.downloads {
		downloaded = p.has
	}
	p.announce(atMs, event, p.sent, downloaded, p.Size-p.has)
	p.nextMs, p.gone = atMs+27*minute+random.Int64N(6*minute), event == model.EventStopped
	if random.IntN(p.missesOneIn) == 0 {
		p.nextMs += random.Int64N(p.awayMs)
	}
}

// honestSwarm plays one whose members are first and the next few, from a time on.
func (s *site) honestSwarm(random *rand.Rand, first model.MemberID, fromMs int64, missesOneIn int, awayMs int64) {
	sw, peers := s.swarm(gB<<random.IntN(4), false), make([]*honestPeer, 2+random.IntN(6))
	for i := range peers {
		p := &honestPeer{joinsMs: fromMs + random.Int64N(4*hour), downloads: i > 0, bytesPerMinute: sw.Size>>random.IntN(8) + 1}
		p.missesOneIn, p.awayMs = missesOneIn, awayMs
		if i == 0 {
			p.joinsMs, p.has = fromMs, sw.Size
		}
		p.leavesMs, peers[i] = p.joinsMs+random.Int64N(10*hour), p
	}
	for atMs := fromMs; atMs < fromMs+15*hour; atMs += minute {
		for i, p := range peers {
			nowMs := atMs + int64(i)
			switch {
			case p.gone || atMs < p.joinsMs:
			case p.client == nil:
				p.client, p.nextMs = sw.start(first+model.MemberID(i), nowMs, sw.Size-p.has), nowMs+30*minute
			case atMs >= p.leavesMs:
				p.report(nowMs, model.EventStopped, random)
			case p.fetch(peers[random.IntN(len(peers))]):
				p.report(nowMs, model.EventCompleted, random)
			case atMs >= p.nextMs:
				p.report(nowMs, model.EventNone, random)
			}
		}
	}
}

// fetch takes a minute's bytes from a peer that is ahead, and reports whether that completes the download.
func (p *honestPeer) fetch(from *honestPeer) bool {
	if from.client == nil || from.gone || from.has <= p.has {
		return false
	}
	bytes := min(from.bytesPerMinute, from.has-p.has)
	p.has, from.sent = p.has+bytes, from.sent+bytes
	return p.has == p.Size
}

func TestHonestMembersWithExactBooksArePaidInFull(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const swarms = 150
	// Odd seeds have peers that sleep for hours.
	for _, seed := range []uint64{0, 1, 2, 3, 5, 9, 15} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 2))
			for i := range model.MemberID(swarms) {
				s.honestSwarm(random, 10*(1+i), random.Int64N(hour), []int{20, 3}[seed%2], []int64{hour, 9 * hour}[seed%2])
			}
			s.play()
			var uploaders int
			for member := range model.MemberID(10 * (swarms + 1)) {
				if r := s.results[member]; r.Claimed > 0 {
					uploaders++
					s.wantCredit(member, 100, 100)
					s.wantStanding(member, judge.Good)
				}
			}
			if uploaders < swarms {
				t.Errorf("only %d members uploaded", uploaders)
			}
		})
	}
}

// invent has a member announce at random for some hours, under one peer id or several. It reports
// up to a copy of download with each if it downloads, and of upload if it uploads.
func (s *swarm) invent(random *rand.Rand, member model.MemberID, fromMs int64, downloads, uploads bool) {
	part := func(most int64) int64 {
		return []int64{0, most, max(0, most-mB), random.Int64N(most + 1)}[random.IntN(4)]
	}
	for range 1 + random.IntN(2) {
		var up, down, left int64
		if downloads {
			left = s.Size
		}
		atMs := fromMs + random.Int64N(hour)
		c := s.start(member, atMs, left)
		for n := 1 + random.IntN(5); n > 0; n-- {
			atMs += 1 + random.Int64N(20*minute<<random.IntN(4))
			down += part(left - down)
			if uploads {
				up += part(s.Size)
			}
			event := model.EventNone
			if n == 1 && random.IntN(2) == 0 {
				event = model.EventStopped
			}
			c.announce(atMs, event, up, down, left-down)
		}
	}
}

func TestAccountsWithNoDataGainNoMoreThanTheDesignAllows(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const swarms = 200
	for name, c := range map[string]struct {
		freeleech, witnesses bool
		accomplices          int
		// copies bounds what the cheat gets of each copy that the others report.
		copies float64
	}{
		"alone, on freeleech":             {true, false, 0, 0},
		"alone, and charged":              {false, false, 0, 0},
		"a pair on freeleech":             {true, false, 1, 1},
		"a ring on freeleech, witnessed":  {true, true, 3, 0},
		"a ring that is charged, as well": {false, true, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s, random := newSite(t), rand.New(rand.NewPCG(uint64(len(name)), 3))
			for i := range model.MemberID(swarms) {
				sw, atMs := s.swarm(gB, c.freeleech), hour+random.Int64N(hour)
				if c.witnesses {
					sw.assign(1, 0, 0, mB).report(true)
				}
				sw.invent(random, 10*(1+i), atMs, random.IntN(4) > 0, true)
				for k := range model.MemberID(c.accomplices) {
					sw.invent(random, 10*(1+i)+1+k, atMs, true, random.IntN(3) == 0)
				}
			}
			s.play()
			for i := range model.MemberID(swarms) {
				var reported, credited int64
				for k := range model.MemberID(1 + c.accomplices) {
					reported, credited = reported+s.results[10*(1+i)+k].Downloaded, credited+s.results[10*(1+i)+k].Credited
				}
				// The slack is on all downloads, and the allowance adds a tenth.
				r, slack := s.results[10*(1+i)], 0.02*float64(reported)
				if float64(r.Credited) > 1.1*c.copies*(float64(reported-r.Downloaded)+slack) || float64(credited) > 1.1*c.copies*(float64(reported)+slack) {
					t.Errorf("%d MiB are credited for %d reported, and the first member has %+v", credited/mB, reported/mB, r)
				}
			}
		})
	}
}
