package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// level3 is a shard under the rules of feature levels 1 to 3. Its files are frozen: they apply old
// logs, and new ones until the cluster switches. No result of theirs may change.
type level3 struct{ *Shard }

// level3Scratch is what those rules note while they apply one announce.
type level3Scratch struct {
	trial    window.TrialReply
	listDebt uint16
	echo     echo
}

// noteEndpoint is the shard's, which feature level 1 lacks.
func (s level3) noteEndpoint(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce) {
	if s.frame.Policy.Follows(model.PasskeyUse) {
		s.Shard.noteEndpoint(sw, p, a)
	}
}

// buffer dates no claim's run.
func (s level3) buffer(sw *swarms.Swarm, p *swarms.Peer, claim *evidence.Claim) {
	s.addClaim(sw, p, claim)
}

func (s level3) apply(a *model.Announce) (ack peerlist.Ack, err error) {
	if err := s.checkRulesRepeated(a); err != nil {
		return ack, err
	}
	s.teller.SpentTokens.TakeOutOf(a)
	switch {
	case a.CountOnly:
		return ack, s.countOnly(a)
	case s.frame.Policy.Follows(model.SecondCounter):
		ack.Swarm = s.swarms.FindOrAdd(a.InfoHash)
		ack.Self = s.announce(ack.Swarm, a)
	default:
		ack.Swarm = s.swarms.FindOrAdd(a.InfoHash)
		ack.Self, err = s.announceV1(ack.Swarm, a)
	}
	ack.ListDebt, ack.Trial, ack.TrackerID = s.earlier.listDebt, s.earlier.trial, s.earlier.echo.trackerID
	return ack, err
}

// announce applies a, and returns the index of its peer's record. That is noPeer only
// if a is CountOnly.
func (s level3) announce(sw *swarms.Swarm, a *model.Announce) int32 {
	s.countAnnounce(sw, a)
	s.earlier.trial, s.earlier.listDebt = window.TrialReply{}, s.lister.ChargeListAtLevel4(sw, a)
	s.openChain(sw, a)
	self := sw.Find(a.Member, &a.PeerID)
	if self == swarms.NoPeer {
		self = s.meet(sw, a)
	} else {
		self = s.resolve(sw, self)
		s.continueWith(sw, self, a)
	}
	s.closeChain(sw, self, a)
	return self
}

// countOnly applies an announce that its client will see refused.
func (s level3) countOnly(a *model.Announce) error {
	if !s.frame.Policy.Follows(model.SecondCounter) {
		return fsm.ErrUnavailable // the shard follows the directory within moments
	}
	sw := s.swarms.Changing(a.InfoHash)
	if sw == nil && s.frame.Policy.Follows(model.TrackerIDs) {
		if _, retired := s.findRetired(&swarms.Swarm{Hash: a.InfoHash}, a); retired {
			sw = s.swarms.FindOrAdd(a.InfoHash) // it expired when its last record left for the cold log
		}
	}
	if sw == nil || s.announce(sw, a) == swarms.NoPeer {
		s.noteEndpoint(sw, nil, a) // a refused owner is active all the same
	}
	return nil
}

// admit records an unknown peer. latest is the member's record that was heard last.
func (s level3) admit(sw *swarms.Swarm, a *model.Announce, latest int32) int32 {
	if latest != swarms.NoPeer && s.importedInactive(sw.At(latest)) {
		latest = sw.LatestExcept(a.Member, s.importedInactive)
	}
	var before count.Summary
	if latest != swarms.NoPeer {
		before = s.counted(sw.At(latest))
	}
	finished := s.finishesAtFirst(sw, a, latest)
	if finished {
		s.teller.SpendToken(a)
	}
	snatch := finished && s.snatchesAtFirst(sw, latest)
	if snatch && latest != swarms.NoPeer && s.frame.Policy.Follows(model.TrackerIDs) {
		sw.Edit(latest).Flags |= swarms.FlagSnatched // its own word of that may still come
	}
	self := s.recordFor(sw, a)
	if a.Left > 0 && latest == swarms.NoPeer && !a.CountOnly && (a.Event != model.EventStopped || !s.frame.Policy.Follows(model.SecondCounter)) {
		sw.NewLeechers++
	}
	s.join(sw, self, a, before, snatch)
	return self
}

