package torrent_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// insisting is a witness that keeps the manual's rule of a new peer id for each stay, and sends each event until it
// is acknowledged, as the black box's do. Any copy of an event can be logged at any later time. The oracle has no excuses.
type insisting struct {
	*finalityHistory
	// clockMs is the true time up to which it has been planned.
	clockMs, offsetMs int64
	faultPct          int
	// reported is when it completed the last stay's reports.
	reported model.Period
	// outage is a time in which the shard logs nothing, and switchMs when it goes from feature level 3 to 4.
	outage   model.Period
	switchMs int64
}

// loggedAfter draws when a command is logged that is sent at a time.
func (w *insisting) loggedAfter(sentMs int64) int64 {
	atMs := sentMs + w.delayMs()
	if w.outage.FromMs < atMs && atMs < w.outage.ToMs {
		return w.outage.ToMs + w.delayMs()
	}
	return atMs
}

func (w *insisting) delayMs() int64 {
	if w.IntN(100) >= w.faultPct {
		return w.Int64N(pick[int64](w.finalityHistory, 2, 10))
	}
	return w.Int64N(pick[int64](w.finalityHistory, 50, 400, 2500, 12_000))
}

// attempt plans one request, and returns when its last command is logged. The witness hangs up at leftMs.
func (w *insisting) attempt(event model.WitnessEvent, leftMs int64) (loggedMs int64) {
	firstMs := w.loggedAfter(w.clockMs)
	lookMs := firstMs + w.delayMs()
	node, secondMs := &pausing{Caller: w.rig}, w.loggedAfter(lookMs)
	atLevel3 := w.clockMs <= w.switchMs
	w.at(firstMs, func() {
		var err error
		if atLevel3 {
			_, err = torrent.Witness.Call(w.rig, group, &torrent.WitnessEvents{event})
		} else {
			err = torrent.WitnessWhileAwaited(node, group, torrent.WitnessEvents{event}, func() bool { return lookMs <= leftMs })
		}
		w.log = append(w.log, fmt.Sprintf("%d, logged as %d: %v %+v, awaited %t, again at %d: %v", firstMs, w.nowMs, event.Join, event.Report, lookMs <= leftMs, secondMs, err))
	})
	if event.Join == nil {
		return firstMs
	}
	w.at(secondMs, node.resume)
	return secondMs
}

func (w *insisting) insist(event model.WitnessEvent) {
	event.Host, event.Witness, event.InfoHash = 1, "w", hashOf(1)
	for w.IntN(100) < w.faultPct {
		leftMs := w.clockMs + w.delayMs()
		if arrives := w.IntN(3) > 0; arrives {
			w.attempt(event, leftMs)
		}
		w.clockMs = leftMs + 1
	}
	w.clockMs = w.attempt(event, math.MaxInt64) + w.delayMs()
}

func (w *insisting) insistOnJoin(stay int) {
	w.insist(model.WitnessEvent{Join: &model.WitnessJoin{PeerID: model.PeerID(hashOf(stay)), Addr: addrOf(1000)}})
}

func (w *insisting) insistOnReport(seq uint64, fromMs, toMs int64, final bool) {
	w.insist(model.WitnessEvent{Report: &model.WitnessReport{Seq: seq, Period: model.Period{FromMs: fromMs + w.offsetMs, ToMs: toMs + w.offsetMs}, Final: final}})
}

func (w *insisting) plan() {
	beganMs := w.clockMs
	w.insistOnJoin(1)
	if rejoins := w.IntN(4) > 0; rejoins {
		w.offsetMs = pick(w.finalityHistory, 0, 0, 200, -w.policy.IntervalMs/7)
		w.insistOnReport(1, beganMs, w.clockMs+1, true)
		w.clockMs += w.policy.IntervalMs / 20
		w.insistOnJoin(2)
		beganMs = w.clockMs
	}
	w.clockMs += w.policy.IntervalMs / 2
	longSpan := w.IntN(3) == 0
	if !longSpan {
		w.planClaim()
	}
	middleMs, endMs := (beganMs+w.clockMs)/2, w.clockMs
	way := pick(w.finalityHistory, "prompt", "late", "missing", "holed")
	w.log = append(w.log, fmt.Sprintf("%s, with a clock %+d, switch %t\nat %d, outage %v", way, w.offsetMs, w.switchMs != 0, w.switchMs, w.outage))
	complete := func() {
		w.reported.FromMs = w.clockMs
		w.insistOnReport(1, beganMs, middleMs, false)
		w.insistOnReport(2, middleMs, endMs, true)
		w.reported.ToMs = w.clockMs
	}
	if way != "missing" {
		w.insistOnReport(2, middleMs, endMs, true)
	}
	if way == "prompt" {
		complete()
	}
	dueMs := w.policy.WindowMs + w.policy.DueAfterMs()
	if longSpan {
		w.clockMs += pick(w.finalityHistory, w.policy.DeadlineAfterMs()+dueMs, w.delayMs())
		w.planClaim()
	}
	if way == "late" {
		w.clockMs += dueMs + w.policy.DeadlineAfterMs()/4
		complete()
	}
}

