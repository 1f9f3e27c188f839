package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	v2 "github.com/lanternhold/lanternhold/internal/core/score/v2"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Each test here has two stories that no tracker can tell apart.

// tell has each member report within 25 minutes.
func (s *swarm) tell(atMs int64, reports []v2.Report) {
	for _, r := range reports {
		if r.Downloaded > 0 {
			s.download(r.Member, atMs, r.Downloaded)
		} else {
			s.upload(r.Member, atMs, r.Uploaded)
		}
	}
}

// unseenLeechers plays swarms in which a seeder serves one member and a stranger, or doubles what it sent the member.
func unseenLeechers(t *testing.T, swarms int64) *site { return newSite(t).serveUnseen(t, 0, swarms) }

func (s *site) serveUnseen(t *testing.T, first, swarms int64) *site {
	for i := first; i < first+swarms; i++ {
		seen := v2.Sent{From: seeder, To: model.MemberID(100 + i), Bytes: gB}
		s.swarm(gB, false).tell(i*hour, v2.Twins(t, seeder,
			v2.Story{Sent: []v2.Sent{seen, {From: seeder, Bytes: gB}}},
			v2.Story{Sent: []v2.Sent{seen}, Invented: []v2.Report{{Member: seeder, Uploaded: gB}}}))
	}
	s.play()
	return s
}

func TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect(t *testing.T) {
	s := unseenLeechers(t, 20)
	s.wantCredit(seeder, 50, 51)
	standing := s.results[seeder].Standing
	knownbug.Expect(t, standing, knownbug.Bound[judge.Standing]{Right: judge.Good, Worst: judge.Suspect}, "the honest seeder is %v", standing)
	if r := s.results[seeder]; r.Forfeited != 0 || r.GuiltyVerdicts != 0 {
		t.Errorf("it has %+v", r)
	}
}

func TestUnseenLeechersGiveAMemberThatSentAPieceNoNearCertainScore(t *testing.T) {
	s := newSite(t)
	s.sendPiece(seeder, 0)
	s.serveUnseen(t, 3, 20)
	var highest float64
	for _, v := range s.verdicts[seeder] {
		highest = max(highest, v.ClaimScore.Confidence())
	}
	if highest < 0.99 || highest > 0.9951 {
		t.Errorf("its claims reach a confidence of %v, want nearly 0.995", highest)
	}
}

// The confidence is that a claim exceeds what announced leechers took. It holds for that, and is high for both twins.
func TestKnownBugUnseenLeechersBreakTheConfidence(t *testing.T) {
	const swarms = 20
	past := func(s *site) (count int) {
		for _, v := range s.verdicts[seeder] {
			if v.ClaimScore.Confidence() > 0.9 {
				count++
			}
		}
		return count
	}
	t.Run("unseen", func(t *testing.T) {
		count := past(unseenLeechers(t, swarms))
		if count < swarms/2 {
			t.Errorf("only %d of the inflater's %d claims pass a confidence of 0.9", count, swarms)
		}
		knownbug.Expect(t, count, knownbug.Bound[int]{Right: swarms / 10, Worst: swarms}, "%d of its honest twin's claims do", count)
	})
	t.Run("announced", func(t *testing.T) {
		s := newSite(t)
		for i := range int64(swarms) {
			s.trade(seeder, i*hour, gB)
		}
		s.play()
		if count := past(s); len(s.verdicts[seeder]) != swarms || count > swarms/10 {
			t.Errorf("%d of %d honest claims pass a confidence of 0.9", count, len(s.verdicts[seeder]))
		}
	})
}

// A machine reports that a member sent it twice its assigned take. That may be so, or the member may be its accomplice.
func TestKnownBugALyingMachineMintsItsTakes(t *testing.T) {
	const swarms, take = 10, 128 * mB
	s := newSite(t)
	for i := range int64(swarms) {
		sw := s.swarm(gB, false)
		reports := v2.Twins(t, cheat,
			v2.Story{Sent: []v2.Sent{{From: cheat, Bytes: 2 * take}}},
			v2.Story{Invented: []v2.Report{{Member: cheat, Uploaded: 2 * take}}})
		sw.tell(i*hour, reports)
		sw.assign(1, 0, i*hour+minute, take).report(true, vouched(cheat, reports[0].Uploaded))
	}
	s.play()
	s.wantCredit(cheat, 50, 55)
	s.wantNothingMinted(swarms * take)
	knownbug.ExpectUnsized(t, s.results[cheat].Credited == 0, "the accomplice is paid %d MiB", s.results[cheat].Credited/mB)
}

