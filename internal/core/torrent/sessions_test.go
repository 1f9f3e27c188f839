package torrent_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// witnessed is a swarm with one seeder, and the windows that it has finalized.
type witnessed struct {
	*rig
	seeder  *model.Announce
	joins   int
	windows []evidence.Inputs
}

func newWitnessed(t *testing.T) *witnessed { return watchSeeder(newRig(t, shortIntervalMs)) }

func newWitnessedAt(t *testing.T, level model.Level) *witnessed {
	r := newRig(t, shortIntervalMs)
	r.policy.Level = level
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	return watchSeeder(r)
}

func watchSeeder(r *rig) *witnessed {
	w := &witnessed{rig: r, seeder: seeder(1, 1)}
	w.pass(1000)
	w.mustAnnounce(w.seeder)
	w.seeder.Event = model.EventNone
	return w
}

// wait lets whole seconds pass, and finalizes what falls due.
func (w *witnessed) wait(seconds int) {
	for range seconds {
		w.pass(1000)
		w.windows = append(w.windows, w.finalize()...)
	}
	w.restart()
}

// claim announces more upload, and returns when.
func (w *witnessed) claim() int64 {
	w.seeder.Uploaded += 1000
	w.mustAnnounce(w.seeder)
	return w.nowMs
}

func (w *witnessed) send(event model.WitnessEvent) error {
	event.InfoHash = hashOf(1)
	return w.postEvents(event)
}

// postEvents does what the API does for a sender that waits for its answer.
func (r *rig) postEvents(events ...model.WitnessEvent) error {
	if r.policy.Follows(model.GapsByLoggedTime) {
		return torrent.WitnessWhileAwaited(r, group, events, stillThere)
	}
	_, err := torrent.Witness.Call(r, group, (*torrent.WitnessEvents)(&events))
	return err
}

func (w *witnessed) join(host model.HostID, assignment uint64) error {
	w.joins++
	return w.send(model.WitnessEvent{Host: host, Witness: "w", Join: &model.WitnessJoin{
		PeerID: model.PeerID(hashOf(w.joins)), Addr: addrOf(1000), Assignment: assignment,
	}})
}

func (w *witnessed) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *witnessed) report(seq uint64, fromMs, toMs int64, final bool) {
	w.Helper()
	w.must(w.tryReport(seq, fromMs, toMs, final))
}

func (w *witnessed) tryReport(seq uint64, fromMs, toMs int64, final bool) error {
	return w.send(model.WitnessEvent{Host: 1, Witness: "w", Report: &model.WitnessReport{
		Seq: seq, Period: model.Period{FromMs: fromMs, ToMs: toMs}, Final: final, Peers: []model.PeerObservation{{Addr: w.seeder.Addr, Received: 500}},
	}})
}

// reportUnlessInArrears takes a refusal only from level 3, and once sixteen windows were sealed without the host's reports.
func (w *witnessed) reportUnlessInArrears(seq uint64, fromMs, toMs int64) {
	w.Helper()
	overdue := 0
	for i := range w.windows {
		in := &w.windows[i]
		if slices.ContainsFunc(in.Missing, func(m evidence.MissingReport) bool { return m.OverlapMs(in.Window) > 0 }) {
			overdue++
		}
	}
	err := w.tryReport(seq, fromMs, toMs, false)
	if refusal, refused := errors.AsType[*fsm.Refusal](err); !refused || refusal.Kind != fsm.Conflict || overdue < 16 || !w.policy.Has(model.Level3) {
		w.must(err)
	}
}

func (w *witnessed) assignWatch(id uint64, host model.HostID) (held bool) {
	return len(call(w.rig, torrent.Assign, torrent.Assignments{{
		ID: id, Kind: model.AuditWatch, InfoHash: hashOf(1), Host: host, Witness: "w", Addr: addrOf(1000), Shown: true, TakeBytes: 4096,
		Period: model.Period{FromMs: w.nowMs, ToMs: w.nowMs + shortIntervalMs},
	}})) == 1
}

// lacksReports says how the claim made at atMs was sealed.
func (w *witnessed) lacksReports(atMs int64) bool {
	w.Helper()
	for i := range w.windows {
		in := &w.windows[i]
		for _, claim := range in.Claims {
			if claim.ToMs == atMs && claim.Uploaded > 0 {
				return in.ReportsMissing
			}
		}
	}
	w.Fatalf("the claim at %d is not final", atMs-epochMs)
	return false
}

func (w *witnessed) isListed() bool {
	reply := w.mustAnnounce(w.seeder)
	return slices.Contains(listed(&reply), addrOf(1000))
}

