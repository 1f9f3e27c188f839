package torrent

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Most records are of clients that have ended, and are kept only in case an announce of
// theirs is replayed. Those leave their swarm for the shard's cold log,
// under a hash and without their addresses, and come back if their client is heard again.

// UsePages implements fsm.Paged.
func (s *Shard) UsePages(pages fsm.Pages) { s.retired.Pages = pages }

func retiredKey(hash *model.InfoHash, member model.MemberID, id *model.PeerID) cold.Key {
	var name [len(hash) + len(id) + 8]byte
	copy(name[copy(name[:], hash[:]):], id[:])
	binary.LittleEndian.PutUint64(name[len(name)-8:], uint64(member))
	digest := sha256.Sum256(name[:])
	return cold.Key(digest[:])
}

// retiredPeer is a record in the cold log.
type retiredPeer struct {
	flags     peerFlags
	heardAtMs int64
	staleMs   uint32
	// counted is an account if account is set. Records of earlier feature levels have a
	// count.Record or, with flagAliased, the retiredKey of an alias's record.
	counted []byte
	account bool
	// The rest is kept from feature level 3.
	passkeys     passkeys
	onlyImported bool
}

func (r *retiredPeer) code(c *codec.Coder) {
	codec.Uint(c, &r.flags)
	codec.Int(c, &r.heardAtMs)
	codec.Uint(c, &r.staleMs)
	codec.Borrowed(c, &r.counted)
	if codec.Tail(c, r.passkeys != passkeys{} || r.onlyImported || r.account) {
		r.passkeys.code(c)
		codec.Bool(c, &r.onlyImported)
	}
	if codec.Tail(c, r.account) {
		codec.Bool(c, &r.account)
	}
}

// retiredBytesMore is more than a retiredPeer adds to its counter's bytes.
const retiredBytesMore = 32

// coldName stands in the cold log for the peer id of a client that is known by its key.
func coldName(key uint32) (name model.PeerID) {
	binary.LittleEndian.PutUint32(name[:], key)
	return name
}

// mayRetire reports whether the cold log has room for p, whose account is k, and whether its client would find it there.
func (s *Shard) mayRetire(p *peer, k *account) bool {
	// A record that is recalled and retired again is there twice, and uses the quota twice.
	return !awaitsKey(p, k) && s.quotaOf(p.member) == ample && s.retired.HasCapacity(len(s.counters.get(p))+retiredBytesMore)
}

// retire copies the unlisted record p to the cold log. Erasing a member does not reach the
// log, so nothing personal may go there.
func (s *Shard) retire(sw *swarm, p *peer) {
	s.noteForgotten(sw, p)
	r := retiredPeer{
		flags: p.flags & (flagSnatched | flagCutOff), heardAtMs: p.heardAtMs, staleMs: p.staleMs, counted: s.counters.get(p),
		passkeys: p.passkeys, onlyImported: p.onlyImported(), account: true,
	}
	c := codec.Encoder(s.scratch.encoded[:0])
	r.code(&c)
	s.scratch.encoded = c.Buffer()
	name := p.id
	if key := s.keyOf(p); key != 0 {
		name = coldName(key)
	}
	s.retired.Charge(uint64(p.member), s.busyRecords(), s.clock.NowMs)
	s.retired.Put(retiredKey(&sw.hash, p.member, &name), uint64(p.member), c.Buffer(), s.clock.NowMs)
}

// findCold returns the record that a's member has in the cold log under a name. It is valid until the next search.
func (s *Shard) findCold(a *model.Announce, name *model.PeerID) (r retiredPeer, found bool) {
	if s.retired.Owned(uint64(a.Member)) == 0 {
		return r, false
	}
	value, found := s.retired.Get(retiredKey(&a.InfoHash, a.Member, name))
	if found {
		c := codec.Decoder(value)
		r.code(&c)
	}
	return r, found && r.heardAtMs >= s.clock.Ago(s.policy.HorizonMs())
}

