package torrent

import (
	"bytes"
	"math"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// mayEvict reports whether no other record depends on p, and the log has room for it.
func (s level3) mayEvict(p *peer) bool {
	// A record that is recalled and retired again is there twice, and uses the quota twice.
	return p.flags&(flagReassigned|flagAliased) == 0 && s.quotaOf(p.member) == ample &&
		s.retired.HasCapacity(len(s.counters.arena.Get(p.counted))+retiredBytesMore)
}

// mayRetire is mayEvict for a record whose index is not needed. That stays while it may be of
// two clients, or while Transmission may still send its stopped under another peer id.
func (s level3) mayRetire(p *peer) bool {
	if !s.mayEvict(p) {
		return false
	}
	var r count.Record
	s.counters.read(p, &r)
	return !r.Forked() && (!count.IsTransmission(&p.id) || !r.Running())
}

// retire copies the unlisted record p to the cold log. Erasing a member does not reach the
// log, so nothing personal may go there.
func (s level3) retire(sw *swarm, p *peer) {
	s.noteForgotten(sw, p)
	r := retiredPeer{
		flags: p.flags & (flagSnatched | flagCutOff), heardAtMs: p.heardAtMs, staleMs: p.staleMs, counted: count.WithoutEndpoints(s.counters.arena.Get(p.counted)),
		passkeys: p.passkeys, onlyImported: p.onlyImported() && s.policy.Follows(model.TrackerIDs),
	}
	if p.role == roleAlias {
		r.flags, r.counted = flagAliased, new(retiredKey(&sw.hash, p.member, &sw.peers[p.position].id))[:]
	}
	c := codec.Encoder(s.scratch.encoded[:0])
	r.code(&c)
	s.scratch.encoded = c.Buffer()
	if s.policy.Follows(model.TrackerIDs) {
		s.retired.Charge(uint64(p.member), s.busyRecords(), s.clock.NowMs)
	}
	s.retired.Put(retiredKey(&sw.hash, p.member, &p.id), uint64(p.member), c.Buffer(), s.clock.NowMs)
}

// findRetired returns the record of a's peer id in the cold log, valid until the next search.
func (s level3) findRetired(sw *swarm, a *model.Announce) (r retiredPeer, found bool) {
	if s.retired.Owned(uint64(a.Member)) == 0 {
		return r, false
	}
	value, found := s.retired.Get(retiredKey(&sw.hash, a.Member, &a.PeerID))
	if found {
		c := codec.Decoder(value)
		r.code(&c)
	}
	return r, found && r.heardAtMs >= s.clock.Ago(s.policy.HorizonMs())
}

// isRetired reports whether the cold log has a record of a's peer id that an import must leave alone.
func (s level3) isRetired(sw *swarm, a *model.Announce) bool {
	r, found := s.findRetired(sw, a)
	return found && !r.onlyImported
}

// recall returns the index of the record of a's peer id, which it brings back from the cold log.
// If the swarm can take no more of the member's records, it returns noPeer and that it is known.
func (s level3) recall(sw *swarm, a *model.Announce) (self int32, known bool) {
	r, found := s.findRetired(sw, a)
	if !found {
		return noPeer, false
	}
	if r.flags&flagAliased != 0 {
		self = sw.aliasedAs(a.Member, r.counted)
		return self, self != noPeer
	}
	var counted count.Record
	counted.Decode(r.counted)
	_, replay := counted.Remembers(a)
	self = s.insert(sw, &peer{
		member: a.Member, id: a.PeerID, role: roleGone, flags: r.flags&(flagSnatched|flagCutOff) | flagRecalled, heardAtMs: r.heardAtMs, staleMs: r.staleMs,
		passkeys: r.passkeys,
	}, !replay)
	if self != noPeer {
		s.counters.set(&sw.peers[self], r.counted)
	}
	return self, true
}

// aliasedAs returns the member's record that has aliases and that retiredKey, or noPeer.
func (sw *swarm) aliasedAs(member model.MemberID, key []byte) int32 {
	i := sw.newestOf(member)
	for i != noPeer && (sw.peers[i].flags&flagAliased == 0 || !bytes.Equal(new(retiredKey(&sw.hash, member, &sw.peers[i].id))[:], key)) {
		i = sw.peers[i].older
	}
	return i
}

// evictFor retires the unlisted record of p's member that was heard longest ago, and puts p
// at its index. It returns that, or noPeer.
func (s level3) evictFor(sw *swarm, p *peer) int32 {
	stalest := int32(noPeer)
	// An alias must come after its record.
	for i := sw.newestOf(p.member); i != noPeer && (p.role != roleAlias || i > p.position); i = sw.peers[i].older {
		old := &sw.peers[i]
		if !old.listed() && (stalest == noPeer || old.heardAtMs < sw.peers[stalest].heardAtMs) && s.mayEvict(old) {
			stalest = i
		}
	}
	if stalest == noPeer {
		return noPeer
	}
	old := sw.edit(stalest)
	s.retire(sw, old)
	s.counters.release(old)
	sw.setEndpoints(old, endpoints{})
	p.older, p.address, p.flags = old.older, old.address, p.flags|old.flags&flagWide
	*old = *p
	return stalest
}

// succeed retires the member's record at a's endpoint, and returns its position for the unknown
// peer that sends a, or noPeer. So a client's restarts do not grow its swarm.
func (s level3) succeed(sw *swarm, a *model.Announce) int32 {
	for i := sw.newestOf(a.Member); i != noPeer && s.counters.v1 == nil; i = sw.peers[i].older {
		// One that has come back before may be a second client that names the same port.
		if p := &sw.peers[i]; p.flags&flagRecalled != 0 || !sw.listensAt(p, a.Addr) || !s.mayRetire(p) || s.awaitsStopped(p, a) {
			continue
		}
		if sw.peers[i].listed() {
			if (a.CountOnly || s.overtaken(a)) && s.policy.Follows(model.TrackerIDs) {
				continue // a has no authority over a peer that was admitted since
			}
			s.unlist(sw, i)
		}
		p := sw.edit(i)
		s.retire(sw, p)
		sw.setEndpoints(p, endpoints{})
		p.id, p.flags, p.heardAtMs, p.staleMs = a.PeerID, p.flags&flagWide, s.clock.NowMs, 0
		return i
	}
	return noPeer
}

// awaitsStopped reports whether p's stopped may yet come under a's peer id, or be on its way under another.
func (s level3) awaitsStopped(p *peer, a *model.Announce) bool {
	if !count.IsTransmission(&p.id) {
		return false
	}
	var r count.Record
	s.counters.read(p, &r)
	recentMs := s.clock.NowMs - s.policy.GraceMs()
	if r.Ended() {
		return r.Summary().ChangedAtMs() >= recentMs // the stopped that it got may have been another run's
	}
	return p.heardAtMs >= recentMs || p.flags&flagReplaced != 0 || r.HasKey(&p.id, a)
}

// endsLaunch reports whether p may be a Transmission's latest peer id. Its stopped can come under the
// next one at any time, and only the swarm is searched for it.
func (s level3) endsLaunch(sw *swarm, p *peer) bool {
	if !s.policy.Follows(model.TrackerIDs) || !count.IsTransmission(&p.id) {
		return false
	}
	var buffer [2]netip.AddrPort
	changedAtMs, endpoints := s.counted(p).ChangedAtMs(), sw.appendAddrs(buffer[:0], p)
	for i := sw.newestOf(p.member); i != noPeer; i = sw.peers[i].older {
		other := &sw.peers[i]
		if other.role != roleAlias && slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return sw.listensAt(other, e) }) &&
			s.counted(other).ChangedAtMs() > changedAtMs {
			return false
		}
	}
	return len(endpoints) > 0
}

