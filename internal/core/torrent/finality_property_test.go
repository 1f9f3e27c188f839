package torrent_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var finalitySeeds = flag.Uint64("finality-seeds", 300, "how many histories each property test of finality draws")
var finalityFirst = flag.Uint64("finality-first", 0, "the seed of the first of those")

// finalityTickMs is how often a history finalizes.
const finalityTickMs = 4000

// trueStay is what a witness really did, in the shard's time. The shard sees only its events.
type trueStay struct {
	host    model.HostID
	witness string
	// expectedAtMs is when it was assigned, or else when its join was acknowledged.
	expectedAtMs int64
	// heardAtMs has the times at which its events were first acknowledged.
	heardAtMs []int64
	reports   []*trueReport
	// doubtful is set if the shard cannot know that it is complete. It is not named, and numbers on, or repeats its
	// join when it may have ended, or a report of it overtook an earlier event while another stay of its witness was unfinished too.
	doubtful bool
	// passesForRetry is set if it reuses a peer id without a name, and a witness that only retried its join sends the same events,
	// until one of its reports comes.
	passesForRetry bool
	// rejoinedAtMs is when it repeated a join that has no name and no assignment, or zero.
	rejoinedAtMs int64
	// offsetMs is how far its clock is ahead.
	offsetMs int64
	// overtook is set if a report of it has overtaken an earlier event.
	overtook bool
}

type trueReport struct {
	model.Period
	ackedAtMs int64
	lost      bool
}

func (r *trueReport) ackedBy(atMs int64) bool { return r.ackedAtMs != 0 && r.ackedAtMs <= atMs }

// owedUntilMs is the earliest time at which the stay can have been given up.
func (s *trueStay) owedUntilMs(policy *model.Policy) int64 {
	untilMs := s.expectedAtMs + policy.DeadlineAfterMs()
	for _, atMs := range s.heardAtMs {
		if atMs < untilMs {
			untilMs = max(untilMs, atMs+policy.DeadlineAfterMs())
		}
	}
	return untilMs
}

// owes is promise 2: a report on some expected part of a span had not been acknowledged by a time.
func (s *trueStay) owes(span model.Period, byMs int64, policy *model.Policy) bool {
	unseen := s.passesForRetry && s.isSilent(byMs)
	if unseen || s.expectedAtMs == 0 || s.expectedAtMs > byMs {
		return false
	}
	span = model.Period{FromMs: max(span.FromMs, s.expectedAtMs), ToMs: min(span.ToMs, s.owedUntilMs(policy))}
	return slices.ContainsFunc(s.reports, func(r *trueReport) bool {
		instant := r.LengthMs() == 0 && span.FromMs < r.ToMs && r.ToMs <= span.ToMs
		return !r.ackedBy(byMs) && (instant || r.OverlapMs(span) > 0)
	})
}

// twinOwes reports whether a repeated join could be that of another stay under the same peer id, which has lost all its reports and owes one on a span.
func (h *finalityHistory) twinOwes(s *trueStay, span model.Period) bool {
	if s.rejoinedAtMs == 0 {
		return false
	}
	earlier := s.earlierTwin()
	wouldBeDoubtful := earlier.LengthMs() > 0 && s.overtook
	return wouldBeDoubtful || earlier.OverlapMs(span)+h.laterTwin(s).OverlapMs(span) > 0
}

// laterTwin needs a join that is repeated after the stay's end, and not just ahead of an overdue final report.
func (h *finalityHistory) laterTwin(s *trueStay) (owed model.Period) {
	final, policy := s.reports[len(s.reports)-1], &h.policy
	endMs := final.ToMs
	if s.offsetMs != 0 {
		endMs -= policy.GraceMs() // its events may all have been that slow
	}
	overdue := s.rejoinedAtMs-final.ToMs-max(0, s.offsetMs) > policy.GraceMs()
	if backlog := overdue && final.ackedBy(s.rejoinedAtMs+policy.GraceMs()); backlog || s.rejoinedAtMs < endMs {
		return owed
	}
	heardAtMs := s.rejoinedAtMs
	for _, other := range h.stays {
		if other.witness == s.witness && len(other.heardAtMs) > 0 {
			heardAtMs = max(heardAtMs, slices.Max(other.heardAtMs))
		}
	}
	return model.Period{FromMs: s.rejoinedAtMs, ToMs: heardAtMs + policy.DeadlineAfterMs() + finalityTickMs}
}

