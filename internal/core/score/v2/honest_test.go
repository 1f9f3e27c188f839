package v2_test

import (
	"os"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// The seeders are newcomers, so the most that each can get is its part of the download and
// its slack, and a tenth more.
func TestRecordedHabitsOfClients(t *testing.T) {
	for name, c := range map[string]struct {
		lastSeeder model.MemberID
		least      int64
	}{
		"magnet-left-16k":               {1, 1_000_000_000},
		"download-finished-next-day":    {1, 400_000_000},
		"leecher-threw-away-17-percent": {1, 1_121_000_000},
		"duplicate-blocks":              {20, 4_400_000},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := os.Open("testdata/" + name + ".jsonl")
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			results, err := backtest.Run(t.Context(), file, backtest.Options{WindowMs: 30 * minute, IntervalMs: 30 * minute})
			if err != nil {
				t.Fatal(err)
			}
			var credited int64
			for _, r := range results[:c.lastSeeder] {
				credited += r.Credited
				if r.Standing != judge.Good {
					t.Errorf("got %+v", r)
				}
			}
			if credited < c.least {
				t.Errorf("%d is credited, want %d", credited, c.least)
			}
		})
	}
}

func TestHonestUploadsArePaidInFull(t *testing.T) {
	for name, play := range map[string]func(*swarm){
		"a second copy two days later": func(sw *swarm) {
			sw.upload(50, 0, gB)
			sw.download(leecher, 0, gB)
			sw.upload(seeder, 2*day, gB)
			sw.download(leecher, 2*day, gB)
		},
		"two copies at once": func(sw *swarm) {
			sw.upload(seeder, 0, 2*gB)
			sw.download(leecher, 0, gB)
			home := sw.start(leecher, 2*minute, gB)
			home.Addr = addressOf(60)
			sw.lines[len(sw.lines)-1].Announce.Addr = home.Addr
			home.announce(22*minute, model.EventCompleted, 0, gB, 0)
		},
		"a free download that was interrupted": func(sw *swarm) {
			sw.lines[0].Torrent.Freeleech = true
			sw.upload(50, 0, 600*mB)
			sw.start(leecher, minute, gB).announce(20*minute, model.EventStopped, 0, 600*mB, gB-600*mB)
			sw.upload(50, 5*hour, gB)
			sw.download(51, 5*hour, gB)
			sw.upload(seeder, 10*hour, gB-600*mB)
			sw.start(leecher, 10*hour+minute, gB-600*mB).announce(10*hour+9*minute, model.EventCompleted, 0, gB-600*mB, 0)
		},
		"a left that is too large": func(sw *swarm) {
			sw.upload(seeder, 0, gB)
			sw.start(leecher, minute, 2*gB).announce(20*minute, model.EventCompleted, 0, gB, gB-10*mB)
		},
		"a seeder that sends its counters only with events": func(sw *swarm) {
			c := sw.start(seeder, 0, 0)
			for i := range int64(12) {
				c.announce((1+i)*30*minute, model.EventNone, 0, 0, 0)
			}
			c.announce(6*hour+10*minute, model.EventStopped, gB, 0, 0)
			sw.download(leecher, hour, gB)
		},
		"the same beside later traffic": func(sw *swarm) {
			c := sw.start(seeder, 0, 0)
			for i := range int64(12) {
				c.announce((1+i)*30*minute, model.EventNone, 0, 0, 0)
			}
			c.announce(6*hour+10*minute, model.EventStopped, 2*gB, 0, 0)
			sw.download(leecher, hour, gB)
			sw.download(51, 5*hour+45*minute, gB)
		},
		"a leecher that sends its counters only with events": func(sw *swarm) {
			up, down := sw.start(seeder, 0, 0), sw.start(leecher, minute, gB)
			for i := int64(1); i < 8; i++ {
				up.announce(i*30*minute+2*minute, model.EventNone, i*gB/8, 0, 0)
				down.announce(i*30*minute+minute, model.EventNone, 0, 0, gB-i*gB/8)
			}
			up.announce(4*hour+2*minute, model.EventNone, gB, 0, 0)
			down.announce(4*hour+minute, model.EventCompleted, 0, gB, 0)
		},
		"a seeder that reports hours late": func(sw *swarm) {
			sw.start(seeder, 0, 0).announce(10*hour, model.EventNone, gB, 0, 0)
			sw.download(leecher, 0, gB)
		},
		"a leecher that reports a day late": func(sw *swarm) {
			sw.upload(seeder, 0, gB)
			sw.start(leecher, minute, gB).announce(day, model.EventCompleted, 0, gB, 0)
		},
		"framing that is counted too": func(sw *swarm) {
			sw.upload(seeder, 0, gB+gB*13/16384)
			sw.download(leecher, 0, gB)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			play(s.swarm(gB, false))
			s.play()
			s.wantCredit(seeder, 100, 100)
			s.wantStanding(seeder, judge.Good)
		})
	}
}

