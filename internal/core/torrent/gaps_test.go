package torrent_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// One session of a host leaves gaps for 25 windows. Another reports on, and then loses two reports.
func TestArrearsCloseNoOtherSessionOfTheHost(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	var atMs int64
	for seq := uint64(1); seq <= 45; seq++ {
		w.wait(60)
		if seq <= 25 {
			_ = w.send(model.WitnessEvent{Host: 1, Witness: "lossy", Report: &model.WitnessReport{ // it is refused in the end
				Seq: seq, Period: model.Period{FromMs: w.nowMs - 1000, ToMs: w.nowMs}, Final: seq == 25,
			}})
		}
		if seq != 35 && seq != 36 {
			w.report(seq, w.nowMs-60_000, w.nowMs, false)
		}
		if claimedMs := w.claim(); seq == 36 {
			atMs = claimedMs
		}
	}
	if w.join(1, 0) == nil {
		t.Fatal("the host is not in arrears")
	}
	if !w.lacksReports(atMs) {
		t.Error("two reports on the claim never came, and it lacks none")
	}
}

func TestAGapIsWidenedByTheClockErrorBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		// The times are seconds from the join, which is a second into a window.
		every, claimFrom, claimTo int
		lost                      uint64
		offsetMs                  func(seq uint64) int64
		lastDelay                 int
	}{
		"behind, and set right later":           {20, 65, 75, 4, func(seq uint64) int64 { return -30_000 * int64(1-min(1, seq/6)) }, 0},
		"behind, and set right during the next": {20, 65, 75, 4, func(seq uint64) int64 { return -30_000 * int64(1-min(1, seq/5)) }, 0},
		"ahead, with a slow final report":       {29, 30, 59, 3, func(uint64) int64 { return 1800 }, 2},
	} {
		for _, lose := range []bool{true, false} {
			const last = 8
			w := newWitnessed(t)
			w.must(w.join(1, 0))
			joinedMs, atMs, seq := w.nowMs, int64(0), uint64(1)
			stamp := func(seq uint64) int64 { return joinedMs + int64(seq)*int64(c.every)*1000 + c.offsetMs(seq) }
			for second := 1; seq <= last; second++ {
				w.wait(1)
				switch second {
				case c.claimFrom:
					w.mustAnnounce(w.seeder)
				case c.claimTo:
					atMs = w.claim()
				}
				if second == int(seq)*c.every+int(seq/last)*c.lastDelay {
					if !lose || seq != c.lost {
						w.report(seq, stamp(seq-1), stamp(seq), seq == last)
					}
					seq++
				}
			}
			w.wait(300)
			if got := w.lacksReports(atMs); got != lose {
				t.Errorf("%s: a report is lost: %t; the claim lacks one: %t", name, lose, got)
			}
		}
	}
}

// The second report is lost, the fifth overtakes the third and fourth, and the clock is set right during the fourth.
func TestAReportThatOvertakesSaysNothingOfTheClockBeforeIt(t *testing.T) {
	const reportMs, behindMs = 10_000, 6000
	for name, firstBehindMs := range map[string]int64{"from the start": behindMs, "since the lost report": 0} {
		for _, lost := range []bool{true, false} {
			w := newWitnessed(t)
			w.must(w.join(1, 0))
			atMs := w.nowMs
			stamps := []int64{-firstBehindMs, reportMs - firstBehindMs, 2*reportMs - behindMs, 3*reportMs - behindMs, 4 * reportMs, 4*reportMs + 1000}
			report := func(seq uint64) { w.report(seq, atMs+stamps[seq-1], atMs+stamps[seq], seq == 5) }
			w.wait(10)
			report(1)
			w.wait(8)
			w.claim()
			w.wait(23)
			report(5)
			w.wait(1)
			report(4)
			if report(3); !lost {
				report(2)
			}
			w.wait(40)
			claimedMs := w.claim()
			if w.wait(600); w.lacksReports(claimedMs) != lost {
				t.Errorf("the clock is behind %s; a report is lost: %t; the claim lacks one: %t", name, lost, !lost)
			}
		}
	}
}

// The first stay's last report is nearer to the second stay, whose own reports then go to the first.
func TestAFirstReportThatWasOvertakenClearsNoOtherStaysDebt(t *testing.T) {
	const behindMs = 1700
	w := newWitnessed(t)
	w.wait(47)
	w.must(w.join(1, 0))
	w.wait(5)
	atMs := w.claim()
	w.wait(17)
	w.must(w.join(1, 0))
	beganMs := w.nowMs - behindMs
	w.report(2, beganMs-2000, beganMs-2000, true)
	w.wait(40)
	w.report(2, beganMs+20_000, beganMs+40_000, true)
	w.report(1, beganMs, beganMs+20_000, false)
	if w.wait(600); !w.lacksReports(atMs) {
		t.Error("the first stay's first report never came, and the claim made in it lacks none")
	}
}

