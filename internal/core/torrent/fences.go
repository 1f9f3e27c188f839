package torrent

import (
	"cmp"
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An announce and an unlisting come from the directory by different ways, so either can overtake
// the other. From feature level 3 the shard puts them back in order, by model.Authorization.

// subject is a member, a torrent, or a member on a torrent.
type subject struct {
	member model.MemberID
	hash   model.InfoHash
}

func (k *subject) code(c *codec.Coder) {
	k.member.Code(c)
	k.hash.Code(c)
}

func (k subject) compare(other subject) int {
	return cmp.Or(cmp.Compare(k.member, other.member), k.hash.Compare(other.hash))
}

// fence is a subject's latest unlistings, of all its peers and of its leechers.
type fence struct {
	all, leechers model.UnlistingNumber
	erased        bool
	atMs          int64
}

func (f *fence) code(c *codec.Coder) {
	f.all.Code(c)
	f.leechers.Code(c)
	codec.Bool(c, &f.erased)
	codec.Int(c, &f.atMs)
}

// staleBeforeMs returns the time before which a change of the directory is known to every announce
// that can still be logged. One is logged within a grace of its arrival, and a copy of the directory
// lags by seconds. The margin is chosen, far above that and above any skew of the clocks.
func (f *frame) staleBeforeMs() int64 {
	const marginMs = 10 * 60 * 1000
	return f.clock.NowMs - f.policy.GraceMs() - marginMs
}

// raiseFences comes before the shard applies unlistings.
func (s *Shard) raiseFences(unlistings model.Unlistings) {
	beforeMs := s.staleBeforeMs()
	maps.DeleteFunc(s.fences, func(_ subject, f fence) bool { return f.atMs < beforeMs })
	for _, u := range unlistings {
		if u.Number <= s.lastUnlisting || u.Loading || u.Deleted && s.layout.TorrentGroup(u.InfoHash) != s.group {
			continue
		}
		key := subject{u.Member, u.InfoHash}
		f := s.fences[key]
		f.leechers, f.erased, f.atMs = u.Number, f.erased || u.Erased, s.clock.NowMs
		if !u.LeechersOnly {
			f.all = u.Number
		}
		s.fences[key] = f
	}
}

// overtaken reports whether an unlisting that would have removed a's peer has come since a was admitted.
func (s *Shard) overtaken(a *model.Announce) bool {
	if len(s.fences) == 0 || a.Authorization.Passkey == model.PasskeyUnknown {
		return false
	}
	bars := func(f fence) bool {
		last := f.all
		if roleOf(a) == roleLeecher {
			last = f.leechers
		}
		return last > a.Authorization.Unlisted && f.atMs >= s.staleBeforeMs()
	}
	return bars(s.fences[subject{member: a.Member}]) || bars(s.fences[subject{hash: a.InfoHash}])
}

// checkOrder has the client try again if the shard cannot apply a now: the member has been erased,
// or an earlier unlisting is still on its way and would remove the peer.
func (s *Shard) checkOrder(a *model.Announce) error {
	switch {
	case !s.policy.Follows(model.OrderedAccess):
		if a.Authorization.Grant != 0 {
			return fsm.ErrUnavailable // the shard follows the directory within moments
		}
	case s.fences[subject{member: a.Member}].erased, a.Authorization.Unlisted > s.lastUnlisting && roleOf(a) != roleGone:
		return fsm.ErrUnavailable
	}
	return nil
}