// A slow seeder of large pieces seldom finishes one before the witness leaves.
func TestBytesThatWitnessesAskedForArePaid(t *testing.T) {
	for name, c := range map[string]struct {
		first, later func(*visit)
		least, most  float64
	}{
		"unfinished pieces": {
			func(v *visit) { v.report(true, sent(seeder, 24*mB, 0)) }, func(v *visit) { v.report(true, sent(seeder, 24*mB)) }, 100, 100,
		},
		"a witness that crashes": {
			func(v *visit) { v.report(true, sent(seeder, 24*mB, 0)) }, func(v *visit) { v.report(false, sent(seeder, 5*mB)) }, 100, 100,
		},
		"nothing ever verified": {
			func(v *visit) { v.report(true, sent(seeder, 24*mB)) }, func(v *visit) { v.report(true, sent(seeder, 24*mB)) }, 0, 0,
		},
		"a failed piece": {
			func(v *visit) {
				bad := sent(seeder, 24*mB, 0)
				bad.Failed = 1
				v.report(true, bad)
			},
			func(v *visit) { v.report(true, sent(seeder, 24*mB)) }, 0, 7,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for round := range int64(12) {
				sw, report := s.swarm(gB, false), c.later
				sw.upload(seeder, round*hour, 24*mB)
				if round == 0 {
					report = c.first
				}
				report(sw.assign(model.HostID(1+round), seeder, round*hour+minute, 32*mB))
			}
			s.play()
			s.wantCredit(seeder, c.least, c.most)
			if c.least > 0 {
				s.wantStanding(seeder, judge.Good)
			}
		})
	}
}

func TestAnAuditAfterAnAnnounceBacksTheNextClaim(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, false)
	sw.download(leecher, 0, gB)
	sw.start(seeder, 0, 0).announce(21*minute, model.EventNone, gB, 0, 0).announce(51*minute, model.EventNone, gB+16*mB, 0, 0)
	sw.assign(1, seeder, 22*minute, 16*mB).report(true, sent(seeder, 16*mB, 0))
	s.play()
	if v := s.verdicts[seeder][1]; v.Credited != v.Claimed || v.ClaimScore > 0 {
		t.Errorf("the score is %v: %s", v.ClaimScore.Decimal(), judge.Explain(&v))
	}
}

func TestSilentLeechersAreCoveredUpToTheAllowance(t *testing.T) {
	s := newSite(t)
	s.trade(seeder, 0, 50*gB)
	for round := range int64(30) {
		sw := s.swarm(5*gB, false)
		sw.upload(seeder, (2+round)*hour, 4*gB)
		sw.start(model.MemberID(100+round), (2+round)*hour+minute, 5*gB)
	}
	s.play()
	if credited := s.results[seeder].Credited; credited != 55*gB {
		t.Errorf("50 GiB of backed upload earned %d MiB", credited/mB)
	}
	s.wantStanding(seeder, judge.Good)
}