// join applies a peer's first announce, which counts nothing. before is where the member's
// previous peer stood.
func (s level3) join(sw *swarms.Swarm, self int32, a *model.Announce, before count.Summary, snatch bool) {
	nowMs, p := s.frame.Clock.NowMs, sw.Edit(self)
	s.noteEndpoint(sw, nil, a)
	s.noteAnnounce(sw, p, a, true)
	p.EarnedMs, p.Passkeys = 0, s.firstPasskeys(a)
	delete(sw.Held, swarms.PeerKey{Member: p.Member, ID: p.ID})
	sw.Hear(self, a.Addr, 0, window.ListedMs(&s.frame.Policy))
	s.list(sw, self, a)
	if a.Left > 0 || before.Left() > 0 {
		claim := newClaim(a, nowMs, nowMs)
		claim.Joined, claim.LeftBefore = true, cmp.Or(before.Left(), a.Left)
		s.buffer(sw, p, &claim)
	}
	if snatch {
		s.queueUsage(sw, p, new(newClaim(a, nowMs, nowMs)), true)
	}
	s.earlier.trial = s.watch.Hear(sw, self, a, window.Heard{Member: a.Member, Leecher: p.Role == swarms.RoleLeecher}, nil)
}

// update applies the announce of a known peer.
func (s level3) update(sw *swarms.Swarm, self int32, a *model.Announce) {
	s.updateAmong(sw, self, a, nil)
}

// updateAmong is update for an announce that may belong to any of rivals, if those are given.
func (s level3) updateAmong(sw *swarms.Swarm, self int32, a *model.Announce, rivals *count.Rivals) {
	p, nowMs := sw.Edit(self), s.frame.Clock.NowMs
	s.noteEndpoint(sw, p, a)
	claim := newClaim(a, p.CurrentAtMs(), nowMs)
	out, before, after := s.count(sw, p, a, rivals)
	claim.Uploaded, claim.Downloaded, claim.Corrupt, claim.AfterReset = out.Uploaded, out.Downloaded, out.Corrupt, out.AfterReset
	claim.LeftBefore, claim.LeftAfter, claim.Stopped = before.Left(), after.Left(), claim.Stopped && out.Age != count.Stale
	if s.frame.Policy.Follows(model.TrackerIDs) && out.Uploaded|out.Downloaded != 0 {
		claim.FromMs = min(claim.FromMs, s.earliestMove(sw, p, a, out, before), cmp.Or(s.earlier.echo.backupAtMs, nowMs))
	}
	if (out.Downloaded > 0 || out.Age == count.Ambiguous && a.Downloaded > 0) && s.overtakenBySnatch(sw, p, a, before, out) {
		claim.DownPercent = 0
	}
	claim.DownPercent = s.teller.DownPercentSince(claim.FromMs, frame.Subject{Member: p.Member, Hash: sw.Hash}, claim.DownPercent)
	if s.frame.Policy.Follows(model.TrackerIDs) && (out.Age != count.Stale || out.Uploaded|out.Downloaded != 0) {
		s.keepTerms(sw, p, a, before, &claim)
	}

	was := p.Role
	if s.registry.Superseded(p, a) {
		claim.Stopped = claim.Stopped && !p.Listed()
	} else {
		s.renew(sw, self, a, out, after)
	}

	if claim.Uploaded|claim.Downloaded|claim.Corrupt != 0 || claim.LeftAfter != claim.LeftBefore || was == swarms.RoleLeecher && claim.Stopped {
		s.buffer(sw, p, &claim)
	} else if was == swarms.RoleGone && p.Role == swarms.RoleLeecher && after.Left() > 0 {
		claim.FromMs, claim.Joined = nowMs, true
		s.buffer(sw, p, &claim)
	}
	snatch := s.snatches(p, a, out, before, after)
	if snatch || out.Finished {
		s.teller.SpendToken(a)
	}
	s.queueUsage(sw, p, &claim, snatch)
	s.earlier.trial = s.watch.Hear(sw, self, a, window.Heard{
		Member: a.Member, Uploaded: out.Uploaded, Leecher: p.Role == swarms.RoleLeecher || was == swarms.RoleLeecher,
		Charged: min(claim.Downloaded, claim.DownPercent.Of(claim.Downloaded)), Current: out.Age >= count.Repeated,
	}, nil)
}