func TestALostReportIsMissedThoughTheWitnessClockIsBehind(t *testing.T) {
	for _, lost := range []bool{true, false} {
		w := newWitnessed(t)
		w.must(w.join(1, 0))
		w.wait(10)
		atMs, clockMs := w.claim(), w.nowMs-3_600_000
		if !lost {
			w.report(1, clockMs-10_000, clockMs-5000, false)
		}
		w.report(2, clockMs-5000, clockMs, true)
		w.wait(6 * shortIntervalMs / 1000)
		if got := w.lacksReports(atMs); got != lost {
			t.Errorf("a report is lost: %t; the claim lacks one: %t", lost, got)
		}
	}
}

func TestALostFirstReportIsMissedAfterAnEarlierSession(t *testing.T) {
	for name, test := range map[string]struct {
		assignment uint64
		// fromMs and toMs are the times of report 2, counted from the join, which was logged 10 s before it.
		fromMs, toMs int64
		// missedFrom is the level, if any, from which the report counts as lost.
		missedFrom model.Level
	}{
		"numbered from 1, and the first is lost":                  {0, 5000, 10_000, model.Level2},
		"the first is lost, and the clock is behind":              {0, -1000, 4000, model.Level2},
		"the first is lost, and the join was delayed":             {7, -1000, 10_000, model.Level2},
		"numbered on, and none is lost":                           {0, 0, 10_000, model.Level4},
		"stamped before it was heard, as if short ones were lost": {0, -200, 9700, model.Level3},
		"numbered on, and begun before the join by any clock":     {0, -200, 9900, model.Level4},
	} {
		for level := model.Level2; level <= model.LevelMax; level++ {
			w := newWitnessedAt(t, level)
			w.must(w.join(1, 0))
			w.wait(5)
			w.report(1, w.nowMs-5000, w.nowMs, true)
			w.wait(5)
			w.must(w.join(1, test.assignment))
			joinedMs := w.nowMs
			w.wait(10)
			w.report(2, joinedMs+test.fromMs, joinedMs+test.toMs, true)
			atMs := w.claim()
			w.wait(300)
			if got := w.lacksReports(atMs); got != (test.missedFrom != 0 && level >= test.missedFrom) {
				t.Errorf("%s, at level %d: lacks reports is %v", name, level, got)
			}
		}
	}
}

func TestAReportIsMissedOnAnyPartOfAClaimsSpan(t *testing.T) {
	ahead := func(seq uint64, final bool) func(*witnessed) {
		return func(w *witnessed) { w.report(seq, w.nowMs+30_000, w.nowMs+40_000, final) }
	}
	for name, test := range map[string]struct {
		lose func(*witnessed)
		// completeFrom is the level, if any, from which the session is known to have lost nothing.
		completeFrom model.Level
	}{
		"given up as silent":                      {lose: func(*witnessed) {}},
		"with a hole":                             {lose: func(w *witnessed) { w.report(2, w.nowMs-1000, w.nowMs, true) }},
		"with a clock ahead, and the last lost":   {lose: ahead(1, false)},
		"with a clock ahead, and the first lost":  {lose: ahead(2, true)},
		"with a clock ahead, and its only report": {lose: ahead(1, true), completeFrom: model.Level3},
	} {
		for level := model.Level2; level <= model.LevelMax; level++ {
			w := newWitnessedAt(t, level)
			w.must(w.join(1, 0))
			w.wait(5)
			test.lose(w)
			w.wait(600)
			spanningMs := w.claim()
			w.wait(120)
			laterMs := w.claim()
			w.wait(300)
			if want := test.completeFrom == 0 || level < test.completeFrom; w.lacksReports(spanningMs) != want || w.lacksReports(laterMs) {
				t.Errorf("%s, at level %d: the claim over the gap lacks reports: %v; the next: %v",
					name, level, w.lacksReports(spanningMs), w.lacksReports(laterMs))
			}
		}
	}
}

func TestOnlyAnAssignedSessionIsListedAndOnlyForItsTime(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(2, 0))
	w.must(w.join(3, 77)) // names an assignment that does not exist
	if w.isListed() {
		t.Error("a witness that nobody sent is listed")
	}
	w.assignWatch(1, 1)
	w.must(w.join(1, 1))
	if !w.isListed() {
		t.Error("the assigned witness is not listed")
	}
	w.wait(70)
	w.report(1, w.nowMs-70_000, w.nowMs, false)
	if w.isListed() {
		t.Error("a witness is listed after its assignment")
	}
}

func TestARevokedHostIsUnlistedAndOwesNothing(t *testing.T) {
	w := newWitnessed(t)
	w.assignWatch(1, 1)
	w.must(w.join(1, 1))
	w.policy.Revision, w.policy.RevokedHosts = 2, []model.HostID{1}
	call(w.rig, torrent.SetPolicy, w.policy)
	w.wait(1)
	if w.isListed() || w.join(1, 0) == nil {
		t.Error("a revoked host is listed, or opens a session")
	}
	atMs := w.claim()
	w.wait(140)
	if w.lacksReports(atMs) {
		t.Error("a revoked host's report is waited for")
	}
}

