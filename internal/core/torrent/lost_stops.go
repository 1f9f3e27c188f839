package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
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
	if err := checkOwners(s, *list, func(e *EndedPeer) model.InfoHash { return e.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, ended := range *list {
		sw := s.changing(ended.InfoHash)
		if sw == nil {
			continue
		}
		for i := sw.newestOf(ended.Member); i != noPeer; i = sw.peers[i].older {
			if p := &sw.peers[i]; p.id == ended.PeerID && p.listed() && s.beforeRestore(p.heardAtMs) {
				s.unlist(sw, i)
			}
		}
	}
	return codec.Empty{}, nil
}

// fromBackup reports whether a reader is told that a peer's last announce precedes the latest restore.
func (f *frame) fromBackup(p *Peer) bool {
	return f.policy.Follows(model.PresenceApart) && f.beforeRestore(p.LastAtMs)
}
