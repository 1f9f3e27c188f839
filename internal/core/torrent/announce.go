package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func (s *Shard) applyAnnounce(body []byte, wantReply bool) []byte {
	var a model.Announce
	c := codec.Decoder(body)
	a.Code(&c)
	err := c.Finish()
	if err != nil {
		err = fsm.Refuse(fsm.Invalid, "%v", err)
	} else {
		err = cmp.Or(checkAnnounce(&a), s.checkOrder(&a), s.checkRulesRepeated(&a))
	}
	if err == nil {
		s.dropSpentToken(&a)
	}
	var sw *swarm
	var self int32
	switch {
	case err != nil:
	case a.CountOnly:
		err = s.countOnly(&a)
	case s.policy.Follows(model.SecondCounter):
		sw = s.swarmOf(a.InfoHash)
		self = s.announce(sw, &a)
	default:
		sw = s.swarmOf(a.InfoHash)
		self, err = s.announceV1(sw, &a)
	}
	switch {
	case !wantReply:
		return nil
	case err != nil:
		return fsm.AppendError(nil, err)
	case a.CountOnly:
		return codec.Append([]byte{fsm.ReplyOK}, &model.AnnounceReply{})
	}
	return s.reply(sw, self, &a)
}

func checkAnnounce(a *model.Announce) error {
	switch {
	case a.Member == 0:
		return fsm.Refuse(fsm.Invalid, "member must be positive")
	case a.Uploaded|a.Downloaded|a.Left|a.Corrupt|a.Terms.Size|a.Terms.PieceLength < 0:
		return fsm.Refuse(fsm.Invalid, "uploaded, downloaded, left, corrupt and sizes must not be negative")
	}
	return nil
}

// announce applies a, and returns the index of its peer's record. That is noPeer only
// if a is CountOnly.
func (s *Shard) announce(sw *swarm, a *model.Announce) int32 {
	s.countAnnounce(sw, a)
	s.scratch.trial, s.scratch.listDebt = window.TrialReply{}, s.chargeList(sw, a)
	s.openChain(sw, a)
	self := sw.find(a.Member, &a.PeerID)
	if self == noPeer {
		self = s.meet(sw, a)
	} else {
		self = s.resolve(sw, self)
		s.continueWith(sw, self, a)
	}
	s.closeChain(sw, self, a)
	return self
}

// countOnly applies an announce that its client will see refused.
func (s *Shard) countOnly(a *model.Announce) error {
	if !s.policy.Follows(model.SecondCounter) {
		return fsm.ErrUnavailable // the shard follows the directory within moments
	}
	sw := s.changing(a.InfoHash)
	if sw == nil && s.policy.Follows(model.TrackerIDs) {
		if _, retired := s.findRetired(&swarm{hash: a.InfoHash}, a); retired {
			sw = s.swarmOf(a.InfoHash) // it expired when its last record left for the cold log
		}
	}
	if sw == nil || s.announce(sw, a) == noPeer {
		s.noteEndpoint(sw, nil, a) // a refused owner is active all the same
	}
	return nil
}

func (s *Shard) countAnnounce(sw *swarm, a *model.Announce) {
	s.announces++
	sw.rate.count(s.clock.NowMs)
	s.learn(sw, a)
}

func (s *Shard) learn(sw *swarm, a *model.Announce) {
	if a.Terms.Size != 0 {
		sw.size = a.Terms.Size
	}
	if a.Terms.PieceLength != 0 {
		sw.pieceLength = a.Terms.PieceLength
	}
	if s.policy.Follows(model.TrackerIDs) {
		sw.setSiteID(a.Authorization.SiteID)
	}
}

// setSiteID keeps later claims from being merged with those under an earlier id, whose credit is that id's.
func (sw *swarm) setSiteID(id uint64) {
	for i := 0; sw.siteID != 0 && sw.siteID != id && i < len(sw.peers); i++ {
		if sw.peers[i].claim != 0 {
			sw.edit(int32(i)).claim = 0
		}
	}
	sw.siteID = id
}

