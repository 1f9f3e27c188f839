package identity

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Most records are of clients that have ended, and are kept only in case an announce of
// theirs is replayed. Those leave their swarm for the shard's cold log,
// under a hash and without their addresses, and come back if their client is heard again.

// RetiredKey names a client's record in the cold log.
func RetiredKey(hash *model.InfoHash, member model.MemberID, id *model.PeerID) cold.Key {
	var name [len(hash) + len(id) + 8]byte
	copy(name[copy(name[:], hash[:]):], id[:])
	binary.LittleEndian.PutUint64(name[len(name)-8:], uint64(member))
	digest := sha256.Sum256(name[:])
	return cold.Key(digest[:])
}

// coldName stands in the cold log for the peer id of a client that is known by its key.
func coldName(key uint32) (name model.PeerID) {
	binary.LittleEndian.PutUint32(name[:], key)
	return name
}

// mayRetire reports whether the cold log has room for p, and whether its client would find it there.
func (s *Registry) mayRetire(p *swarms.Peer) bool {
	// A record that is recalled and retired again is there twice, and uses the quota twice.
	return !s.awaitsKey(p) && s.quotaOf(p.Member) == Ample && s.Retired.HasCapacity(s.swarms.AccountBytes(p)+swarms.RetiredBytesMore)
}

// Retire copies the unlisted record p to the cold log. Erasing a member does not reach the
// log, so nothing personal may go there.
func (s *Registry) Retire(sw *swarms.Swarm, p *swarms.Peer) {
	s.NoteForgotten(sw, p)
	r := swarms.RetiredPeer{
		Flags: p.Flags & (swarms.FlagSnatched | swarms.FlagCutOff), HeardAtMs: p.HeardAtMs, StaleMs: p.StaleMs, Counted: s.swarms.Counters.Get(p),
		Passkeys: p.Passkeys, OnlyImported: p.OnlyImported(), Account: true,
	}
	c := codec.Encoder(s.Encoded[:0])
	r.Code(&c)
	s.Encoded = c.Buffer()
	s.putCold(s.coldKeyOf(sw, p), p.Member, c.Buffer())
}

func (s *Registry) coldKeyOf(sw *swarms.Swarm, p *swarms.Peer) cold.Key {
	name := p.ID
	if key := s.swarms.KeyOf(p); key != 0 {
		name = coldName(key)
	}
	return RetiredKey(&sw.Hash, p.Member, &name)
}

func (s *Registry) putCold(key cold.Key, member model.MemberID, value []byte) {
	s.Retired.Charge(uint64(member), s.BusyRecords(), s.Clock.NowMs)
	s.Retired.Put(key, uint64(member), value, s.Clock.NowMs)
}

// findCold returns the record that a's member has in the cold log under a name. It is valid until the next search.
func (s *Registry) findCold(a *model.Announce, name *model.PeerID) (swarms.RetiredPeer, bool) {
	if s.Retired.Owned(uint64(a.Member)) == 0 {
		return swarms.RetiredPeer{}, false
	}
	return s.readCold(RetiredKey(&a.InfoHash, a.Member, name))
}

func (s *Registry) readCold(key cold.Key) (r swarms.RetiredPeer, found bool) {
	value, found := s.Retired.Get(key)
	if found {
		c := codec.Decoder(value)
		r.Code(&c)
	}
	return r, found && r.HeardAtMs >= s.Clock.Ago(s.Policy.HorizonMs())
}

// findEnded returns the newest record of a's peer id that has left its swarm, which may be nil.
func (s *Registry) findEnded(sw *swarms.Swarm, a *model.Announce) (swarms.RetiredPeer, bool) {
	r, found := s.findCold(a, &a.PeerID)
	if found && r.Account {
		return r, true
	}
	if former, found := s.findFormer(sw, a); found {
		return former, true
	}
	return r, found
}

// placeRetired returns a record that has all of r but its account.
func (s *Registry) placeRetired(sw *swarms.Swarm, a *model.Announce, r *swarms.RetiredPeer) (int32, error) {
	self, err := s.Place(sw, a, true)
	if err != nil {
		return swarms.NoPeer, err
	}
	p := sw.Edit(self)
	p.Flags |= r.Flags&(swarms.FlagSnatched|swarms.FlagCutOff) | swarms.FlagRecalled
	p.HeardAtMs, p.StaleMs, p.Passkeys = r.HeardAtMs, r.StaleMs, r.Passkeys
	return self, nil
}

// Recall brings the record of a's client back from the cold log, and returns its index.
func (s *Registry) Recall(sw *swarms.Swarm, a *model.Announce, r *swarms.RetiredPeer) (int32, error) {
	self, err := s.placeRetired(sw, a, r)
	if err != nil {
		return swarms.NoPeer, err
	}
	p := sw.Edit(self)
	switch {
	case mayHaveForgotten(sw, a), r.Flags&swarms.FlagAliased != 0: // a later record may have counted more
		s.beginInDoubt(sw, p)
	case r.Account:
		s.swarms.Counters.Put(p, r.Counted)
	default:
		k := s.teller.InheritedAccount(r.Counted, &a.PeerID)
		if a.PeerID.IsTransmission() && a.Seq == 0 {
			k.Heritage.Doubt(s.Clock.NowMs)
		}
		s.swarms.SaveAccount(p, &k)
	}
	return self, nil
}

// HasEnded reports whether a sweep retires the unlisted record p. Its address serves witnesses' reports
// until unmatchedAtMs, and an unfinished download is the start of the member's next.
func (s *Registry) HasEnded(sw *swarms.Swarm, p *swarms.Peer, unmatchedAtMs int64) bool {
	replaced := p.Flags&swarms.FlagReplaced != 0
	if replaced {
		unmatchedAtMs = s.Clock.Ago(s.Policy.DueAfterMs())
	}
	if p.HeardAtMs >= unmatchedAtMs || !s.mayRetire(p) {
		return false
	}
	var k account.Account
	s.swarms.LoadAccount(p, &k)
	needed := !replaced && k.Latest().Left > 0 && sw.At(sw.LatestOf(p.Member)).HeardAtMs <= p.HeardAtMs
	return !needed && !s.teller.AwaitsTick(&k)
}
