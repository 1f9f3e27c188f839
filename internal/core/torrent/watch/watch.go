package watch

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Watch keeps what a shard knows of the witnesses beyond any one swarm.
type Watch struct {
	*frame.Frame
	swarms *swarms.Store

	hosts       hostBook
	traffic     traffic
	pastStorms  pastStorms
	canaryFleet canary.Fleet
	// liveRequests has the latest of WitnessOnce.
	liveRequests fsm.RecentIDs
	unsealed     unsealed

	// The rest follows from the swarms, and is no part of a snapshot.
	watched     []*swarms.Swarm // those with an open session or audit
	trials      []listedTrial
	canaryIndex map[model.InfoHash]int64 // no earlier than the last placement or sighting in each book
	// PlainLists keeps every swarm from becoming a storm.
	PlainLists bool
}

// Connect gives it what it works with.
func (s *Watch) Connect(store *swarms.Store) { s.Frame, s.swarms = store.Frame, store }

// CodeTraffic codes its state of feature level 1.
func (s *Watch) CodeTraffic(c *codec.Coder) { s.traffic.Code(c) }

// CodeConduct codes its state of feature level 2.
func (s *Watch) CodeConduct(c *codec.Coder) {
	codec.Slice(c, &s.hosts.conduct)
	codec.Int(c, &s.hosts.assignedAtMs)
}

// CodeAbsences codes its state of feature level 3.
func (s *Watch) CodeAbsences(c *codec.Coder) {
	codec.Int(c, &s.hosts.atWorkMs)
	codec.Int(c, &s.hosts.awayMs)
}

// Sections lists its state from feature level 4 on.
func (s *Watch) Sections() []codec.Section {
	return []codec.Section{
		{Number: 3, Empty: len(s.liveRequests) == 0, Code: s.liveRequests.Code},
		{Number: 12, Empty: s.canaryFleet.Empty(), Code: s.canaryFleet.Code},
		{Number: 25, Empty: len(s.pastStorms) == 0, Code: s.pastStorms.Code},
		{Number: 73, Empty: s.hosts.lacks == Families{}, Code: s.hosts.lacks.Code},
		{Number: 221, Empty: len(s.unsealed.bySwarm) == 0, Code: s.unsealed.Code},
	}
}

// BeginChild is for the child of a split. Readers add up the shards' traffic, so it has none.
func (s *Watch) BeginChild() { s.traffic = traffic{fadedAtMs: s.traffic.fadedAtMs} }

// KeepOwn drops what belongs to other shards' torrents, and changes nothing in place.
func (s *Watch) KeepOwn() {
	s.pastStorms, s.unsealed = frame.KeptKeys(s.pastStorms, s.Owns), unsealedOf(frame.KeptKeys(s.unsealed.bySwarm, s.Owns))
}

// ResetIndexes comes before IndexSwarm has listed every swarm anew.
func (s *Watch) ResetIndexes() { s.watched, s.trials, s.canaryIndex = nil, nil, nil }

// IndexSwarm lists a restored swarm for all that waits on it.
func (s *Watch) IndexSwarm(sw *swarms.Swarm) {
	s.listTrials(sw)
	s.indexCanaries(sw)
	if sw.Watched {
		s.watched = append(s.watched, sw)
	}
}

// AdvanceAudits closes the sessions and trials that are late, and reports whether any trial is still open.
func (s *Watch) AdvanceAudits() (trying bool) {
	s.watched = slices.DeleteFunc(s.watched, func(sw *swarms.Swarm) bool {
		if sw.Buffer.IsQuiet(&s.Clock, &s.Policy) {
			return false
		}
		sw.Preserve()
		ended := sw.Buffer.EndedAudits()
		sw.Watched = sw.Buffer.Advance(&s.Clock, &s.Policy, s.noteSilent)
		if sw.Storm != nil {
			s.repeatProbes(sw, ended)
		}
		s.swarms.Reschedule(sw)
		if !sw.Watched {
			sw.ForgetAddresses()
		}
		return !sw.Watched
	})
	s.shrinkRevoked()
	trying = s.closeLateTrials()
	s.traffic.fade(s.Clock.NowMs, &s.Policy)
	return trying
}

// ExpireFleet forgets the canaries' machines that have fallen silent.
func (s *Watch) ExpireFleet() { s.canaryFleet.Expire(s.Moment()) }

// SweepAudits expires a swarm's storm, trials and canaries.
func (s *Watch) SweepAudits(sw *swarms.Swarm, horizonMs int64) {
	if sw.Storm != nil && sw.Storm.Over(s.Clock.NowMs) {
		sw.Storm = nil
	}
	if sw.Buffer != nil {
		sw.Buffer.ExpireTrials(s.Clock.NowMs, horizonMs)
	}
	s.sweepCanaries(sw)
}

// ForgetTrials comes before a swarm is dropped.
func (s *Watch) ForgetTrials(sw *swarms.Swarm) {
	s.trials = slices.DeleteFunc(s.trials, func(t listedTrial) bool { return t.swarm == sw })
}

// CountOnlyWatched counts the swarms with an open session or audit whose windows are all final.
func (s *Watch) CountOnlyWatched() (count int) {
	for _, sw := range s.watched {
		if !sw.IsPending() {
			count++
		}
	}
	return count
}

// CountAudits counts those under way.
func (s *Watch) CountAudits() (audits int64) {
	for _, sw := range s.watched {
		for assignment := range sw.Buffer.Assignments() {
			if assignment.ToMs > s.Clock.NowMs { // one that is over can wait for hours for its member's announce
				audits++
			}
		}
	}
	return audits
}

// CountSessions counts the open ones.
func (s *Watch) CountSessions() (sessions int64) {
	for _, sw := range s.watched {
		for range sw.Buffer.OpenSessions() {
			sessions++
		}
	}
	return sessions
}

// Audited reports whether the shard has lately taken an assignment.
func (s *Watch) Audited() bool { return s.hosts.audited(s.Frame) }

// WitnessesAwayMs returns when the witnesses or their planner were last out of work, or zero.
func (s *Watch) WitnessesAwayMs() int64 { return s.hosts.lastAwayMs(s.Frame) }

// NoteStormWindow comes as a window of a storm is sealed.
func (s *Watch) NoteStormWindow(sw *swarms.Swarm, period model.Period) {
	s.pastStorms.note(s.Frame, sw, period)
}

// NoteWitnessed counts a sealed window that had a witness report.
func (s *Watch) NoteWitnessed(sw *swarms.Swarm) {
	s.traffic.witnessedWindows++
	s.recountUnsealed(sw)
}

// WitnessedWindows returns that count.
func (s *Watch) WitnessedWindows() int64 { return s.traffic.witnessedWindows }

// CountMemberBytes adds a download to what the witnesses' budget is a share of.
func (s *Watch) CountMemberBytes(bytes, torrentSize int64) {
	s.traffic.countDownload(bytes, torrentSize)
}