// idle reports whether a sweep retires p. Its address serves witnesses' reports until
// unmatchedAtMs, and an unfinished download is the start of the member's next.
func (s level3) idle(sw *swarm, p *peer, unmatchedAtMs int64) bool {
	switch {
	case s.counters.v1 != nil || p.role != roleGone || s.endsLaunch(sw, p):
		return false
	case p.flags&flagReplaced != 0:
		return p.heardAtMs < s.clock.Ago(s.policy.DueAfterMs()) && s.mayRetire(p)
	}
	return p.heardAtMs < unmatchedAtMs && (s.counted(p).Left() == 0 || sw.peers[sw.latestOf(p.member)].heardAtMs > p.heardAtMs) && s.mayRetire(p)
}

func (s level3) expirePeers(sw *swarm, listedSinceMs, horizonMs int64) {
	unmatchedAtMs := s.clock.Ago(2 * window.ListedMs(&s.policy))
	expired := false
	for i := range sw.peers {
		p := &sw.peers[i]
		if p.listed() && p.heardAtMs < listedSinceMs {
			s.unlist(sw, int32(i))
		}
		// A younger swarm remembers nothing so old, and a storm's fingerprints are slow to walk.
		if old := s.counters.v1; old != nil && sw.firstAtMs < horizonMs {
			old.memory.Expire(old.at(sw.edit(int32(i))), horizonMs)
		}
		if p.heardAtMs >= horizonMs && s.idle(sw, p, unmatchedAtMs) {
			s.retire(sw, p)
			sw.edit(int32(i)).heardAtMs = math.MinInt64
		} else if p.heardAtMs < horizonMs && !p.listed() {
			s.noteForgotten(sw, p)
		}
		expired = expired || p.heardAtMs < horizonMs
	}
	if expired {
		sw.release()
		s.dropPeers(sw, func(p *peer) bool { return p.heardAtMs < horizonMs })
	}
	sw.expireHeld(horizonMs)
}