// earlierTwin needs a clock that is ahead, a first report that is too late to show it, and stamps that begin by the repeated join.
func (s *trueStay) earlierTwin() (owed model.Period) {
	const clockErrorMs = 2000
	first := s.reports[0]
	hidden := s.offsetMs > clockErrorMs && !first.ackedBy(first.ToMs+s.offsetMs-clockErrorMs-1)
	if stampMs := first.FromMs + s.offsetMs; hidden && stampMs <= s.rejoinedAtMs+clockErrorMs {
		return model.Period{FromMs: first.FromMs, ToMs: stampMs + clockErrorMs}
	}
	return owed
}

func (s *trueStay) isSilent(byMs int64) bool {
	return !slices.ContainsFunc(s.reports, func(r *trueReport) bool { return r.ackedBy(byMs) })
}

func (s *trueStay) isComplete(byMs int64) bool {
	return !slices.ContainsFunc(s.reports, func(r *trueReport) bool { return !r.ackedBy(byMs) })
}

type plannedStep struct {
	atMs int64
	do   func()
}

// finalityHistory is one drawn history of a swarm with a seeder and a few witnesses.
type finalityHistory struct {
	*witnessed
	*rand.Rand
	steps []plannedStep
	stays []*trueStay
	// Each report has a byte. One that covers no time may pass for a repeat once stays are in doubt.
	ackedBytes, instantBytes int64
	assignments              uint64
	log                      []string
}

func pick[T any](h *finalityHistory, choices ...T) T { return choices[h.IntN(len(choices))] }

func (h *finalityHistory) at(atMs int64, do func()) { h.steps = append(h.steps, plannedStep{atMs, do}) }

// deliver sends an event at a time, and sometimes again later. It calls acked for the first acknowledgement.
func (h *finalityHistory) deliver(s *trueStay, atMs int64, event model.WitnessEvent, acked func()) {
	event.Host, event.Witness = s.host, s.witness
	done := false
	send := func() {
		err := h.send(event)
		h.log = append(h.log, fmt.Sprintf("%d: %d %s %+v %+v %v", h.nowMs, s.host, s.witness, event.Join, event.Report, err))
		if err == nil && !done {
			done, s.heardAtMs = true, append(s.heardAtMs, h.nowMs)
			acked()
		} else if err == nil && event.Join != nil && event.Join.Assignment == 0 && !model.NamesAStay(s.witness) {
			s.doubtful, s.rejoinedAtMs = s.doubtful || h.mayHaveEnded(s), h.nowMs
		}
	}
	h.at(atMs, send)
	if h.IntN(5) == 0 {
		h.at(atMs+h.Int64N(200_000), send)
	}
}

// mayHaveEnded reports whether the shard can have taken some final report for this stay's, or given it up.
func (h *finalityHistory) mayHaveEnded(s *trueStay) bool {
	return h.nowMs >= s.owedUntilMs(&h.policy) || slices.ContainsFunc(h.stays, func(other *trueStay) bool {
		return other.witness == s.witness && other.reports[len(other.reports)-1].ackedBy(h.nowMs)
	})
}