// If one sent a copy and another only says so, cutting both alike would pay the cheat.
func TestATieWaitsForEvidenceFromElsewhere(t *testing.T) {
	for name, exposed := range map[string]bool{"none comes": false, "the cheat is exposed": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.trade(seeder, 0, 10*gB).upload(cheat, 0, 10*gB)
			paid := 0.0
			for round := int64(0); round < 3 && exposed; round++ {
				s.swarm(gB, false).upload(cheat, (20+round)*hour, 10*gB)
				paid = 100
			}
			s.play()
			s.wantCredit(seeder, paid, paid)
			s.wantCredit(cheat, 0, 0)
			s.wantStanding(seeder, judge.Good)
		})
	}
}

func TestTheScoreFollowsTheResiduals(t *testing.T) {
	s := newSite(t)
	s.trade(seeder, 0, gB).upload(cheat, 0, 300*gB)
	s.trade(leecher, 0, gB)
	s.play()
	absurd, plain := s.verdicts[cheat][0], s.verdicts[leecher][0]
	if *absurd.Residuals().Balance < 100 || absurd.ClaimScore.Confidence() < 0.99 || absurd.Credited > 0 {
		t.Errorf("an absurd claim has the score %v, and %d credited", absurd.ClaimScore.Decimal(), absurd.Credited)
	}
	if plain.ClaimScore.Decimal() > -1 || plain.ClaimScore.Confidence() != 0 || plain.Kind != judge.Plausible {
		t.Errorf("a matched claim has the score %v, and is %s", plain.ClaimScore.Decimal(), plain.Kind)
	}
	s.wantCredit(seeder, 100, 100)
}

// What the judge pays if the host is revoked is the sum of its denials.
func TestAHostThatDeniesItsTakesIsNamed(t *testing.T) {
	s := newSite(t)
	for round := range int64(18) {
		sw := s.swarm(gB, false)
		sw.upload(seeder, round*hour, 32*mB)
		sw.assign(7, seeder, round*hour+minute, 32*mB).report(true, sent(seeder, 0))
	}
	s.play()
	if denied := s.denied[7]; denied != 18*32*mB || s.results[seeder].Held != denied {
		t.Errorf("the host denied %d of %+v", denied, s.results[seeder])
	}
	for _, v := range s.verdicts[seeder] {
		if v.ClaimScore.Confidence() > 0.9 {
			t.Errorf("its word alone gave a confidence of %v", v.ClaimScore.Confidence())
		}
	}
}

// The leecher announces for an hour, and then takes 20 MiB in each interval without the tracker.
func TestALeecherThatGoesOnInSilenceMakesNoEstablishedSeederSuspect(t *testing.T) {
	for name, c := range map[string]struct {
		size, firstStep int64
		want            judge.Standing
	}{
		"it still lacks pieces": {4 * gB, 20 * mB, judge.Good}, "it must have finished": {200 * mB, 20 * mB, judge.Suspect},
		"it speeds up": {4 * gB, mB / 2, judge.Good}, "it speeds up, and must have finished": {200 * mB, mB / 2, judge.Suspect},
	} {
		t.Run(name, func(t *testing.T) {
			const step = 20 * mB
			s := newSite(t)
			s.trade(seeder, 0, 100*mB)
			s.sendPiece(seeder, 0)
			sw := s.swarm(c.size, false)
			sender, taker := sw.start(seeder, hour, 0), sw.start(leecher, hour, sw.Size)
			for i := int64(1); i <= 150; i++ {
				sent := min(i, 2)*c.firstStep + max(0, i-2)*step
				if sender.announce(hour+30*i*minute, model.EventNone, sent, 0, 0); i <= 2 {
					taker.announce(hour+30*i*minute, model.EventNone, 0, sent, sw.Size-sent)
				}
			}
			s.play()
			s.wantStanding(seeder, c.want)
			s.wantCredit(seeder, 0, 7)
		})
	}
}
