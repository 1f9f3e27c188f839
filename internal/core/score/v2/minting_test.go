package v2_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// puppets has a cheat claim a copy for each of some accounts, in swarm after swarm.
func (s *site) puppets(count int, freeleech bool, reportedPercent int64) {
	for round := range int64(40) {
		sw := s.swarm(10*gB, freeleech)
		sw.upload(cheat, (1+round)*hour, int64(count)*sw.Size)
		for i := range count {
			sw.download(model.MemberID(100+i), (1+round)*hour, sw.Size*reportedPercent/100)
		}
	}
}

func TestPuppetsThatHideTheirDownloadsBackNothing(t *testing.T) {
	for name, count := range map[string]int{"one": 1, "twelve": 12, "thirteen": 13} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.puppets(count, false, 0)
			s.play()
			s.wantCredit(cheat, 0, 0)
			s.wantStanding(cheat, judge.Suspect)
		})
	}
}

func TestAPairGainsNoMoreThanItIsCharged(t *testing.T) {
	for name, c := range map[string]struct{ reportedPercent, claimedPerMille int64 }{
		"74% reported": {74, 1000}, "76% reported": {76, 1000}, "all reported, and 112% claimed": {100, 1120},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for round := range int64(40) {
				sw := s.swarm(10*gB, false)
				sw.upload(model.MemberID(100+round%2), round*hour, sw.Size*c.claimedPerMille/1000)
				sw.download(model.MemberID(101-round%2), round*hour, sw.Size*c.reportedPercent/100)
			}
			s.play()
			s.wantNothingMinted(0)
		})
	}
}

func TestSmallTorrentsHaveNoMoreSlack(t *testing.T) {
	s := newSite(t)
	for round := range int64(40) {
		sw := s.swarm(2*mB, false)
		sw.upload(cheat, round*hour, sw.Size*5/4)
		sw.download(leecher, round*hour, sw.Size)
	}
	s.play()
	s.wantNothingMinted(0)
}

func TestAJunkBlockProvesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		freeleech       bool
		reportedPercent int64
		most            float64
	}{"hidden downloads": {false, 0, 0}, "freeleech": {true, 100, 11.3}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			sw.upload(100, 0, mB)
			sw.assign(1, 0, minute, gB).report(true, sent(100, 16<<10))
			sw.assign(2, 0, minute, gB).report(true, sent(100, 16<<10))
			s.puppets(1, c.freeleech, c.reportedPercent)
			s.play()
			s.wantCredit(100, 0, 0)
			s.wantCredit(cheat, 0, c.most)
		})
	}
}

func TestAnImpossibleSpeedIsNotPaid(t *testing.T) {
	for name, reported := range map[string]int64{"hidden": 0, "charged": 2048 * gB} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for round := range int64(4) {
				sw, atMs := s.swarm(2048*gB, false), round*hour
				sw.start(cheat, atMs, 0).announce(atMs+18_000, model.EventStopped, sw.Size, 0, 0)
				sw.start(leecher, atMs, sw.Size).announce(atMs+18_000, model.EventStopped, 0, reported, 0)
			}
			s.play()
			s.wantCredit(cheat, 0, 0)
			if reason := judge.Explain(&s.verdicts[cheat][0]); !strings.Contains(reason, "speed") {
				t.Errorf("the reason is %q", reason)
			}
		})
	}
}

func TestAMemberBacksTwoChargedCopiesInThirtyDays(t *testing.T) {
	for name, c := range map[string]struct {
		apartMs   int64
		freeleech bool
		copies    float64
	}{
		"hourly": {hour, false, 2}, "after the swarm has been idle": {4 * day, false, 2},
		"free": {hour, true, 1.17}, "a month apart": {32 * day, false, 7},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, c.freeleech)
			for round := range int64(7) {
				sw.upload(cheat, round*c.apartMs, gB)
				sw.download(leecher, round*c.apartMs, gB)
			}
			s.play()
			s.wantCredit(cheat, 100*float64(int(c.copies))/7, 100*c.copies*1.02*1.1/7)
		})
	}
}

