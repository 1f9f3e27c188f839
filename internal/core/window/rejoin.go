package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A join that equals a session's own is a retry, or the join of another stay under the same peer id. From feature
// level 4 its time decides: stays under one peer id do not overlap, so it is another's if the session had ended by then.
// Its time is when its sender was last known to wait for the answer, since no report is owed for a copy that was given up.

// equalJoins are those that have come since a session's own.
type equalJoins struct {
	count int64
	// firstMs is no later than the first, and lastMs is the time of the last.
	firstMs, lastMs int64
}

func (j *equalJoins) Code(c *codec.Coder) {
	codec.Int(c, &j.count)
	codec.Int(c, &j.firstMs)
	codec.Near(c, &j.lastMs, j.firstMs)
}

func (j *equalJoins) add(more equalJoins) {
	if more.count == 0 {
		return
	}
	if j.count == 0 || more.firstMs < j.firstMs {
		j.firstMs = more.firstMs
	}
	j.count, j.lastMs = j.count+more.count, max(j.lastMs, more.lastMs)
}

// sessionsOf returns those of an event's witness, oldest first, as sessionsNamed does.
func (cov *coverage) sessionsOf(event *model.WitnessEvent) []*session {
	return slices.DeleteFunc(slices.Collect(cov.sessionsNamed(event.Witness)), func(s *session) bool { return s.host != event.Host })
}

// joinedAlike returns a session that nobody assigned, and whose join an event equals: the first without a final report, or else the last.
func (cov *coverage) joinedAlike(event *model.WitnessEvent, policy *model.Policy) (found *session) {
	if !policy.Follows(model.GapsByLoggedTime) || event.Join.Assignment != 0 {
		return nil
	}
	for _, s := range cov.sessionsOf(event) {
		alike := s.joined && !s.traced() && s.isRetriedBy(event.Join, policy)
		if alike && (found == nil || found.final) {
			found = s
		}
	}
	return found
}

// JoinKind is what a join means, given the sessions that there are.
type JoinKind int

const (
	// PlainJoin is for Buffer.Join.
	PlainJoin JoinKind = iota
	// ResentJoin came with a report of the session whose join it equals. It is for Buffer.JoinResent.
	ResentJoin
	// EqualJoin is for Buffer.JoinAgain, if its sender still waits for the answer.
	EqualJoin
)

// KindOfJoin classifies the join events[i], where events are those of one request.
func (cov *coverage) KindOfJoin(events []model.WitnessEvent, i int, policy *model.Policy) JoinKind {
	join := &events[i]
	if cov.joinedAlike(join, policy) == nil {
		return PlainJoin
	}
	own := cov.sessionsOf(join)
	for _, step := range [...]int{1, -1} {
		report := reportBeside(events, i, step)
		// A new stay's join can follow any report, as after a crash.
		if report == nil || step < 0 && (report.Final || policy.Follows(model.DoubtfulJoins)) {
			continue
		}
		s := bestFit(own, report)
		if at := slices.IndexFunc(own, func(s *session) bool { return s.has(report) }); at >= 0 {
			s = own[at]
		}
		if s != nil && s.joined && (s.shared || s.isRetriedBy(join.Join, policy)) {
			return ResentJoin
		}
	}
	return EqualJoin
}

// reportBeside returns the nearest event of the same witness and torrent in one direction, if that is a report.
func reportBeside(events []model.WitnessEvent, i, step int) *model.WitnessReport {
	for at := i + step; at >= 0 && at < len(events); at += step {
		if e := &events[at]; e.Host == events[i].Host && e.Witness == events[i].Witness && e.InfoHash == events[i].InfoHash {
			return e.Report
		}
	}
	return nil
}

