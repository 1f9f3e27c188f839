package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Past its quota a member's ended records are forgotten. One that has counted nothing leaves no trace, since
// its replays can count nothing twice. Of any other the swarm keeps a tag for a horizon. A client with
// such a tag counts only from a receipt that it brings back, which no replay can. One that sends seq
// gets no receipts, and is refused.

// forgottenTagsMax is chosen: a restart every eight seconds, in 512 KiB. Past it, every new client of the member is in doubt for a horizon.
const forgottenTagsMax = 1 << 16

// forgotten is what is left of one member's records in one swarm.
type forgotten struct {
	// agedTags are from before agedAtMs, and tags from since. Both are sorted.
	tags, agedTags []uint64
	agedAtMs       int64
	// untaggedAtMs is when a record last went without leaving a tag, or zero.
	untaggedAtMs int64
	snatched     bool
	parked       []parkedPeer // oldest first
	// formers are kept for a horizon after the switch to feature level 4.
	formers []count.Formers
}

func (sw *swarm) codeForgotten(c *codec.Coder) {
	codec.Map(c, &sw.forgotten, codec.Uint[model.MemberID], func(c *codec.Coder, f *forgotten) {
		codec.SliceOf(c, &f.tags, codec.Uint[uint64])
		codec.SliceOf(c, &f.agedTags, codec.Uint[uint64])
		codec.Int(c, &f.agedAtMs)
		codec.Int(c, &f.untaggedAtMs)
		codec.Bool(c, &f.snatched)
		codec.Slice(c, &f.parked)
		codec.Slice(c, &f.formers)
	})
}

// mayHold reports whether a record with that tag may be among the forgotten.
func (f *forgotten) mayHold(tag uint64) bool { return f.holds(tag) || f.untaggedAtMs != 0 }

func (f *forgotten) holds(tag uint64) bool {
	_, recent := slices.BinarySearch(f.tags, tag)
	_, aged := slices.BinarySearch(f.agedTags, tag)
	return recent || aged
}

// anyTransmission is the tag of a Transmission that has not shown its key, and so may be any that has one.
const anyTransmission = 0

// identityTag stands for a client with that peer id and account.key.
func identityTag(id *model.PeerID, key uint32) uint64 {
	if key != 0 {
		return uint64(key)
	}
	return model.Mix(tagOf(&peer{id: *id}))
}

// forget comes before the unlisted record p, whose account is k, is given to another client.
func (s *Shard) forget(sw *swarm, p *peer, k *account) {
	s.noteForgotten(sw, p)
	snatched := p.flags&flagSnatched != 0
	f := sw.forgotten[p.member]
	untouched := k.paid() == proof.Pair{} && !k.heritage.present && !snatched
	tags := []uint64{identityTag(&p.id, k.key)}
	if !k.latest().Stopped && !s.isInDoubt(p) && !awaitsKey(p, k) {
		f.park(tags[0], p, s.counters.get(p))
		sw.setForgotten(p.member, f)
	}
	if stillInDoubt := s.isInDoubt(p) && snatched == f.snatched && f.mayHold(tags[0]); untouched || stillInDoubt {
		return
	}
	if awaitsKey(p, k) {
		tags = append(tags, anyTransmission)
	}
	for _, tag := range s.appendPaidTag(tags, k) {
		switch at, found := slices.BinarySearch(f.tags, tag); {
		case found:
		case len(f.tags)+len(f.agedTags) >= forgottenTagsMax:
			f.untaggedAtMs = s.clock.NowMs
		default:
			f.tags = slices.Insert(f.tags, at, tag)
		}
	}
	f.snatched = f.snatched || snatched
	sw.setForgotten(p.member, f)
}

func (sw *swarm) setForgotten(member model.MemberID, f forgotten) {
	if sw.forgotten == nil {
		sw.forgotten = map[model.MemberID]forgotten{}
	}
	sw.forgotten[member] = f
}

// mayHaveForgotten reports whether a's client may have had a record that is gone.
func (sw *swarm) mayHaveForgotten(a *model.Announce) bool {
	f, found := sw.forgotten[a.Member]
	if !found {
		return false
	}
	key := keyTag(a)
	return f.mayHold(identityTag(&a.PeerID, key)) || key != 0 && f.mayHold(anyTransmission)
}

// beginInDoubt gives p the account of a client of which nothing is known but that some of its bytes may have been paid.
func (s *Shard) beginInDoubt(sw *swarm, p *peer) {
	if sw.forgotten[p.member].snatched {
		p.flags |= flagSnatched
	}
	// No receipt of an earlier account may fit this one.
	name := uint32(model.Mix(uint64(s.clock.NowMs)+model.Mix(uint64(s.announces)))) | 1
	s.store(p, &account{heritage: heritage{present: true, Heritage: proof.Heritage{Name: name, Blank: true, AtMs: s.clock.NowMs}}})
}

// expireForgotten keeps each tag for one to two horizons.
func (s *Shard) expireForgotten(sw *swarm, horizonMs int64) {
	for member, f := range sw.forgotten {
		if f.agedAtMs < horizonMs {
			f.tags, f.agedTags, f.agedAtMs = nil, f.tags, s.clock.NowMs
		}
		f.parked = slices.DeleteFunc(f.parked, func(p parkedPeer) bool { return p.heardAtMs < horizonMs })
		if s.switchedAtMs < horizonMs {
			f.formers = nil
		}
		if f.untaggedAtMs < horizonMs {
			f.untaggedAtMs = 0
		}
		if sw.forgotten[member] = f; len(f.tags)+len(f.agedTags)+len(f.parked)+len(f.formers) == 0 && f.untaggedAtMs == 0 {
			delete(sw.forgotten, member)
		}
	}
	if len(sw.forgotten) == 0 {
		sw.forgotten = nil
	}
}