func TestFreeDownloadsBetweenTheSameMembersAreCapped(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, count := range map[string]int{"one": 1, "thirteen": 13, "forty": 40} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.puppets(count, true, 100)
			s.play()
			s.wantCredit(cheat, 9.9, 11.1)
		})
	}
	t.Run("strangers", func(t *testing.T) {
		s := newSite(t)
		for round := range int64(40) {
			sw := s.swarm(gB, true)
			sw.upload(seeder, round*hour, gB)
			sw.download(model.MemberID(100+round), round*hour, gB)
		}
		s.play()
		s.wantCredit(seeder, 100, 100)
	})
}

func TestALateClaimOnAFreeDownloadIsCappedToo(t *testing.T) {
	s := newSite(t)
	for round := range int64(40) {
		sw := s.swarm(gB, true)
		sw.download(leecher, round*hour, gB)
		sw.start(cheat, round*hour, 0).announce((round+9)*hour, model.EventStopped, gB, 0, 0)
	}
	s.play()
	s.wantCredit(cheat, 9.9, 11.1)
}

func TestDownloadsThatBackNothing(t *testing.T) {
	for name, play := range map[string]func(*swarm){
		"one's own":         func(sw *swarm) { sw.download(cheat, 0, gB) },
		"one begun later":   func(sw *swarm) { sw.download(leecher, hour, gB) },
		"one that vanished": func(sw *swarm) { sw.start(leecher, minute, gB) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			sw.upload(cheat, 0, gB)
			play(sw)
			s.play()
			s.wantCredit(cheat, 0, 0)
		})
	}
}

func TestALyingHostMintsAtMostItsAssignedTakes(t *testing.T) {
	for name, c := range map[string]struct {
		member model.MemberID
		take   int64
	}{"a watch": {0, 50 * mB}, "an audit": {cheat, 50 * mB}, "unasked": {0, 0}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.trade(seeder, 0, mB).assign(2, 0, minute, mB).report(true) // so that the trace has assignments
			for round := range int64(10) {
				sw := s.swarm(10*gB, false)
				sw.upload(cheat, (1+round)*hour, 30*gB)
				sw.assign(1, c.member, (1+round)*hour+minute, c.take).report(false, vouched(cheat, 10*gB)).
					report(false, vouched(cheat, 10*gB)).report(true, vouched(cheat, 10*gB), vouched(999, 10*gB))
			}
			s.play()
			if credited := s.results[cheat].Credited; credited != 10*c.take {
				t.Errorf("%d is credited for takes of %d", credited, 10*c.take)
			}
		})
	}
}

func TestASilentHostShieldsNobody(t *testing.T) {
	s := newSite(t)
	for round := range int64(6) {
		sw := s.trade(seeder, round*hour, 10*gB)
		sw.assign(model.HostID(1+round), 0, round*hour+minute, 50*mB)
		faked := s.swarm(10*gB, false)
		faked.upload(cheat, round*hour, 10*gB)
		faked.assign(model.HostID(11+round), cheat, round*hour+minute, 50*mB)
	}
	s.play()
	s.wantCredit(cheat, 0, 0)
	s.wantStanding(cheat, judge.Suspect)
	for _, v := range s.verdicts[seeder] {
		if v.Kind != judge.InsufficientEvidence || v.Credited != v.Claimed {
			t.Errorf("%s: %s", v.Kind, judge.Explain(&v))
		}
	}
}

func TestAPuppetsHiddenDownloadTakesNothingFromTheHonest(t *testing.T) {
	s := newSite(t)
	for round := range int64(3) {
		s.trade(seeder, round*hour, 10*gB)
	}
	for round := range int64(10) {
		sw := s.trade(seeder, (4+round)*hour, 10*gB)
		sw.upload(cheat, (4+round)*hour, 10*gB)
		sw.download(100, (4+round)*hour, 0)
	}
	s.play()
	s.wantCredit(seeder, 100, 100)
	s.wantCredit(cheat, 0, 2.3)
}

// Below feature level 4 the judge remembers 32 downloaders for each uploader.
func TestManyAccomplicesInTurnDoNotLiftTheLimitOnFreeCopies(t *testing.T) {
	const accomplices, rounds = 80, 8
	s := newSite(t)
	for i := range int64(accomplices * rounds) {
		sw := s.swarm(gB, true)
		sw.upload(cheat, i*hour/4, gB)
		sw.download(model.MemberID(100+i%accomplices), i*hour/4, gB)
	}
	s.play()
	copies := float64(s.results[cheat].Credited) / gB / accomplices
	if copies > 4.5 {
		t.Errorf("each accomplice's free downloads backed %.1f copies", copies)
	}
}
