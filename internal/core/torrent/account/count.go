package account

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is the second stage of an announce, which finds what it adds. Package proof counts the bytes.

// Tally is what one announce adds.
type Tally struct {
	proof.Outcome
	Before, After proof.Reading
	// from is where the count stood before, on the scale of the account's terms.
	from    proof.Pair
	Corrupt int64
	// Finished says that the announce ends a download, and snatch that this is the peer's first.
	Finished, Snatch bool
	Tense            tense
	// lastWord is the client's word before the announce, unless nobody reads its replies.
	lastWord word
	// lacked says that the client lacked something by its word before.
	lacked bool
	// askedMs is when the redirect that the announce follows was given.
	askedMs int64
	// Challenged says that its own redirect only asks whether the client is there, and newID that its peer id is not its record's.
	Challenged, newID bool
	// StepsBefore and StepsAfter are the counter's ExtraSteps.
	StepsBefore, StepsAfter int

	// The rest is all that recording needs of the account. Fetched is its latest downloaded, Timed its counter's
	// IsTimed, and inDoubt says that it still has its heritage.
	Lacks, Fetched            int64
	Repeating, Timed, inDoubt bool
}

// Conclude follows the count and the price.
func (t *Tally) Conclude(k *Account) {
	t.Lacks, t.Fetched = k.Lacks(), k.Latest().Downloaded
	t.StepsAfter = k.Counter.ExtraSteps()
	t.Repeating, t.Timed, t.inDoubt = k.Repeating, k.Counter.IsTimed(), k.Heritage.Present
}

// Moved reports whether any bytes have counted.
func (t *Tally) Moved() bool { return t.Uploaded|t.Downloaded != 0 }

// ProvenCurrentMs returns the last time at which the counters before this announce are known to have been the client's present ones.
func (t *Tally) ProvenCurrentMs() int64 {
	if t.Returned {
		return t.Before.ChangedAtMs // a ticket says nothing of the time before its request
	}
	return max(t.Before.ChangedAtMs, t.ReadAfterMs)
}

// ErrSeqForgotten refuses a numbered announce whose number is no longer remembered.
var ErrSeqForgotten = fsm.Refuse(fsm.Invalid, "seq: the tracker no longer knows whether this number was counted")

// Arrival describes to k's counter the moment of an announce. heldMs is how long a node has held that, if longer than the grace.
func (s *Teller) Arrival(k *Account, heldMs int64) proof.Arrival {
	return proof.Arrival{NowMs: s.Clock.NowMs, Policy: &s.Policy, HeldMs: heldMs, HomeAtMs: s.HomeAtMs(k), Scratch: &s.counting}
}

// Count fills t, which is zero but for its Outcome, with what a adds. It changes only k, and may mark who's record as snatched.
func (s *Teller) Count(who *Client, k *Account, a *model.Announce, at proof.Arrival, t *Tally) error {
	p := &who.Record
	at.AfterMs = max(at.AfterMs, who.OtherSwarmAtMs)
	t.Before = k.Latest()
	at.Restored = !who.First && s.BeforeRestore(t.Before.ChangedAtMs)
	rebased := k.rebaseForHybrid(p.HeardAtMs, a)
	k.rebaseAway(a, at)
	t.from = k.Paid()
	begins := !k.Counter.Begun()
	at.Relaunched = begins && !who.Legacy.GoesOn && who.Relaunch.countsAtOnce()
	t.Outcome = k.Counter.Observe(a, at)
	if t.Forgotten {
		return ErrSeqForgotten
	}
	if rebased && !who.First {
		t.from = k.Paid()
	}
	if k.Heritage.Present {
		t.Uploaded, t.Downloaded = 0, 0 // its client is still in doubt, so it is a new base
	}
	switch t.After = k.Counter.Latest(); {
	case !s.Policy.Follows(model.PresenceApart):
		if s.mayPrecedeItsStopped(a, t) {
			t.Age = proof.Stale
		}
	case !who.First:
		if t.newID = p.ID != a.PeerID; t.Returned {
			t.askedMs = k.Counter.AskedAtMs(&a.Ticket, a, s.Clock.NowMs)
		}
		s.placeInTime(who, k, a, t)
	}
	k.Elsewhere.deduct(a, t)
	s.addFirstRise(k, a, t, p.Hidden)
	if who.Legacy.GoesOn {
		t.Uploaded, t.Downloaded, t.Inferred = who.Legacy.Rise.Up, who.Legacy.Rise.Down, true
	} else if begins {
		s.countRelaunch(who.Relaunch, k, a, t)
	}
	if who.First {
		if k.Counter.TakeOver(who.Legacy); who.Legacy.IsLate() && who.Earlier.Snatched {
			p.Snatched = true
		}
		k.Corrupt, k.Download = a.Corrupt, Download{Lacks: a.Left > 0, Fetched: a.Left > 0 && a.Downloaded > 0}
		t.Finished = who.finishesAtFirst(a) && !who.Earlier.MayHaveStopped || t.Downloaded > 0 && a.Left == 0 && who.Earlier.Left > 0 || who.FinishedInLostTime
		t.Snatch = t.Finished && !who.Earlier.Snatched && !p.Snatched
		return nil
	}
	t.Corrupt = k.countCorrupt(a, t)
	if t.Tense != present && k.Lacks() == 0 {
		t.Snatch = k.Download.followLate(a, t, p)
		t.Finished = t.Snatch
	} else {
		t.Finished, t.Snatch = k.Download.follow(a, t, p, who.Size)
	}
	return nil
}

