package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Past its quota a member's ended records are forgotten. One that has counted nothing leaves no trace, since
// its replays can count nothing twice. Of any other the swarm keeps a tag for a horizon. A client with
// such a tag counts only from a receipt that it brings back, which no replay can. One that sends seq
// gets no receipts, and is refused.

// forgottenTagsMax is chosen: a restart every two minutes. Past it, every client of the member is in doubt for a horizon.
const forgottenTagsMax = 4096

// forgotten is what is left of one member's records in one swarm.
type forgotten struct {
	// tags are oldest first. The first agedTags of them are from before agedAtMs.
	tags     []uint32
	agedTags int
	agedAtMs int64
	// untaggedAtMs is when a record last went without leaving a tag, or zero.
	untaggedAtMs int64
	snatched     bool
}

func (sw *swarm) codeForgotten(c *codec.Coder) {
	codec.Map(c, &sw.forgotten, codec.Uint[model.MemberID], func(c *codec.Coder, f *forgotten) {
		codec.SliceOf(c, &f.tags, codec.Uint[uint32])
		if codec.Int(c, &f.agedTags); uint(f.agedTags) > uint(len(f.tags)) {
			c.Fail("%d of %d tags are aged", f.agedTags, len(f.tags))
		}
		codec.Int(c, &f.agedAtMs)
		codec.Int(c, &f.untaggedAtMs)
		codec.Bool(c, &f.snatched)
	})
}

// identityTag stands for a client with that peer id and account.key.
func identityTag(id *model.PeerID, key uint32) uint32 {
	if key != 0 {
		return key
	}
	return uint32(model.Mix(tagOf(&peer{id: *id})))
}

// forget comes before the unlisted record p, whose account is k, is given to another client.
func (s *Shard) forget(sw *swarm, p *peer, k *account) {
	s.noteForgotten(sw, p)
	snatched := p.flags&flagSnatched != 0
	f := sw.forgotten[p.member]
	untouched := k.paid() == proof.Pair{} && !k.heritage.present && !snatched
	stillInDoubt := s.isInDoubt(p) && snatched == f.snatched && (f.untaggedAtMs != 0 || slices.Contains(f.tags, identityTag(&p.id, k.key)))
	if untouched || stillInDoubt {
		return
	}
	if len(f.tags) == forgottenTagsMax || awaitsKey(p, k) {
		f.untaggedAtMs = s.clock.NowMs
	} else {
		f.tags = append(f.tags, identityTag(&p.id, k.key))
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
	f := sw.forgotten[a.Member]
	return f.untaggedAtMs != 0 || len(f.tags) > 0 && slices.Contains(f.tags, identityTag(&a.PeerID, keyTag(a)))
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
func (sw *swarm) expireForgotten(nowMs, horizonMs int64) {
	for member, f := range sw.forgotten {
		if f.agedAtMs < horizonMs {
			f.tags = slices.Clone(f.tags[f.agedTags:])
			f.agedTags, f.agedAtMs = len(f.tags), nowMs
		}
		if f.untaggedAtMs < horizonMs {
			f.untaggedAtMs = 0
		}
		if sw.forgotten[member] = f; len(f.tags) == 0 && f.untaggedAtMs == 0 {
			delete(sw.forgotten, member)
		}
	}
	if len(sw.forgotten) == 0 {
		sw.forgotten = nil
	}
}