// JoinAgain records an EqualJoin whose sender still waited for the answer at awaitedAtMs. It is word from the
// witness, so a session that goes on is waited for anew, even if it had been given up.
func (b *Buffer) JoinAgain(event *model.WitnessEvent, awaitedAtMs int64, admit Admit, clock *Clock, policy *model.Policy) error {
	b.wake()
	s := b.joinedAlike(event, policy)
	if !s.final && !b.isCutOff(s, clock.NowMs, policy) {
		s.closedAtMs, s.heardAtMs, b.index = 0, clock.NowMs, nil
	}
	if model.NamesAStay(s.witness) {
		return nil
	}
	join := equalJoins{count: 1, firstMs: awaitedAtMs, lastMs: awaitedAtMs}
	switch {
	case s.final:
		if err := b.openNextStays(s, join, event, admit, clock.NowMs, policy); err != nil {
			return err
		}
	case policy.Follows(model.DoubtfulJoins) && b.isCutOff(s, clock.NowMs, policy) && b.InArrears(s.host, clock.NowMs, policy):
		return admit() // which refuses it
	default:
		s.equalJoins.add(join)
	}
	b.doubtAround(s, awaitedAtMs, policy) // a refused join must not shield a cheat
	return nil
}

// decideEqualJoins follows a report that the session has taken, which may show when it began or ended.
// A host that is refused new sessions gets none this way either.
func (b *Buffer) decideEqualJoins(s *session, event *model.WitnessEvent, admit Admit, nowMs int64, policy *model.Policy) {
	newIDs := b.changedPeerIDSince(s, event, 0)
	if event.Report.Seq <= 1 && s.beganAtLaterJoin() && !newIDs {
		_ = b.openEarlierStay(s, admit, nowMs)
	}
	if !s.final || !event.Report.Final {
		return
	}
	// A report that may be of a stay under another peer id does not show when this one ended.
	unsure := s.shared && newIDs
	// A witness that was cut off delivers its backlog in order: the join that had no answer, and then the overdue reports.
	backlog := s.equalJoins.lastMs-s.endedAtMs(policy) > policy.GraceMs() && nowMs-s.equalJoins.lastMs <= policy.GraceMs()
	// So does one whose second stay is silent, which level 5 waits for.
	if !unsure && (!backlog || policy.Follows(model.DoubtfulJoins)) {
		_ = b.openNextStays(s, s.equalJoins, event, admit, nowMs, policy)
	}
}

// openEarlierStay adds a session, given up, for the time from the opening of s until it began. One of the equal joins was that of s.
func (b *Buffer) openEarlierStay(s *session, admit Admit, nowMs int64) error {
	if err := admit(); err != nil {
		return err
	}
	silent := b.openSession(s.host, s.witness, s.owesFromMs(), s.owesFromMs())
	silent.join, silent.joined, silent.public = s.join, true, false
	silent.closedAtMs = min(nowMs, s.startMs+clockErrorMs)
	silent.equalJoins.add(equalJoins{count: s.equalJoins.count - 1, firstMs: s.equalJoins.firstMs, lastMs: min(s.equalJoins.lastMs, silent.closedAtMs)})
	return nil
}

// beganAtLaterJoin reports whether the session's reports begin at an equal join, and after its opening.
// An earlier stay may then have opened it, and has not reported. A retry by a clock that is ahead looks the same, so both are waited for.
func (s *session) beganAtLaterJoin() bool {
	byMs := s.owesFromMs() + clockErrorMs
	return s.aheadMs <= clockErrorMs && s.startMs > byMs && s.startMs <= s.equalJoins.lastMs+clockErrorMs
}

// oweFromTakenJoin is called for a session that a report has just opened. If a session with later
// stamps has had equal joins, the join that opened that one may have been this one's.
func (s *session) oweFromTakenJoin(own []*session, report *model.WitnessReport) {
	for _, other := range own {
		if other.equalJoins.count > 0 && len(other.spans) > 0 && report.ToMs <= other.spans[0].FromMs {
			s.openedAtMs = min(s.owesFromMs(), other.owesFromMs())
		}
	}
}