// CountAnswer takes a if it follows a proof.Challenge. Its bytes have been counted before the redirect.
func (s *Teller) CountAnswer(who *Client, k *Account, a *model.Announce, t *Tally) (answers bool) {
	if a.Ticket.Empty() || a.Seq != 0 || !s.Policy.Follows(model.PresenceApart) {
		return false
	}
	t.Receipt = proof.Challenge(a.Ticket)
	if t.askedMs = k.Counter.AskedAtMs(&t.Receipt, a, s.Clock.NowMs); t.askedMs == 0 {
		return false
	}
	p := &who.Record
	t.Returned, t.from, t.Before, t.After = true, k.Paid(), k.Latest(), k.Latest()
	s.placeInTime(who, k, a, t)
	t.Finished, t.Snatch = k.Download.follow(a, t, p, who.Size)
	return true
}

// mayPrecedeItsStopped reports whether a comes just after its peer's stopped, and looks like a request of the
// run which that has ended. It would put a peer that has left back on the lists. It is feature level 4's placeInTime.
func (s *Teller) mayPrecedeItsStopped(a *model.Announce, t *Tally) bool {
	if !t.Before.Stopped || s.Clock.NowMs-t.Before.ChangedAtMs > s.Policy.GraceMs() || t.Age == proof.Newest && t.Moved() {
		return false
	}
	if t.ReadAfterMs >= t.Before.ChangedAtMs && !t.Returned || a.Seq != 0 {
		return false
	}
	lackedMore := a.Left > t.Before.Left && t.Before.Downloaded > 0
	return a.Event == model.EventNone || a.Event == model.EventStarted && lackedMore && t.Age == proof.Ambiguous
}

// countCorrupt returns the rise of corrupt. It only ever excuses a gap, so the newest announces are enough.
func (k *Account) countCorrupt(a *model.Announce, t *Tally) (rise int64) {
	begins := a.Event == model.EventStarted || t.Before.Stopped || t.Inferred
	if t.Age != proof.Newest {
		return 0
	}
	if begins && a.Corrupt < k.Corrupt {
		k.Corrupt = 0
	}
	rise, k.Corrupt = max(0, a.Corrupt-k.Corrupt), max(k.Corrupt, a.Corrupt)
	return rise
}

// Download tells a download from a recheck. Both raise left and bring it back to zero, and the event
// is no proof: clients say completed after a recheck too, and some say it early or never.
type Download struct {
	// Lacks says that the peer has been heard to lack something since it was last complete, and
	// fetched that it has downloaded some of that.
	Lacks, Fetched bool
	// addedAgain says that it has come under a new peer id with nothing, and so may make another snatch.
	addedAgain bool
}

// follow takes a later announce of p, and reports whether it finishes a download and makes a snatch.
func (d *Download) follow(a *model.Announce, t *Tally, p *Record, size int64) (finished, snatch bool) {
	counted := t.Downloaded > 0
	switch {
	case t.Age == proof.Stale && !counted:
		return false, false
	case a.Left > 0:
		d.addedAgain = d.addedAgain || p.ID != a.PeerID && a.Left >= size
		d.Lacks, d.Fetched = true, d.Fetched || counted
		return false, false
	case t.Age == proof.Ambiguous && a.Downloaded == 0:
		return false, false // it may be an old start of a seeder
	}
	first := !p.Snatched
	lacked := d.Lacks || counted && a.Event == model.EventCompleted
	shown := first && a.Downloaded|t.Before.Downloaded > 0
	finished = lacked && (d.Fetched || counted || shown)
	snatch = finished && (first || d.addedAgain)
	if finished || t.Pending.Down == 0 { // or the bytes that would finish it have yet to be proven
		*d = Download{}
	}
	return finished, snatch
}

// followLate takes a late announce of a peer that lacks nothing by now, and reports whether it shows the peer's first snatch.
func (d *Download) followLate(a *model.Announce, t *Tally, p *Record) (snatch bool) {
	if p.Snatched || a.Seq == 0 && t.Downloaded == 0 {
		return false
	}
	d.Lacks, d.Fetched = d.Lacks || a.Left > 0 || a.Event == model.EventCompleted, d.Fetched || t.Downloaded > 0
	if snatch = d.Lacks && d.Fetched; snatch {
		*d = Download{}
	}
	return snatch
}

// finishesAtFirst reports whether a peer's first announce finishes a download. Its client may
// have finished and restarted before it could say so.
func (who *Client) finishesAtFirst(a *model.Announce) bool {
	switch {
	case a.Left > 0:
		return false
	case !who.Earlier.Exists:
		return a.Event == model.EventCompleted && a.Downloaded > who.Size/2
	}
	return who.Earlier.Interrupted
}

// Claims reports whether a known peer's announce would add to a window.
func (t *Tally) Claims() bool { return t.Moved() || t.Corrupt != 0 || t.After.Left != t.Before.Left }

// FetchesTheRest reports whether a new peer, whose started was lost, may have finished the download of the account k.
func (s *Teller) FetchesTheRest(a *model.Announce, k *Account) bool {
	return a.Downloaded > 0 && a.Left == 0 && k.Lacks() > 0 && s.Policy.Follows(model.PresenceApart)
}

// AwaitsTick reports whether k has bytes that a tick is to count. That would not find them in the cold log.
func (s *Teller) AwaitsTick(k *Account) bool {
	return k.Terms.OfferCount > 0 && s.Policy.Follows(model.WaitsEnd) && k.Counter.Waiting() != proof.Pair{}
}
