package v2_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func TestAnUnassignedSessionHoldsNothingThatDownloadsBack(t *testing.T) {
	s := newSite(t)
	s.swarm(gB, false).assign(2, 0, 0, mB).report(true) // so that the trace has assignments
	sw := s.trade(seeder, hour, gB)
	sw.assign(1, 0, hour+minute, 0).report(true, vouched(seeder, gB/2))
	s.play()
	s.wantCredit(seeder, 100, 100)
	if kind := s.verdicts[seeder][0].Kind; kind != judge.Plausible {
		t.Errorf("the verdict is %s", kind)
	}
}

func TestAnUnassignedSessionPassesNobodysBackingToAnother(t *testing.T) {
	s := newSite(t)
	s.swarm(gB, false).assign(2, 0, 0, mB).report(true)
	for i := range int64(10) {
		honest := model.MemberID(100 + i)
		sw := s.trade(honest, (1+i)*hour, gB)
		sw.upload(cheat, (1+i)*hour, gB)
		sw.assign(1, 0, (1+i)*hour+minute, 0).report(true, vouched(honest, gB))
	}
	s.play()
	s.wantCredit(cheat, 0, 1)
}

func TestAnUnassignedSessionClearsOnlyTheClaimsThatItGot(t *testing.T) {
	s := newSite(t)
	s.swarm(gB, false).assign(2, 0, 0, mB).report(true)
	for atMs := int64(hour); atMs <= 10*hour; atMs += hour {
		claim := func(member model.MemberID, got int64) {
			sw := s.swarm(gB, false)
			sw.upload(member, atMs, 8*mB)
			sw.assign(1, 0, atMs+minute, 0).report(true, vouched(member, got))
		}
		claim(seeder, 8*mB)
		claim(cheat, mB)
	}
	s.play()
	s.wantStanding(seeder, judge.Good)
	s.wantStanding(cheat, judge.Suspect)
	s.wantCredit(seeder, 0, 0)
}

// backdate sends a final report on a millisecond of the past.
func (v *visit) backdate(atMs, pastMs int64, peers ...model.PeerObservation) {
	v.seq++
	event := v.event
	event.Report = &model.WitnessReport{Seq: v.seq, Period: model.Period{FromMs: startMs + pastMs, ToMs: startMs + pastMs + 1}, Final: true, Peers: peers}
	v.lines = append(v.lines, trace.Line{Type: trace.TypeWitnessReport, AtMs: startMs + atMs, Witness: event})
}

// The scorer forgets a session that has ended, and a hole long ago keeps it open in the shard.
func TestBackdatedReportsDoNotRenewATake(t *testing.T) {
	const take, rounds = 256 * mB, 20
	s := newSite(t)
	sw := s.swarm(gB, false)
	v := sw.assign(1, 0, 2*day, take)
	for range 24 {
		v.report(false)
	}
	v.backdate(2*day+2*hour+minute, hour)
	v.report(true)
	c := sw.start(cheat, 2*day+2*hour, 0)
	for i := range int64(rounds) {
		atMs := 2*day + (5+i)*hour
		v.backdate(atMs, 20*hour+i*minute, vouched(cheat, take))
		c.announce(atMs+minute, model.EventNone, (1+i)*take, 0, 0)
	}
	s.play()
	s.wantNothingMinted(take)
}

func TestUnfinishedPiecesMakeNobodySuspect(t *testing.T) {
	s := newSite(t)
	for i := range int64(12) {
		sw := s.swarm(gB, false)
		sw.upload(seeder, i*hour, 4*mB)
		sw.assign(model.HostID(1+i%3), seeder, i*hour+minute, 16*mB).report(true, sent(seeder, 4*mB))
	}
	s.play()
	s.wantStanding(seeder, judge.Good)
}

// The faker is as well known as each honest seeder, so only the gaps that follow it tell them apart.
func TestAPuppetsExcuseEarnsAFakerNoShare(t *testing.T) {
	const puppet, swarms = 7, 40
	for name, excuse := range map[string]func(sw *swarm, atMs int64){
		"silence":           func(sw *swarm, atMs int64) { sw.start(puppet, atMs+minute, gB) },
		"a hidden download": func(sw *swarm, atMs int64) { sw.download(puppet, atMs, 0) },
	} {
		for record, mostGiB := range map[int64]int64{0: 0, 10: 3} {
			t.Run(fmt.Sprintf("%s after %d trades", name, record), func(t *testing.T) {
				s := newSite(t)
				for i := range record {
					s.trade(cheat, i*hour, gB)
				}
				for i := range int64(swarms) {
					honest, atMs := model.MemberID(100+i), (20+i)*hour
					for k := range record {
						s.trade(honest, k*hour, gB)
					}
					sw := s.trade(honest, atMs, gB)
					sw.upload(cheat, atMs, gB)
					excuse(sw, atMs)
				}
				s.play()
				if gained := s.results[cheat].Credited - record*gB; gained > mostGiB*gB+gB/2 {
					t.Errorf("the faker has gained %d MiB", gained/mB)
				}
				s.wantCredit(100+swarms-1, 100, 100)
				s.wantStanding(100+swarms-1, judge.Good)
			})
		}
	}
}

// Friends who refuse strangers fail possession audits just as accounts without data do.
func TestFailedPossessionAuditsMakeNoUploaderWithARecordSuspect(t *testing.T) {
	s := newSite(t)
	for i := range int64(3) {
		s.trade(seeder, 2*day+i*hour, gB)
	}
	for i := range int64(12) {
		sw, atMs := s.swarm(gB, true), i*3*hour
		sw.upload(seeder, atMs, gB)
		c := sw.start(leecher, atMs+minute, gB).announce(atMs+20*minute, model.EventCompleted, 0, gB, 0)
		first := len(s.lines)
		sw.assign(model.HostID(1+i%3), leecher, atMs+21*minute, 16*mB).report(true)
		s.lines[first].Assignment.Kind = model.AuditPossession
		c.announce(atMs+50*minute, model.EventStopped, 0, gB, 0)
	}
	s.play()
	s.wantCredit(seeder, 20, 23)
	s.wantStanding(seeder, judge.Good)
}