// openNextStays gives each of the joins that came after a session's end a session of its own.
func (b *Buffer) openNextStays(s *session, joins equalJoins, event *model.WitnessEvent, admit Admit, nowMs int64, policy *model.Policy) error {
	for s.final {
		endMs := s.endedAtMs(policy)
		if joins.count == 0 || joins.lastMs < endMs {
			return nil
		}
		joins.firstMs = max(joins.firstMs, endMs)
		next := b.unjoined(event, joins.firstMs+policy.GraceMs()+clockErrorMs)
		if next == nil {
			lastedToMs := s.owesFromMs() + s.lengthMs()
			if !policy.Follows(model.DoubtfulJoins) {
				lastedToMs += clockErrorMs // which takes a prompt second stay for a retry
			}
			inTime := joins.lastMs <= min(s.heardAtMs, lastedToMs)
			mayBeRetry := inTime && (event.Report != nil || joins.lastMs < s.heardAtMs)
			if mayBeRetry && b.changedPeerIDSince(s, event, joins.lastMs) {
				return nil // dropRetries has come and gone
			}
			if err := admit(); err != nil {
				return err
			}
			next = b.openSession(s.host, s.witness, joins.firstMs, nowMs)
			next.public, next.mayBeRetry = false, mayBeRetry
		} else {
			b.takeFromColdStore(next)
			next.openedAtMs = min(next.owesFromMs(), joins.firstMs)
		}
		next.join, next.joined, next.heardAtMs, b.index = s.join, true, nowMs, nil
		if s = next; !s.final || s.endedAtMs(policy) > joins.firstMs {
			joins.count-- // otherwise its own join was lost, or passed for a retry
		}
	}
	s.equalJoins.add(joins)
	return nil
}

// unjoined returns the witness's first session that reports have opened and no join has, unless it began after a time.
func (cov *coverage) unjoined(event *model.WitnessEvent, byMs int64) *session {
	for _, s := range cov.sessionsOf(event) {
		if later := s.hasFirst() && s.startMs-s.aheadMs > byMs; !s.joined && s.join.Assignment == 0 && !later {
			return s
		}
	}
	return nil
}

// followsEndAfter reports whether an equal join opened the session after another had ended, and a report is from before that end.
func (s *session) followsEndAfter(report *model.WitnessReport, own []*session) bool {
	unreported := s.joined && s.join.Assignment == 0 && len(s.spans) == 0
	return unreported && slices.ContainsFunc(own, func(before *session) bool {
		earlier := before.joined && before.join.PeerID == s.join.PeerID && before.owesFromMs() < s.owesFromMs()
		return earlier && before.final && report.FromMs < before.coveredToMs()
	})
}

func (s *session) lengthMs() int64 { return s.coveredToMs() - s.spans[0].FromMs }

// endedAtMs estimates the logged time at which a session with a final report ended. Its stamps are believed unless they
// are seen to be wrong. Then it began at most a grace before its opening, which helps only if its length is known.
func (s *session) endedAtMs(policy *model.Policy) int64 {
	beganFromMs := s.owesFromMs() - policy.GraceMs()
	stampMs := s.coveredToMs() - s.aheadMs
	latestMs := min(s.heardAtMs, stampMs+s.behindMs)
	switch {
	case s.aheadMs <= clockErrorMs && s.spans[0].FromMs >= beganFromMs:
		return min(latestMs, stampMs)
	case s.hasFirst():
		return min(latestMs, beganFromMs+s.lengthMs())
	}
	return latestMs
}

// changedPeerIDSince reports whether a session's witness has opened another under a different peer id since a time.
func (cov *coverage) changedPeerIDSince(s *session, event *model.WitnessEvent, sinceMs int64) bool {
	return slices.ContainsFunc(cov.sessionsOf(event), func(other *session) bool {
		return other.joined && other.join.PeerID != s.join.PeerID && other.owesFromMs() >= sinceMs
	})
}

// dropRetries is called for a join. If it has a new peer id, its witness takes one for each stay, so
// an equal join that may have come before its session's end was a retry after all.
func (cov *coverage) dropRetries(event *model.WitnessEvent) {
	cov.sessions = slices.DeleteFunc(cov.sessions, func(s *session) bool {
		unconfirmed := s.mayBeRetry && len(s.spans) == 0 && !s.shared
		return unconfirmed && s.of(event.Host, event.Witness) && s.join.PeerID != event.Join.PeerID
	})
}
