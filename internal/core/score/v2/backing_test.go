package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// askForPiece sends a witness to a member for one piece, just after a download.
func (s *swarm) askForPiece(host model.HostID, member model.MemberID) *visit {
	first := len(s.lines)
	v := s.assign(host, member, 21*minute, 16*mB)
	s.lines[first].Assignment.Kind = model.AuditPossession
	return v
}

// refused says that a member kept a witness waiting for a whole report.
func refused(member model.MemberID) model.PeerObservation {
	seen := sent(member, 0)
	seen.WantedMs, seen.UnchokedMs = 5*minute, 0
	return seen
}

func TestAFreeDownloadKeepsItsDownloaderIntoTheNextWindow(t *testing.T) {
	s := newSite(t)
	for round := range int64(8) {
		sw, atMs := s.swarm(gB, true), round*hour
		sw.start(leecher, atMs+minute, gB).announce(atMs+2*minute, model.EventCompleted, 0, gB, 0)
		sw.start(cheat, atMs+20*minute, 0).announce(atMs+35*minute, model.EventNone, gB, 0, 0)
	}
	s.play()
	s.wantCredit(cheat, 50, 55) // four copies, and the allowance
}

func TestNobodysDownloadBacksItsOwnUpload(t *testing.T) {
	for name, play := range map[string]func(*swarm){
		"that ends with the claim": func(sw *swarm) {
			sw.start(cheat, minute, gB).announce(25*minute, model.EventNone, 0, gB-mB, mB).announce(50*minute, model.EventCompleted, gB, gB, 0)
		},
		"that is reported late": func(sw *swarm) {
			sw.upload(cheat, 0, gB)
			sw.start(cheat, minute, gB).announce(5*hour, model.EventCompleted, 0, gB, 0)
		},
		"beside a silent leecher": func(sw *swarm) {
			sw.start(leecher, 0, gB)
			sw.start(cheat, minute, gB).announce(25*minute, model.EventCompleted, gB, gB, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			play(s.swarm(gB, true))
			s.play()
			s.wantCredit(cheat, 0, 0)
		})
	}
}

func TestAMemberThatSeedsRightAfterALongDownloadIsPaid(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, false)
	up, down := sw.start(seeder, 0, 0), sw.start(leecher, minute, gB)
	for i := int64(1); i <= 4; i++ {
		up.announce(i*30*minute+11*minute, model.EventNone, i*gB/4, 0, 0)
		down.announce(i*30*minute+10*minute, model.EventNone, 0, i*gB/4, gB-i*gB/4)
	}
	sw.download(50, 2*hour+12*minute, gB)
	down.announce(2*hour+40*minute, model.EventNone, gB, gB, 0)
	s.play()
	s.wantCredit(seeder, 100, 100)
	s.wantCredit(leecher, 100, 100)
}

func TestAFreeDownloadWaitsForItsMembersFirstPiece(t *testing.T) {
	for name, c := range map[string]struct {
		ends     model.Event
		audit    func(*swarm)
		standing judge.Standing
	}{
		"it leaves":                    {model.EventStopped, func(*swarm) {}, judge.Good},
		"nobody asks it":               {model.EventCompleted, func(*swarm) {}, judge.Good},
		"the witness never meets it":   {model.EventCompleted, func(sw *swarm) { sw.askForPiece(2, leecher).report(true) }, judge.Good},
		"the witness breaks off":       {model.EventCompleted, func(sw *swarm) { sw.askForPiece(2, leecher).report(true, sent(leecher, 0)) }, judge.Good},
		"it meets one, and is refused": {model.EventCompleted, func(sw *swarm) { sw.askForPiece(2, leecher).report(true, refused(leecher)) }, judge.Suspect},
	} {
		for later, percent := range map[string]float64{"and never sends one": 0, "and sends one elsewhere": 0, "and sends one here": 100} {
			t.Run(name+", "+later, func(t *testing.T) {
				s := newSite(t)
				sw := s.swarm(gB, true)
				sw.assign(1, 0, 0, mB).report(true)
				sw.upload(seeder, 0, gB)
				down := sw.start(leecher, minute, gB).announce(20*minute, c.ends, 0, gB, 0)
				if c.audit(sw); c.ends != model.EventStopped {
					down.announce(50*minute, model.EventNone, 0, gB, 0)
				}
				standing := c.standing
				if later != "and never sends one" {
					other := sw
					if percent == 0 {
						other = s.swarm(gB, false)
					}
					other.upload(leecher, 12*hour, 16*mB)
					other.assign(3, leecher, 12*hour+minute, 16*mB).report(true, sent(leecher, 16*mB, 0))
					standing = judge.Good
				}
				if name == "nobody asks it" && later == "and sends one elsewhere" {
					percent = 100 // it stayed to be asked, and is no longer a newcomer
				}
				s.play()
				s.wantCredit(seeder, percent, percent)
				s.wantStanding(seeder, standing)
			})
		}
	}
}

func TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet(t *testing.T) {
	for name, avoid := range map[string]func(*swarm, *client){
		"it leaves": func(_ *swarm, c *client) { c.announce(20*minute, model.EventStopped, 0, gB, 0) },
		"it completes, and then leaves": func(_ *swarm, c *client) {
			c.announce(20*minute, model.EventCompleted, 0, gB, 0).announce(21*minute, model.EventStopped, 0, gB, 0)
		},
		"it keeps its left": func(_ *swarm, c *client) {
			c.announce(20*minute, model.EventNone, 0, gB, gB).announce(50*minute, model.EventNone, 0, gB, gB).announce(80*minute, model.EventNone, 0, gB, gB)
		},
		"it repeats its stopped, as if it had stayed": func(_ *swarm, c *client) {
			c.announce(20*minute, model.EventCompleted, 0, gB, 0).announce(21*minute, model.EventStopped, 0, gB, 0).announce(55*minute, model.EventStopped, 0, gB, 0)
		},
		"another peer of its own repeats a stopped": func(sw *swarm, c *client) {
			other := sw.start(leecher, 0, 0)
			other.announce(minute/2, model.EventStopped, 0, 0, 0).announce(55*minute, model.EventStopped, 0, 0, 0)
			c.announce(20*minute, model.EventCompleted, 0, gB, 0)
			sw.start(leecher, 21*minute, 0).announce(22*minute, model.EventStopped, 0, 0, 0)
			sw.trade(seeder, 70*minute, gB)
		},
		"it reports the rest while a witness waits for an early piece": func(sw *swarm, c *client) {
			c.announce(20*minute, model.EventNone, 0, 16*mB, gB-16*mB).announce(22*minute, model.EventCompleted, 0, gB, 0)
			sw.askForPiece(2, leecher).report(true, sent(leecher, 16*mB, 0))
			sw.trade(seeder, 70*minute, gB) // which has its window sealed on time
		},
		"it goes silent": func(sw *swarm, c *client) {
			c.announce(20*minute, model.EventCompleted, 0, gB, 0)
			sw.askForPiece(2, leecher).report(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, true)
			sw.upload(cheat, 0, 2*gB)
			sw.start(50, minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0).announce(50*minute, model.EventNone, 0, gB, 0)
			sw.askForPiece(1, 50).report(true, sent(50, 16*mB, 0))
			avoid(sw, sw.start(leecher, minute, gB))
			s.play()
			s.wantCredit(cheat, 0, 57) // one copy, with the slack and the allowance
		})
	}
}