// admit records an unknown peer. latest is the member's record that was heard last.
func (s *Shard) admit(sw *swarm, a *model.Announce, latest int32) int32 {
	if latest != noPeer && s.importedInactive(&sw.peers[latest]) {
		latest = sw.latestExcept(a.Member, s.importedInactive)
	}
	var before count.Summary
	if latest != noPeer {
		before = s.counted(&sw.peers[latest])
	}
	finished := s.finishesAtFirst(sw, a, latest)
	if finished {
		s.spendToken(a)
	}
	snatch := finished && s.snatchesAtFirst(sw, latest)
	if snatch && latest != noPeer && s.policy.Follows(model.TrackerIDs) {
		sw.edit(latest).flags |= flagSnatched // its own word of that may still come
	}
	self := s.recordFor(sw, a)
	if a.Left > 0 && latest == noPeer && !a.CountOnly && (a.Event != model.EventStopped || !s.policy.Follows(model.SecondCounter)) {
		sw.newLeechers++
	}
	s.join(sw, self, a, before, snatch)
	return self
}

// join applies a peer's first announce, which counts nothing. before is where the member's
// previous peer stood.
func (s *Shard) join(sw *swarm, self int32, a *model.Announce, before count.Summary, snatch bool) {
	nowMs, p := s.clock.NowMs, sw.edit(self)
	s.noteEndpoint(sw, nil, a)
	s.noteAnnounce(sw, p, a, true)
	p.earnedMs, p.passkeys = 0, s.firstPasskeys(a)
	delete(sw.held, peerKey{p.member, p.id})
	sw.hear(self, a.Addr, 0, window.ListedMs(&s.policy))
	s.list(sw, self, a)
	if a.Left > 0 || before.Left() > 0 {
		claim := newClaim(a, nowMs, nowMs)
		claim.Joined, claim.LeftBefore = true, cmp.Or(before.Left(), a.Left)
		s.buffer(sw, p, &claim)
	}
	if snatch {
		s.queueUsage(sw, p, new(newClaim(a, nowMs, nowMs)), true)
	}
	s.hear(sw, self, a, window.Heard{Member: a.Member, Leecher: p.role == roleLeecher})
}

// update applies the announce of a known peer.
func (s *Shard) update(sw *swarm, self int32, a *model.Announce) { s.updateAmong(sw, self, a, nil) }

// updateAmong is update for an announce that may belong to any of rivals, if those are given.
func (s *Shard) updateAmong(sw *swarm, self int32, a *model.Announce, rivals *count.Rivals) {
	p, nowMs := sw.edit(self), s.clock.NowMs
	s.noteEndpoint(sw, p, a)
	claim := newClaim(a, p.currentAtMs(), nowMs)
	out, before, after := s.count(sw, p, a, rivals)
	claim.Uploaded, claim.Downloaded, claim.Corrupt, claim.AfterReset = out.Uploaded, out.Downloaded, out.Corrupt, out.AfterReset
	claim.LeftBefore, claim.LeftAfter, claim.Stopped = before.Left(), after.Left(), claim.Stopped && out.Age != count.Stale
	if s.policy.Follows(model.TrackerIDs) && out.Uploaded|out.Downloaded != 0 {
		claim.FromMs = min(claim.FromMs, s.earliestMove(sw, p, a, out, before), cmp.Or(s.scratch.echo.backupAtMs, nowMs))
	}
	if (out.Downloaded > 0 || out.Age == count.Ambiguous && a.Downloaded > 0) && s.overtakenBySnatch(sw, p, a, before, out) {
		claim.DownPercent = 0
	}
	claim.DownPercent = s.downPercentSince(claim.FromMs, subject{p.member, sw.hash}, claim.DownPercent)
	if s.policy.Follows(model.TrackerIDs) && (out.Age != count.Stale || out.Uploaded|out.Downloaded != 0) {
		s.keepTerms(sw, p, a, before, &claim)
	}

	was := p.role
	if s.superseded(p, a) {
		claim.Stopped = claim.Stopped && !p.listed()
	} else {
		s.renew(sw, self, a, out, after)
	}

	if claim.Uploaded|claim.Downloaded|claim.Corrupt != 0 || claim.LeftAfter != claim.LeftBefore || was == roleLeecher && claim.Stopped {
		s.buffer(sw, p, &claim)
	} else if was == roleGone && p.role == roleLeecher && after.Left() > 0 {
		claim.FromMs, claim.Joined = nowMs, true
		s.buffer(sw, p, &claim)
	}
	snatch := s.snatches(p, a, out, before, after)
	if snatch || out.Finished {
		s.spendToken(a)
	}
	s.queueUsage(sw, p, &claim, snatch)
	s.hear(sw, self, a, window.Heard{
		Member: a.Member, Uploaded: out.Uploaded, Leecher: p.role == roleLeecher || was == roleLeecher,
		Charged: min(claim.Downloaded, claim.DownPercent.Of(claim.Downloaded)), Current: out.Age >= count.Repeated,
	})
}

