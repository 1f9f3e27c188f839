package reply

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// IsServicePort reports whether a peer on this port is left out of peer lists, so that nobody can
// point members' clients at a machine's other services. Those are the system ports, but for the
// two on which members get through firewalls.
func IsServicePort(port uint16) bool { return port != 0 && port < 1024 && port != 80 && port != 443 }

func onServicePort(peer []byte) bool {
	return IsServicePort(binary.BigEndian.Uint16(peer[len(peer)-2:]))
}

func anyOnServicePort(peers []byte, size int) bool {
	for ; len(peers) >= size; peers = peers[size:] {
		if onServicePort(peers[:size]) {
			return true
		}
	}
	return false
}

// DropServicePorts takes such peers out of a reply. It allocates only if there are some.
func DropServicePorts(r *model.AnnounceReply) {
	if !anyOnServicePort(r.Peers4, peer4Bytes) && !anyOnServicePort(r.Peers6, peer6Bytes) {
		return
	}
	ids := r.PeerIDs
	r.PeerIDs = nil
	keep := func(peers []byte, size int) (kept []byte) {
		for ; len(peers) >= size; peers = peers[size:] {
			id := ids[:min(len(ids), peerIDBytes)]
			ids = ids[len(id):]
			if !onServicePort(peers[:size]) {
				kept, r.PeerIDs = append(kept, peers[:size]...), append(r.PeerIDs, id...)
			}
		}
		return kept
	}
	r.Peers4 = keep(r.Peers4, peer4Bytes)
	r.Peers6 = keep(r.Peers6, peer6Bytes)
}
