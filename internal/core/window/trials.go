package window

import (
	"iter"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// TrialLeechers is the least that a reply counts while its member is on trial.
	// Ratio Ghost inflates only from that many on.
	TrialLeechers = 5
	// trialsMax bounds one torrent's open trials, and is enough for a storm's seeders.
	trialsMax = 1 << 16
	// historyIntervals is how long a TrialHistory outlasts its last trial. A swarm that
	// had nothing to tell is tried again after that.
	historyIntervals = 48
)

// closedAudits is one torrent's trials, and what it remembers of past ones.
type closedAudits struct {
	subjects []*subject // in order of member
	// unreported lists the trials that went missing for lack of a report, until the horizon.
	unreported []evidence.MissingReport
	drawn      []*drawn

	// The rest is no part of a snapshot. It repeats the keys, so that a search follows no pointers.
	members []model.MemberID // of the subjects
	open    []openSubject    // those with a trial, in no order
}

type openSubject struct {
	*subject
	trialID uint64
}

func (ca *closedAudits) listMembers() {
	ca.members = ca.members[:0]
	for _, s := range ca.subjects {
		ca.members = append(ca.members, s.member)
	}
	ca.members = shrink(ca.members)
}

func (ca *closedAudits) Code(c *codec.Coder) {
	codePointers(c, &ca.subjects)
	codec.Slice(c, &ca.unreported)
	codePointers(c, &ca.drawn)
	if c.Decoding() && c.Err() == nil {
		ca.listMembers()
		ca.open = nil
		for _, s := range ca.subjects {
			if s.trial != nil {
				ca.open = append(ca.open, openSubject{s, s.trial.ID})
			}
		}
	}
}

// subject is a member that is on trial in this swarm, or was lately.
type subject struct {
	member model.MemberID
	trial  *trial
	tail   *tail // of the last trial, from feature level 4
	// Its replies count TrialLeechers until countsUntilMs, so that a later trial can take the
	// reply that ended this one for its opening. countedAtMs is when the latest such reply left.
	countsUntilMs, countedAtMs int64
	keptUntilMs                int64
	// excessPeer, from feature level 3, is the peer whose trial last showed an excess.
	excessPeer uint64
	// dialled, from feature level 3, is set once a trial has dialled it.
	dialled bool
	TrialHistory
}

func (s *subject) Code(c *codec.Coder) {
	s.member.Code(c)
	codec.Optional(c, &s.trial)
	codec.Int(c, &s.keptUntilMs)
	codec.Near(c, &s.countsUntilMs, s.keptUntilMs)
	codec.Near(c, &s.countedAtMs, s.countsUntilMs)
	s.TrialHistory.Code(c)
	if c.AtLevel(3) {
		codec.Uint(c, &s.excessPeer)
		codec.Bool(c, &s.dialled)
	}
	if c.AtLevel(4) {
		codec.Optional(c, &s.tail)
	}
}

func (ca *closedAudits) find(member model.MemberID) (int, bool) {
	return slices.BinarySearch(ca.members, member)
}

func (ca *closedAudits) subject(member model.MemberID) *subject {
	if i, ok := ca.find(member); ok {
		return ca.subjects[i]
	}
	return nil
}

// TrialPeer is a seeder of a member on trial, as the shard knows it.
type TrialPeer interface {
	// HeardAtMs is when it last announced.
	HeardAtMs() int64
	// Tag is a hash of its peer id, and never zero.
	Tag() uint64
	// Endpoints returns where a trial may dial it, the one that it last announced first. There are none if the choice falls on another peer.
	Endpoints(choice PeerChoice) []netip.AddrPort
	// IsAt reports whether it has one of some endpoints.
	IsAt(endpoints []netip.AddrPort) bool
	// Shares reports whether another member announces this torrent from one of the endpoints.
	Shares(endpoints []netip.AddrPort) bool
	// Contested reports whether the member has had another leecher to serve since a time.
	Contested(sinceMs int64) bool
	// FounderLeeched reports whether the member is among a storm's founders, and another has leeched since a time.
	FounderLeeched(sinceMs int64) bool
}

// PeerChoice picks the one of a member's peers that a trial dials.
type PeerChoice struct {
	Passkey model.PasskeyTag
	// Of peers that are equally fit, the one with the tag Preferred is taken, or else Seed draws one.
	Preferred, Seed uint64
}

// OnTrial reports whether a member has a trial here that is not closed.
func (ca *closedAudits) OnTrial(member model.MemberID) bool {
	s := ca.subject(member)
	return s != nil && s.trial != nil
}

