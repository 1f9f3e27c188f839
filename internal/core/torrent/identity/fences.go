package identity

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// An announce and an unlisting come from the directory by different ways, so either can overtake
// the other. From feature level 3 the shard puts them back in order, by model.Authorization.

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

// RaiseFences comes before the shard applies unlistings.
func (s *Registry) RaiseFences(unlistings model.Unlistings) {
	beforeMs := s.StaleBeforeMs()
	maps.DeleteFunc(s.fences, func(_ frame.Subject, f fence) bool { return f.atMs < beforeMs })
	for _, u := range unlistings {
		if u.Number <= s.LastUnlisting || u.Loading || u.Deleted && s.Layout.TorrentGroup(u.InfoHash) != s.Group {
			continue
		}
		key := frame.Subject{Member: u.Member, Hash: u.InfoHash}
		f := s.fences[key]
		f.leechers, f.erased, f.atMs = u.Number, f.erased || u.Erased, s.Clock.NowMs
		if !u.LeechersOnly {
			f.all = u.Number
		}
		s.fences[key] = f
	}
}

// Overtaken reports whether an unlisting that would have removed a's peer has come since a was admitted.
func (s *Registry) Overtaken(a *model.Announce) bool {
	if len(s.fences) == 0 || a.Authorization.Passkey == model.PasskeyUnknown {
		return false
	}
	bars := func(f fence) bool {
		last := f.all
		if swarms.RoleOf(a) == swarms.RoleLeecher {
			last = f.leechers
		}
		return last > a.Authorization.Unlisted && f.atMs >= s.StaleBeforeMs()
	}
	return bars(s.fences[frame.Subject{Member: a.Member}]) || bars(s.fences[frame.Subject{Hash: a.InfoHash}])
}

// CheckOrder has the client try again if the shard cannot apply a now: the member has been erased,
// or an earlier unlisting is still on its way and would remove the peer.
func (s *Registry) CheckOrder(a *model.Announce) error {
	switch {
	case !s.Policy.Follows(model.OrderedAccess):
		if a.Authorization.Grant != 0 {
			return fsm.ErrUnavailable // the shard follows the directory within moments
		}
	case s.fences[frame.Subject{Member: a.Member}].erased, a.Authorization.Unlisted > s.LastUnlisting && swarms.RoleOf(a) != swarms.RoleGone:
		return fsm.ErrUnavailable
	}
	return nil
}
