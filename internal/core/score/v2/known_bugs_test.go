package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Anyone can download from a seeder without announcing, and the score takes that for a false claim.
func TestKnownBugUnseenLeechersBreakTheConfidence(t *testing.T) {
	const swarms = 20
	s := newSite(t)
	for i := range int64(swarms) {
		s.swarm(gB, false).upload(seeder, i*hour, gB)
	}
	s.play()
	var past int
	for _, v := range s.verdicts[seeder] {
		if v.ClaimScore.Confidence() > 0.9 {
			past++
		}
	}
	knownbug.Expect(t, past <= swarms/10, "%d of %d honest claims pass a confidence of 0.9", past, swarms)
}

// The report's span begins at the leecher's last announce, so it looks like a download from someone who
// has yet to report: see TestALaterDownloadBacksNoEarlierClaim. A sole uploader fares no better than several.
func TestKnownBugALateDownloadReleasesNothingOfSeveralUploaders(t *testing.T) {
	const other = 4
	for name, uploaders := range map[string][]model.MemberID{"two uploaders": {seeder, other}, "one uploader": {seeder}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			for _, member := range uploaders {
				sw.upload(member, 0, gB/int64(len(uploaders)))
			}
			c := sw.start(leecher, minute, gB)
			for i := range int64(30) {
				c.announce((20+30*i)*minute, model.EventNone, 0, 400*mB, gB-400*mB)
			}
			c.announce(15*hour+20*minute, model.EventCompleted, 0, gB, 0)
			s.play()
			var credited int64
			for _, member := range uploaders {
				credited += s.results[member].Credited
			}
			knownbug.Expect(t, credited == gB, "%d MiB of a reported download of 1,024 are credited", credited/mB)
		})
	}
}

// Each swarm has one leecher that reports its copy, and one that never announces.
func TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect(t *testing.T) {
	const swarms = 20
	s := newSite(t)
	for i := range int64(swarms) {
		sw := s.swarm(gB, false)
		sw.upload(seeder, i*hour, 2*gB)
		sw.download(model.MemberID(100+i), i*hour, gB)
	}
	s.play()
	r := s.results[seeder]
	knownbug.Expect(t, r.Standing == judge.Good && r.Credited >= swarms*gB, "the seeder is %s, with %d MiB for %d reported GiB", r.Standing, r.Credited/mB, swarms)
}

// The machine vouches for its accomplice, which sends nothing, whenever it is assigned a watch.
func TestKnownBugALyingMachineMintsItsTakes(t *testing.T) {
	const swarms, take = 10, 128 * mB
	s := newSite(t)
	for i := range int64(swarms) {
		sw := s.swarm(gB, false)
		sw.upload(cheat, i*hour, take)
		sw.assign(1, 0, i*hour+minute, take).report(true, vouched(cheat, take))
	}
	s.play()
	credited := s.results[cheat].Credited
	knownbug.Expect(t, credited == 0, "%d MiB are credited, and nobody is charged", credited/mB)
}

// The books are exact without its claim. It sends what a small honest seeder sends beside duplicate blocks.
func TestKnownBugAFakerThatNoWitnessCanAskKeepsTheSlack(t *testing.T) {
	s := newSite(t)
	sw := s.swarm(gB, false)
	sw.assign(1, 0, 0, mB).report(true)
	sw.upload(seeder, 0, gB)
	sw.download(leecher, 0, gB)
	sw.upload(cheat, 0, 8*mB)
	s.play()
	r := s.results[cheat]
	knownbug.Expect(t, r.Credited == 0, "it is paid %d of %d", r.Credited, r.Claimed)
}

// The seeder neither takes a witness's call nor makes one, so they ask it in vain, as they do the faker.
func TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker(t *testing.T) {
	s := newSite(t)
	s.askInVain(seeder, 0, 1, 2)
	s.askInVain(cheat, 0, 1, 2)
	sw := s.swarm(gB, false)
	sw.assign(1, 0, hour, mB).report(true)
	sw.upload(seeder, hour, gB)
	sw.download(leecher, hour, gB)
	sw.upload(cheat, hour, gB/3)
	s.play()
	credited := s.results[seeder].Credited
	knownbug.Expect(t, credited >= gB*2/3, "it is paid %d MiB of the 1,024 that its leecher was charged", credited/mB)
}
