package v2_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Transfers straddle every window's end, so each has a timing error beyond the slack.
func TestSeedersThatNoWitnessHasMetArePaidAtOnceWhereTheBooksAreExact(t *testing.T) {
	for _, seeders := range []int64{1, 2} {
		t.Run(fmt.Sprint(seeders), func(t *testing.T) {
			const step, steps = 64 * mB, 8
			s := newSite(t)
			sw := s.swarm(4*gB, false)
			sw.assign(1, 0, 0, mB).report(true)
			taker := sw.start(leecher, 10*minute, sw.Size)
			for i := range int64(steps) {
				moved := (i + 1) * step * seeders
				taker.announce((25+15*i)*minute, model.EventNone, 0, moved, sw.Size-moved)
			}
			for n := range model.MemberID(seeders) {
				sender := sw.start(100+n, 10*minute, 0)
				for i := range int64(steps) {
					sender.announce((25+15*i)*minute, model.EventNone, (i+1)*step, 0, 0)
				}
			}
			s.play()
			for n := range model.MemberID(seeders) {
				s.wantCredit(100+n, 100, 100)
				for _, v := range s.verdicts[100+n] {
					if v.Kind != ruling.Plausible {
						t.Errorf("an honest claim is not paid at once: %+v", v)
					}
				}
			}
		})
	}
}

// The small seeder sends a hundredth in each swarm, which is less than the timing error.
func TestASmallSeederThatNoWitnessHasMetIsPaidWhereTheBooksAreExact(t *testing.T) {
	for _, swarms := range []int64{1, 5, 20} {
		t.Run(fmt.Sprint(swarms), func(t *testing.T) {
			const step, steps, small = 100 * mB, 24, 101
			s := newSite(t)
			for n := range swarms {
				sw, fromMs := s.swarm(4*gB, false), n*hour+10*minute
				sw.assign(1, 0, n*hour, mB).report(true)
				taker, large, little := sw.start(leecher, fromMs, sw.Size), sw.start(seeder, fromMs, 0), sw.start(small, fromMs, 0)
				for i := int64(1); i <= steps; i++ {
					atMs := fromMs + 15*i*minute
					taker.announce(atMs, model.EventNone, 0, i*step, sw.Size-i*step)
					large.announce(atMs, model.EventNone, i*(step-mB), 0, 0)
					little.announce(atMs, model.EventNone, i*mB, 0, 0)
				}
			}
			s.play()
			s.wantCredit(seeder, 100, 100)
			s.wantCredit(small, 100, 100)
			if slices.ContainsFunc(s.verdicts[small], func(v ruling.Verdict) bool { return v.Suspect }) {
				t.Error("it is suspect while it waits")
			}
		})
	}
}

// awaitedDays outlasts the wait for a good piece.
const awaitedDays = 52

// spareCopy has a leecher report a copy that nobody has claimed so far. The swarm's shard has witnesses for so many days.
func (s *site) spareCopy(atMs, days int64) *swarm {
	sw := s.swarm(gB, false)
	for sinceMs := int64(0); sinceMs < days*day; sinceMs += 22 * hour {
		sw.assign(1, 0, atMs+sinceMs, mB).report(true)
	}
	sw.download(leecher, atMs, gB)
	return sw
}

// lateSeeder adds the seeder that sent it, which reports only after two windows.
func (s *site) lateSeeder(atMs, days int64) *swarm {
	sw := s.spareCopy(atMs, days)
	sw.start(model.MemberID(1000+s.serial), atMs, 0).announce(atMs+70*minute, model.EventStopped, gB, 0, 0)
	return sw
}

// The books balance, because a claim counts in them only as far as anyone can have received it.
func TestAFakerDoesNotGetTheCopyOfASeederThatReportsLate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, copies := range []int64{2, 10} {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			s := newSite(t)
			s.lateSeeder(0, awaitedDays).upload(cheat, 0, copies*gB)
			s.play()
			s.wantCredit(cheat, 0, 0)
		})
	}
}

