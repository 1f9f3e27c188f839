package wire

import (
	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/bits-and-blooms/bitset"
)

// remoteState is what a remote has said that it would serve.
type remoteState struct {
	has, allowedFast *bitset.BitSet
	unchoked         bool
}

func newRemoteState(torrent *Torrent) remoteState {
	return remoteState{has: bitset.New(torrent.Pieces()), allowedFast: bitset.New(torrent.Pieces())}
}

func (r *remoteState) handle(message *pp.Message) {
	index, pieces := uint(message.Index), r.has.Len()
	switch message.Type {
	case pp.Choke, pp.Unchoke:
		r.unchoked = message.Type == pp.Unchoke
	case pp.Have:
		if index < pieces {
			r.has.Set(index)
		}
	case pp.AllowedFast:
		if index < pieces {
			r.allowedFast.Set(index)
		}
	case pp.HaveAll:
		r.has = bitset.New(pieces).Complement()
	case pp.Bitfield:
		for piece := range min(pieces, uint(len(message.Bitfield))) {
			r.has.SetTo(piece, message.Bitfield[piece])
		}
	}
}
