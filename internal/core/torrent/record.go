package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file is the last stage of an announce. It lists the peer, books its claims in the windows,
// queues its usage for the ledger and tells the audits.

func (s *Shard) record(who *sender, k *account, a *model.Announce, t *tally, b *bill) acknowledgement {
	sw := who.swarm
	ack := acknowledgement{swarm: sw, self: who.self, listDebt: who.listDebt, receipt: t.Receipt, timed: k.counter.IsTimed()}
	ack.counted = model.Counted{Uploaded: t.Uploaded, Cause: t.cause(who, k, a)}
	if t.challenged {
		ack.ticket = proof.Challenge(t.Receipt)
	} else if t.Ask {
		ack.ticket = t.Receipt
	}
	if !t.Returned {
		s.announces++
		sw.rate.count(s.clock.NowMs)
	}
	sw.learn(a)
	was := sw.peers[who.self].role
	if who.first {
		s.store(sw.edit(who.self), k)
		s.join(who, a, t, b)
	} else {
		s.update(who, k, a, t, b)
	}
	if t.snatch && who.first && who.earlier.interrupted != noPeer {
		sw.edit(who.earlier.interrupted).flags |= flagSnatched // its own word of that may still come
	}
	p := sw.edit(who.self)
	s.queueUsage(sw, p, b, t.snatch)
	ack.trial = s.hear(sw, who.self, a, window.Heard{
		Member: a.Member, Uploaded: t.Uploaded, Charged: b.charged(), Leecher: p.role == roleLeecher || was == roleLeecher,
		// A redirect's reply is seldom read, so the request that follows it speaks to the audits.
		Current:  !who.first && t.Age >= proof.Repeated && !t.Ask,
		Inferred: t.Inferred || who.first || t.Pending.Up > 0,
	})
	return ack
}

// learn takes what the directory has said of the torrent.
func (sw *swarm) learn(a *model.Announce) {
	sw.size, sw.pieceLength = cmp.Or(a.Terms.Size, sw.size), cmp.Or(a.Terms.PieceLength, sw.pieceLength)
	sw.setSiteID(a.Authorization.SiteID)
}

// join records a peer's first announce. That counts nothing, unless its client has been launched since another was heard.
func (s *Shard) join(who *sender, a *model.Announce, t *tally, b *bill) {
	sw, nowMs := who.swarm, s.clock.NowMs
	if leeches := a.Left > 0 && roleOf(a) != roleGone; leeches && !who.earlier.exists {
		sw.newLeechers++
	}
	p := sw.edit(who.self)
	s.noteEndpoint(sw, nil, a)
	p.heardAtMs, p.staleMs, p.earnedMs, p.passkeys = nowMs, 0, 0, passkeys{a.Authorization.Passkey, model.PasskeyNone}
	s.beginRun(p)
	s.noteAnnounce(sw, p, a, who.listDebt)
	sw.locate(who.self, a.Addr, 0, window.ListedMs(&s.policy), s.reach())
	s.list(sw, who.self, a)
	claim := newClaim(a, nowMs, nowMs)
	claim.LeftBefore = cmp.Or(who.earlier.left, a.Left)
	if t.moved() {
		claim.FromMs, claim.AfterReset = s.clock.Ago(window.ListedMs(&s.policy)), true
		s.book(sw, p, claim, b)
	} else if claim.LeftBefore > 0 {
		claim.Joined = true
		s.buffer(sw, p, &claim)
	}
}

// update records the announce of a known peer.
func (s *Shard) update(who *sender, k *account, a *model.Announce, t *tally, b *bill) {
	sw, p := who.swarm, who.swarm.edit(who.self)
	s.noteEndpoint(sw, p, a)
	claim := evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: s.claimFromMs(p, k, a, t, b), ToMs: s.clock.NowMs},
		Corrupt: t.corrupt, LeftBefore: t.before.Left, LeftAfter: t.after.Left, AfterReset: t.Inferred,
		Stopped: a.Event == model.EventStopped && t.Age != proof.Stale,
	}
	if t.Uploaded > 0 && a.Seq == 0 {
		claim.IdleMs = clampMs(claim.FromMs - t.provenCurrentMs())
	}
	was := p.role
	if s.superseded(p, a) {
		claim.Stopped = claim.Stopped && !p.listed()
	} else if t.tense < past {
		s.renew(who, k, a, t)
	}
	s.store(p, k)
	switch changed := t.moved() || claim.Corrupt != 0 || claim.LeftAfter != claim.LeftBefore; {
	case changed, was == roleLeecher && claim.Stopped:
		s.book(sw, p, claim, b)
	case was == roleGone && p.role == roleLeecher && claim.LeftAfter > 0:
		claim.FromMs, claim.Joined = claim.ToMs, true
		s.book(sw, p, claim, b)
	}
}

