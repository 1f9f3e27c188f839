package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// This file decides what an unknown peer id is: a new peer, or a known one under a new name.

// predecessorsMax is how many of a member's newest records may be the predecessor of a
// new peer id. It bounds the cost of a client that draws one for each announce.
const predecessorsMax = 256

func aliasOf(a *model.Announce, record int32) *swarms.Peer {
	return &swarms.Peer{Member: a.Member, ID: a.PeerID, Role: swarms.RoleAlias, Position: record}
}

// resolve returns the record that an announce under the record or alias i goes to.
func (s level3) resolve(sw *swarms.Swarm, i int32) int32 {
	if sw.At(i).Role != swarms.RoleAlias {
		return i
	}
	alias := sw.Edit(i)
	alias.HeardAtMs = s.frame.Clock.NowMs
	return alias.Position
}

// namesakes yields the records of the client that sends a under other peer ids, each decoded
// into r. The key alone is no proof, since copies of one session share it.
func (s level3) namesakes(sw *swarms.Swarm, a *model.Announce, r *count.Record, yield func(at int32)) {
	decoded := int32(swarms.NoPeer)
	for i, n := sw.NewestOf(a.Member), 0; i != swarms.NoPeer && n < predecessorsMax && a.Key != 0; i, n = sw.At(i).Older, n+1 {
		id, at := &sw.At(i).ID, i
		if sw.At(i).Role == swarms.RoleAlias {
			at = sw.At(i).Position
		}
		if *id == a.PeerID || !sw.ListensAt(sw.At(at), a.Addr) && (!count.IsTransmission(id) || !count.IsTransmission(&a.PeerID)) {
			continue
		}
		if at != decoded {
			s.swarms.Counters.Read(sw.At(at), r)
			decoded = at
		}
		if r.HasKey(id, a) || s.importedAs(sw, sw.At(at), r, a) {
			yield(at)
		}
	}
}

// importedAs reports whether p, whose record is r, may be the Transmission that sends a under its next
// peer id. Sites do not store the key that would tell, so the endpoint has to, unless the site hid it.
func (s level3) importedAs(sw *swarms.Swarm, p *swarms.Peer, r *count.Record, a *model.Announce) bool {
	return s.tiered(a) && p.OnlyImported() && count.IsTransmission(&p.ID) && r.Keyless(&p.ID) &&
		(sw.ListensAt(p, a.Addr) || sw.EndpointsOf(p) == swarms.Endpoints{}) && (!s.importedInactive(p) || identity.MayEndLastLaunch(sw, p, a))
}

// predecessor returns the latest of the namesakes, and decodes it into r.
func (s level3) predecessor(sw *swarms.Swarm, a *model.Announce, r *count.Record) int32 {
	best, bestAtMs := int32(swarms.NoPeer), int64(0)
	s.namesakes(sw, a, r, func(at int32) {
		// Replays do not move this time. A run that has bytes and has not stopped goes first.
		atMs := r.Summary().ChangedAtMs()
		if r.Running() {
			atMs += s.frame.Policy.HorizonMs()
		}
		if best == swarms.NoPeer || atMs > bestAtMs {
			best, bestAtMs = at, atMs
		}
	})
	if best != swarms.NoPeer {
		s.swarms.Counters.Read(sw.At(best), r)
	}
	return best
}

// meet applies the announce of an unknown peer id, and returns the index of its record.
// It returns NoPeer for one that is refused and continues no run.
func (s level3) meet(sw *swarms.Swarm, a *model.Announce) int32 {
	if former := s.returnToFormer(sw, a); former != swarms.NoPeer {
		return former
	}
	switch self, known := s.recall(sw, a); {
	case self != swarms.NoPeer:
		s.coverRecalled(sw, self, a)
		s.continueWith(sw, self, a)
		return self
	case known:
		return sw.LatestOf(a.Member) // without its record it can count nothing
	}
	var earlier count.Record
	if s.tiered(a) && starts(a) {
		s.settleHeld(sw, a, true)
	}
	previous := s.predecessor(sw, a, &earlier)
	continues := previous != swarms.NoPeer && earlier.Continues(a) && s.registry.Accepts(sw, sw.At(previous), a)
	switch {
	case s.leftBehind(sw, swarms.NoPeer, a):
		return previous
	case continues && a.Event == model.EventStopped:
		// These are the last totals of the old run. The new id then begins one of its own.
		certain := s.endRun(sw, previous, swarms.NoPeer, a)
		self := s.admitAfter(sw, a, previous, swarms.NoPeer)
		s.editCounter(sw.Edit(self), (*count.Record).MarkSuccessor)
		if !certain || !count.IsTransmission(&a.PeerID) {
			s.cover(sw, self, a)
		}
		return self
	case s.tiered(a) && previous != swarms.NoPeer && earlier.Finishes(a) && s.registry.Accepts(sw, sw.At(previous), a):
		// The stopped that is queued behind it will go on from these totals.
		s.update(sw, previous, a)
		s.editCounter(sw.Edit(previous), func(r *count.Record) { r.Close(s.frame.Clock.NowMs) })
		return s.admitAfter(sw, a, previous, previous)
	case continues && !count.IsTransmission(&a.PeerID):
		aliased := s.addAlias(sw, a, previous)
		s.update(sw, previous, a)
		if aliased || a.CountOnly {
			return previous
		}
		// Past the quota the new id goes on from these totals, in a record that it takes over.
	case s.tiered(a) && previous != swarms.NoPeer && a.Event == model.EventStopped && a.Uploaded|a.Downloaded == 0:
		s.editCounter(sw.Edit(previous), func(r *count.Record) { r.NoteEmptyStopped(a, s.frame.Clock.NowMs) })
		if a.CountOnly {
			return swarms.NoPeer
		}
	case a.CountOnly:
		return swarms.NoPeer
	case s.tiered(a) && previous != swarms.NoPeer && starts(a) && (s.earlier.echo.chain.Gains(a, s.frame.Clock.NowMs, &s.frame.Policy) || a.Event == model.EventStarted && a.Uploaded|a.Downloaded != 0 && earlier.Stopped()):
		return s.admitLateStart(sw, a, previous)
	}
	return s.admitAfter(sw, a, previous, sw.LatestOf(a.Member))
}

