package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Each tier of a Transmission's URLs ends a run in its own time, perhaps under the next peer id.
// This file hands what package count knows of them from one id's record to the next.

func (s level3) tiered(a *model.Announce) bool {
	return s.policy.Follows(model.TrackerIDs) && count.IsTransmission(&a.PeerID) && a.Seq == 0
}

func starts(a *model.Announce) bool {
	return a.Event == model.EventStarted || a.Event == model.EventPaused
}

// admitAfter is admit for a peer id whose client's record so far is previous, or noPeer.
func (s level3) admitAfter(sw *swarm, a *model.Announce, previous, latest int32) int32 {
	if previous == noPeer || !s.tiered(a) {
		return s.admit(sw, a, latest)
	}
	if p := &sw.peers[previous]; starts(a) && !p.listed() {
		s.editCounter(sw.edit(previous), (*count.Record).CloseIfIdle)
	}
	carried, changedAtMs := s.carriedBy(&sw.peers[previous]), s.counted(&sw.peers[previous]).ChangedAtMs()
	snatched := sw.peers[previous].flags & flagSnatched
	self := s.admit(sw, a, latest)
	if a.Left < sw.size {
		sw.edit(self).flags |= snatched // a repair is no second download
	}
	s.editCounter(sw.edit(self), func(r *count.Record) {
		if r.Inherit(carried); changedAtMs >= s.clock.NowMs {
			r.MarkSuccessor()
		}
	})
	return self
}

func (s level3) carriedBy(p *peer) count.Carried {
	var r count.Record
	s.counters.read(p, &r)
	return r.Carried()
}

// leftBehind reports whether a comes from a tier with a replaced passkey, and its client has begun a run
// without that tier. self is the record of a's peer id, or noPeer.
func (s level3) leftBehind(sw *swarm, self int32, a *model.Announce) (leftBehind bool) {
	if !a.OldPasskey || !s.tiered(a) {
		return false
	}
	var r count.Record
	check := func(at int32) {
		latest := sw.peers[at].passkeys.latest
		ownRun := latest != model.PasskeyUnknown && latest == a.Authorization.Passkey
		leftBehind = leftBehind || r.Supersedes() && !ownRun
	}
	if self != noPeer {
		s.counters.read(&sw.peers[self], &r)
		check(self)
	}
	s.namesakes(sw, a, &r, check)
	return leftBehind
}

// endsEarlierRun applies a further tier's announce to the run before, if a's peer id has not begun one of its own.
func (s level3) endsEarlierRun(sw *swarm, self int32, a *model.Announce) (applied bool) {
	if a.Event == model.EventNone {
		return false
	}
	var own, earlier count.Record
	s.counters.read(&sw.peers[self], &own)
	if !own.Shared() {
		return false
	}
	_, seen := own.Remembers(a)
	if starts(a) {
		s.settleHeld(sw, a, !own.Contradicted())
	}
	previous := s.predecessor(sw, a, &earlier)
	if previous == noPeer || seen {
		return false
	}
	if !starts(a) {
		s.update(sw, previous, a)
	}
	carried := s.carriedBy(&sw.peers[previous])
	if starts(a) {
		s.editCounter(sw.edit(self), func(r *count.Record) { r.Succeed(carried, s.clock.NowMs) })
		return false
	}
	s.editCounter(sw.edit(self), func(r *count.Record) { r.Follow(a, s.clock.NowMs, carried) })
	if a.Event == model.EventStopped && sw.peers[self].listed() {
		s.unlist(sw, self)
	}
	return true
}

// settleHeld comes with a client's start. A stopped that an earlier peer id's record holds
// has ended that id's own run and counts, unless the client has sent another.
func (s level3) settleHeld(sw *swarm, a *model.Announce, counts bool) {
	var r count.Record
	s.namesakes(sw, a, &r, func(at int32) {
		if !r.Holds() {
			return
		}
		if held := *a; counts {
			held.PeerID, held.TrackerID = sw.peers[at].id, model.TrackerID{}
			s.editCounter(sw.edit(at), func(r *count.Record) { r.Release(&held) })
			s.update(sw, at, &held)
		} else {
			s.editCounter(sw.edit(at), (*count.Record).Discard)
		}
		s.counters.read(&sw.peers[at], &r)
	})
}