// requireAShortShield has a host owe something in each of 60 windows.
func (w *witnessed) requireAShortShield(name string, owe func(w *witnessed, round int)) {
	var claims []int64
	for round := range 60 {
		owe(w, round)
		claims = append(claims, w.claim())
		w.wait(60)
	}
	w.wait(300)
	// Sixteen windows put a host in arrears, and a few more are open by then.
	if shielded := len(slices.DeleteFunc(claims, func(atMs int64) bool { return !w.lacksReports(atMs) })); shielded == 0 || shielded > 24 {
		w.Errorf("%s, at level %d: %d of 60 claims lack reports", name, w.policy.Level, shielded)
	}
}

func TestSilenceShieldsNobodyForLong(t *testing.T) {
	for name, owe := range map[string]func(w *witnessed, round int){
		"joins and never reports": func(w *witnessed, _ int) { _ = w.join(1, 0) }, // it is refused in the end
		"always leaves a gap":     func(w *witnessed, round int) { w.reportUnlessInArrears(uint64(2*round+2), w.nowMs-1000, w.nowMs) },
		"reports too late": func(w *witnessed, round int) {
			w.reportUnlessInArrears(uint64(round+1), w.nowMs-460_000, w.nowMs-400_000)
		},
	} {
		for level := model.Level2; level <= model.LevelMax; level++ {
			newWitnessedAt(t, level).requireAShortShield(name, owe)
		}
	}
}

func TestOneOldGapShieldsNobodyForLong(t *testing.T) {
	for name, owe := range map[string]func(w *witnessed, round int){
		"leaves one gap with a slow clock": func(w *witnessed, round int) {
			if behindMs := int64(20 * 3_600_000); round < 2 {
				w.report(uint64(2*round+1), w.nowMs-behindMs-1000, w.nowMs-behindMs, false)
			} else {
				w.report(uint64(round+2), w.nowMs-60_000-behindMs*int64(1-min(1, round-2)), w.nowMs, false)
			}
		},
		"fills an old gap little by little": func(w *witnessed, round int) {
			if round == 0 {
				w.report(1, epochMs-2000, epochMs-1000, false)
				w.report(1000, epochMs, epochMs+1000, true)
			}
			w.reportUnlessInArrears(uint64(round+2), epochMs-1000+int64(round), epochMs-999+int64(round))
		},
	} {
		newWitnessed(t).requireAShortShield(name, owe)
	}
}

func TestAHostThatKeepsOwingIsRefusedAndReported(t *testing.T) {
	w := newWitnessed(t)
	for range 24 {
		_ = w.join(1, 0) // it is refused in the end
		w.claim()
		w.wait(60)
	}
	if w.join(1, 0) == nil || w.assignWatch(1, 1) || !w.assignWatch(2, 2) {
		t.Error("the owing host got a session, or the sound one did not")
	}
	if got := call(w.rig, torrent.RefusedHosts, codec.Empty{}); !slices.Equal(got, torrent.HostIDs{1}) {
		t.Errorf("refused hosts are %v", got)
	}
}

func TestOneHostCannotShutOthersOutOrFillMemory(t *testing.T) {
	w := newWitnessed(t)
	var flood torrent.WitnessEvents
	for i := range 4 * torrent.OpenSessionsMax {
		flood = append(flood, model.WitnessEvent{Host: 1, Witness: fmt.Sprint(i), InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addrOf(i)}})
	}
	if _, err := torrent.Witness.Call(w.rig, group, &flood); err == nil {
		t.Error("the flood was not refused")
	}
	if open := call(w.rig, torrent.WitnessHosts, codec.Empty{})[0].OpenSessions; open != torrent.OpenSessionsMax {
		t.Errorf("%d sessions are open", open)
	}
	w.must(w.join(2, 0))
	if !w.assignWatch(1, 3) {
		t.Error("the flood blocks an audit")
	}
}

func TestTheScorerIsToldWhatEachSessionWasAssigned(t *testing.T) {
	for _, assigned := range []bool{false, true} {
		w, want := newWitnessed(t), int64(0)
		if assigned {
			w.assignWatch(1, 1)
			w.must(w.join(1, 1))
			want = 4096
		}
		w.wait(5)
		w.report(1, w.nowMs-5000, w.nowMs, false)
		w.wait(300)
		in := &w.windows[0]
		if in.Version < 2 {
			t.Skip("the first scorer is not told")
		}
		if len(in.Missing) != 1 || in.Missing[0].TakeBytes != want || in.Observations[1].TakeBytes != want || in.Audited != assigned {
			t.Errorf("assigned is %v: missing %+v, encounters %+v, audited %v", assigned, in.Missing, in.Observations, in.Audited)
		}
	}
}

func TestAPromptFirstReportIsCompleteThoughLoggedTimeLagsALittle(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	w.report(1, w.nowMs+1500, w.nowMs+1600, true)
	w.wait(5)
	atMs := w.claim()
	w.wait(300)
	if w.lacksReports(atMs) {
		t.Error("the claim lacks a report")
	}
}
