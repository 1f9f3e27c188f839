package v2_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	v2 "github.com/lanternhold/lanternhold/internal/core/score/v2"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// The other seeders announce with no upload, or restart, after the first leecher came. So their claims begin after it.
func TestAnInflaterCanPassForTheOnlyFirstSeeder(t *testing.T) {
	for name, meanwhile := range map[string]func(*client) *client{
		"idle": func(c *client) *client { return c.announce(8*minute, model.EventNone, 0, 0, 0) },
		"paused": func(c *client) *client {
			return c.announce(7*minute, model.EventStopped, 0, 0, 0).announce(8*minute, model.EventStarted, 0, 0, 0)
		},
		"restarted": func(c *client) *client {
			return c.announce(7*minute, model.EventStopped, 0, 0, 0).start(c.Member, 8*minute, 0)
		},
	} {
		for _, seedersAt := range []int64{29, 35, 55, 75} {
			t.Run(fmt.Sprint(name, " until ", seedersAt), func(t *testing.T) {
				s := inflaterFirst(t, func(seeder *client, sent int64) {
					meanwhile(seeder).announce(seedersAt*minute, model.EventNone, sent, 0, 0)
				})
				s.wantCredit(cheat, 0, 100.0*2/12)
				for i := range model.MemberID(4) {
					s.wantCredit(200+i, 95, 100)
				}
			})
		}
	}
}

// Two newcomers claim the only copy, one of them windows late. Until one sends a piece, nothing says which has the data.
func TestAFakerWhoseClaimFitsTakesALateSeedersCopy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, c := range map[string]struct{ early, late model.MemberID }{"the seeder is late": {cheat, seeder}, "the faker is late": {seeder, cheat}} {
		for _, lateAt := range []int64{55, 67, 70, 95} {
			for _, audited := range []bool{false, true} {
				t.Run(fmt.Sprint(name, lateAt, audited), func(t *testing.T) {
					s, want := newSite(t), int64(0)
					sw := s.spareCopy(0, 1)
					sw.upload(c.early, 0, gB)
					sw.start(c.late, 0, 0).announce(lateAt*minute, model.EventStopped, gB, 0, 0)
					if audited {
						s.sendPiece(seeder, 4*hour)
						want = gB + 16*mB // with the piece
					}
					s.play()
					if faker, sender := s.results[cheat].Credited, s.results[seeder].Credited; faker != 0 || sender != want {
						t.Errorf("the faker is paid %d MiB, and the seeder %d", faker/mB, sender/mB)
					}
					s.wantStanding(seeder, judge.Good)
				})
			}
		}
	}
}

func TestKnownBugAFakersEqualClaimHoldsALateSeedersCopy(t *testing.T) {
	s := newSite(t)
	sw, claimed := s.spareCopy(0, 1), map[model.MemberID]int64{}
	for _, report := range v2.Twins(t, seeder,
		v2.Story{Sent: []v2.Sent{{From: seeder, To: leecher, Bytes: gB}}, Invented: []v2.Report{{Member: cheat, Uploaded: gB}}},
		v2.Story{Sent: []v2.Sent{{From: cheat, To: leecher, Bytes: gB}}, Invented: []v2.Report{{Member: seeder, Uploaded: gB}}}) {
		claimed[report.Member] = report.Uploaded
	}
	sw.upload(cheat, 0, claimed[cheat])
	sw.start(seeder, 0, 0).announce(70*minute, model.EventStopped, claimed[seeder], 0, 0)
	s.play()
	s.wantCredit(cheat, 0, 0)
	knownbug.ExpectUnsized(t, s.results[seeder].Credited == gB, "the seeder is paid %d MiB of 1,024", s.results[seeder].Credited/mB)
}

// Totals that balance only because the real senders are late must not give the faker a record that ends its wait.
func TestAFakerGetsNoRecordFromClaimsThatWait(t *testing.T) {
	s := newSite(t)
	for range 8 {
		s.lateSeeder(0, 1).upload(cheat, 0, gB)
	}
	s.play()
	s.wantCredit(cheat, 0, 0)
}

