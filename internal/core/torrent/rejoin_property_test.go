package torrent_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// pausing is a node that is paused before it proposes its second command.
type pausing struct {
	fsm.Caller
	proposed int
	held     []byte
}

func (p *pausing) Propose(to fsm.Group, command []byte) ([]byte, error) {
	if p.proposed++; p.proposed == 1 {
		return p.Caller.Propose(to, command)
	}
	p.held = slices.Clone(command)
	return nil, fsm.ErrUnavailable
}

func (p *pausing) resume() {
	if p.held != nil {
		_, _ = p.Caller.Propose(group, p.held)
	}
}

func stillThere() bool { return true }
func gone() bool       { return false }

// retrier is a witness that sends each join until it is acknowledged, and only then ends the stay.
type retrier struct {
	*finalityHistory
	event            model.WitnessEvent
	offsetMs         int64
	names, reusesID  bool
	lossPct, latePct int
	own              []*trueStay
	lastJoinMs       int64
}

func planRetrier(h *finalityHistory, host model.HostID, witness string) {
	r := &retrier{finalityHistory: h, event: model.WitnessEvent{Host: host, InfoHash: hashOf(1)}}
	r.offsetMs = pick[int64](h, 0, 0, 0, 0, 1700, -1700, 41_000, -41_000, 3_600_000, -3_600_000)
	r.names, r.reusesID = h.IntN(4) == 0, h.IntN(2) == 0
	r.lossPct, r.latePct = pick(h, 0, 0, 20, 50), pick(h, 0, 20, 100)
	atMs := h.nowMs
	for stay := range 1 + h.IntN(3) {
		if r.event.Witness = witness; r.names {
			r.event.Witness = model.NameOfStay(witness, fmt.Sprint(stay))
		}
		if stay == 0 || !r.reusesID {
			r.event.Join = &model.WitnessJoin{PeerID: model.PeerID(hashOf(stay)), Addr: addrOf(1000)}
		}
		atMs = r.planStay(atMs + 1 + h.Int64N(pick[int64](h, 10, 5000, 200_000)))
	}
}

// planStay returns when the stay ends.
func (r *retrier) planStay(beganMs int64) (endMs int64) {
	s := &trueStay{host: r.event.Host, witness: r.event.Witness}
	earlier, join := r.own, r.event
	r.stays, r.own = append(r.stays, s), append(r.own, s)

	ackedMs, retried := r.planJoin(s, join, beganMs)
	endMs = beganMs
	for range 1 + r.IntN(3) {
		report := &trueReport{Period: model.Period{FromMs: endMs, ToMs: max(endMs, ackedMs) + pick(r.finalityHistory, 1+r.Int64N(900), 20_000)}}
		s.reports, endMs = append(s.reports, report), report.ToMs
	}
	r.at(ackedMs, func() {
		r.post(r.rig, stillThere, join)
		s.expectedAtMs, s.heardAtMs = r.nowMs, append(s.heardAtMs, r.nowMs)
		r.noteTwins(s, earlier)
	})
	for i := range s.reports {
		r.planReport(s, i, join)
	}
	// By a wrong clock, a retry just before the end looks like another stay's join just after it.
	unsureMs := r.policy.GraceMs()
	if r.offsetMs < 0 && -r.offsetMs <= endMs-beganMs+unsureMs { // a later report does not show such an error
		unsureMs -= r.offsetMs
	}
	nearTheEnd := retried && r.offsetMs != 0 && endMs-ackedMs <= unsureMs
	beginsAtRetry := retried && r.offsetMs > r.policy.GraceMs() && r.offsetMs <= ackedMs-beganMs+2000
	overtakes := r.reusesID && len(earlier) > 0
	s.doubtful = !r.names && (retried && (r.offsetMs != 0 || overtakes) || nearTheEnd || r.latePct > 0 && (beginsAtRetry || overtakes))
	r.at(ackedMs, func() { // and it cannot show whose a report is while two stays owe one
		overlaps := slices.ContainsFunc(earlier, func(before *trueStay) bool { return !before.isComplete(beganMs) })
		s.doubtful = s.doubtful || overlaps && !r.names && r.offsetMs != 0
	})
	return endMs
}