// findEnded returns the newest record of a's peer id that has left its swarm, which may be nil.
func (s *Shard) findEnded(sw *swarm, a *model.Announce) (retiredPeer, bool) {
	r, found := s.findCold(a, &a.PeerID)
	if found && r.account {
		return r, true
	}
	if former, found := s.findFormer(sw, a); found {
		return former, true
	}
	return r, found
}

// placeRetired returns a record that has all of r but its account.
func (s *Shard) placeRetired(sw *swarm, a *model.Announce, r *retiredPeer) (int32, error) {
	self, err := s.place(sw, a, true)
	if err != nil {
		return noPeer, err
	}
	p := sw.edit(self)
	p.flags |= r.flags&(flagSnatched|flagCutOff) | flagRecalled
	p.heardAtMs, p.staleMs, p.passkeys = r.heardAtMs, r.staleMs, r.passkeys
	return self, nil
}

// recall brings the record of a's client back from the cold log, and returns its index.
func (s *Shard) recall(sw *swarm, a *model.Announce, r *retiredPeer) (int32, error) {
	self, err := s.placeRetired(sw, a, r)
	if err != nil {
		return noPeer, err
	}
	p := sw.edit(self)
	switch {
	case sw.mayHaveForgotten(a), r.flags&flagAliased != 0: // a later record may have counted more
		s.beginInDoubt(sw, p)
	case r.account:
		s.counters.put(p, r.counted)
	default:
		k := s.inheritedAccount(r.counted, &a.PeerID)
		if a.PeerID.IsTransmission() && a.Seq == 0 {
			k.heritage.doubt(s.clock.NowMs)
		}
		s.store(p, &k)
	}
	return self, nil
}

// expirePeers unlists the peers that have lapsed, retires those that have ended and drops those past the horizon.
func (s *Shard) expirePeers(sw *swarm, listedSinceMs, horizonMs int64) {
	unmatchedAtMs := s.clock.Ago(2 * window.ListedMs(&s.policy))
	expired := false
	for i := range sw.peers {
		s.settleAway(sw, int32(i))
		p := &sw.peers[i]
		if p.listed() && p.heardAtMs < listedSinceMs {
			s.unlistSilent(sw, int32(i))
		}
		switch {
		case p.listed():
		case p.heardAtMs < horizonMs:
			s.noteForgotten(sw, p)
		case s.hasEnded(sw, p, unmatchedAtMs):
			s.retire(sw, p)
			sw.edit(int32(i)).heardAtMs = math.MinInt64
		}
		expired = expired || p.heardAtMs < horizonMs
	}
	if expired {
		sw.release()
		s.dropPeers(sw, func(p *peer) bool { return p.heardAtMs < horizonMs })
	}
	s.expireForgotten(sw, horizonMs)
}

// awaitsTick reports whether k has bytes that a tick is to count. That would not find them in the cold log.
func (f *frame) awaitsTick(k *account) bool {
	return k.terms.offerCount > 0 && f.policy.Follows(model.WaitsEnd) && k.counter.Waiting() != proof.Pair{}
}

// hasEnded reports whether a sweep retires the unlisted record p. Its address serves witnesses' reports
// until unmatchedAtMs, and an unfinished download is the start of the member's next.
func (s *Shard) hasEnded(sw *swarm, p *peer, unmatchedAtMs int64) bool {
	replaced := p.flags&flagReplaced != 0
	if replaced {
		unmatchedAtMs = s.clock.Ago(s.policy.DueAfterMs())
	}
	if p.heardAtMs >= unmatchedAtMs {
		return false
	}
	var k account
	s.load(p, &k)
	needed := !replaced && k.latest().Left > 0 && sw.peers[sw.latestOf(p.member)].heardAtMs <= p.heardAtMs
	return !needed && !s.awaitsTick(&k) && s.mayRetire(p, &k)
}
