package torrent

import (
	"bytes"
	"math"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// mayEvict reports whether no other record depends on p, and the log has room for it.
func (s level3) mayEvict(p *swarms.Peer) bool {
	// A record that is recalled and retired again is there twice, and uses the quota twice.
	return p.Flags&(swarms.FlagReassigned|swarms.FlagAliased) == 0 && s.quotaOf(p.Member) == identity.Ample &&
		s.registry.Retired.HasCapacity(len(s.swarms.Counters.Get(p))+swarms.RetiredBytesMore)
}

// mayRetire is mayEvict for a record whose index is not needed. That stays while it may be of
// two clients, or while Transmission may still send its stopped under another peer id.
func (s level3) mayRetire(p *swarms.Peer) bool {
	if !s.mayEvict(p) {
		return false
	}
	var r count.Record
	s.swarms.Counters.Read(p, &r)
	return !r.Forked() && (!count.IsTransmission(&p.ID) || !r.Running())
}

// retire copies the unlisted record p to the cold log. Erasing a member does not reach the
// log, so nothing personal may go there.
func (s level3) retire(sw *swarms.Swarm, p *swarms.Peer) {
	s.registry.NoteForgotten(sw, p)
	r := swarms.RetiredPeer{
		Flags: p.Flags & (swarms.FlagSnatched | swarms.FlagCutOff), HeardAtMs: p.HeardAtMs, StaleMs: p.StaleMs, Counted: count.WithoutEndpoints(s.swarms.Counters.Get(p)),
		Passkeys: p.Passkeys, OnlyImported: p.OnlyImported() && s.frame.Policy.Follows(model.TrackerIDs),
	}
	if p.Role == swarms.RoleAlias {
		r.Flags, r.Counted = swarms.FlagAliased, new(identity.RetiredKey(&sw.Hash, p.Member, &sw.At(p.Position).ID))[:]
	}
	c := codec.Encoder(s.registry.Encoded[:0])
	r.Code(&c)
	s.registry.Encoded = c.Buffer()
	if s.frame.Policy.Follows(model.TrackerIDs) {
		s.registry.Retired.Charge(uint64(p.Member), s.registry.BusyRecords(), s.frame.Clock.NowMs)
	}
	s.registry.Retired.Put(identity.RetiredKey(&sw.Hash, p.Member, &p.ID), uint64(p.Member), c.Buffer(), s.frame.Clock.NowMs)
}

// findRetired returns the record of a's peer id in the cold log, valid until the next search.
func (s level3) findRetired(sw *swarms.Swarm, a *model.Announce) (r swarms.RetiredPeer, found bool) {
	if s.registry.Retired.Owned(uint64(a.Member)) == 0 {
		return r, false
	}
	value, found := s.registry.Retired.Get(identity.RetiredKey(&sw.Hash, a.Member, &a.PeerID))
	if found {
		c := codec.Decoder(value)
		r.Code(&c)
	}
	return r, found && r.HeardAtMs >= s.frame.Clock.Ago(s.frame.Policy.HorizonMs())
}

// isRetired reports whether the cold log has a record of a's peer id that an import must leave alone.
func (s level3) isRetired(sw *swarms.Swarm, a *model.Announce) bool {
	r, found := s.findRetired(sw, a)
	return found && !r.OnlyImported
}

// recall returns the index of the record of a's peer id, which it brings back from the cold log.
// If the swarm can take no more of the member's records, it returns NoPeer and that it is known.
func (s level3) recall(sw *swarms.Swarm, a *model.Announce) (self int32, known bool) {
	r, found := s.findRetired(sw, a)
	if !found {
		return swarms.NoPeer, false
	}
	if r.Flags&swarms.FlagAliased != 0 {
		self = aliasedAs(sw, a.Member, r.Counted)
		return self, self != swarms.NoPeer
	}
	var counted count.Record
	counted.Decode(r.Counted)
	_, replay := counted.Remembers(a)
	self = s.insert(sw, &swarms.Peer{
		Member: a.Member, ID: a.PeerID, Role: swarms.RoleGone, Flags: r.Flags&(swarms.FlagSnatched|swarms.FlagCutOff) | swarms.FlagRecalled, HeardAtMs: r.HeardAtMs, StaleMs: r.StaleMs,
		Passkeys: r.Passkeys,
	}, !replay)
	if self != swarms.NoPeer {
		s.swarms.Counters.Set(sw.At(self), r.Counted)
	}
	return self, true
}

// aliasedAs returns the member's record that has aliases and that RetiredKey, or NoPeer.
func aliasedAs(sw *swarms.Swarm, member model.MemberID, key []byte) int32 {
	i := sw.NewestOf(member)
	for i != swarms.NoPeer && (sw.At(i).Flags&swarms.FlagAliased == 0 || !bytes.Equal(new(identity.RetiredKey(&sw.Hash, member, &sw.At(i).ID))[:], key)) {
		i = sw.At(i).Older
	}
	return i
}

// evictFor retires the unlisted record of p's member that was heard longest ago, and puts p
// at its index. It returns that, or NoPeer.
func (s level3) evictFor(sw *swarms.Swarm, p *swarms.Peer) int32 {
	stalest := int32(swarms.NoPeer)
	// An alias must come after its record.
	for i := sw.NewestOf(p.Member); i != swarms.NoPeer && (p.Role != swarms.RoleAlias || i > p.Position); i = sw.At(i).Older {
		old := sw.At(i)
		if !old.Listed() && (stalest == swarms.NoPeer || old.HeardAtMs < sw.At(stalest).HeardAtMs) && s.mayEvict(old) {
			stalest = i
		}
	}
	if stalest == swarms.NoPeer {
		return swarms.NoPeer
	}
	old := sw.Edit(stalest)
	s.retire(sw, old)
	s.swarms.Counters.Release(old)
	sw.SetEndpoints(old, swarms.Endpoints{})
	sw.Reuse(stalest, p)
	return stalest
}

// succeed retires the member's record at a's endpoint, and returns its position for the unknown
// peer that sends a, or NoPeer. So a client's restarts do not grow its swarm.
func (s level3) succeed(sw *swarms.Swarm, a *model.Announce) int32 {
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer && s.swarms.Counters.V1 == nil; i = sw.At(i).Older {
		// One that has come back before may be a second client that names the same port.
		if p := sw.At(i); p.Flags&swarms.FlagRecalled != 0 || !sw.ListensAt(p, a.Addr) || !s.mayRetire(p) || s.awaitsStopped(p, a) {
			continue
		}
		if sw.At(i).Listed() {
			if (a.CountOnly || s.registry.Overtaken(a)) && s.frame.Policy.Follows(model.TrackerIDs) {
				continue // a has no authority over a peer that was admitted since
			}
			s.registry.Unlist(sw, i)
		}
		p := sw.Edit(i)
		s.retire(sw, p)
		sw.SetEndpoints(p, swarms.Endpoints{})
		p.ID, p.Flags, p.HeardAtMs, p.StaleMs = a.PeerID, p.Flags&swarms.FlagWide, s.frame.Clock.NowMs, 0
		return i
	}
	return swarms.NoPeer
}

// awaitsStopped reports whether p's stopped may yet come under a's peer id, or be on its way under another.
func (s level3) awaitsStopped(p *swarms.Peer, a *model.Announce) bool {
	if !count.IsTransmission(&p.ID) {
		return false
	}
	var r count.Record
	s.swarms.Counters.Read(p, &r)
	recentMs := s.frame.Clock.NowMs - s.frame.Policy.GraceMs()
	if r.Ended() {
		return r.Summary().ChangedAtMs() >= recentMs // the stopped that it got may have been another run's
	}
	return p.HeardAtMs >= recentMs || p.Flags&swarms.FlagReplaced != 0 || r.HasKey(&p.ID, a)
}

// endsLaunch reports whether p may be a Transmission's latest peer id. Its stopped can come under the
// next one at any time, and only the swarm is searched for it.
func (s level3) endsLaunch(sw *swarms.Swarm, p *swarms.Peer) bool {
	if !s.frame.Policy.Follows(model.TrackerIDs) || !count.IsTransmission(&p.ID) {
		return false
	}
	var buffer [2]netip.AddrPort
	changedAtMs, endpoints := s.counted(p).ChangedAtMs(), sw.AppendAddrs(buffer[:0], p)
	for i := sw.NewestOf(p.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		other := sw.At(i)
		if other.Role != swarms.RoleAlias && slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return sw.ListensAt(other, e) }) &&
			s.counted(other).ChangedAtMs() > changedAtMs {
			return false
		}
	}
	return len(endpoints) > 0
}

