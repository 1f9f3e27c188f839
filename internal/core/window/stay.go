package window

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// StaysMax bounds the stays that one torrent has seen within the horizon.
	StaysMax = 16384
	// spansMax bounds the holes in one stay's reports. A report that would make
	// another is dropped, and so stays missing.
	spansMax = 256
)

// stay is one witness's time in one swarm, from which reports are expected. An
// assignment, a join or a report opens it, whichever comes first.
type stay struct {
	id      uint64
	machine model.MachineID
	witness string
	join    model.WitnessJoin
	joined  bool
	// public is set when everyone is shown the witness, and not one member alone.
	public  bool
	startMs int64
	spans   []model.Period // what reports cover, in order and apart
	lastSeq uint64
	final   bool // then the stay ended with its last span
	// closedAtMs is when the witness was given up for silent, or zero.
	closedAtMs int64
	heardAtMs  int64
}

// Code has an order of fields on which the methods of shelved rely.
func (s *stay) Code(c *codec.Coder) {
	codec.Uint(c, &s.id)
	codec.Uint(c, &s.machine)
	codec.String(c, &s.witness)
	s.join.Code(c)
	codec.Bool(c, &s.joined)
	codec.Bool(c, &s.public)
	codec.Int(c, &s.startMs)
	codec.Slice(c, &s.spans)
	codec.Uint(c, &s.lastSeq)
	codec.Bool(c, &s.final)
	codec.Int(c, &s.closedAtMs)
	codec.Int(c, &s.heardAtMs)
}

func (s *stay) open() bool { return !s.final && s.closedAtMs == 0 }

func (s *stay) present() bool { return s.joined && s.open() }

func (s *stay) of(machine model.MachineID, witness string) bool {
	return s.machine == machine && s.witness == witness
}

func (s *stay) coveredToMs() int64 {
	if len(s.spans) == 0 {
		return s.startMs
	}
	return s.spans[len(s.spans)-1].ToMs
}

// lastAtMs is the time from which the stay is kept for a horizon.
func (s *stay) lastAtMs() int64 { return max(s.heardAtMs, s.coveredToMs()) }

// complete reports whether the stay has ended and no report of it is missing.
func (s *stay) complete() bool { return s.final && len(s.spans) == 1 && s.spans[0].FromMs <= s.startMs }

// lacks reports whether part of period lies in the stay and in no report.
func (s *stay) lacks(period model.Period) bool {
	endMs := int64(math.MaxInt64)
	if s.final {
		endMs = s.coveredToMs()
	} else if s.closedAtMs != 0 {
		endMs = s.closedAtMs
	}
	expected := model.Period{FromMs: max(period.FromMs, s.startMs), ToMs: min(period.ToMs, endMs)}
	return expected.LengthMs() > 0 && !s.covers(expected)
}

func (s *stay) covers(period model.Period) bool {
	return slices.ContainsFunc(s.spans, func(span model.Period) bool {
		return span.FromMs <= period.FromMs && period.ToMs <= span.ToMs
	})
}

// repeats reports whether the stay has had this report already. The period
// decides, since a witness that joins again may number its reports afresh.
func (s *stay) repeats(report *model.WitnessReport) bool {
	if report.LengthMs() == 0 {
		return report.Seq <= s.lastSeq && s.covers(report.Period) && (s.final || !report.Final)
	}
	return s.covers(report.Period) || report.Seq <= s.lastSeq &&
		slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.OverlapMs(report.Period) > 0 })
}

// cover adds a report's period, unless that makes too many holes.
func (s *stay) cover(period model.Period) bool {
	first := 0
	for first < len(s.spans) && s.spans[first].ToMs < period.FromMs {
		first++
	}
	end := first
	for ; end < len(s.spans) && s.spans[end].FromMs <= period.ToMs; end++ {
		period = model.Period{FromMs: min(period.FromMs, s.spans[end].FromMs), ToMs: max(period.ToMs, s.spans[end].ToMs)}
	}
	if end == first && len(s.spans) == spansMax {
		return false
	}
	s.spans = slices.Replace(s.spans, first, end, period)
	return true
}

func (b *Book) openStay(machine model.MachineID, witness string, startMs, nowMs int64) *stay {
	for _, a := range b.audits {
		a.strayed = a.strayed || a.Shown && a.Machine == machine && a.Witness == witness
	}
	b.staysEver++
	s := &stay{id: b.staysEver, machine: machine, witness: witness, public: true, startMs: startMs, heardAtMs: nowMs}
	b.stays = append(b.stays, s)
	return s
}

// OpenStays yields the machine of each stay from which more reports are expected.
func (b *Book) OpenStays() iter.Seq[model.MachineID] {
	return func(yield func(model.MachineID) bool) {
		for _, s := range b.stays {
			if s.open() && !yield(s.machine) {
				return
			}
		}
	}
}

