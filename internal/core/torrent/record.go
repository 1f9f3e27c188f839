package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file is the last stage of an announce. It lists the peer, books its claims in the windows,
// queues its usage for the ledger and tells the audits.

// record begins the ack too. listDebt is the member's with this announce.
func (s *Shard) record(x *passage, listDebt uint16) {
	a, who, t, b, sw := &x.Announce, &x.who, &x.tally, &x.bill, x.who.Swarm
	x.ack.Swarm, x.ack.Self, x.ack.ListDebt, who.ListDebt = sw, who.Self, listDebt, listDebt
	s.watch.TellCanaries(sw, who.Self, &who.Client, a, t, b)
	if !t.Returned {
		s.swarms.Announces++
		sw.Rate.Count(s.frame.Clock.NowMs)
	}
	sw.Learn(a)
	was := sw.At(who.Self).Role
	if who.First {
		s.saveAccount(x, sw.Edit(who.Self))
		s.join(who, a, t, b)
	} else {
		s.update(x)
	}
	if t.StepsBefore|t.StepsAfter != 0 {
		s.teller.NoteSteps(a.Member, t.StepsBefore, t.StepsAfter)
	}
	if t.Snatch && who.First && who.Earlier.Interrupted {
		sw.Edit(who.Interrupted).Flags |= swarms.FlagSnatched // its own word of that may still come
	}
	p := sw.Edit(who.Self)
	s.queueUsage(sw, p, b, t.Snatch)
	x.ack.Trial = s.watch.Hear(sw, who.Self, a, window.Heard{
		Member: a.Member, Uploaded: t.Uploaded, Charged: b.Charged(), Leecher: p.Role == swarms.RoleLeecher || was == swarms.RoleLeecher,
		// A redirect's reply is seldom read, so the request that follows it speaks to the audits.
		Current:  !who.First && t.Age >= proof.Repeated && !t.Ask,
		Inferred: t.Inferred || who.First || t.Pending.Up > 0,
	}, t)
	if a.Terms.Padding != 0 && sw.Buffer != nil {
		sw.Buffer.NotePadding(a.Terms.Padding, &s.frame.Policy)
	}
}

// join records a peer's first announce. That counts nothing, unless its client has been launched since another was heard.
func (s *Shard) join(who *identity.Sender, a *model.Announce, t *account.Tally, b *account.Bill) {
	sw, nowMs := who.Swarm, s.frame.Clock.NowMs
	if leeches := a.Left > 0 && swarms.RoleOf(a) != swarms.RoleGone; leeches && !who.Earlier.Exists {
		sw.NewLeechers++
	}
	p := sw.Edit(who.Self)
	s.noteEndpoint(sw, nil, a)
	p.HeardAtMs, p.StaleMs, p.EarnedMs, p.Passkeys = nowMs, 0, 0, swarms.Passkeys{Latest: a.Authorization.Passkey, Former: model.PasskeyNone}
	s.registry.BeginRun(p)
	s.registry.NoteAnnounce(sw, p, a, who.ListDebt)
	sw.Locate(who.Self, a.Addr, 0, window.ListedMs(&s.frame.Policy), s.swarms.Reach())
	s.registry.List(sw, who.Self, a)
	claim := newClaim(a, nowMs, nowMs)
	claim.LeftBefore = cmp.Or(who.Earlier.Left, a.Left)
	if t.Moved() {
		claim.FromMs, claim.AfterReset = s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy)), true
		s.book(sw, p, claim, b)
	} else if claim.LeftBefore > 0 {
		claim.Joined = true
		s.buffer(sw, p, &claim)
	}
}

// update records the announce of a known peer.
func (s *Shard) update(x *passage) {
	a, t, sw, p := &x.Announce, &x.tally, x.who.Swarm, x.who.Swarm.Edit(x.who.Self)
	s.noteEndpoint(sw, p, a)
	fromMs, was, stopped := s.claimFromMs(p, a, t, &x.bill), p.Role, a.Event == model.EventStopped && t.Age != proof.Stale
	if s.registry.Superseded(p, a) {
		stopped = stopped && !p.Listed()
	} else if t.Tense < account.Past {
		s.renew(&x.who, p, a, t)
	}
	s.saveAccount(x, p)
	claims := t.Claims() || was == swarms.RoleLeecher && stopped
	if joins := was == swarms.RoleGone && p.Role == swarms.RoleLeecher && t.After.Left > 0; !claims && !joins {
		return
	}
	claim := evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: fromMs, ToMs: s.frame.Clock.NowMs},
		Corrupt: t.Corrupt, LeftBefore: t.Before.Left, LeftAfter: t.After.Left, AfterReset: t.Inferred, Stopped: stopped,
	}
	if t.Uploaded > 0 && a.Seq == 0 {
		claim.IdleMs = swarms.ClampMs(fromMs - t.ProvenCurrentMs())
	}
	if !claims {
		claim.FromMs, claim.Joined = claim.ToMs, true
	}
	s.book(sw, p, claim, &x.bill)
}