// TrialHistory returns a member's. Its Shown is never changed.
func (ca *closedAudits) TrialHistory(member model.MemberID) TrialHistory {
	if s := ca.subject(member); s != nil {
		return s.TrialHistory
	}
	return TrialHistory{}
}

// Promising yields the members whose TrialHistory is.
func (ca *closedAudits) Promising() iter.Seq[model.MemberID] {
	return func(yield func(model.MemberID) bool) {
		for _, s := range ca.subjects {
			if s.Promising() && !yield(s.member) {
				return
			}
		}
	}
}

// AssignTrial records a trial on the member's seeder that was heard last, which is nil if
// there is none or the trial cannot be run. Every number gets exactly one result, so a
// declined trial is discarded at once. It reports whether the trial stands, and whether it is new.
func (b *Buffer) AssignTrial(a *model.Assignment, peer TrialPeer, scene *Scene, clock *Clock, policy *model.Policy) (stands, added bool) {
	i, known := b.find(a.Member)
	if !known {
		b.subjects = slices.Insert(b.subjects, i, &subject{member: a.Member})
		b.members = slices.Insert(b.members, i, a.Member)
	}
	s := b.subjects[i]
	if a.Number <= s.Latest {
		return s.trial != nil && s.trial.ID == a.ID, false
	}
	t := &trial{Assignment: *a, stale: s.Latest != a.Follows}
	s.Latest, t.FromMs = a.Number, clock.NowMs
	s.keptUntilMs = max(s.keptUntilMs, clock.NowMs+2*policy.TrialIntervalMs())
	if peer == nil || s.trial != nil || len(b.open) >= trialsMax || b.Audited(a.Member) || b.Draws(a.Member) || b.Watched() {
		b.addTrial(new(t.result(evidence.TrialDiscarded, clock.NowMs, policy)), clock, policy)
		return false, false
	}
	if a.Isolated {
		b.isolate(a, scene, policy)
	}
	s.trial, b.open = t, append(b.open, openSubject{s, t.ID})
	// The witness needs time before the next announce, which is at least 0.9 intervals after the last.
	if s.countedAtMs == peer.HeardAtMs() && clock.NowMs-s.countedAtMs < policy.TrialIntervalMs()/2 {
		b.openTrial(s, peer, clock, policy)
	}
	return true, true
}

func (b *Buffer) openTrial(s *subject, peer TrialPeer, clock *Clock, policy *model.Policy) {
	endpoints := peer.Endpoints(PeerChoice{Passkey: s.trial.Passkey, Preferred: s.excessPeer, Seed: s.trial.Seed})
	if len(endpoints) == 0 && policy.Follows(model.DialledTrials) {
		return // an announce under that passkey may yet come
	}
	if peer.Shares(endpoints) {
		b.closeTrial(s, evidence.TrialDiscarded, clock, policy)
		return
	}
	s.endTail()
	s.trial.openedAtMs, s.trial.dial = peer.HeardAtMs(), endpoints
	if policy.Follows(model.DialledTrials) {
		s.trial.peer = peer.Tag()
	}
}

// TrialReply is what a trial adds to the reply to an announce.
type TrialReply struct {
	// Counts is set if the reply must count at least TrialLeechers.
	Counts bool
	// Hurried is set if the reply must give the short interval. Trials here show an excess, and each
	// needs an announce or two.
	Hurried bool
	// Port is the witness's one-time port, if it is valid.
	Port netip.AddrPort
}

// TrialAnnounce is an announce as its member's trial sees it.
type TrialAnnounce struct {
	Heard
	Addr netip.AddrPort
	URL  uint32 // as in model.Announce
	// Seeds is set if the peer is listed as a seeder after the announce.
	Seeds bool
	// OldPasskey is set if it came with a replaced passkey. The trial may be booked to the new
	// one, whose bets a thief must not win.
	OldPasskey bool
	InStorm    bool
	Peer       TrialPeer
}

// Tries reports whether a member's announces must go to HearTrial.
func (ca *closedAudits) Tries(member model.MemberID, nowMs int64) bool {
	s := ca.subject(member)
	return s != nil && (s.counts(nowMs) || s.hasTail(nowMs))
}

// counts is TrialReply.Counts.
func (s *subject) counts(nowMs int64) bool { return s.trial != nil || nowMs < s.countsUntilMs }

