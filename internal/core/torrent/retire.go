package torrent

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Most records are of clients that have ended, and are kept only in case an announce of
// theirs is replayed. From feature level 2 those leave their swarm for the shard's cold log,
// under a hash and without their addresses, and come back if their peer id is heard again.

// UsePages implements fsm.Paged.
func (s *Shard) UsePages(pages fsm.Pages) { s.retired.Pages = pages }

func retiredKey(sw *swarm, member model.MemberID, id *model.PeerID) cold.Key {
	var name [len(sw.hash) + len(id) + 8]byte
	copy(name[copy(name[:], sw.hash[:]):], id[:])
	binary.LittleEndian.PutUint64(name[len(name)-8:], uint64(member))
	digest := sha256.Sum256(name[:])
	return cold.Key(digest[:])
}

// retiredPeer is a record in the cold log.
type retiredPeer struct {
	flags       peerFlags
	heardAtMs   int64
	unsettledMs uint32
	counted     []byte
}

func (r *retiredPeer) code(c *codec.Coder) {
	codec.Uint(c, &r.flags)
	codec.Int(c, &r.heardAtMs)
	codec.Uint(c, &r.unsettledMs)
	codec.Borrowed(c, &r.counted)
}

// retiredBytesMore is more than a retiredPeer adds to its counter's bytes.
const retiredBytesMore = 32

// mayRetire reports whether no other record depends on p, and the log has room for it. Erasing
// a member does not reach the log, so nothing personal may go there.
func (s *Shard) mayRetire(p *peer) bool {
	// A record that is recalled and retired again is there twice, which must have an end.
	if p.role == roleAlias || p.flags&(flagReassigned|flagAliased) != 0 || s.retired.Owned(uint64(p.member)) >= 2*s.sparesMax() {
		return false
	}
	var r count.Record
	s.counters.read(p, &r)
	return !r.HoldsEndpoints() && s.retired.HasRoom(len(s.counters.arena.get(p.counted))+retiredBytesMore)
}

// retire copies the unlisted record p to the cold log.
func (s *Shard) retire(sw *swarm, p *peer) {
	r := retiredPeer{p.flags & (flagSnatched | flagCutOff), p.heardAtMs, p.unsettledMs, s.counters.arena.get(p.counted)}
	c := codec.Encoder(s.scratch.encoded[:0])
	r.code(&c)
	s.scratch.encoded = c.Buffer()
	s.retired.Put(retiredKey(sw, p.member, &p.id), uint64(p.member), c.Buffer(), s.clock.NowMs)
}

// findRetired returns the record of a's peer id in the cold log, valid until the next search.
func (s *Shard) findRetired(sw *swarm, a *model.Announce) (r retiredPeer, found bool) {
	if s.retired.Owned(uint64(a.Member)) == 0 {
		return r, false
	}
	value, found := s.retired.Get(retiredKey(sw, a.Member, &a.PeerID))
	if found {
		c := codec.Decoder(value)
		r.code(&c)
	}
	return r, found && r.heardAtMs >= s.clock.Ago(s.policy.HorizonMs())
}

func (s *Shard) isRetired(sw *swarm, a *model.Announce) bool {
	_, found := s.findRetired(sw, a)
	return found
}

// recall brings back the record of a's peer id from the cold log, and returns its index or noPeer.
func (s *Shard) recall(sw *swarm, a *model.Announce) int32 {
	r, found := s.findRetired(sw, a)
	if !found {
		return noPeer
	}
	i := s.addRecord(sw, &peer{
		member: a.Member, id: a.PeerID, role: roleGone, flags: r.flags&(flagSnatched|flagCutOff) | flagRecalled, heardAtMs: r.heardAtMs, unsettledMs: r.unsettledMs,
	})
	s.counters.set(&sw.peers[i], r.counted)
	return i
}

// succeed retires the member's record at a's endpoint, and returns its place for the unknown
// peer that sends a, or noPeer. So a client's restarts do not grow its swarm.
func (s *Shard) succeed(sw *swarm, a *model.Announce) int32 {
	for i := sw.newestOf(a.Member); i != noPeer && s.counters.v1 == nil; i = sw.peers[i].older {
		// One that has come back before may be a second client that names the same port.
		if p := &sw.peers[i]; p.flags&flagRecalled != 0 || !sw.listensAt(p, a.Addr) || !s.mayRetire(p) || s.awaitsStopped(p, a) {
			continue
		}
		if sw.peers[i].listed() {
			s.unlist(sw, i)
		}
		p := sw.edit(i)
		s.noteForgotten(sw, p)
		s.retire(sw, p)
		sw.setEndpoints(p, endpoints{})
		p.id, p.flags, p.heardAtMs, p.unsettledMs = a.PeerID, p.flags&flagWide, s.clock.NowMs, 0
		return i
	}
	return noPeer
}

// awaitsStopped reports whether p's stopped may yet come under a's peer id.
func (s *Shard) awaitsStopped(p *peer, a *model.Announce) bool {
	if !isTransmission(&a.PeerID) {
		return false
	}
	var r count.Record
	s.counters.read(p, &r)
	return !r.Stopped() && r.HasKey(&p.id, a)
}

// idle reports whether a sweep retires p. Its address serves witnesses' reports until
// unmatchedAtMs, and an unfinished download is the start of the member's next.
func (s *Shard) idle(sw *swarm, p *peer, unmatchedAtMs int64) bool {
	switch {
	case s.counters.v1 != nil || p.role != roleGone:
		return false
	case p.flags&flagReplaced != 0:
		return p.heardAtMs < s.clock.Ago(s.policy.DueAfterMs()) && s.mayRetire(p)
	}
	return p.heardAtMs < unmatchedAtMs && (s.counted(p).Left() == 0 || sw.peers[sw.latestOf(p.member)].heardAtMs > p.heardAtMs) && s.mayRetire(p)
}