// Each session leaves a gap in every window once its turn has come, and reports without one until then.
func TestASessionIsWaitedForUntilItsReportsAreRefused(t *testing.T) {
	for sessions, shieldedMax := range map[int]int{1: 24, 8: 72} {
		const rounds = 110
		w, turn, refused := newWitnessed(t), 0, map[int]bool{}
		gapAcked := map[int64]bool{} // by claim
		for round := range uint64(rounds) {
			w.wait(60)
			atMs := w.claim()
			for i := turn; i < sessions; i++ {
				report := &model.WitnessReport{Seq: round + 1, Period: model.Period{FromMs: w.nowMs - 60_000, ToMs: w.nowMs}}
				if i == turn {
					report.Seq, report.FromMs = 2*round+2, w.nowMs-1000
				}
				refused[i] = w.send(model.WitnessEvent{Host: 1, Witness: fmt.Sprint(i), Report: report}) != nil
			}
			if gapAcked[atMs] = turn < sessions && !refused[turn]; refused[turn] {
				turn++
			}
		}
		w.wait(300)
		shielded := 0
		for atMs, gap := range gapAcked {
			if w.lacksReports(atMs) {
				shielded++
			} else if gap {
				t.Errorf("of %d sessions one left a gap at %d, was acknowledged, and is not waited for", sessions, atMs-epochMs)
			}
		}
		if shielded < 16 || shielded > shieldedMax {
			t.Errorf("%d sessions leave %d of %d claims without reports", sessions, shielded, rounds)
		}
	}
}

func TestNoAcknowledgedReportIsLostAmongManyGaps(t *testing.T) {
	for reports, wantRefused := range map[int64]int{600: 0, 2200: 76} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		beganMs := w.nowMs
		w.wait(5)
		atMs := w.claim()
		var refused []int64
		for _, first := range []int64{1, 2} { // the odd ones, and then the even ones
			for seq := first; seq <= reports; seq += 2 {
				if w.tryReport(uint64(seq), beganMs+seq-1, beganMs+seq, seq == reports) != nil {
					refused = append(refused, seq)
				}
			}
		}
		for _, seq := range refused {
			w.report(uint64(seq), beganMs+seq-1, beganMs+seq, seq == reports)
		}
		if w.wait(300); w.lacksReports(atMs) || len(refused) != wantRefused || len(w.windows[0].Observations) != 2*int(reports) {
			t.Errorf("of %d reports %d were refused at first, and the window has %d observations and lacks %+v",
				reports, len(refused), len(w.windows[0].Observations), w.windows[0].Missing)
		}
	}
}

func TestAMissingNumberIsWaitedForThoughThePeriodsLeaveNoGap(t *testing.T) {
	for name, c := range map[string]struct {
		setBackMs int64
		comes     bool
	}{"it covers no time": {0, false}, "the clock was set back": {2000, false}, "it comes last": {0, true}} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		w.wait(10)
		atMs := w.claim()
		w.report(1, atMs-10_000, atMs-5000, false)
		w.report(3, atMs-5000-c.setBackMs, atMs, true)
		if w.wait(1); c.comes {
			w.report(2, atMs-5000, atMs-5000, false)
		}
		if w.wait(600); w.lacksReports(atMs) == c.comes {
			t.Errorf("%s: the claim lacks a report: %t", name, c.comes)
		}
	}
}

// lacksReportsOfASecondStay has a witness come back under the same peer id, and never report.
func lacksReportsOfASecondStay(t *testing.T, addr int) bool {
	w := newWitnessed(t)
	w.must(w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}))
	w.wait(1)
	w.report(1, w.nowMs-1000, w.nowMs, true)
	w.must(w.send(model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(addr)}}))
	w.wait(5)
	atMs := w.claim()
	w.wait(600)
	return w.lacksReports(atMs)
}

func TestASecondStayAtAnotherEndpointIsNoRepeatUnderTheSamePeerID(t *testing.T) {
	if !lacksReportsOfASecondStay(t, 1001) {
		t.Error("the second stay is not waited for")
	}
}