// HearTrial follows an announce of a member for which Tries holds.
func (b *Buffer) HearTrial(a *TrialAnnounce, clock *Clock, policy *model.Policy) TrialReply {
	s := b.subject(a.Member)
	if b.hearTail(s, a, clock.NowMs, policy); !s.counts(clock.NowMs) {
		return TrialReply{}
	}
	reply := TrialReply{Counts: true, Hurried: s.hurried()} // by earlier trials, not by the one that this may end
	s.countedAtMs = clock.NowMs
	switch t := s.trial; {
	case t == nil:
	case t.openedAtMs == 0:
		if a.Current && a.Seeds {
			b.openTrial(s, a.Peer, clock, policy)
		}
	case t.endedAtMs == 0 && a.Uploaded > 0 && t.includes(a.Peer):
		t.endedAtMs, t.claimed = clock.NowMs, a.Uploaded
		t.shared, t.disturbed = a.OldPasskey || a.Inferred || a.Peer.Shares(t.dial), a.Peer.Contested(t.openedAtMs)
		// One slow founder would disturb the trials of all, so it counts only where the excess can be its own.
		t.disturbed = t.disturbed || policy.Follows(model.DialledTrials) && evidence.FitsALeecher(t.claimed, t.TakeBytes) && a.Peer.FounderLeeched(t.openedAtMs)
		t.besideFounder = policy.Follows(model.OwnersEvidence) && !t.disturbed && a.Peer.FounderLeeched(t.openedAtMs)
		if policy.Follows(model.SummedTrials) {
			s.noteFirstRise(a, policy)
		}
		b.closeIfEnded(s, clock, policy)
	default:
		if a.Uploaded > 0 && t.includes(a.Peer) {
			t.addRise(a, clock.NowMs)
		}
		if !a.Current || !a.Seeds {
			break
		}
		if port, named := t.name(a.Addr, clock.NowMs, policy); named {
			reply.Port = port
			s.show(port.Addr())
		}
	}
	return reply
}

// ReportTrial records what a witness says of a trial. A report of one that is closed, or
// that was never this host's, changes nothing.
func (b *Buffer) ReportTrial(event *model.WitnessEvent, clock *Clock, policy *model.Policy) {
	i := slices.IndexFunc(b.open, func(s openSubject) bool {
		return s.trialID == event.Trial.Assignment && s.trial.Host == event.Host
	})
	if i < 0 {
		return
	}
	s := b.open[i].subject
	if event.Trial.Final && b.waitedAtMs != clock.NowMs && b.waiting(clock, policy) {
		b.waitedAtMs = clock.NowMs
	}
	if report := event.Trial; report.Dialled && report.Concealed && s.trial.unreported() {
		s.countedAtMs = 0 // an answer by uTP takes seconds, so the next trial must not begin at an announce that may lack its end
	}
	s.trial.hearReport(event.Trial)
	b.closeIfEnded(s, clock, policy)
}

func (b *Buffer) closeIfEnded(s *subject, clock *Clock, policy *model.Policy) {
	if end, ended := s.trial.end(clock, policy); ended {
		b.closeTrial(s, end, clock, policy)
	}
}

func (b *Buffer) closeTrial(s *subject, end evidence.TrialEnd, clock *Clock, policy *model.Policy) {
	result := s.trial.result(end, clock.NowMs, policy)
	b.addTrial(&result, clock, policy)
	if result.Unreported {
		b.unreported = append(b.unreported, s.trial.missingReport(result.ToMs))
	}
	s.count(&result)
	if result.Dialled && !s.dialled && policy.Follows(model.DialledTrials) {
		// Trials pass over the hosts in Shown, and too few might be left to convict. From now on a host that cannot dial is the exception.
		s.Shown, s.dialled = nil, true
	}
	if result.Dialled && policy.Follows(model.SummedTrials) {
		s.noteDialled(s.trial.Addr.Addr())
	}
	if _, usable := result.Multiple(); usable {
		s.excessPeer = s.trial.peer
	}
	s.countsUntilMs = clock.NowMs + policy.TrialIntervalMs()/2
	s.keptUntilMs = clock.NowMs + historyIntervals*policy.TrialIntervalMs()
	if s.trial.Routine && s.Usable == 0 {
		s.keptUntilMs = s.countsUntilMs
	}
	s.beginTail(&result, policy)
	s.trial = nil
	i := slices.IndexFunc(b.open, func(other openSubject) bool { return other.subject == s })
	b.open = slices.Delete(b.open, i, i+1)
}

func (q *windowQueue) addTrial(result *evidence.Trial, clock *Clock, policy *model.Policy) {
	q.noteEvidence(result.ToMs, clock, policy)
	q.trials = append(q.trials, *result)
}

// OpenTrial names a trial that is not closed.
type OpenTrial struct {
	Member model.MemberID
	ID     uint64
	Host   model.HostID
}

func (ca *closedAudits) trialOf(open OpenTrial) *trial {
	if s := ca.subject(open.Member); s != nil && s.trial != nil && s.trial.ID == open.ID {
		return s.trial
	}
	return nil
}