// A newcomer sends the copy. Its rival has nothing to report, or never announces again.
func TestAClaimWaitsOnlyUntilItsRivalIsHeardOrExpires(t *testing.T) {
	const rival = 4
	for name, c := range map[string]struct {
		rivalAt []int64
		piece   bool
		waits   bool
	}{
		"on time":                      {rivalAt: []int64{0, 31}},
		"it came after the download":   {rivalAt: []int64{21}},
		"late":                         {rivalAt: []int64{0, 70}, waits: true},
		"gone":                         {rivalAt: []int64{0}, waits: true},
		"gone, beside a proved member": {rivalAt: []int64{0}, piece: true},
	} {
		for _, days := range []int64{0, 1} {
			t.Run(fmt.Sprint(name, days), func(t *testing.T) {
				const atMs = 3 * hour
				s := newSite(t)
				if c.piece {
					s.sendPiece(seeder, 0)
				}
				sw := s.spareCopy(atMs, days)
				sw.upload(seeder, atMs, gB)
				idle := sw.start(rival, atMs+c.rivalAt[0]*minute, 0)
				for _, laterAt := range c.rivalAt[1:] {
					idle.announce(atMs+laterAt*minute, model.EventNone, 0, 0, 0)
				}
				s.trade(99, atMs+6*hour, mB) // keeps the clock at its usual pace
				s.play()
				s.wantCredit(seeder, 100, 100)
				s.wantStanding(seeder, judge.Good)
				first := slices.IndexFunc(s.verdicts[seeder], func(v judge.Verdict) bool { return v.Claimed == gB })
				if waited := s.verdicts[seeder][first].Credited == 0; waited != c.waits {
					t.Errorf("its verdict is %+v", s.verdicts[seeder][first])
				}
				if ageMs := s.releasedAgeMs[seeder]; ageMs > hour {
					t.Errorf("its bytes were held for %d minutes", ageMs/minute)
				}
			})
		}
	}
}

// All announce on time for an hour, and then fall silent one after the other. No witness could release their bytes.
func TestWithoutWitnessesOnlyARivalThatWasSilentThroughoutIsWaitedFor(t *testing.T) {
	const other = 4
	s := newSite(t)
	sw := s.swarm(gB, false)
	first, second, taker := sw.start(seeder, 0, 0), sw.start(other, 0, 0), sw.start(leecher, minute, gB)
	for n := int64(1); n <= 2; n++ {
		first.announce((30*n-10)*minute, model.EventNone, n*100*mB, 0, 0)
		second.announce((30*n-9)*minute, model.EventNone, n*100*mB, 0, 0)
		taker.announce((30*n-8)*minute, model.EventNone, 0, n*200*mB, gB-n*200*mB)
	}
	s.trade(99, 6*hour, mB) // keeps the clock at its usual pace
	s.play()
	for _, member := range []model.MemberID{seeder, other} {
		if last := s.verdicts[member][1]; last.Credited != last.Claimed {
			t.Errorf("member %d waits: %+v", member, last)
		}
	}
}

// A client that sends its counters only with events may claim a download of long ago, if it was running then.
func TestAMemberThatJoinsAfterADownloadIsNotPaidForIt(t *testing.T) {
	for _, windows := range []int64{3, 13, 40, 100} {
		for name, c := range map[string]struct{ startsAt, wantPercent int64 }{"it ran": {0, 100}, "it joined later": {windows, 0}} {
			t.Run(fmt.Sprint(name, windows), func(t *testing.T) {
				s := newSite(t)
				claimant := s.spareCopy(0, 0).start(cheat, c.startsAt*30*minute, 0)
				for n := c.startsAt + 1; n <= windows; n++ {
					claimant.announce(n*30*minute, model.EventNone, 0, 0, 0)
				}
				claimant.announce((windows*30+25)*minute, model.EventStopped, gB, 0, 0).announce((windows*30+26)*minute, model.EventStarted, 0, 0, 0)
				s.play()
				s.wantCredit(cheat, float64(c.wantPercent), float64(c.wantPercent))
			})
		}
	}
}

// Four of 40 leechers are never heard after an outage, and another member claims ten times what moved.
// The allowance pays nothing in that period, but the seeder has all that was reported, and stays good.
func TestALargeLieAfterAnOutageCostsASeederOnlyItsAllowance(t *testing.T) {
	const leechers, silent, atMs = 40, 4, 20 * hour
	s := newSite(t)
	for i := range int64(10) {
		s.trade(seeder, i*hour, 10*gB)
	}
	sw := s.swarm(gB, false)
	sender, liar := sw.start(seeder, atMs, 0), sw.start(cheat, atMs, 0)
	for i := range model.MemberID(leechers) {
		if c := sw.start(100+i, atMs+minute, gB); i >= silent {
			c.announce(atMs+125*minute, model.EventStopped, 0, gB, 0)
		}
	}
	outage := trace.Line{Type: trace.TypeOutage, AtMs: startMs + atMs + 2*hour}
	outage.Outage.FromMs, outage.Outage.ToMs = startMs+atMs+10*minute, outage.AtMs
	s.lines = append(s.lines, outage)
	sender.announce(atMs+126*minute, model.EventStopped, leechers*gB, 0, 0)
	liar.announce(atMs+127*minute, model.EventStopped, 10*leechers*gB, 0, 0)
	s.play()
	if r := s.results[seeder]; r.Held > silent*gB || r.Forfeited > 0 || r.Standing != judge.Good {
		t.Errorf("the seeder has %+v", r)
	}
	s.wantCredit(cheat, 0, 0)
}