// HasRoomFor reports whether an event is within StaysMax. Open stays can always go on.
func (b *Book) HasRoomFor(event *model.WitnessEvent) bool {
	return b.stayCount() < StaysMax || event.Report != nil && b.Hosts(event.Machine, event.Witness)
}

// Join records that a witness entered the swarm. A repeat changes nothing.
func (b *Book) Join(event *model.WitnessEvent, clock *Clock) {
	b.index = nil
	var awaited *stay // opened by the assignment, or by a report that overtook the join
	for s := range b.staysNamed(event.Witness) {
		switch {
		case !s.of(event.Machine, event.Witness):
		case s.joined && s.join.PeerID == event.Join.PeerID:
			return
		case s.joined:
		case s.join.Assignment != 0 && s.join.Assignment == event.Join.Assignment:
			awaited = s
		case s.join.Assignment == 0 && awaited == nil:
			awaited = s
		}
	}
	if awaited == nil {
		awaited = b.openStay(event.Machine, event.Witness, clock.NowMs, clock.NowMs)
		awaited.public = event.Join.Assignment == 0 // an audit that is over must not be shown to all
	}
	if b.unshelve(awaited); len(awaited.spans) == 0 {
		awaited.startMs, awaited.closedAtMs = clock.NowMs, 0
	}
	awaited.join, awaited.joined, awaited.heardAtMs = *event.Join, true, clock.NowMs
}

// stayFor returns the stay that a report belongs to, or nil for a repeat.
// Reports name only their witness, which may have been here several times.
func (b *Book) stayFor(event *model.WitnessEvent, nowMs int64) *stay {
	report := event.Report
	var adjoining, begun, upcoming *stay
	first := report.Seq <= 1
	for s := range b.staysNamed(event.Witness) {
		// A witness may number on from its last stay, and may have moved since.
		first = first || s.final && s.lastSeq+1 == report.Seq && s.coveredToMs() <= report.FromMs
		if !s.of(event.Machine, event.Witness) {
			continue
		}
		if s.repeats(report) {
			return nil
		}
		switch {
		case s.final && report.ToMs > s.coveredToMs():
		case slices.ContainsFunc(s.spans, func(span model.Period) bool { return span.ToMs == report.FromMs }):
			adjoining = s
		case s.startMs < report.ToMs:
			begun = s
		case upcoming == nil:
			upcoming = s
		}
	}
	s := cmp.Or(adjoining, begun, upcoming)
	if adjoining == nil && begun != nil && begun.closedAtMs != 0 && upcoming != nil && len(upcoming.spans) == 0 {
		s = upcoming // the join of a spooled stay was logged after all that it reports
	}
	switch {
	case s == nil && !first:
		// It overtook its join, and perhaps other reports, which are then missing.
		s = b.openStay(event.Machine, event.Witness, report.FromMs-1, nowMs)
	case s == nil:
		s = b.openStay(event.Machine, event.Witness, report.FromMs, nowMs)
	case len(s.spans) > 0 && report.FromMs >= s.spans[0].FromMs:
	case first:
		// The join was timed by our clock and the report by the witness's. Only the
		// number can tell a gap between the two from a report that is missing.
		s.startMs = report.FromMs
	case report.FromMs < s.startMs:
		s.startMs = report.FromMs - 1 // the join was logged late, and an earlier report is missing
	}
	b.unshelve(s)
	return s
}

// reportsMissing looks back an interval before the window, because that is
// where the bytes of its first claims moved.
func (b *Book) reportsMissing(window model.Period, policy *model.Policy) bool {
	window.FromMs -= policy.LongestIntervalMs()
	return slices.ContainsFunc(b.stays, func(s *stay) bool {
		// A stay given up for silent holds up no window after that.
		return s.lacks(window) && (s.closedAtMs == 0 || s.closedAtMs > window.FromMs+policy.LongestIntervalMs())
	})
}

// Advance closes the stays of silent witnesses, calling silent for each, and ends
// audits. It reports whether any stay or audit is still open.
func (b *Book) Advance(clock *Clock, policy *model.Policy, silent func(model.MachineID)) (watched bool) {
	b.index = nil
	silentSinceMs := clock.Ago(policy.DeadlineAfterMs())
	for _, s := range b.stays {
		if s.open() && s.heardAtMs <= silentSinceMs {
			s.closedAtMs = clock.NowMs
			silent(s.machine)
		}
		watched = watched || s.open()
	}
	b.endAudits(clock, policy)
	b.shelve()
	return watched || len(b.audits)+len(b.enclosures) > 0
}
