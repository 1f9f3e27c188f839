package identity

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Past its quota a member's ended records are forgotten. One that has counted nothing leaves no trace, since
// its replays can count nothing twice. Of any other the swarm keeps a tag for a horizon. A client with
// such a tag counts only from a receipt that it brings back, which no replay can. One that sends seq
// gets no receipts, and is refused.

// forgottenTagsMax is chosen: a restart every eight seconds, in 512 KiB. Past it, every new client of the member is in doubt for a horizon.
const forgottenTagsMax = 1 << 16

// anyTransmission is the tag of a Transmission that has not shown its key, and so may be any that has one.
const anyTransmission = 0

// identityTag stands for a client with that peer id and account.key.
func identityTag(id *model.PeerID, key uint32) uint64 {
	if key != 0 {
		return uint64(key)
	}
	return model.Mix(swarms.TagOf(&swarms.Peer{ID: *id}))
}

// forget comes before the unlisted record p, whose account is k, is given to another client.
func (s *Registry) forget(sw *swarms.Swarm, p *swarms.Peer, k *account.Account) {
	s.NoteForgotten(sw, p)
	snatched := p.Flags&swarms.FlagSnatched != 0
	f := sw.Forgotten[p.Member]
	untouched := k.Paid() == proof.Pair{} && !k.Heritage.Present && !snatched
	tags := []uint64{identityTag(&p.ID, k.Key)}
	if !k.Latest().Stopped && !s.swarms.IsInDoubt(p) && !s.awaitsKey(p) {
		f.Park(tags[0], p, s.swarms.Counters.Get(p))
		sw.SetForgotten(p.Member, f)
	}
	if stillInDoubt := s.swarms.IsInDoubt(p) && snatched == f.Snatched && f.MayHold(tags[0]); untouched || stillInDoubt {
		return
	}
	if s.awaitsKey(p) {
		tags = append(tags, anyTransmission)
	}
	for _, tag := range s.appendPaidTag(tags, k) {
		switch at, found := slices.BinarySearch(f.Tags, tag); {
		case found:
		case len(f.Tags)+len(f.AgedTags) >= forgottenTagsMax:
			f.UntaggedAtMs = s.Clock.NowMs
		default:
			f.Tags = slices.Insert(f.Tags, at, tag)
		}
	}
	f.Snatched = f.Snatched || snatched
	sw.SetForgotten(p.Member, f)
}

// mayHaveForgotten reports whether a's client may have had a record that is gone.
func mayHaveForgotten(sw *swarms.Swarm, a *model.Announce) bool {
	f, found := sw.Forgotten[a.Member]
	if !found {
		return false
	}
	key := keyTag(a)
	return f.MayHold(identityTag(&a.PeerID, key)) || key != 0 && f.MayHold(anyTransmission)
}

// beginInDoubt gives p the account of a client of which nothing is known but that some of its bytes may have been paid.
func (s *Registry) beginInDoubt(sw *swarms.Swarm, p *swarms.Peer) {
	if sw.Forgotten[p.Member].Snatched {
		p.Flags |= swarms.FlagSnatched
	}
	// No receipt of an earlier account may fit this one.
	name := uint32(model.Mix(uint64(s.Clock.NowMs)+model.Mix(uint64(s.swarms.Announces)))) | 1
	s.swarms.SaveAccount(p, &account.Account{Heritage: account.Heritage{Present: true, Heritage: proof.Heritage{Name: name, Blank: true, AtMs: s.Clock.NowMs}}})
}

// ExpireForgotten keeps each tag for one to two horizons.
func (s *Registry) ExpireForgotten(sw *swarms.Swarm, horizonMs int64) {
	for member, f := range sw.Forgotten {
		if f.AgedAtMs < horizonMs {
			f.Tags, f.AgedTags, f.AgedAtMs = nil, f.Tags, s.Clock.NowMs
		}
		f.Parked = slices.DeleteFunc(f.Parked, func(p swarms.ParkedPeer) bool { return p.HeardAtMs < horizonMs })
		if s.SwitchedAtMs < horizonMs {
			f.Formers = nil
		}
		if f.UntaggedAtMs < horizonMs {
			f.UntaggedAtMs = 0
		}
		if sw.Forgotten[member] = f; len(f.Tags)+len(f.AgedTags)+len(f.Parked)+len(f.Formers) == 0 && f.UntaggedAtMs == 0 {
			delete(sw.Forgotten, member)
		}
	}
	if len(sw.Forgotten) == 0 {
		sw.Forgotten = nil
	}
}