func (w *insisting) planClaim() {
	w.clockMs = w.loggedAfter(w.clockMs)
	w.at(w.clockMs, func() { w.claim() })
	w.clockMs += w.delayMs()
}

// play returns what is wrong with the claim's window.
func (w *insisting) play() (problem string) {
	const tickMs = 250
	slices.SortStableFunc(w.steps, func(a, b plannedStep) int { return cmp.Compare(a.atMs, b.atMs) })
	for w.nowMs < w.clockMs+30_000 {
		var trueMs int64
		switch {
		case len(w.steps) > 0 && w.steps[0].atMs <= w.nowMs+tickMs:
			if staleStamp := w.IntN(200) < w.faultPct; !staleStamp {
				w.pass(max(0, w.steps[0].atMs-w.nowMs))
			}
			w.steps[0].do()
			trueMs, w.steps = w.steps[0].atMs, w.steps[1:]
		case w.outage.FromMs <= w.nowMs && w.nowMs < w.outage.ToMs:
			w.nowMs = w.outage.ToMs
			call(w.rig, torrent.Tick, torrent.TickRequest{})
		default:
			w.pass(tickMs)
		}
		for _, in := range w.finalize() {
			for _, claim := range in.Claims {
				deadlineMs := in.Window.ToMs + w.policy.DueAfterMs() + w.policy.DeadlineAfterMs()
				switch owed, lacks := max(trueMs, in.SealedAtMs) < w.reported.FromMs, in.LacksReports(claim.Period); {
				case claim.Uploaded == 0:
					continue
				case owed && (!lacks || in.SealedAtMs < deadlineMs):
					return fmt.Sprintf("%v is sealed at %d without the wait for a report", claim.Period, in.SealedAtMs)
				case lacks && w.reported.ToMs < deadlineMs:
					return fmt.Sprintf("%v lacks %+v at %d, and all reports have come", claim.Period, in.Missing, in.SealedAtMs)
				}
				return ""
			}
		}
	}
	return "the claim is never sealed"
}

func TestStaleCopiesOfWitnessEventsChangeNoVerdict(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const timesAsMany = 10 // these histories are short
	for seed := *finalityFirst; seed < *finalityFirst+timesAsMany*(*finalitySeeds); seed++ {
		h := &finalityHistory{Rand: rand.New(rand.NewPCG(seed, 3))}
		level := pick(h, model.Level3, model.Level4, model.Level4, model.Level4)
		h.witnessed = watchSeeder(newRigAt(t, level, 2000))
		w := &insisting{finalityHistory: h, clockMs: h.nowMs + h.Int64N(2000), faultPct: pick(h, 10, 25, 50)}
		w.offsetMs, w.reported = pick[int64](h, 0, 3_600_000, -3_600_000), model.Period{FromMs: math.MaxInt64, ToMs: math.MaxInt64}
		w.outage.FromMs = w.clockMs + h.Int64N(pick[int64](h, 200, 2000, 20_000))
		w.outage.ToMs = w.outage.FromMs + h.Int64N(pick[int64](h, 1, 5000, 15_000))
		if level == model.Level3 {
			w.switchMs = w.clockMs + h.Int64N(pick[int64](h, 200, 2000, 20_000))
			h.at(w.switchMs, h.raiseToLevel4)
		}
		w.plan()
		if problem := w.play(); problem != "" {
			t.Fatalf("%s\nseed %d: %s", strings.Join(h.log, "\n"), seed, problem)
		}
	}
}
