package torrent

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file decides what an unknown peer id is: a new peer, or a known one under a new name.

// predecessorsMax is how many of a member's newest records may be the predecessor of a
// new peer id. It bounds the cost of a client that draws one for each announce.
const predecessorsMax = 256

// find returns the record or alias of a peer id, or noPeer.
func (sw *swarm) find(member model.MemberID, id *model.PeerID) int32 {
	i := sw.newestOf(member)
	for i != noPeer && sw.peers[i].id != *id {
		i = sw.peers[i].older
	}
	return i
}

// latestOf returns the member's record that was heard last, or noPeer.
func (sw *swarm) latestOf(member model.MemberID) int32 {
	latest := int32(noPeer)
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		if p := &sw.peers[i]; p.role != roleAlias && (latest == noPeer || p.heardAtMs > sw.peers[latest].heardAtMs) {
			latest = i
		}
	}
	return latest
}

func aliasOf(a *model.Announce, record int32) *peer {
	return &peer{member: a.Member, id: a.PeerID, role: roleAlias, place: record}
}

// resolve returns the record that an announce under the record or alias i goes to.
func (s *Shard) resolve(sw *swarm, i int32) int32 {
	if sw.peers[i].role != roleAlias {
		return i
	}
	alias := sw.edit(i)
	alias.heardAtMs = s.clock.NowMs
	return alias.place
}

// listensAt reports whether addr is one of p's endpoints.
func (sw *swarm) listensAt(p *peer, addr netip.AddrPort) bool {
	var buffer [2]netip.AddrPort
	return slices.Contains(sw.appendAddrs(buffer[:0], p), unmapped(addr))
}

// isTransmission reports whether a peer id is of the one client that is known to draw a
// new id before it sends stopped. It draws its key at each launch, so no copy shares that.
func isTransmission(id *model.PeerID) bool { return bytes.HasPrefix(id[:], []byte("-TR")) }

// predecessor returns the latest record of the client that sends a, under another peer
// id, and decodes it into r. The key alone is no proof, since copies of one session share it.
func (s *Shard) predecessor(sw *swarm, a *model.Announce, r *count.Record) int32 {
	best, bestAtMs := int32(noPeer), int64(0)
	for i, n := sw.newestOf(a.Member), 0; i != noPeer && n < predecessorsMax && a.Key != 0; i, n = sw.peers[i].older, n+1 {
		id, at := &sw.peers[i].id, i
		if sw.peers[i].role == roleAlias {
			at = sw.peers[i].place
		}
		if *id == a.PeerID || !sw.listensAt(&sw.peers[at], a.Addr) && (!isTransmission(id) || !isTransmission(&a.PeerID)) {
			continue
		}
		s.counters.read(&sw.peers[at], r)
		// Replays do not move this time. A run that has bytes and has not stopped goes first.
		atMs := r.Summary().ChangedAtMs()
		if !r.Blank() && !r.Stopped() {
			atMs += s.policy.HorizonMs()
		}
		if r.HasKey(id, a) && (best == noPeer || atMs > bestAtMs) {
			best, bestAtMs = at, atMs
		}
	}
	if best != noPeer {
		s.counters.read(&sw.peers[best], r)
	}
	return best
}

// meet applies the announce of an unknown peer id, and returns the index of its record.
// It returns noPeer for one that is refused and continues no run.
func (s *Shard) meet(sw *swarm, a *model.Announce) int32 {
	if former := s.formerRecord(sw, a); former != noPeer {
		s.returnTo(sw, former, a)
		return former
	}
	switch self, known := s.recall(sw, a); {
	case self != noPeer:
		s.continueWith(sw, self, a)
		return self
	case known:
		return sw.latestOf(a.Member) // without its record it can count nothing
	}
	var earlier count.Record
	previous := s.predecessor(sw, a, &earlier)
	continues := previous != noPeer && earlier.Continues(a) && s.accepts(sw, &sw.peers[previous], a)
	switch {
	case continues && a.Event == model.EventStopped:
		// These are the last totals of the old run. The new id then begins one of its own.
		s.update(sw, previous, a)
		self := s.admit(sw, a, noPeer)
		s.editCounter(sw.edit(self), (*count.Record).Settle)
		return self
	case continues:
		aliased := s.addAlias(sw, a, previous)
		s.update(sw, previous, a)
		if aliased || a.CountOnly {
			return previous
		}
		// Past the quota the new id goes on from these totals, in a record that it takes over.
	case a.CountOnly:
		return noPeer
	}
	return s.admit(sw, a, sw.latestOf(a.Member))
}

// continueWith applies the announce of a known peer, if it may speak for it.
func (s *Shard) continueWith(sw *swarm, self int32, a *model.Announce) {
	if s.accepts(sw, &sw.peers[self], a) {
		s.update(sw, s.overtakenRun(sw, self, a), a)
	}
}

// overtakenRun returns the record whose run a ends, if a is a stopped that the started
// under the same new peer id has overtaken. Otherwise it returns self.
func (s *Shard) overtakenRun(sw *swarm, self int32, a *model.Announce) int32 {
	if a.Event != model.EventStopped || !isTransmission(&a.PeerID) || a.Seq != 0 {
		return self
	}
	var earlier, own count.Record
	previous := s.predecessor(sw, a, &earlier)
	s.counters.read(&sw.peers[self], &own)
	if previous == noPeer || !earlier.Precedes(&own, a) {
		return self
	}
	s.editCounter(sw.edit(self), func(r *count.Record) { r.Remember(a, s.clock.NowMs) })
	return previous
}

func (s *Shard) editCounter(p *peer, change func(*count.Record)) {
	var r count.Record
	s.counters.edit(p, &r)
	change(&r)
	s.counters.write(p, &r)
}