// continueWith applies the announce of a known peer, if it may speak for it.
func (s level3) continueWith(sw *swarms.Swarm, self int32, a *model.Announce) {
	if p := sw.At(self); p.Flags&swarms.FlagReplaced != 0 && count.IsTransmission(&p.ID) {
		var r count.Record
		s.swarms.Counters.Read(p, &r)
		if _, replay := r.Remembers(a); replay {
			sw.Edit(self).Flags |= swarms.FlagRecalled // it would be in the cold log, had it not waited for its stopped
		}
	}
	switch {
	case !s.registry.Accepts(sw, sw.At(self), a), s.leftBehind(sw, self, a):
	case s.tiered(a) && s.endsEarlierRun(sw, self, a):
	case a.Event == model.EventStopped && a.Seq == 0 && count.IsTransmission(&a.PeerID):
		s.stopTransmission(sw, self, a)
	default:
		s.update(sw, self, a)
	}
}

// stopTransmission applies a stopped under a known peer id. It may end the run before that
// id's own, if the id's started has overtaken it.
func (s level3) stopTransmission(sw *swarms.Swarm, self int32, a *model.Announce) {
	var earlier, own count.Record
	s.swarms.Counters.Read(sw.At(self), &own)
	if _, seen := own.Remembers(a); seen || !own.Young() || a.Uploaded|a.Downloaded == 0 || own.Chain().Overtook(a) {
		s.update(sw, self, a)
		return
	}
	likeliest := s.predecessor(sw, a, &earlier)
	switch {
	case likeliest == swarms.NoPeer:
		s.update(sw, self, a)
		return
	case !earlier.Precedes(&own, a) || earlier.Covered(s.frame.Clock.NowMs):
		likeliest = self
	}
	if certain := s.endRun(sw, likeliest, self, a); !certain || likeliest != self {
		s.editCounter(sw.Edit(self), func(r *count.Record) { r.Remember(a, s.frame.Clock.NowMs) })
		s.cover(sw, self, a)
	}
}

// endRun applies a stopped that ends the run of one of its client's peer ids. self is the
// record of its own id, or NoPeer. If no request was lost or delayed, every run but that of
// likeliest has stopped. Otherwise a counts the least that it can add to any of them.
//
// Either way the other records hold back their stragglers, whose bytes a may have counted.
func (s level3) endRun(sw *swarms.Swarm, likeliest, self int32, a *model.Announce) (certain bool) {
	var r count.Record
	var rivals count.Rivals
	var others []int32
	s.swarms.Counters.Read(sw.At(likeliest), &r)
	certain, highest, changedAtMs := !r.Running() || !r.Exceeds(a), likeliest, r.Summary().ChangedAtMs()
	admit := func(at int32) {
		if at != likeliest && (r.Running() || self == swarms.NoPeer && r.Summary().ChangedAtMs() > changedAtMs) {
			certain = false
		}
		if rivals.Admit(&r, a) {
			highest = at
		}
		if at != self && (!r.Ended() || r.Summary().ChangedAtMs() >= s.frame.Clock.NowMs-s.frame.Policy.GraceMs()) {
			others = append(others, at)
		}
	}
	s.namesakes(sw, a, &r, admit)
	if self != swarms.NoPeer {
		s.swarms.Counters.Read(sw.At(self), &r)
		admit(self)
		if r.Covered(s.frame.Clock.NowMs) {
			certain, highest = false, self // another stopped under this id may have been the end of any of them
		}
	}
	if certain {
		s.update(sw, likeliest, a)
	} else {
		s.updateAmong(sw, highest, a, &rivals)
	}
	for _, at := range others {
		if at != likeliest || !certain {
			s.cover(sw, at, a)
		}
	}
	return certain
}

// coverRecalled makes up for the covers that a Transmission record missed while it was in the cold log.
func (s level3) coverRecalled(sw *swarms.Swarm, self int32, a *model.Announce) {
	if !count.IsTransmission(&a.PeerID) {
		return
	}
	var other count.Record
	s.namesakes(sw, a, &other, func(int32) {
		s.editCounter(sw.Edit(self), func(r *count.Record) { r.CoverBehind(&other, s.frame.Clock.NowMs, s.frame.Policy.GraceMs()) })
	})
}

func (s level3) cover(sw *swarms.Swarm, i int32, a *model.Announce) {
	s.editCounter(sw.Edit(i), func(r *count.Record) { r.Cover(a, s.frame.Clock.NowMs, s.frame.Clock.NowMs+s.frame.Policy.GraceMs()) })
}

func (s level3) editCounter(p *swarms.Peer, change func(*count.Record)) {
	var r count.Record
	s.swarms.Counters.Edit(p, &r)
	change(&r)
	s.swarms.Counters.Write(p, &r)
}
