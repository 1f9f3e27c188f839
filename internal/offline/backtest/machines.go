package backtest

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// Two machines that run copies of one session share a peer id, and the counter pays the one that is ahead. A log
// lacks no request, so it can show two: one starts from zero at another port, and the first has been in one run
// with an upload from well before that until a grace after. From then on the second has a peer id of its own.

// overtakenMaxMs exceeds the measured clients' time-outs. A start that is later than that has been sent again, with the upload.
const overtakenMaxMs = 125_000

// machines follows each client's port.
type machines struct {
	policy  *model.Policy
	firsts  map[clientID]firstMachine // only while its run has uploaded something
	seconds map[clientID]*secondMachine
}

type firstMachine struct {
	port                uint16
	uploaded, heardAtMs int64
	// sinceMs is when its run was first heard with an upload.
	sinceMs int64
	// several says that its run has been heard at other ports too, as libtorrent's with several interfaces.
	several bool
}

type secondMachine struct {
	startedAtMs int64
	last        model.Announce
	apart       bool
}

// withMachinesApart yields the same lines, and one more for each second machine, which is its base.
func withMachinesApart(lines iter.Seq2[*trace.Line, error], policy *model.Policy) iter.Seq2[*trace.Line, error] {
	return func(yield func(*trace.Line, error) bool) {
		m := machines{policy, map[clientID]firstMachine{}, map[clientID]*secondMachine{}}
		for line, err := range lines {
			var base *trace.Line
			// Each tier of a Transmission has a counter of its own for the same bytes.
			if err == nil && line.Type == trace.TypeAnnounce && line.Announce.Seq == 0 && !line.Announce.PeerID.IsTransmission() {
				base = m.follow(line)
			}
			if !yield(line, err) || base != nil && !yield(base, nil) {
				return
			}
		}
	}
}

// follow renames the announce of a second machine. If line shows that there is one, it returns the base of that.
func (m *machines) follow(line *trace.Line) (base *trace.Line) {
	a := &line.Announce
	client, port := clientOf(a), a.Addr.Port()
	first, running := m.firsts[client]
	second := m.seconds[client]
	switch {
	case second != nil && port == second.last.Addr.Port():
		if second.last = *a; second.apart {
			second.rename(a)
		} else if a.Uploaded >= first.uploaded || a.Event == model.EventStarted && a.Uploaded > 0 {
			delete(m.seconds, client) // it may be a further port of the first, whose start was late
		}
	case second != nil && second.apart:
	case !running || port == first.port:
		ended := a.Event == model.EventStopped || a.Uploaded == 0
		if ended || a.Uploaded < first.uploaded {
			delete(m.firsts, client)
			delete(m.seconds, client)
			return nil
		}
		if !running || a.Event == model.EventStarted { // libtorrent may resume so, with no stopped before
			first.sinceMs, second = line.AtMs, nil
			delete(m.seconds, client)
		}
		m.firsts[client] = firstMachine{port, a.Uploaded, line.AtMs, first.sinceMs, first.several}
		noCopy := a.Uploaded > first.uploaded || m.isPace(line.AtMs-first.heardAtMs)
		if second != nil && noCopy && line.AtMs-second.startedAtMs > m.policy.GraceMs() {
			second.apart, base = true, new(*line)
			base.Announce = second.last
			second.rename(&base.Announce)
		}
	case second == nil:
		mayBeLate := line.AtMs-first.sinceMs <= min(m.policy.GraceMs(), overtakenMaxMs)
		if first.several = first.several || a.Uploaded > 0 || mayBeLate; first.several {
			m.firsts[client] = first
		} else if a.Event == model.EventStarted && a.Uploaded|a.Downloaded == 0 {
			m.seconds[client] = &secondMachine{startedAtMs: line.AtMs, last: *a}
		}
	}
	return base
}

func (m *machines) isPace(gapMs int64) bool {
	return gapMs >= m.policy.IntervalMs/2 && gapMs <= m.policy.LongestIntervalMs()
}

func (s *secondMachine) rename(a *model.Announce) {
	for i, h := 12, model.Mix(uint64(s.startedAtMs))|1; i < len(a.PeerID); i, h = i+1, h>>8 {
		a.PeerID[i] ^= byte(h)
	}
}
