package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A restored shard lists every peer that its backup does. A site that followed the lost cluster knows which of them have ended since.

// EndedPeer names a peer whose end a restore has lost.
type EndedPeer struct {
	Member   model.MemberID `json:"member" required:""`
	InfoHash model.InfoHash `json:"info_hash" required:""`
	PeerID   model.PeerID   `json:"peer_id" required:""`
}

// Code implements codec.Value.
func (e *EndedPeer) Code(c *codec.Coder) {
	codec.Uint(c, &e.Member)
	e.InfoHash.Code(c)
	e.PeerID.Code(c)
}

// EndedPeers is EndRestoredPeers' request.
type EndedPeers = codec.List[EndedPeer, *EndedPeer]

// EndRestoredPeers unlists those of the peers that have not been heard since the latest restore. It counts nothing.
var EndRestoredPeers = fsm.Command(164, (*Shard).endRestoredPeers).Since(model.Level5)

func (s *Shard) endRestoredPeers(_ fsm.Stamp, list *EndedPeers) (codec.Empty, error) {
	if err := frame.CheckOwners(&s.frame, *list, func(e *EndedPeer) model.InfoHash { return e.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, ended := range *list {
		sw := s.swarms.Changing(ended.InfoHash)
		if sw == nil {
			continue
		}
		for i := sw.NewestOf(ended.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			if p := sw.At(i); p.ID == ended.PeerID && p.Listed() && s.frame.BeforeRestore(p.HeardAtMs) {
				s.registry.Unlist(sw, i)
			}
		}
	}
	return codec.Empty{}, nil
}

// fromBackup reports whether a reader is told that a peer's last announce precedes the latest restore.
func (s *Shard) fromBackup(p *identity.Peer) bool {
	return s.frame.Policy.Follows(model.PresenceApart) && s.frame.BeforeRestore(p.LastAtMs)
}
