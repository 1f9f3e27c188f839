package watch

import (
	"cmp"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Witness records events. An event that would pass its host's quota is left out. The
// others are recorded all the same, and the reply is then that event's refusal. A host whose reports
// fill their room is told to send the events again.
//
// Nobody has looked for the sender, so an equal join is a retry. It was one by the rules of the node that
// proposed it, which may have done so before the switch to feature level 4, and long before it is logged.
func (s *Watch) Witness(_ fsm.Stamp, events *WitnessEvents) (codec.Empty, error) {
	return codec.Empty{}, s.recordLiveEvents(*events, 0)
}

func (s *Watch) recordLiveEvents(events WitnessEvents, awaitedAtMs int64) error {
	open := openSessions{}
	return s.recordEvents(events, awaitedAtMs, func(sw *swarms.Swarm, host model.HostID) window.Admit {
		return func() error {
			if !s.Policy.Follows(model.ClosedAudits) {
				return nil
			}
			return s.admitUnassigned(sw, host, open)
		}
	})
}

// TracedEvents is WitnessFromTrace's request.
type TracedEvents struct {
	Events WitnessEvents
	// TakeBytes is what each new session is taken to have been assigned.
	TakeBytes int64
}

// Code implements codec.Value.
func (t *TracedEvents) Code(c *codec.Coder) {
	t.Events.Code(c)
	codec.Int(c, &t.TakeBytes)
}

// WitnessFromTrace implements the operation of that name.
func (s *Watch) WitnessFromTrace(_ fsm.Stamp, traced *TracedEvents) (codec.Empty, error) {
	return codec.Empty{}, s.recordEvents(traced.Events, s.Clock.NowMs, func(sw *swarms.Swarm, _ model.HostID) window.Admit {
		return sw.Buffer.AssumeAssigned(traced.TakeBytes)
	})
}

// recordEvents takes the time at which the sender still waited for the answer, or zero if it had left.
func (s *Watch) recordEvents(events WitnessEvents, awaitedAtMs int64, admitter func(*swarms.Swarm, model.HostID) window.Admit) (refusal error) {
	for i := range events {
		event := &events[i]
		if err := cmp.Or(CheckWitnessEvent(event, s.Clock.NowMs), s.CheckOwner(event.InfoHash)); err != nil {
			return err
		}
		if event.Trial != nil && !s.Policy.Follows(model.ClosedAudits) {
			return fsm.Refuse(fsm.Invalid, "trials need feature level 2")
		}
		sw := s.swarms.Find(event.InfoHash)
		buffered := sw != nil && sw.Buffer != nil
		if !s.Policy.Follows(model.ClosedAudits) && buffered && !sw.Buffer.WithinLimit(event) {
			return fsm.Refuse(fsm.Conflict, "info_hash %v has had %d witness stays in the last few days", sw.Hash, window.SessionsMax)
		}
	}
	if err := s.checkRoom(events, 0); err != nil {
		return err
	}
	for i := range events {
		event := &events[i]
		if event.Trial != nil {
			s.reportTrial(event)
			continue
		}
		if err := s.checkRoom(events[i:i+1], commandObservationsMax); err != nil {
			return err
		}
		sw := s.swarms.FindOrAdd(event.InfoHash)
		unmapAddrs(event)
		sw.OpenBuffer()
		if admit := admitter(sw, event.Host); event.Join != nil {
			refusal = cmp.Or(refusal, s.recordJoin(sw, events, i, awaitedAtMs, admit))
		} else {
			refusal = cmp.Or(refusal, s.recordReport(sw, event, admit))
		}
		s.watch(sw)
	}
	return refusal
}

func (s *Watch) recordJoin(sw *swarms.Swarm, events WitnessEvents, i int, awaitedAtMs int64, admit window.Admit) error {
	switch kind := sw.Buffer.KindOfJoin(events, i, &s.Policy); {
	case kind == window.PlainJoin:
		return sw.Buffer.Join(&events[i], admit, &s.Clock, &s.Policy)
	case kind == window.ResentJoin:
		sw.Buffer.JoinResent(&events[i], &s.Clock, &s.Policy)
	case kind == window.EqualJoin && awaitedAtMs != 0:
		return sw.Buffer.JoinAgain(&events[i], awaitedAtMs, admit, &s.Clock, &s.Policy)
	}
	return nil
}

func (s *Watch) recordReport(sw *swarms.Swarm, event *model.WitnessEvent, admit window.Admit) error {
	observations, err := sw.Buffer.Report(event, matcher{sw, &s.Policy}, admit, &s.Clock, &s.Policy)
	if len(observations) > 0 {
		s.traffic.countReport(observations, !sw.Buffer.AuditsStorage(observations[0].Session), s.Clock.NowMs)
		s.notePieces(sw, observations)
		s.countUnsealed(sw, event.Host, len(observations))
	}
	return err
}

// heldBytes returns how much of a torrent a member has announced, or zero if it has left.
func (s *Watch) heldBytes(sw *swarms.Swarm, member model.MemberID) int64 {
	if p := sw.LatestPeer(member); p != nil {
		return max(0, sw.Size-s.swarms.Counted(p).Left())
	}
	return 0
}

// watch makes ticks look after a swarm's sessions and audits.
func (s *Watch) watch(sw *swarms.Swarm) {
	if !sw.Watched {
		sw.Watched = true
		s.watched = append(s.watched, sw)
	}
	s.swarms.Reschedule(sw)
}

// unmapAddrs spells IPv4 addresses as peer records do.
func unmapAddrs(event *model.WitnessEvent) {
	unmap := func(addr *netip.AddrPort) { *addr = swarms.Unmapped(*addr) }
	if event.Join != nil {
		unmap(&event.Join.Addr)
		return
	}
	for i := range event.Report.Peers {
		unmap(&event.Report.Peers[i].Addr)
	}
}

// CheckWitnessEvent returns the *fsm.Refusal that a malformed event gets, so
// that a caller can refuse a request before any shard has applied part of it.
func CheckWitnessEvent(event *model.WitnessEvent, nowMs int64) error {
	report := event.Report
	switch {
	case event.Trial != nil:
		return checkTrialReport(event.Trial)
	case (event.Join == nil) == (report == nil):
		return fsm.Refuse(fsm.Invalid, "a witness event is either a join or a report")
	case event.Witness == "" || len(event.Witness) > model.WitnessNameBytesMax:
		return fsm.Refuse(fsm.Invalid, "witness must be a name of 1 to %d bytes", model.WitnessNameBytesMax)
	case report == nil:
		return nil
	case report.FromMs < 0 || report.ToMs < report.FromMs:
		return fsm.Refuse(fsm.Invalid, "from must be from 0 to the value of to")
	case report.ToMs > nowMs+model.DayMs:
		return fsm.Refuse(fsm.Invalid, "to lies more than a day ahead of the tracker's clock")
	}
	for i := range report.Peers {
		seen := &report.Peers[i]
		if seen.Received|seen.Sent|seen.Failed < 0 {
			return fsm.Refuse(fsm.Invalid, "received, sent and failed must not be negative")
		}
	}
	return nil
}
