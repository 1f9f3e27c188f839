package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A record that is forgotten before its stopped may be of a live client. Its swarm keeps the newest of
// those whole, for a horizon, so clients that take turns with their member's records lose no byte.

// parkedBytesMax bounds one member's in one swarm. It is chosen, and holds about 250.
const parkedBytesMax = 32 << 10

type parkedPeer struct {
	tag uint64 // from identityTag
	retiredPeer
}

// Code implements codec.Value.
func (p *parkedPeer) Code(c *codec.Coder) {
	codec.Uint(c, &p.tag)
	codec.Uint(c, &p.flags)
	codec.Int(c, &p.heardAtMs)
	codec.Uint(c, &p.staleMs)
	codec.Bytes(c, &p.counted)
	p.passkeys.code(c)
	if p.account = true; c.Decoding() && new(account).decode(p.counted) != nil {
		c.Fail("the account of a parked peer is damaged")
	}
}

// park adds a copy of the record p, whose account has those bytes.
func (f *forgotten) park(tag uint64, p *peer, counted []byte) {
	f.parked = append(f.parked, parkedPeer{tag, retiredPeer{
		flags: p.flags, heardAtMs: p.heardAtMs, staleMs: p.staleMs, counted: slices.Clone(counted), passkeys: p.passkeys, account: true,
	}})
	bytes := 0
	for i := len(f.parked) - 1; i >= 0; i-- {
		if bytes += len(f.parked[i].counted) + retiredBytesMore; bytes > parkedBytesMax {
			f.parked = slices.Delete(f.parked, 0, i+1)
			return
		}
	}
}

// findParked returns the position of a's client among its member's parked records, or -1. sw may be nil.
func (sw *swarm) findParked(a *model.Announce) int {
	if sw == nil || sw.forgotten == nil {
		return -1
	}
	tag := identityTag(&a.PeerID, keyTag(a))
	return slices.IndexFunc(sw.forgotten[a.Member].parked, func(p parkedPeer) bool { return p.tag == tag })
}

// unpark gives a's client its parked record back, and returns the index of that.
func (s *Shard) unpark(sw *swarm, a *model.Announce) (int32, error) {
	r := sw.forgotten[a.Member].parked[sw.findParked(a)]
	self, err := s.placeRetired(sw, a, &r.retiredPeer)
	if err != nil {
		return noPeer, err
	}
	s.counters.put(sw.edit(self), r.counted)
	if f, at := sw.forgotten[a.Member], sw.findParked(a); at >= 0 { // making room may have moved it
		f.parked = slices.Delete(f.parked, at, at+1)
		sw.setForgotten(a.Member, f)
	}
	return self, nil
}