// Witnesses ask two members in vain. One sent the copy beside a faker, or is the faker beside the other and a web seed.
func TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker(t *testing.T) {
	for name, piece := range map[string]bool{"without a piece": false, "after a piece": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.askInVain(seeder, 0, 1, 2)
			s.askInVain(cheat, 0, 1, 2)
			sw := s.swarm(gB, false)
			sw.assign(1, 0, hour, mB).report(true)
			sw.tell(hour, v2.Twins(t, seeder,
				v2.Story{Sent: []v2.Sent{{From: seeder, To: leecher, Bytes: gB}}, Invented: []v2.Report{{Member: cheat, Uploaded: gB / 3}}},
				v2.Story{
					Sent:     []v2.Sent{{From: cheat, To: leecher, Bytes: gB / 3}, {To: leecher, Bytes: gB - gB/3}},
					Invented: []v2.Report{{Member: seeder, Uploaded: gB}},
				}))
			if piece {
				s.sendPiece(seeder, 6*hour)
			}
			s.play()
			s.wantCredit(cheat, 0, 0)
			if piece {
				s.wantCredit(seeder, 100*2/3.0, 100)
			} else {
				s.wantCredit(seeder, 0, 0)
				knownbug.ExpectUnsized(t, s.results[seeder].Credited == gB, "the honest seeder is paid %d MiB", s.results[seeder].Credited/mB)
			}
		})
	}
}

// A member claims one copy, and another reports that download. It may have been sent, or the two may have agreed on it.
func TestKnownBugARingThatLeavesNoGapIsPaid(t *testing.T) {
	const swarms = 10
	s := newSite(t)
	for i := range int64(swarms) {
		s.swarm(gB, false).tell(i*hour, v2.Twins(t, cheat,
			v2.Story{Sent: []v2.Sent{{From: cheat, To: leecher, Bytes: gB}}},
			v2.Story{Invented: []v2.Report{{Member: cheat, Uploaded: gB}, {Member: leecher, Downloaded: gB}}}))
	}
	s.play()
	paid := s.results[cheat].Credited
	knownbug.Expect(t, paid, knownbug.Bound[int64]{Right: 0, Worst: swarms * gB}, "the ring is paid %d MiB", paid/mB)
}

// No witness can ask either seeder for a piece. The small one's blocks came twice, as they do at a download's end. Or it has no data.
func TestKnownBugASmallFakerPassesForASmallSeeder(t *testing.T) {
	s, copied := newSite(t), v2.Sent{From: seeder, To: leecher, Bytes: gB}
	s.swarm(gB, false).tell(0, v2.Twins(t, cheat,
		v2.Story{Sent: []v2.Sent{copied, {From: cheat, Bytes: 8 * mB}}},
		v2.Story{Sent: []v2.Sent{copied}, Invented: []v2.Report{{Member: cheat, Uploaded: 8 * mB}}}))
	s.play()
	s.wantCredit(seeder, 100, 100)
	s.wantStanding(cheat, judge.Good)
	paid := s.results[cheat].Credited
	knownbug.Expect(t, paid, knownbug.Bound[int64]{Right: 0, Worst: 8 * mB}, "the faker is paid %d MiB", paid/mB)
}

// A leecher blocks the witnesses, and keeps saying that it lacks everything. Either it hides the copy that the seeder
// sent, or it has a blocklist and got nothing, since the seeder is a faker.
func TestAGhostThatBlocksWitnessesSendsWhatAStalledLeecherDoes(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, false)
	sw.tell(0, v2.Twins(t, seeder,
		v2.Story{Sent: []v2.Sent{{From: seeder, To: leecher, Bytes: gB}}, Invented: []v2.Report{{Member: leecher, Downloaded: -gB}}},
		v2.Story{Invented: []v2.Report{{Member: seeder, Uploaded: gB}, {Member: leecher}}})[:1])
	sw.start(leecher, minute, gB).announce(31*minute, model.EventStopped, 0, 0, gB)
	s.play()
	s.wantCredit(seeder, 0, 0)
	s.wantStanding(leecher, judge.Good)
}

// One member claims the only copy, and another seeder is never heard again. That one was idle, or it sent the copy and crashed.
func TestKnownBugAFakerTakesTheCopyOfASeederThatCrashed(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, false)
	sw.start(seeder, 0, 0)
	sw.tell(0, v2.Twins(t, cheat,
		v2.Story{Sent: []v2.Sent{{From: cheat, To: leecher, Bytes: gB}}},
		v2.Story{Sent: []v2.Sent{{To: leecher, Bytes: gB}}, Invented: []v2.Report{{Member: cheat, Uploaded: gB}}}))
	s.play()
	s.wantNothingMinted(0)
	s.wantStanding(cheat, judge.Good)
	paid := s.results[cheat].Credited
	knownbug.Expect(t, paid, knownbug.Bound[int64]{Right: 0, Worst: gB}, "the faker is paid %d MiB", paid/mB)
}