// planWitness draws one witness's stays. Its clock is wrong, and may be set between them.
func (h *finalityHistory) planWitness(host model.HostID, witness string) {
	offsets := []int64{0, 0, 1700, -1700, 3000, 20_000, 41_000, -41_000, 3_600_000, -3_600_000}
	offsetMs, names := pick(h, offsets...), h.IntN(3) == 0
	numbersOn, lossPercent, latePercent := !names && h.IntN(4) == 0, pick(h, 0, 0, 10, 30), pick(h, 0, 20, 100)
	atMs, seq := h.nowMs, uint64(0)
	for stay := range 1 + h.IntN(3) {
		if !numbersOn {
			seq = 0
		}
		s := &trueStay{host: host, witness: witness, doubtful: seq > 0}
		h.stays = append(h.stays, s)
		atMs += 1 + h.Int64N(100_000)
		joinDelayMs, assignment := int64(0), uint64(0)
		if len(h.stays) == 1 && h.IntN(2) == 0 {
			h.assignments++
			assignment = h.assignments
			h.at(atMs, func() { h.assignStay(s, assignment) })
			atMs += 1 + h.Int64N(3000)
		} else if names {
			s.witness = model.NameOfStay(witness, fmt.Sprint(stay))
		}
		if (names || numbersOn) && h.IntN(3) == 0 {
			offsetMs = pick(h, offsets...)
		}
		s.offsetMs = offsetMs
		// Until its join, the reports of a new stay without a name pass for those that an earlier one has lost.
		if assignment != 0 || names || stay == 0 || lossPercent+latePercent == 0 {
			joinDelayMs = pick(h, 0, 0, h.Int64N(30_000))
		}
		// A clock that is ahead does not show if all events are as late, and then the join is given a grace.
		if assignment == 0 && offsetMs > 0 && offsetMs < joinDelayMs+3000 {
			joinDelayMs = min(joinDelayMs, h.policy.GraceMs())
		}
		join := &model.WitnessJoin{PeerID: model.PeerID(hashOf(len(h.stays))), Addr: addrOf(1000), Assignment: assignment}
		h.deliver(s, atMs+joinDelayMs, model.WitnessEvent{Join: join}, func() { s.expectedAtMs = cmp.Or(s.expectedAtMs, h.nowMs) })
		for left := 1 + h.IntN(10); left > 0; left-- {
			r := &trueReport{Period: model.Period{FromMs: atMs, ToMs: atMs + pick(h, 0, 1+h.Int64N(900), 20_000, 20_000, 20_000)}}
			s.reports, atMs, seq = append(s.reports, r), r.ToMs, seq+1
			delayMs := 1 + h.Int64N(50)
			if h.IntN(100) < latePercent {
				delayMs = h.Int64N(pick[int64](h, 5000, 100_000, 300_000))
			}
			if h.IntN(100) >= lossPercent {
				h.deliver(s, r.ToMs+delayMs, model.WitnessEvent{Report: &model.WitnessReport{
					Seq: seq, Period: model.Period{FromMs: r.FromMs + offsetMs, ToMs: r.ToMs + offsetMs}, Final: left == 1,
					Peers: []model.PeerObservation{{Addr: h.seeder.Addr, Received: 1}},
				}}, func() { h.noteAcked(s, r) })
			}
		}
	}
}

func (h *finalityHistory) noteAcked(s *trueStay, r *trueReport) {
	i := slices.Index(s.reports, r)
	overtook := s.expectedAtMs == 0 || i > 0 && !s.reports[i-1].ackedBy(h.nowMs)
	s.doubtful = s.doubtful || overtook && slices.ContainsFunc(h.stays, func(other *trueStay) bool {
		return other != s && other.witness == s.witness && len(other.heardAtMs) > 0 && !other.isComplete(h.nowMs)
	})
	r.ackedAtMs, s.overtook = h.nowMs, s.overtook || overtook
	h.ackedBytes++
	if r.LengthMs() == 0 {
		h.instantBytes++
	}
}

func (h *finalityHistory) assignStay(s *trueStay, id uint64) {
	held := call(h.rig, torrent.Assign, torrent.Assignments{{
		ID: id, Kind: model.AuditWatch, InfoHash: hashOf(1), Host: s.host, Witness: s.witness, Addr: addrOf(1000), Shown: true, TakeBytes: 4096,
		Period: model.Period{FromMs: h.nowMs, ToMs: h.nowMs + 5*shortIntervalMs},
	}})
	if len(held) == 0 {
		h.Fatal("the watch is declined")
	}
	s.expectedAtMs = h.nowMs
	h.log = append(h.log, fmt.Sprintf("%d: assigned", h.nowMs))
}