// idle reports whether a sweep retires p. Its address serves witnesses' reports until
// unmatchedAtMs, and an unfinished download is the start of the member's next.
func (s level3) idle(sw *swarms.Swarm, p *swarms.Peer, unmatchedAtMs int64) bool {
	switch {
	case s.swarms.Counters.V1 != nil || p.Role != swarms.RoleGone || s.endsLaunch(sw, p):
		return false
	case p.Flags&swarms.FlagReplaced != 0:
		return p.HeardAtMs < s.frame.Clock.Ago(s.frame.Policy.DueAfterMs()) && s.mayRetire(p)
	}
	return p.HeardAtMs < unmatchedAtMs && (s.counted(p).Left() == 0 || sw.At(sw.LatestOf(p.Member)).HeardAtMs > p.HeardAtMs) && s.mayRetire(p)
}

func (s level3) expirePeers(sw *swarms.Swarm, listedSinceMs, horizonMs int64) {
	unmatchedAtMs := s.frame.Clock.Ago(2 * window.ListedMs(&s.frame.Policy))
	expired := false
	for i := range sw.End() {
		p := sw.At(i)
		if p.Listed() && p.HeardAtMs < listedSinceMs {
			s.registry.Unlist(sw, i)
		}
		// A younger swarm remembers nothing so old, and a storm's fingerprints are slow to walk.
		if old := s.swarms.Counters.V1; old != nil && sw.FirstAtMs < horizonMs {
			old.Expire(sw.Edit(i), horizonMs)
		}
		if p.HeardAtMs >= horizonMs && s.idle(sw, p, unmatchedAtMs) {
			s.retire(sw, p)
			sw.Edit(i).HeardAtMs = math.MinInt64
		} else if p.HeardAtMs < horizonMs && !p.Listed() {
			s.registry.NoteForgotten(sw, p)
		}
		expired = expired || p.HeardAtMs < horizonMs
	}
	if expired {
		sw.Release()
		s.registry.DropPeers(sw, func(p *swarms.Peer) bool { return p.HeardAtMs < horizonMs })
	}
	sw.ExpireHeld(horizonMs)
}