// earliestMove returns when the bytes that a has counted may have begun to move, if that was before
// the announce that last vouched for p's counters.
func (s *Shard) earliestMove(sw *swarm, p *peer, a *model.Announce, out count.Outcome, before count.Summary) int64 {
	nowMs := s.clock.NowMs
	if out.Age != count.Newest {
		return nowMs - s.policy.DueAfterMs() // that one has overtaken a
	}
	if h, held := sw.held[peerKey{p.member, p.id}]; held &&
		(out.Uploaded > riseOf(a.Uploaded, h.counters.up) || out.Downloaded > riseOf(a.Downloaded, h.counters.down)) {
		return h.span.FromMs
	}
	if !before.Repeating() {
		return nowMs
	}
	// That one was a repeat, and so perhaps a copy. Nobody hears the reply to a copy.
	fromMs := cmp.Or(out.AnsweredAtMs, nowMs)
	if a.Event == model.EventNone && nowMs-p.currentAtMs() < s.policy.IntervalMs-s.policy.IntervalMs/8 {
		fromMs = min(fromMs, nowMs-s.policy.LongestIntervalMs()) // a has come early after it for no reason
	}
	return max(before.ChangedAtMs(), fromMs)
}

// renew records that a known peer has been heard, and lists it as it says. out and after are from counting a.
func (s *Shard) renew(sw *swarm, self int32, a *model.Announce, out count.Outcome, after count.Summary) {
	p := sw.edit(self)
	sinceMs := s.clock.NowMs - p.heardAtMs
	if after.Left() == 0 && !s.mayHaveStoppedUnseen(p, a) {
		s.seededUntilNow(sw, p)
	}
	// An idle peer's announce cannot be told from a copy of its last, so it vouches
	// for the counters only if it comes about when one is expected. No repeat of a start is.
	expected := sinceMs >= s.policy.IntervalMs/2 && (a.Event != model.EventStarted || !s.policy.Follows(model.TrackerIDs))
	current := out.Age == count.Newest || out.Age == count.Repeated && expected
	p.heardAtMs, p.staleMs, p.earnedMs = s.clock.NowMs, clampMs(int64(p.staleMs)+sinceMs), 0
	s.noteAnnounce(sw, p, a, a.Event == model.EventStarted && out.Age != count.Stale && (p.role == roleGone || out.AfterReset))
	s.notePasskey(sw, self, a)
	if current {
		p.staleMs = 0
	}
	if out.Age != count.Stale {
		sw.hear(self, a.Addr, sinceMs, window.ListedMs(&s.policy))
		s.list(sw, self, a)
	}
}

func newClaim(a *model.Announce, fromMs, toMs int64) evidence.Claim {
	return evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: fromMs, ToMs: toMs}, LeftAfter: a.Left,
		UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, Stopped: a.Event == model.EventStopped,
	}
}

func (s *Shard) buffer(sw *swarm, p *peer, claim *evidence.Claim) {
	p.claim = s.openBuffer(sw).AddClaim(claim, p.claim, &s.policy)
	if sw.schedule == nil || claim.ToMs < sw.pendingAtMs {
		s.reschedule(sw)
	}
}
