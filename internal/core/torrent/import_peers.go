package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// onlyImported reports whether p was imported, at feature level 2 or later, and has not announced here.
func (p *peer) onlyImported() bool { return p.activity.announces == 0 && p.activity.startedAtSec != 0 }

// announcedFrom reports whether a listed peer of a's member has announced here from a's endpoint.
func (sw *swarm) announcedFrom(a *model.Announce) bool {
	for p := range sw.listedPeers(a.Member) {
		if !p.onlyImported() && a.Addr.Port() != 0 && sw.listensAt(p, a.Addr) {
			return true
		}
	}
	return false
}

func (s *Shard) importPeers(_ fsm.Stamp, peers *Announces) (codec.Empty, error) {
	for i := range *peers {
		if err := checkAnnounce(&(*peers)[i]); err != nil {
			return codec.Empty{}, err
		}
	}
	level3{s}.importPeers(*peers)
	return codec.Empty{}, nil
}