// earliestMove returns when the bytes that a has counted may have begun to move, if that was before
// the announce that last vouched for p's counters.
func (s level3) earliestMove(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, out count.Outcome, before count.Summary) int64 {
	nowMs := s.frame.Clock.NowMs
	if out.Age != count.Newest {
		return nowMs - s.frame.Policy.DueAfterMs() // that one has overtaken a
	}
	if h, held := sw.Held[swarms.PeerKey{Member: p.Member, ID: p.ID}]; held &&
		(out.Uploaded > riseOf(a.Uploaded, h.Counters.Up) || out.Downloaded > riseOf(a.Downloaded, h.Counters.Down)) {
		return h.Span.FromMs
	}
	if !before.Repeating() {
		return nowMs
	}
	// That one was a repeat, and so perhaps a copy. Nobody hears the reply to a copy.
	fromMs := cmp.Or(out.AnsweredAtMs, nowMs)
	if a.Event == model.EventNone && nowMs-p.CurrentAtMs() < s.frame.Policy.IntervalMs-s.frame.Policy.IntervalMs/8 {
		fromMs = min(fromMs, nowMs-s.frame.Policy.LongestIntervalMs()) // a has come early after it for no reason
	}
	return max(before.ChangedAtMs(), fromMs)
}

// renew records that a known peer has been heard, and lists it as it says. out and after are from counting a.
func (s level3) renew(sw *swarms.Swarm, self int32, a *model.Announce, out count.Outcome, after count.Summary) {
	p := sw.Edit(self)
	sinceMs := s.frame.Clock.NowMs - p.HeardAtMs
	if after.Left() == 0 && !s.mayHaveStoppedUnseen(p, a) {
		s.seededUntilNow(sw, p)
	}
	// An idle peer's announce cannot be told from a copy of its last, so it vouches
	// for the counters only if it comes about when one is expected. No repeat of a start is.
	expected := sinceMs >= s.frame.Policy.IntervalMs/2 && (a.Event != model.EventStarted || !s.frame.Policy.Follows(model.TrackerIDs))
	current := out.Age == count.Newest || out.Age == count.Repeated && expected
	p.HeardAtMs, p.StaleMs, p.EarnedMs = s.frame.Clock.NowMs, swarms.ClampMs(int64(p.StaleMs)+sinceMs), 0
	s.noteAnnounce(sw, p, a, a.Event == model.EventStarted && out.Age != count.Stale && (p.Role == swarms.RoleGone || out.AfterReset))
	s.notePasskey(sw, self, a)
	if current {
		p.StaleMs = 0
	}
	if out.Age != count.Stale {
		sw.Hear(self, a.Addr, sinceMs, window.ListedMs(&s.frame.Policy))
		s.list(sw, self, a)
	}
}

// mayBeOvertaken reports whether the member has been heard on a's torrent since a was sent, under any
// peer id. It may also have been overtaken on its way to the node, if it then looked like a straggler.
// Neither matters with seq, or for a copy of an announce that has been counted.
func (s level3) mayBeOvertaken(a *model.Announce, ageMs int64) bool {
	if a.Seq != 0 {
		return false
	}
	if ageMs >= s.frame.Policy.DueAfterMs() {
		return true // A record that was heard so long ago may have left its swarm.
	}
	sw := s.swarms.Find(a.InfoHash)
	if sw == nil {
		return false
	}
	sentMs, heard := s.frame.Clock.NowMs-ageMs, false
	var r count.Record
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		if heard = heard || p.HeardAtMs >= sentMs; p.Role == swarms.RoleAlias {
			continue
		}
		s.swarms.Counters.Read(p, &r)
		if _, seen := r.Remembers(a); seen && p.ID == a.PeerID {
			return false
		}
		heard = heard || p.ID == a.PeerID && r.OutwaitedStraggler(a, sentMs, s.frame.Clock.NowMs, s.frame.Policy.GraceMs())
		heard = heard || r.Summary().ChangedAtMs() >= sentMs // An old passkey's announce counts without being heard.
	}
	return heard
}