func TestAnOutageOfTheWitnessesPaysNoClaimThatWaitsForAPiece(t *testing.T) {
	s := newSite(t)
	s.lateSeeder(0, 1).upload(cheat, 0, 2*gB)
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// Its claim fits the books exactly, and only its record speaks against it.
func TestAKnownFakerGetsWhatOthersLeaveOnlyAfterAGoodPiece(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, servesLater := range map[string]bool{"no piece": false, "a piece days later": true} {
		t.Run(name, func(t *testing.T) {
			const idle = 6
			s := newSite(t)
			for i := range int64(idle) {
				s.swarm(gB, false).upload(cheat, i*hour, gB)
			}
			days, percent := int64(awaitedDays), 0.0
			if servesLater {
				days, percent = 4, 100.0/(idle+1)
				s.sendPiece(cheat, 3*day)
			}
			s.spareCopy(idle*hour, days).upload(cheat, idle*hour, gB)
			s.play()
			s.wantCredit(cheat, percent, 1.2*percent)
		})
	}
}

func TestASeederWithUnseenLeechersGetsTheSeenCopyAfterAGoodPiece(t *testing.T) {
	s := newSite(t)
	s.spareCopy(0, 1).upload(seeder, 0, 2*gB)
	s.sendPiece(seeder, hour)
	s.play()
	s.wantCredit(seeder, 50, 56)
}

// sendPiece has a member serve a witness in a new swarm.
func (s *site) sendPiece(member model.MemberID, atMs int64) {
	sw := s.swarm(gB, false)
	sw.upload(member, atMs, 16*mB)
	sw.assign(2, member, atMs+minute, 16*mB).report(true, sent(member, 16*mB, 0))
}

// smallClaims has a leecher report steps of 100 MiB less some waste, beside a large seeder and one that claims a hundredth.
type smallClaims struct {
	// wasted is what the leecher does not report of each step, and bySeeder what the large seeder claims of it.
	wasted, bySeeder int64
	// seederSteps is how many steps that seeder reports.
	seederSteps int64
	// asks lists the hosts that ask the small claimant for a piece in vain, an hour apart.
	asks []model.HostID
}

const smallClaimant, smallClaimSteps = 101, 24

func (c smallClaims) write(s *site) {
	const step = 100 * mB
	sw := s.swarm(4*gB, false)
	sw.assign(1, 0, 0, mB).report(true)
	taker, large, little := sw.start(leecher, 10*minute, sw.Size), sw.start(seeder, 10*minute, 0), sw.start(smallClaimant, 10*minute, 0)
	for i := int64(1); i <= smallClaimSteps; i++ {
		atMs := (10 + 15*i) * minute
		if taker.announce(atMs, model.EventNone, 0, i*(step-c.wasted), sw.Size-i*(step-c.wasted)); i <= c.seederSteps {
			large.announce(atMs, model.EventNone, i*c.bySeeder, 0, 0)
		}
		little.announce(atMs, model.EventNone, i*mB, 0, 0)
	}
	for i, host := range c.asks {
		sw.assign(host, smallClaimant, int64(1+i)*hour, mB).report(true)
	}
}

// The leecher reports 2% less than it was sent, as with duplicate blocks.
func TestASmallSeederThatLeavesBeforeItWasAskedTwiceHasItsShareOfTheSlack(t *testing.T) {
	for name, asks := range map[string][]model.HostID{"never asked": nil, "asked once while busy": {1}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			smallClaims{wasted: 2 * mB, bySeeder: 99 * mB, seederSteps: smallClaimSteps, asks: asks}.write(s)
			s.play()
			s.wantCredit(smallClaimant, 95, 100)
			s.wantCredit(seeder, 99, 100)
			if slices.ContainsFunc(s.verdicts[smallClaimant], func(v ruling.Verdict) bool { return v.Suspect }) {
				t.Error("it is suspect while it waits")
			}
		})
	}
}

// The faker's claims are within the timing error, and the seeder's last report never comes, which leaves room in the books.
func TestASmallFakerThatWasAskedStaysUnpaidAndSuspect(t *testing.T) {
	for name, asks := range map[string][]model.HostID{"by two machines": {1, 2}, "by the only machine": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			smallClaims{bySeeder: 100 * mB, seederSteps: smallClaimSteps - 1, asks: asks}.write(s)
			s.play()
			s.wantCredit(smallClaimant, 0, 0)
			s.wantStanding(smallClaimant, judge.Suspect)
		})
	}
}

func TestASmallSeederThatRefusedWitnessesIsPaidAfterAGoodPiece(t *testing.T) {
	s := newSite(t)
	smallClaims{wasted: 2 * mB, bySeeder: 99 * mB, seederSteps: smallClaimSteps, asks: []model.HostID{1, 2}}.write(s)
	s.sendPiece(smallClaimant, 3*day)
	s.play()
	s.wantCredit(smallClaimant, 95, 100)
	s.wantStanding(smallClaimant, judge.Good)
}