// planJoin draws the attempts that the witness gives up, and returns the time of the one that is acknowledged.
func (r *retrier) planJoin(s *trueStay, join model.WitnessEvent, beganMs int64) (ackedMs int64, retried bool) {
	ackedMs = beganMs + r.Int64N(pick(r.finalityHistory, 20, r.policy.GraceMs()-2000))
	for range pick(r.finalityHistory, 0, 0, 1, 2) { // the shard sees these, and their answers are lost
		node := &pausing{Caller: r.rig}
		r.at(ackedMs, func() {
			r.post(node, stillThere, join)
			s.heardAtMs = append(s.heardAtMs, r.nowMs)
		})
		r.at(ackedMs+1+r.Int64N(100_000), node.resume)
		ackedMs, retried = ackedMs+1+r.Int64N(pick[int64](r.finalityHistory, 100, 30_000, 150_000)), true
	}
	if r.IntN(2) == 0 { // this one waits in the socket of a paused node
		r.at(ackedMs+1+r.Int64N(200_000), func() { r.post(r.rig, gone, join) })
	}
	return ackedMs, retried
}

func (r *retrier) planReport(s *trueStay, i int, join model.WitnessEvent) {
	if s.reports[i].lost = r.IntN(100) < r.lossPct; s.reports[i].lost {
		return
	}
	report, event := s.reports[i], join
	event.Join, event.Report = nil, &model.WitnessReport{
		Seq: uint64(i + 1), Period: model.Period{FromMs: report.FromMs + r.offsetMs, ToMs: report.ToMs + r.offsetMs}, Final: i == len(s.reports)-1,
		Peers: []model.PeerObservation{{Addr: r.seeder.Addr, Received: 1}},
	}
	atMs := report.ToMs + 1 + r.Int64N(50)
	if r.IntN(100) < r.latePct {
		atMs += r.Int64N(pick[int64](r.finalityHistory, 5000, 100_000, 300_000))
	}
	r.at(atMs, func() {
		r.post(r.rig, stillThere, event)
		s.heardAtMs = append(s.heardAtMs, r.nowMs)
		if r.noteAcked(s, report); event.Report.Final {
			r.noteBacklog(s, report.ToMs)
		}
	})
	if again := pick(r.finalityHistory, nil, nil, torrent.WitnessEvents{event}, torrent.WitnessEvents{join, event}); again != nil {
		r.at(atMs+1+r.Int64N(200_000), func() { r.post(r.rig, stillThere, again...) })
	}
}

func (r *retrier) post(node fsm.Caller, awaited func() bool, events ...model.WitnessEvent) {
	err := torrent.WitnessWhileAwaited(node, group, events, awaited)
	if len(events) == 1 && events[0].Join != nil && awaited() {
		r.lastJoinMs = r.nowMs
	}
	for _, e := range events {
		r.log = append(r.log, fmt.Sprintf("%d: %s, clock %+d, awaited %t, one of %d: %v %+v %v", r.nowMs, e.Witness, r.offsetMs, awaited(), len(events), e.Join, e.Report, err))
	}
}

// noteTwins is called when a stay's join is acknowledged.
func (r *retrier) noteTwins(s *trueStay, earlier []*trueStay) {
	if r.names || !r.reusesID {
		return
	}
	for _, before := range earlier {
		first, final := before.reports[0], before.reports[len(before.reports)-1]
		// Whatever the clock, a stay has ended once its length has passed since its join.
		surelyEnded := (first == final || first.ackedBy(r.nowMs)) && r.nowMs > before.expectedAtMs+final.ToMs-first.FromMs+2000
		slow := before != earlier[0] && before.expectedAtMs-first.FromMs > r.policy.GraceMs() // which looks like a clock that is behind
		if mayGoOn := !final.ackedBy(r.nowMs) && (final.lost || !surelyEnded); mayGoOn && (r.offsetMs != 0 || slow) {
			s.passesForRetry = true // only the stamps could show that the earlier stay had ended
		}
		brief := s.reports[0].FromMs+r.offsetMs-before.expectedAtMs <= 2000
		if before.isSilent(r.nowMs) && (max(r.offsetMs, -r.offsetMs) > 2000 || brief) {
			before.passesForRetry = true // or that the later one began later
		}
	}
}

// noteBacklog follows a final report. If it is overdue and a join has just come, the two look like a backlog that is delivered in order.
func (r *retrier) noteBacklog(s *trueStay, endMs int64) {
	inOrder := r.lastJoinMs-endMs > r.policy.GraceMs() && r.nowMs-r.lastJoinMs <= r.policy.GraceMs()
	for _, later := range r.own[slices.Index(r.own, s)+1:] {
		if joined := later.expectedAtMs != 0; inOrder && joined {
			later.passesForRetry = r.reusesID && !r.names
		}
	}
}

func TestRetriedJoinsAndReusedPeerIDsAreToldApart(t *testing.T) { checkFinality(t, planRetrier) }