func (h *finalityHistory) run(planWitness func(*finalityHistory, model.HostID, string)) {
	const lengthMs = 1_500_000
	for i := range 1 + h.IntN(2) {
		planWitness(h, model.HostID(1+h.IntN(2)), fmt.Sprint("w", i))
	}
	for atMs := h.nowMs; atMs < h.nowMs+lengthMs-300_000; {
		atMs += 1 + h.Int64N(pick[int64](h, 30_000, 100_000, 200_000))
		h.at(atMs, func() { h.claim() })
	}
	for atMs := h.nowMs; atMs < h.nowMs+lengthMs; atMs += finalityTickMs {
		h.at(atMs, func() {
			if h.windows = append(h.windows, h.finalize()...); h.IntN(40) == 0 {
				h.restart()
			}
		})
	}
	slices.SortStableFunc(h.steps, func(a, b plannedStep) int { return cmp.Compare(a.atMs, b.atMs) })
	for _, step := range h.steps {
		h.pass(step.atMs - h.nowMs)
		step.do()
	}
	for range 70 { // until the stamps of a clock that is an hour ahead are past
		h.pass(shortIntervalMs)
		h.windows = append(h.windows, h.finalize()...)
	}
}

// check holds a sealed claim against the true stays, and reports whether a report on it was owed.
func (h *finalityHistory) check(in *evidence.Inputs, claim model.Period) (owed bool, problem string) {
	// A report in the very millisecond of the seal may have come before it, and a join after it.
	owedAround := func(s *trueStay, span model.Period) bool {
		return s.owes(span, in.SealedAtMs-1, &h.policy) && s.owes(span, in.SealedAtMs, &h.policy)
	}
	settled := true
	for _, s := range h.stays {
		owed = owed || owedAround(s, claim) || owedAround(s, in.Window)
		unsure := s.doubtful || h.twinOwes(s, claim) || h.twinOwes(s, in.Window)
		settled = settled && !unsure && s.isComplete(in.SealedAtMs-1)
	}
	switch lacks := in.LacksReports(claim); {
	case owed && !lacks:
		return owed, "is sealed as complete, and a report is owed"
	case owed && in.SealedAtMs < in.Window.ToMs+h.policy.DueAfterMs()+h.policy.DeadlineAfterMs():
		return owed, "is sealed before its deadline, and a report is owed"
	case lacks && settled:
		return owed, "lacks a report, and all have come"
	}
	return owed, ""
}

func TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkFinality(t, (*finalityHistory).planWitness)
}

func checkFinality(t *testing.T, planWitness func(*finalityHistory, model.HostID, string)) {
	claims := map[bool]int{}
	for seed := *finalityFirst; seed < *finalityFirst+*finalitySeeds; seed++ {
		h := &finalityHistory{witnessed: newWitnessed(t), Rand: rand.New(rand.NewPCG(seed, 2))}
		h.run(planWitness)
		fail := func(format string, args ...any) {
			t.Fatalf("%s\nseed %d: %s", strings.Join(h.log, "\n"), seed, fmt.Sprintf(format, args...))
		}
		var keptBytes int64
		for i := range h.windows {
			in := &h.windows[i]
			for _, seen := range in.Observations {
				keptBytes += seen.Received
			}
			for _, claim := range in.Claims {
				owed, problem := h.check(in, claim.Period)
				if claims[owed]++; problem != "" && claim.Uploaded > 0 {
					fail("the claim %v, sealed at %d with %+v, %s", claim.Period, in.SealedAtMs, in.Missing, problem)
				}
			}
		}
		if !slices.ContainsFunc(h.stays, func(s *trueStay) bool { return s.doubtful }) {
			h.instantBytes = 0
		}
		if keptBytes > h.ackedBytes || keptBytes < h.ackedBytes-h.instantBytes {
			fail("%d reports were acknowledged, and the windows have %d", h.ackedBytes, keptBytes)
		}
	}
	if claims[true] < 100 || claims[false] < 100 {
		t.Errorf("%d claims were owed a report, and %d were not", claims[true], claims[false])
	}
}