// claimFromMs returns when the bytes that a has counted may have begun to move.
func (s *Shard) claimFromMs(p *swarms.Peer, a *model.Announce, t *account.Tally, b *account.Bill) int64 {
	nowMs, fromMs := s.frame.Clock.NowMs, min(p.CurrentAtMs(), b.FromMs)
	switch {
	case !t.Moved():
		return fromMs
	case t.Age != proof.Newest, a.Uploaded-t.Before.Uploaded > model.Add(t.Uploaded, t.Pending.Up):
		return min(fromMs, nowMs-s.frame.Policy.DueAfterMs()) // the announce that last vouched for p has overtaken a
	case !t.Repeating:
		return fromMs
	}
	// That announce was a repeat, and so perhaps a copy. Nobody reads the reply to a copy.
	heardMs := cmp.Or(t.ReadAfterMs, nowMs)
	if a.Event == model.EventNone && nowMs-p.CurrentAtMs() < s.frame.Policy.IntervalMs-s.frame.Policy.IntervalMs/8 {
		heardMs = min(heardMs, nowMs-s.frame.Policy.LongestIntervalMs()) // a has come early after it for no reason
	}
	return min(fromMs, max(t.Before.ChangedAtMs, heardMs))
}

// book gives the windows one claim for each item of a bill. Together they say what whole does.
func (s *Shard) book(sw *swarms.Swarm, p *swarms.Peer, whole evidence.Claim, b *account.Bill) {
	for i, item := range b.Items() {
		claim := whole
		claim.Uploaded, claim.Downloaded, claim.UpPercent, claim.DownPercent, claim.Revision = item.Up, item.Down, item.UpPercent, item.DownPercent, item.Revision
		if i < b.ItemCount-1 {
			claim.LeftAfter = min(whole.LeftBefore, max(whole.LeftAfter, whole.LeftBefore-item.Down))
			claim.Corrupt, claim.Stopped = 0, false
			whole.LeftBefore, whole.AfterReset = claim.LeftAfter, false
		}
		s.buffer(sw, p, &claim)
	}
}

// renew records that a known peer has been heard, and lists it as it says.
func (s *Shard) renew(who *identity.Sender, p *swarms.Peer, a *model.Announce, t *account.Tally) {
	sw := who.Swarm
	sinceMs, speaks := s.frame.Clock.NowMs-p.HeardAtMs, t.Age != proof.Stale
	if complete := t.After.Left == 0 || t.Lacks == 0 || speaks && a.Left == 0; complete && s.registry.HasSeededUntilNow(p, a, t) {
		s.registry.Earn(sw, p)
	}
	if speaks && p.ID != a.PeerID {
		s.registry.Rename(sw, p, &a.PeerID)
	} else if speaks && a.Event == model.EventStarted && (p.Role == swarms.RoleGone || t.After.Uploaded < t.Before.Uploaded) {
		s.registry.BeginRun(p)
	}
	p.HeardAtMs, p.StaleMs, p.EarnedMs = s.frame.Clock.NowMs, swarms.ClampMs(int64(p.StaleMs)+sinceMs), 0
	// An idle peer's announce cannot be told from a copy of its last, so it vouches
	// for the counters only if it comes about when one is expected. No repeat of a start is.
	expected := t.Age == proof.Repeated && sinceMs >= s.frame.Policy.IntervalMs/2 && a.Event != model.EventStarted
	if (t.Age == proof.Newest || expected) && t.Pending == (proof.Pair{}) {
		p.StaleMs, t.Repeating = 0, expected
	}
	// A run that a redirect has confirmed has had no announce yet.
	if !t.Returned || p.Activity.Announces == 0 && s.frame.Policy.Follows(model.PresenceApart) {
		s.registry.NoteAnnounce(sw, p, a, who.ListDebt)
	}
	sw.ChangedAtMs = s.frame.Clock.NowMs
	sw.NotePasskey(who.Self, a)
	if speaks {
		sw.Locate(who.Self, a.Addr, sinceMs, window.ListedMs(&s.frame.Policy), s.swarms.Reach())
		s.registry.List(sw, who.Self, a)
	}
}

// queueUsage tells the ledger what an announce has added.
func (s *Shard) queueUsage(sw *swarms.Swarm, p *swarms.Peer, b *account.Bill, snatch bool) {
	if b.ItemCount == 1 && b.Items()[0].Pair == (proof.Pair{}) && !snatch && !s.registry.SeedingIsDue(p) {
		return
	}
	for i, item := range b.Items() {
		usage := outbox.Usage{
			Member: p.Member, InfoHash: sw.Hash, SiteID: sw.SiteID, Uploaded: item.Up, Downloaded: item.Down, UpPercent: item.UpPercent, DownPercent: item.DownPercent,
		}
		if item.Waived {
			s.teller.Waive(&usage)
		}
		s.queueWaited(sw, &usage, &item)
		last := i == b.ItemCount-1
		if last && s.registry.SeedingIsDue(p) {
			usage.SeededMs = s.registry.TakeSeededMs(sw, p)
		}
		if last && snatch {
			p.Flags, usage.Snatches, sw.Snatches = p.Flags|swarms.FlagSnatched, 1, model.Add(sw.Snatches, 1)
		}
		if usage.Uploaded|usage.Downloaded|usage.SeededMs|usage.Snatches != 0 {
			s.sealer.AddUsage(sw, account.Dated(&s.frame.Policy, usage, s.frame.Clock.NowMs, item.Revision))
		}
	}
}

// queueWaited takes out of an item's usage the download that has an earlier date, and queues that by itself.
func (s *Shard) queueWaited(sw *swarms.Swarm, usage *outbox.Usage, item *account.Billed) {
	if item.Waited == 0 || usage.DownPercent == 0 || outbox.PriceDate(item.PricedAtMs, &s.frame.Policy) == outbox.PriceDate(s.frame.Clock.NowMs, &s.frame.Policy) {
		return
	}
	earlier := *usage
	earlier.Uploaded, earlier.Downloaded, usage.Downloaded = 0, item.Waited, usage.Downloaded-item.Waited
	s.sealer.AddUsage(sw, account.Dated(&s.frame.Policy, earlier, item.PricedAtMs, item.Revision))
}