// A stay reports every minute, loses every second report for some time, and then dies.
func TestASlowClockDoesNotOutlastItsArrears(t *testing.T) {
	for _, c := range []struct {
		behindMs       int64
		lossy, reports int
	}{{0, 30, 40}, {3_600_000, 30, 40}, {3_600_000, 110, 110}, {0, 110, 110}} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		var claims []int64
		var lastAckedMs int64
		for seq := 1; seq <= c.reports; seq++ {
			w.wait(60)
			claims = append(claims, w.claim())
			if toMs := w.nowMs - c.behindMs; (seq%2 == 1 || seq > c.lossy) && w.tryReport(uint64(seq), toMs-60_000, toMs, false) == nil {
				lastAckedMs = w.nowMs
			}
		}
		w.wait(300)
		shielded := slices.DeleteFunc(claims, func(atMs int64) bool { return !w.lacksReports(atMs) })
		if len(shielded) < 16 || len(shielded) > 24 || !slices.Contains(shielded, lastAckedMs-60_000) {
			t.Errorf("%+v: %d claims lack reports, and the last report was acknowledged at %d", c, len(shielded), lastAckedMs-epochMs)
		}
	}
}

func TestAStayThatWasGivenUpIsWaitedForAgainWhateverItsClock(t *testing.T) {
	for _, behindMs := range []int64{0, 3_600_000} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		w.wait(5)
		silentMs := w.nowMs - behindMs
		w.report(1, silentMs-5000, silentMs, false)
		w.wait(600)
		w.report(2, silentMs, w.nowMs-behindMs, false)
		w.claim()
		w.wait(70)
		atMs := w.claim()
		w.wait(600)
		if !w.lacksReports(atMs) {
			t.Errorf("with a clock %d ms behind, its next report is not missed", behindMs)
		}
	}
}

// Its reports lay in a spool, while other stays of the machine used up its arrears.
func TestAStayThatWasEndedMayStillSendWhatItOwed(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	joinedMs := w.nowMs
	for round := range uint64(100) {
		w.wait(60)
		w.claim()
		for i := round / 20; i < 5; i++ {
			report := &model.WitnessReport{Seq: round + 1, Period: model.Period{FromMs: w.nowMs - 60_000, ToMs: w.nowMs}}
			if i == round/20 {
				report.Seq, report.FromMs = 2*round+2, w.nowMs-1000
			}
			_ = w.send(model.WitnessEvent{Host: 1, Witness: fmt.Sprint(i), Report: report}) // each is refused in the end
		}
	}
	w.report(1, joinedMs, joinedMs+30_000, false)
	w.report(2, joinedMs+30_000, joinedMs+60_000, false)
	if w.tryReport(3, w.nowMs-1000, w.nowMs, false) == nil {
		t.Error("the stay has not been ended")
	}
}

func TestSliversInAGapOfLevel2MarkNoLaterClaim(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	r.policy = model.SecondLevelPolicy(shortIntervalMs, shortIntervalMs)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	w := watchSeeder(r)
	w.must(w.join(1, 0))
	joinedMs := w.nowMs
	w.wait(10)
	w.report(1, joinedMs, joinedMs+1000, false)
	w.report(1000, joinedMs+9000, w.nowMs, true)
	w.policy.Level, w.policy.Revision = model.Level3, w.policy.Revision+1
	call(r, torrent.SetPolicy, w.policy)
	w.wait(300)
	w.claim()
	w.wait(120)
	w.report(500, joinedMs+5000, joinedMs+5001, false)
	atMs := w.claim()
	w.wait(300)
	if w.lacksReports(atMs) {
		t.Error("a claim from long after the stay lacks a report")
	}
}

// lacksReportsAfterASlowJoin has a join that takes 3 s, reports that take 6 s, and a claim during the second report.
func lacksReportsAfterASlowJoin(t *testing.T, aheadMs int64, lost bool) bool {
	w := newWitnessed(t)
	w.wait(55)
	beganMs := w.nowMs + aheadMs
	w.wait(3)
	w.must(w.join(1, 0))
	w.wait(1)
	atMs := w.claim()
	w.wait(5)
	w.report(1, beganMs, beganMs+3000, false)
	if w.wait(2); !lost {
		w.report(2, beganMs+3000, beganMs+5000, false)
	}
	w.wait(8)
	w.report(3, beganMs+5000, beganMs+13_000, true)
	w.wait(600)
	return w.lacksReports(atMs)
}