// TrialDueAtMs returns a time before which a trial is not late, if it is still open.
func (ca *closedAudits) TrialDueAtMs(open OpenTrial, policy *model.Policy) (atMs int64, stillOpen bool) {
	if t := ca.trialOf(open); t != nil {
		sinceMs, limitMs := t.limit(policy)
		return sinceMs + limitMs, true
	}
	return 0, false
}

// TrialSoonestDueMs is the least that TrialDueAtMs can become under one policy, unless the trial opens with an announce
// that is over a trial's interval old. It is zero once the trial is closed.
func (ca *closedAudits) TrialSoonestDueMs(open OpenTrial, policy *model.Policy) int64 {
	switch t := ca.trialOf(open); {
	case t == nil:
		return 0
	case t.openedAtMs == 0:
		return t.FromMs + policy.TrialIntervalMs() + policy.GraceMs()
	default:
		return t.openedAtMs + 2*policy.TrialIntervalMs() + policy.GraceMs()
	}
}

// CloseLateTrial closes a member's open trial if it is out of time, and reports whether it
// then went missing for lack of its report.
func (b *Buffer) CloseLateTrial(member model.MemberID, clock *Clock, policy *model.Policy) (unreported bool) {
	s := b.subject(member)
	unreported = s.trial.unreported()
	b.closeIfEnded(s, clock, policy)
	return unreported && s.trial == nil
}

// ExpireTrials forgets the members that were last tried long ago, and the reports that were
// missing before cutoffMs.
func (ca *closedAudits) ExpireTrials(nowMs, cutoffMs int64) {
	ca.subjects = shrink(slices.DeleteFunc(ca.subjects, func(s *subject) bool { return s.trial == nil && s.keptUntilMs <= nowMs }))
	for _, s := range ca.subjects {
		if !s.hasTail(nowMs) {
			s.endTail()
		}
	}
	ca.listMembers()
	ca.unreported = shrink(slices.DeleteFunc(ca.unreported, func(m evidence.MissingReport) bool { return m.ToMs < cutoffMs }))
	ca.drawn = shrink(slices.DeleteFunc(ca.drawn, func(d *drawn) bool { return d.ToMs < cutoffMs }))
	ca.open = shrink(ca.open)
}

// ForgetEndpoints drops the addresses that a member's trial holds. The trial then cannot win.
func (ca *closedAudits) ForgetEndpoints(member model.MemberID) {
	s := ca.subject(member)
	if s == nil {
		return
	}
	if s.endTail(); s.trial != nil {
		s.trial.triedPeer = triedPeer{}
	}
}

// ForgetDraws follows a restore, and reports whether anything changed. A trial that has not opened is
// discarded. One whose claim is still to come is missing, and so a lost bet. Drawn isolations end.
func (b *Buffer) ForgetDraws(clock *Clock, policy *model.Policy) (changed bool) {
	changed = len(b.open)+len(b.drawn) > 0
	for _, s := range b.subjects {
		switch t := s.trial; {
		case t == nil || t.endedAtMs != 0:
		case t.openedAtMs == 0:
			b.closeTrial(s, evidence.TrialDiscarded, clock, policy)
		default:
			b.closeTrial(s, evidence.TrialMissing, clock, policy)
		}
	}
	b.drawn = nil
	return changed
}

// OpenTrials yields the trials that are not closed, in no order.
func (ca *closedAudits) OpenTrials() iter.Seq[OpenTrial] {
	return func(yield func(OpenTrial) bool) {
		for _, s := range ca.open {
			if !yield(OpenTrial{s.member, s.trial.ID, s.trial.Host}) {
				return
			}
		}
	}
}

// TrialTask returns what the witness is told of a trial, while that is running.
//
// From feature level 3 it is also told of one that has ended without its report, with no length and
// nothing to dial. A member can end a trial before the witness has polled, which would then never report.
func (ca *closedAudits) TrialTask(open OpenTrial, policy *model.Policy) (model.Task, bool) {
	t := ca.trialOf(open)
	if t == nil || !t.running() && (!t.unreported() || !policy.Follows(model.DialledTrials)) {
		return model.Task{}, false
	}
	task := model.Task{Assignment: t.Assignment, Dial: t.dial, ConnectMs: policy.TrialConnectMs()}
	task.Period = model.Period{FromMs: t.openedAtMs, ToMs: t.namesUntilMs(policy) + task.ConnectMs}
	task.Number, task.Follows, task.Passkey, task.Routine = 0, 0, 0, false
	if !t.running() {
		sinceMs, limitMs := t.limit(policy)
		task.TakeBytes, task.Dial, task.ToMs = 0, nil, sinceMs+limitMs
	}
	return task, true
}
