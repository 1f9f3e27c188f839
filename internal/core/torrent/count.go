package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is the second stage of an announce, which finds what it adds. Package proof counts the bytes.

// tally is what one announce adds.
type tally struct {
	proof.Outcome
	before, after proof.Reading
	// from is where the count stood before, on the scale of the account's terms.
	from    proof.Pair
	corrupt int64
	// finished says that the announce ends a download, and snatch that this is the peer's first.
	finished, snatch bool
	tense            tense
	// lastWord is the client's word before the announce, unless nobody reads its replies.
	lastWord word
	// lacked says that the client lacked something by its word before.
	lacked bool
	// askedMs is when the redirect that the announce follows was given.
	askedMs int64
	// challenged says that its own redirect only asks whether the client is there, and newID that its peer id is not its record's.
	challenged, newID bool
}

func (t *tally) moved() bool { return t.Uploaded|t.Downloaded != 0 }

// provenCurrentMs returns the last time at which the counters before this announce are known to have been the client's present ones.
func (t *tally) provenCurrentMs() int64 {
	if t.Returned {
		return t.before.ChangedAtMs // a ticket says nothing of the time before its request
	}
	return max(t.before.ChangedAtMs, t.ReadAfterMs)
}

var errSeqForgotten = fsm.Refuse(fsm.Invalid, "seq: the tracker no longer knows whether this number was counted")

// count changes only k. heldMs is how long a node has held a, if that was longer than the grace.
func (s *Shard) count(who *sender, k *account, a *model.Announce, heldMs int64) (t tally, err error) {
	p := &who.swarm.peers[who.self]
	if t, answers := s.countAnswer(who, k, a); answers {
		return t, nil
	}
	at := proof.Arrival{NowMs: s.clock.NowMs, Policy: &s.policy, HeldMs: heldMs, HomeAtMs: s.homeAtMs(k), Scratch: &s.scratch.counting}
	at.Seen, at.AfterMs = s.placeAtLevel3(who, k, a)
	at.AfterMs = max(at.AfterMs, who.otherSwarmAtMs)
	s.inherit(who.swarm, p, k, a, at.Seen)
	t.before = k.latest()
	at.Restored = !who.first && s.beforeRestore(t.before.ChangedAtMs)
	rebased := k.rebaseForHybrid(p, a)
	k.rebaseAway(a, at)
	t.from = k.paid()
	begins := !k.counter.Begun()
	t.Outcome = k.counter.Observe(a, at)
	if t.Forgotten {
		return tally{}, errSeqForgotten
	}
	if rebased && !who.first {
		t.from = k.paid()
	}
	if k.heritage.present {
		t.Uploaded, t.Downloaded = 0, 0 // its client is still in doubt, so it is a new base
	}
	switch t.after = k.counter.Latest(); {
	case !s.policy.Follows(model.PresenceApart):
		if s.mayPrecedeItsStopped(a, &t) {
			t.Age = proof.Stale
		}
	case !who.first:
		if t.newID = p.id != a.PeerID; t.Returned {
			t.askedMs = k.counter.AskedAtMs(a.Ticket, a, s.clock.NowMs)
		}
		s.placeInTime(who, k, a, &t)
	}
	k.elsewhere.deduct(a, &t)
	s.addFirstRise(k, a, &t, p.onlyImported() && who.swarm.endpointsOf(p) == endpoints{})
	if who.legacy.GoesOn {
		t.Uploaded, t.Downloaded, t.Inferred = who.legacy.Rise.Up, who.legacy.Rise.Down, true
	} else if begins {
		s.countRelaunch(who.relaunch, k, a, &t)
	}
	if who.first {
		if k.counter.TakeOver(who.legacy); who.legacy.IsLate() && who.earlier.snatched {
			p.flags |= flagSnatched
		}
		k.corrupt, k.download = a.Corrupt, download{lacks: a.Left > 0, fetched: a.Left > 0 && a.Downloaded > 0}
		t.finished = who.finishesAtFirst(a) && !who.earlier.mayHaveStopped || t.Downloaded > 0 && a.Left == 0 && who.earlier.left > 0 || s.finishedInLostTime(who, a)
		t.snatch = t.finished && !who.earlier.snatched && p.flags&flagSnatched == 0
		return t, nil
	}
	t.corrupt = k.countCorrupt(a, &t)
	if t.tense != present && k.lacks() == 0 {
		t.snatch = k.download.followLate(a, &t, p)
		t.finished = t.snatch
	} else {
		t.finished, t.snatch = k.download.follow(a, &t, p, who.swarm.size)
	}
	return t, nil
}