// The gap is excused by the faker's own free download, for which it never shows a piece.
func TestAnUnprovedFreeDownloadGivesNoShareInOthersBacking(t *testing.T) {
	s := newSite(t)
	s.askInVain(cheat, 0, 1, 2)
	sw := s.swarm(gB, true)
	sw.assign(1, 0, hour, mB).report(true)
	sw.start(cheat, hour, gB).announce(hour+25*minute, model.EventStopped, gB/2, gB, 0)
	for n := range model.MemberID(20) {
		s.sendPiece(100+n, 0)
		sw.start(100+n, hour, gB).announce(hour+25*minute, model.EventStopped, gB*99/100, gB, 0)
	}
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// The seeder's counter lags at first, so for some windows the faker's claims fit the books.
func TestAFakerThatWasAskedIsNotPaidByAnOpenPeriodsEstimate(t *testing.T) {
	const step, steps, lagging = 100 * mB, 8, 4
	s := newSite(t)
	s.askInVain(cheat, 0, 1, 2)
	sw, fromMs := s.swarm(4*gB, false), int64(2*hour+10*minute)
	sw.assign(1, 0, 2*hour, mB).report(true)
	taker, sender, faker := sw.start(leecher, fromMs, sw.Size), sw.start(seeder, fromMs, 0), sw.start(cheat, fromMs, 0)
	for i := int64(1); i <= steps; i++ {
		atMs, reported := fromMs+15*i*minute, i*step
		if i <= lagging {
			reported = reported * 3 / 4
		}
		taker.announce(atMs, model.EventNone, 0, i*step, sw.Size-i*step)
		sender.announce(atMs, model.EventNone, reported, 0, 0)
		faker.announce(atMs, model.EventNone, i*step/4, 0, 0)
	}
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// Its claims are within the timing error, and it sends no witness anything.
func TestASeederWithABlocklistIsPaidOnceItsSwarmsHaveBalanced(t *testing.T) {
	s := newSite(t)
	smallClaims{bySeeder: 99 * mB, seederSteps: smallClaimSteps, asks: []model.HostID{1}}.write(s)
	s.askInVain(smallClaimant, 0, 2)
	s.trade(smallClaimant, 9*hour, 4*mB)
	s.play()
	s.wantCredit(smallClaimant, 100, 100)
}

// Two known fakers each report a charged copy, and claim the other's. Witnesses are at work for a day.
func TestAnOutageOfTheWitnessesLetsNoKnownFakersBackEachOther(t *testing.T) {
	const idle = 6
	s, fakers := newSite(t), []model.MemberID{cheat, cheat + 1}
	for i := range int64(idle) {
		for _, faker := range fakers {
			s.swarm(gB, false).upload(faker, i*hour, gB)
		}
	}
	sw := s.swarm(gB, false)
	sw.assign(1, 0, idle*hour, mB).report(true)
	for _, faker := range fakers {
		sw.start(faker, (idle+2)*hour, gB).announce((idle+2)*hour+25*minute, model.EventStopped, gB, gB, 0)
	}
	s.play()
	for _, faker := range fakers {
		s.wantCredit(faker, 0, 0)
	}
}

// The books are exact without its claim, so there is no waste for the slack to cover. A piece would still release it.
func TestAFakerThatNoWitnessCanAskKeepsNoSlack(t *testing.T) {
	const swarms = 4
	for _, sendsAPiece := range []bool{false, true} {
		t.Run(fmt.Sprint("a piece: ", sendsAPiece), func(t *testing.T) {
			s := newSite(t)
			for i := range model.MemberID(swarms) {
				sw := s.swarm(gB, false)
				sw.assign(1, 0, 0, mB).report(true)
				sw.upload(10+i, 0, gB)
				sw.download(20+i, 0, gB)
				sw.upload(30+i, 0, 8*mB<<(2*i))
			}
			if sendsAPiece {
				s.sendPiece(30, 3*day)
				s.play()
				s.wantCredit(30, 100, 100)
				return
			}
			s.play()
			for i := range model.MemberID(swarms) {
				s.wantCredit(30+i, 0, 0)
			}
		})
	}
}

func TestSeveralFakersThatNoWitnessCanAskAreNoWasteForEachOther(t *testing.T) {
	const fakers = 3
	s := newSite(t)
	sw := s.swarm(gB, false)
	sw.assign(1, 0, 0, mB).report(true)
	sw.upload(seeder, 0, gB)
	sw.download(leecher, 0, gB)
	for i := range model.MemberID(fakers) {
		sw.upload(30+i, 0, 6*mB)
	}
	s.play()
	s.wantCredit(seeder, 98, 100)
	for i := range model.MemberID(fakers) {
		s.wantCredit(30+i, 0, 0)
	}
}
