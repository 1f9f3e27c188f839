package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A client that has announced here may have gone back to the other tracker, as when a move was given up. Its row has then changed
// since the last import. If the site has begun to load again since the client was heard, the row is the newer, and becomes its base.
// Otherwise the row may as well be older, and the client's next announce counts only as far as it is above it.

// precedesLoad reports whether p was last heard before the site's latest load began.
func (s *Registry) precedesLoad(p *swarms.Peer) bool {
	return s.Policy.Follows(model.LoadsStartAfresh) && p.HeardAtMs < s.Imports.Closed().IssuedAtMs()
}

// TakeLaterRow is for a row that has no record of its own. It returns the record that the row is to replace, or NoPeer.
func (s *Registry) TakeLaterRow(sw *swarms.Swarm, a *model.Announce) int32 {
	row, found := proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, s.Search(sw, a)
	if found.Self == swarms.NoPeer && found.Cold && !found.Retired.OnlyImported {
		var err error
		if found.Self, err = s.Recall(sw, a, &found.Retired); err != nil {
			return swarms.NoPeer
		}
	}
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer && found.Self == swarms.NoPeer && a.PeerID.IsTransmission(); i = sw.At(i).Older {
		if p := sw.At(i); p.Listed() && p.ID.IsTransmission() && sw.ListensAt(p, a.Addr) {
			found.Self = i // it has taken its next peer id there
		}
	}
	if found.Self == swarms.NoPeer || sw.At(found.Self).OnlyImported() {
		return swarms.NoPeer
	}
	var k account.Account
	p := sw.Edit(found.Self)
	s.swarms.LoadAccount(p, &k)
	switch latest := k.Latest(); {
	case k.Elsewhere.Imported == account.PrintOf(row), latest.Uploaded == row.Up && latest.Downloaded == row.Down:
	case s.precedesLoad(p) && p.ID == a.PeerID:
		return found.Self
	case k.HomeAtMs == 0 || k.Elsewhere.Imported != 0: // or an earlier feature level may have imported this very row
		k.Elsewhere.Imported, k.Elsewhere.Row = account.PrintOf(row), row
		s.swarms.SaveAccount(p, &k)
	}
	return swarms.NoPeer
}