// claimFromMs returns when the bytes that a has counted may have begun to move.
func (f *frame) claimFromMs(p *peer, k *account, a *model.Announce, t *tally, b *bill) int64 {
	nowMs, fromMs := f.clock.NowMs, min(p.currentAtMs(), b.fromMs)
	switch {
	case !t.moved():
		return fromMs
	case t.Age != proof.Newest, a.Uploaded-t.before.Uploaded > model.Add(t.Uploaded, t.Pending.Up):
		return min(fromMs, nowMs-f.policy.DueAfterMs()) // the announce that last vouched for p has overtaken a
	case !k.repeating:
		return fromMs
	}
	// That announce was a repeat, and so perhaps a copy. Nobody reads the reply to a copy.
	heardMs := cmp.Or(t.ReadAfterMs, nowMs)
	if a.Event == model.EventNone && nowMs-p.currentAtMs() < f.policy.IntervalMs-f.policy.IntervalMs/8 {
		heardMs = min(heardMs, nowMs-f.policy.LongestIntervalMs()) // a has come early after it for no reason
	}
	return min(fromMs, max(t.before.ChangedAtMs, heardMs))
}

// book gives the windows one claim for each item of a bill. Together they say what whole does.
func (s *Shard) book(sw *swarm, p *peer, whole evidence.Claim, b *bill) {
	for i, item := range b.all() {
		claim := whole
		claim.Uploaded, claim.Downloaded, claim.UpPercent, claim.DownPercent, claim.Revision = item.Up, item.Down, item.up, item.down, item.revision
		if i < b.itemCount-1 {
			claim.LeftAfter = min(whole.LeftBefore, max(whole.LeftAfter, whole.LeftBefore-item.Down))
			claim.Corrupt, claim.Stopped = 0, false
			whole.LeftBefore, whole.AfterReset = claim.LeftAfter, false
		}
		s.buffer(sw, p, &claim)
	}
}

// renew records that a known peer has been heard, and lists it as it says.
func (s *Shard) renew(who *sender, k *account, a *model.Announce, t *tally) {
	sw, p := who.swarm, who.swarm.edit(who.self)
	sinceMs, speaks := s.clock.NowMs-p.heardAtMs, t.Age != proof.Stale
	if complete := t.after.Left == 0 || k.lacks() == 0 || speaks && a.Left == 0; complete && s.hasSeededUntilNow(p, a, t) {
		s.earn(sw, p)
	}
	if speaks && p.id != a.PeerID {
		s.rename(sw, p, &a.PeerID)
	} else if speaks && a.Event == model.EventStarted && (p.role == roleGone || t.after.Uploaded < t.before.Uploaded) {
		s.beginRun(p)
	}
	p.heardAtMs, p.staleMs, p.earnedMs = s.clock.NowMs, clampMs(int64(p.staleMs)+sinceMs), 0
	// An idle peer's announce cannot be told from a copy of its last, so it vouches
	// for the counters only if it comes about when one is expected. No repeat of a start is.
	expected := t.Age == proof.Repeated && sinceMs >= s.policy.IntervalMs/2 && a.Event != model.EventStarted
	if (t.Age == proof.Newest || expected) && t.Pending == (proof.Pair{}) {
		p.staleMs, k.repeating = 0, expected
	}
	// A run that a redirect has confirmed has had no announce yet.
	if !t.Returned || p.activity.announces == 0 && s.policy.Follows(model.PresenceApart) {
		s.noteAnnounce(sw, p, a, who.listDebt)
	}
	sw.changedAtMs = s.clock.NowMs
	sw.notePasskey(who.self, a)
	if speaks {
		sw.locate(who.self, a.Addr, sinceMs, window.ListedMs(&s.policy), s.reach())
		s.list(sw, who.self, a)
	}
}

// queueUsage tells the ledger what an announce has added.
func (s *Shard) queueUsage(sw *swarm, p *peer, b *bill, snatch bool) {
	for i, item := range b.all() {
		usage := outbox.Usage{
			Member: p.member, InfoHash: sw.hash, SiteID: sw.siteID, Uploaded: item.Up, Downloaded: item.Down, UpPercent: item.up, DownPercent: item.down,
		}
		if item.waived {
			s.waive(&usage)
		}
		s.queueWaited(sw, &usage, &item)
		last := i == b.itemCount-1
		if last && s.seedingIsDue(p) {
			usage.SeededMs = s.takeSeededMs(sw, p)
		}
		if last && snatch {
			p.flags, usage.Snatches, sw.snatches = p.flags|flagSnatched, 1, model.Add(sw.snatches, 1)
		}
		if usage.Uploaded|usage.Downloaded|usage.SeededMs|usage.Snatches != 0 {
			s.addUsage(sw, s.dated(usage, s.clock.NowMs, item.revision))
		}
	}
}

func (s *Shard) addUsage(sw *swarm, usage outbox.Usage) {
	s.traffic.countDownload(usage.Downloaded, sw.size)
	s.outbox.AddUsage(&usage)
}