// countAnswer takes a if it follows a proof.Challenge. Its bytes have been counted before the redirect.
func (s *Shard) countAnswer(who *sender, k *account, a *model.Announce) (t tally, answers bool) {
	if a.Ticket.Empty() || a.Seq != 0 || !s.policy.Follows(model.PresenceApart) {
		return t, false
	}
	t.Receipt = proof.Challenge(a.Ticket)
	if t.askedMs = k.counter.AskedAtMs(t.Receipt, a, s.clock.NowMs); t.askedMs == 0 {
		return t, false
	}
	p := &who.swarm.peers[who.self]
	t.Returned, t.from, t.before, t.after = true, k.paid(), k.latest(), k.latest()
	s.placeInTime(who, k, a, &t)
	t.finished, t.snatch = k.download.follow(a, &t, p, who.swarm.size)
	return t, true
}

// mayPrecedeItsStopped reports whether a comes just after its peer's stopped, and looks like a request of the
// run which that has ended. It would put a peer that has left back on the lists. It is feature level 4's placeInTime.
func (s *Shard) mayPrecedeItsStopped(a *model.Announce, t *tally) bool {
	if !t.before.Stopped || s.clock.NowMs-t.before.ChangedAtMs > s.policy.GraceMs() || t.Age == proof.Newest && t.moved() {
		return false
	}
	if t.ReadAfterMs >= t.before.ChangedAtMs && !t.Returned || a.Seq != 0 {
		return false
	}
	lackedMore := a.Left > t.before.Left && t.before.Downloaded > 0
	return a.Event == model.EventNone || a.Event == model.EventStarted && lackedMore && t.Age == proof.Ambiguous
}

// countCorrupt returns the rise of corrupt. It only ever excuses a gap, so the newest announces are enough.
func (k *account) countCorrupt(a *model.Announce, t *tally) (rise int64) {
	begins := a.Event == model.EventStarted || t.before.Stopped || t.Inferred
	if t.Age != proof.Newest {
		return 0
	}
	if begins && a.Corrupt < k.corrupt {
		k.corrupt = 0
	}
	rise, k.corrupt = max(0, a.Corrupt-k.corrupt), max(k.corrupt, a.Corrupt)
	return rise
}

// download tells a download from a recheck. Both raise left and bring it back to zero, and the event
// is no proof: clients say completed after a recheck too, and some say it early or never.
type download struct {
	// lacks says that the peer has been heard to lack something since it was last complete, and
	// fetched that it has downloaded some of that.
	lacks, fetched bool
	// addedAgain says that it has come under a new peer id with nothing, and so may make another snatch.
	addedAgain bool
}

// follow takes a later announce of p, and reports whether it finishes a download and makes a snatch.
func (d *download) follow(a *model.Announce, t *tally, p *peer, size int64) (finished, snatch bool) {
	counted := t.Downloaded > 0
	switch {
	case t.Age == proof.Stale && !counted:
		return false, false
	case a.Left > 0:
		d.addedAgain = d.addedAgain || p.id != a.PeerID && a.Left >= size
		d.lacks, d.fetched = true, d.fetched || counted
		return false, false
	case t.Age == proof.Ambiguous && a.Downloaded == 0:
		return false, false // it may be an old start of a seeder
	}
	first := p.flags&flagSnatched == 0
	lacked := d.lacks || counted && a.Event == model.EventCompleted
	shown := first && a.Downloaded|t.before.Downloaded > 0
	finished = lacked && (d.fetched || counted || shown)
	snatch = finished && (first || d.addedAgain)
	if finished || t.Pending.Down == 0 { // or the bytes that would finish it have yet to be proven
		*d = download{}
	}
	return finished, snatch
}

// followLate takes a late announce of a peer that lacks nothing by now, and reports whether it shows the peer's first snatch.
func (d *download) followLate(a *model.Announce, t *tally, p *peer) (snatch bool) {
	if p.flags&flagSnatched != 0 || a.Seq == 0 && t.Downloaded == 0 {
		return false
	}
	d.lacks, d.fetched = d.lacks || a.Left > 0 || a.Event == model.EventCompleted, d.fetched || t.Downloaded > 0
	if snatch = d.lacks && d.fetched; snatch {
		*d = download{}
	}
	return snatch
}

// finishesAtFirst reports whether a peer's first announce finishes a download. Its client may
// have finished and restarted before it could say so.
func (who *sender) finishesAtFirst(a *model.Announce) bool {
	switch {
	case a.Left > 0:
		return false
	case !who.earlier.exists:
		return a.Event == model.EventCompleted && a.Downloaded > who.swarm.size/2
	}
	return who.earlier.interrupted != noPeer
}
