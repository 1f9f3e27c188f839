package torrent

import (
	"cmp"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// witness records events. An event that would pass its host's quota is left out. The
// others are recorded all the same, and the reply is then that event's refusal.
func (s *Shard) witness(_ machine.Stamp, events *WitnessEvents) (codec.Empty, error) {
	open := openSessions{}
	return codec.Empty{}, s.recordEvents(*events, func(sw *swarm, host model.MachineID) window.Admit {
		return func() error {
			if !s.policy.Has(model.Level2) {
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

// WitnessFromTrace is Witness for a trace that records no assignments, where every
// session counts as assigned. No route of the API leads to it.
var WitnessFromTrace = machine.Command(30, func(s *Shard, _ machine.Stamp, traced *TracedEvents) (codec.Empty, error) {
	return codec.Empty{}, s.recordEvents(traced.Events, func(sw *swarm, _ model.MachineID) window.Admit {
		return sw.book.AssumeAssigned(traced.TakeBytes)
	})
}).Since(model.Level2)

func (s *Shard) recordEvents(events WitnessEvents, admitter func(*swarm, model.MachineID) window.Admit) (refusal error) {
	for i := range events {
		event := &events[i]
		if err := CheckWitnessEvent(event, s.clock.NowMs); err != nil {
			return err
		}
		if event.Trial != nil && !s.policy.Has(model.Level2) {
			return machine.Refuse(machine.Invalid, "trials need feature level 2")
		}
		if sw := s.swarms[event.InfoHash]; !s.policy.Has(model.Level2) && sw != nil && sw.book != nil && !sw.book.HasRoomFor(event) {
			return machine.Refuse(machine.Conflict, "info_hash %v has had %d witness stays in the last few days", sw.hash, window.StaysMax)
		}
	}
	for i := range events {
		event := &events[i]
		if event.Trial != nil {
			s.reportTrial(event)
			continue
		}
		sw := s.swarmOf(event.InfoHash)
		unmapAddrs(event)
		sw.openBook()
		refusal = cmp.Or(refusal, s.recordEvent(sw, event, admitter(sw, event.Machine)))
		s.watch(sw)
	}
	return refusal
}

func (s *Shard) recordEvent(sw *swarm, event *model.WitnessEvent, admit window.Admit) error {
	if event.Join != nil {
		return sw.book.Join(event, admit, &s.clock, &s.policy)
	}
	encounters, err := sw.book.Report(event, matcher{sw, &s.policy}, admit, &s.clock, &s.policy)
	if len(encounters) > 0 {
		s.traffic.countReport(encounters, s.clock.NowMs)
	}
	return err
}

// watch makes ticks look after a swarm's stays and audits.
func (s *Shard) watch(sw *swarm) {
	if !sw.watched {
		sw.watched = true
		s.watched = append(s.watched, sw)
	}
	s.reschedule(sw)
}

// unmapAddrs spells IPv4 addresses as peer records do.
func unmapAddrs(event *model.WitnessEvent) {
	unmap := func(addr *netip.AddrPort) { *addr = unmapped(*addr) }
	if event.Join != nil {
		unmap(&event.Join.Addr)
		return
	}
	for i := range event.Report.Peers {
		unmap(&event.Report.Peers[i].Addr)
	}
}

// CheckWitnessEvent returns the *machine.Refusal that a malformed event gets, so
// that a caller can refuse a request before any shard has applied part of it.
func CheckWitnessEvent(event *model.WitnessEvent, nowMs int64) error {
	report := event.Report
	switch {
	case event.Trial != nil:
		return checkTrialReport(event.Trial)
	case (event.Join == nil) == (report == nil):
		return machine.Refuse(machine.Invalid, "a witness event is either a join or a report")
	case event.Witness == "" || len(event.Witness) > model.WitnessNameBytesMax:
		return machine.Refuse(machine.Invalid, "witness must be a name of 1 to %d bytes", model.WitnessNameBytesMax)
	case report == nil:
		return nil
	case report.FromMs < 0 || report.ToMs < report.FromMs:
		return machine.Refuse(machine.Invalid, "from must be from 0 to the value of to")
	case report.ToMs > nowMs+model.DayMs:
		return machine.Refuse(machine.Invalid, "to lies more than a day ahead of the tracker's clock")
	}
	for i := range report.Peers {
		seen := &report.Peers[i]
		if seen.Received|seen.Sent|seen.Failed < 0 {
			return machine.Refuse(machine.Invalid, "received, sent and failed must not be negative")
		}
	}
	return nil
}