func TestBytesThatAreKnownLateAreStillPaid(t *testing.T) {
	for name, play := range map[string]func(*swarm){
		"a seeder that is away for a day after it served a witness": func(sw *swarm) {
			sw.start(seeder, 0, 0).announce(day, model.EventNone, 32*mB, 0, 0)
			sw.assign(1, seeder, minute, 32*mB).report(true, sent(seeder, 32*mB, 0, 1))
			sw.upload(50, 12*hour, mB)
			sw.download(51, 12*hour, mB)
		},
		"a seeder that sleeps twice": func(sw *swarm) {
			sw.start(seeder, 0, 0).announce(2*hour+6*minute, model.EventNone, gB/2, 0, 0).announce(9*hour+6*minute, model.EventNone, gB, 0, 0)
			c := sw.start(leecher, 0, gB)
			for i := range int64(20) {
				got := min(i, 1)*gB/2 + min(i/4, 1)*gB/2
				c.announce((21+30*i)*minute, model.EventNone, 0, got, gB-got)
			}
		},
		"a seeder that says that it lacks everything": func(sw *swarm) {
			sw.start(seeder, 0, gB).announce(25*minute, model.EventNone, gB, 0, gB)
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

func TestTheSlackIsOnlyForMembersWithASignOfTheData(t *testing.T) {
	for name, c := range map[string]struct {
		uploaded, bySeeder int64
		servesLater        bool
		percent            float64
	}{
		"a faker beside exact books":       {8 * mB, gB, false, 0},
		"a seeder that then sends a piece": {8 * mB, gB, true, 100},
		"one whose own books are exact":    {8 * mB, gB - 8*mB, false, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			sw.assign(1, 0, 0, mB).report(true)
			sw.upload(seeder, 0, c.bySeeder)
			sw.download(leecher, 0, gB)
			sw.upload(cheat, 0, c.uploaded)
			s.askInVain(cheat, 30*minute, 1, 2)
			if c.servesLater {
				other := s.swarm(gB, false)
				other.upload(cheat, hour, 16*mB)
				other.assign(2, cheat, hour+minute, 16*mB).report(true, sent(cheat, 16*mB, 0))
			}
			s.play()
			s.wantCredit(cheat, c.percent, c.percent)
			s.wantCredit(seeder, 100, 100)
		})
	}
}

// askInVain has a member seed another torrent, where each host asks it for a piece and gets none.
func (s *site) askInVain(member model.MemberID, atMs int64, hosts ...model.HostID) {
	for _, host := range hosts {
		sw := s.swarm(gB, false)
		c := sw.start(member, atMs, 0)
		sw.assign(host, member, atMs+minute, mB).report(true)
		c.announce(atMs+25*minute, model.EventStopped, 0, 0, 0)
	}
}

func TestARecordIsNoProofOfAFreeDownload(t *testing.T) {
	s := newSite(t)
	for i := range int64(8) {
		s.trade(leecher, i*hour, 4*mB)
	}
	sw := s.swarm(gB, true)
	sw.assign(1, 0, 11*hour, mB).report(true)
	sw.upload(cheat, 12*hour, gB)
	sw.start(leecher, 12*hour+minute, gB).announce(12*hour+20*minute, model.EventCompleted, 0, gB, 0)
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// The later download is the work of a seeder that reports late, whatever the earlier claimant sent.
func TestALaterDownloadBacksNoEarlierClaim(t *testing.T) {
	for name, sentByCheat := range map[string]int64{"nothing": 0, "one block": 16 << 10, "a quarter": gB / 4} {
		t.Run("its claimant sent "+name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			sw.upload(cheat, 0, gB)
			c := sw.start(leecher, minute, gB)
			for i := range int64(16) {
				got := max(sentByCheat, min(i/7, 1)*gB)
				c.announce((20+30*i)*minute, model.EventNone, 0, got, gB-got)
			}
			sw.start(seeder, 3*hour+25*minute, 0).announce(7*hour, model.EventNone, gB-sentByCheat, 0, 0)
			s.play()
			s.wantCredit(cheat, 0, 120*float64(sentByCheat)/gB)
			s.wantCredit(seeder, 100, 100)
			s.wantStanding(seeder, judge.Good)
		})
	}
}

// It seeds beside a newcomer that has passed. It refuses a witness, and reports its download while that audit waits for its announces.
func TestADownloadThatIsReportedUnderAnotherAuditIsNotUnasked(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, true)
	sw.upload(seeder, 0, gB)
	sw.start(50, minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0).announce(50*minute, model.EventNone, 16*mB, gB, 0)
	sw.askForPiece(1, 50).report(true, sent(50, 16*mB, 0))
	inventor := sw.start(leecher, 5*hour, 0)
	sw.assign(2, leecher, 5*hour+minute, 16*mB).report(true)
	inventor.announce(5*hour+10*minute, model.EventNone, 0, gB, 0)
	sw.upload(cheat, 5*hour, gB)
	s.trade(seeder, 6*hour+10*minute, gB) // which has its window sealed on time
	s.play()
	s.wantCredit(cheat, 0, 3) // the slack of the real download
}

// Its request ends with its next announce, so no audit is open at the seal to show that no second could be made meanwhile.
func TestAnInventorThatAnswersAnEarlyRequestIsNotUnasked(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, true)
	sw.upload(cheat, 0, gB)
	c := sw.start(leecher, minute, gB).announce(20*minute, model.EventNone, 0, 16*mB, gB-16*mB).announce(22*minute, model.EventCompleted, 0, gB, 0)
	sw.askForPiece(2, leecher).report(true, sent(leecher, 16*mB, 0))
	c.announce(53*minute, model.EventStopped, 0, gB, 0)
	s.play()
	s.wantCredit(cheat, 0, 4) // what its piece proves
}
