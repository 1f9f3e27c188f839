package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Each tier of a Transmission's URLs ends a run in its own time, perhaps under the next peer id.
// This file hands what package count knows of them from one id's record to the next.

func (s level3) tiered(a *model.Announce) bool {
	return s.frame.Policy.Follows(model.TrackerIDs) && count.IsTransmission(&a.PeerID) && a.Seq == 0
}

func starts(a *model.Announce) bool {
	return a.Event == model.EventStarted || a.Event == model.EventPaused
}

// admitAfter is admit for a peer id whose client's record so far is previous, or NoPeer.
func (s level3) admitAfter(sw *swarms.Swarm, a *model.Announce, previous, latest int32) int32 {
	if previous == swarms.NoPeer || !s.tiered(a) {
		return s.admit(sw, a, latest)
	}
	if p := sw.At(previous); starts(a) && !p.Listed() {
		s.editCounter(sw.Edit(previous), (*count.Record).CloseIfIdle)
	}
	carried, changedAtMs := s.carriedBy(sw.At(previous)), s.counted(sw.At(previous)).ChangedAtMs()
	snatched := sw.At(previous).Flags & swarms.FlagSnatched
	self := s.admit(sw, a, latest)
	if a.Left < sw.Size {
		sw.Edit(self).Flags |= snatched // a repair is no second download
	}
	s.editCounter(sw.Edit(self), func(r *count.Record) {
		if r.Inherit(carried); changedAtMs >= s.frame.Clock.NowMs {
			r.MarkSuccessor()
		}
	})
	return self
}

func (s level3) carriedBy(p *swarms.Peer) count.Carried {
	var r count.Record
	s.swarms.Counters.Read(p, &r)
	return r.Carried()
}

// leftBehind reports whether a comes from a tier with a replaced passkey, and its client has begun a run
// without that tier. self is the record of a's peer id, or NoPeer.
func (s level3) leftBehind(sw *swarms.Swarm, self int32, a *model.Announce) (leftBehind bool) {
	if !a.OldPasskey || !s.tiered(a) {
		return false
	}
	var r count.Record
	check := func(at int32) {
		latest := sw.At(at).Passkeys.Latest
		ownRun := latest != model.PasskeyUnknown && latest == a.Authorization.Passkey
		leftBehind = leftBehind || r.Supersedes() && !ownRun
	}
	if self != swarms.NoPeer {
		s.swarms.Counters.Read(sw.At(self), &r)
		check(self)
	}
	s.namesakes(sw, a, &r, check)
	return leftBehind
}

// endsEarlierRun applies a further tier's announce to the run before, if a's peer id has not begun one of its own.
func (s level3) endsEarlierRun(sw *swarms.Swarm, self int32, a *model.Announce) (applied bool) {
	if a.Event == model.EventNone {
		return false
	}
	var own, earlier count.Record
	s.swarms.Counters.Read(sw.At(self), &own)
	if !own.Shared() {
		return false
	}
	_, seen := own.Remembers(a)
	if starts(a) {
		s.settleHeld(sw, a, !own.Contradicted())
	}
	previous := s.predecessor(sw, a, &earlier)
	if previous == swarms.NoPeer || seen {
		return false
	}
	if !starts(a) {
		s.update(sw, previous, a)
	}
	carried := s.carriedBy(sw.At(previous))
	if starts(a) {
		s.editCounter(sw.Edit(self), func(r *count.Record) { r.Succeed(carried, s.frame.Clock.NowMs) })
		return false
	}
	s.editCounter(sw.Edit(self), func(r *count.Record) { r.Follow(a, s.frame.Clock.NowMs, carried) })
	if a.Event == model.EventStopped && sw.At(self).Listed() {
		s.registry.Unlist(sw, self)
	}
	return true
}

// settleHeld comes with a client's start. A stopped that an earlier peer id's record holds
// has ended that id's own run and counts, unless the client has sent another.
func (s level3) settleHeld(sw *swarms.Swarm, a *model.Announce, counts bool) {
	var r count.Record
	s.namesakes(sw, a, &r, func(at int32) {
		if !r.Holds() {
			return
		}
		if held := *a; counts {
			held.PeerID, held.TrackerID = sw.At(at).ID, model.TrackerID{}
			s.editCounter(sw.Edit(at), func(r *count.Record) { r.Release(&held) })
			s.update(sw, at, &held)
		} else {
			s.editCounter(sw.Edit(at), (*count.Record).Discard)
		}
		s.swarms.Counters.Read(sw.At(at), &r)
	})
}