func TestASlowJoinMovesNoGapOfAClockThatIsSeenToBeAhead(t *testing.T) {
	for _, aheadMs := range []int64{6000, 3_600_000} {
		for _, lost := range []bool{true, false} {
			if lacksReportsAfterASlowJoin(t, aheadMs, lost) != lost {
				t.Errorf("a clock is %d ms ahead; its report is lost: %t; the claim lacks one: %t", aheadMs, lost, !lost)
			}
		}
	}
}

// idleSeeder announces in a swarm whose witness has lost a report, and then stops with upload.
type idleSeeder struct {
	client string
	// hears is how many replies' tracker ids it takes.
	hears int
	// earlier is how many regular announces follow its start before the gap.
	earlier int
	// copied says that the request after the gap is the last one again, whose reply nobody hears.
	// A paused node's full queue of connections can deliver it long after its client has sent it elsewhere.
	copied bool
}

func (c idleSeeder) lacksReports(t *testing.T) bool { return c.windowOfClaim(t).ReportsMissing }

func (c idleSeeder) windowOfClaim(t *testing.T) *evidence.Inputs {
	w := &witnessed{rig: newRig(t, shortIntervalMs), seeder: seeder(1, 1)}
	copy(w.seeder.PeerID[:], c.client)
	var last model.Announce
	announce := func() {
		last = *w.seeder
		if reply := w.mustAnnounce(w.seeder); c.hears > 0 {
			w.seeder.TrackerID, w.seeder.Echo, c.hears = reply.TrackerID, reply.Receipt, c.hears-1
		}
		w.seeder.Event = model.EventNone
	}
	for range 1 + c.earlier {
		w.wait(60)
		announce()
	}
	w.must(w.join(1, 0))
	w.wait(30)
	w.report(2, w.nowMs-15_000, w.nowMs, true)
	if w.wait(300); c.copied {
		w.mustAnnounce(&last)
	} else {
		announce()
	}
	w.wait(240)
	w.seeder.Event = model.EventStopped
	atMs := w.claim()
	w.wait(400)
	i := slices.IndexFunc(w.windows, func(in evidence.Inputs) bool { return in.Window.FromMs < atMs && atMs <= in.Window.ToMs })
	if i < 0 {
		t.Fatal("the claim is not final")
	}
	return &w.windows[i]
}

func TestALateCopyOfAnIdleAnnounceHidesNoGap(t *testing.T) {
	in := idleSeeder{earlier: 1, copied: true}.windowOfClaim(t)
	result, err := score.Window(in)
	if err != nil {
		t.Fatal(err)
	}
	if f := result.Findings[0]; !in.ReportsMissing || !f.ReportsMissing {
		t.Error("a report on a deaf client's claim never came, and it lacks none")
	}
	if len(in.Missing) > 0 {
		t.Errorf("the old gap excuses the claim: %+v", in.Missing)
	}
}

func TestALateCopyOfAStartDoesNotShortenTheNextClaim(t *testing.T) {
	if !(idleSeeder{copied: true}).lacksReports(t) {
		t.Error("a report on the claim never came, and it lacks none")
	}
}

func TestAClaimReachesBackToTheReplyThatItsClientLastHeard(t *testing.T) {
	const all = 100
	cases := []idleSeeder{{hears: 0, earlier: 3}, {hears: 1, earlier: 3}}
	for _, client := range []string{"-LT2080-", "-TR4060-", "-lt0D80-", "A2-1-36-", "-XX0100-"} {
		for _, earlier := range []int{1, 3} {
			cases = append(cases, idleSeeder{client, all, earlier, false}, idleSeeder{client, all, earlier, true})
		}
	}
	for _, c := range cases {
		// Without a new tracker id, a prompt announce is the same as a copy.
		if want := c.copied || c.hears < all; c.lacksReports(t) != want {
			t.Errorf("%+v: the claim lacks a report: %t", c, !want)
		}
	}
}

// The claim's window has all its reports when it falls due. A report on a later time is then missing, and shown to be by the next.
func TestALaterGapMarksNoWindowWhoseReportsHaveCome(t *testing.T) {
	const everySec, lost, last = 10, 10, 30
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	joinedMs, atMs := w.nowMs, int64(0)
	for seq := uint64(1); seq <= last; seq++ {
		if w.wait(everySec); seq == 2 {
			atMs = w.claim()
		}
		if toMs := joinedMs + int64(seq)*everySec*1000; seq != lost {
			w.report(seq, toMs-everySec*1000, toMs, seq == last)
		}
	}
	if w.wait(300); w.lacksReports(atMs) {
		t.Error("the claim lacks a report")
	}
}
