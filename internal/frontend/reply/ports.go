package reply

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// IsServicePort reports whether a peer on this port is left out of peer lists, so that nobody can
// point members' clients at a machine's other services. Those are the system ports, but for the
// two on which members get through firewalls.
func IsServicePort(port uint16) bool { return port != 0 && port < 1024 && port != 80 && port != 443 }

// isWithheld reports whether a compact peer is on such a port, or at an address that nobody can dial.
func isWithheld(peer []byte) bool {
	switch {
	case IsServicePort(binary.BigEndian.Uint16(peer[len(peer)-2:])):
		return true
	case len(peer) == peer4Bytes:
		return model.IsUndialable4([4]byte(peer))
	}
	return model.IsUndialable(netip.AddrFrom16([16]byte(peer)))
}

func anyWithheld(peers []byte, size int) bool {
	for ; len(peers) >= size; peers = peers[size:] {
		if isWithheld(peers[:size]) {
			return true
		}
	}
	return false
}

// DropWithheld takes such peers out of a reply. It allocates only if there are some.
func DropWithheld(r *model.AnnounceReply) {
	if !anyWithheld(r.Peers4, peer4Bytes) && !anyWithheld(r.Peers6, peer6Bytes) {
		return
	}
	ids := r.PeerIDs
	r.PeerIDs = nil
	keep := func(peers []byte, size int) (kept []byte) {
		for ; len(peers) >= size; peers = peers[size:] {
			id := ids[:min(len(ids), peerIDBytes)]
			ids = ids[len(id):]
			if !isWithheld(peers[:size]) {
				kept, r.PeerIDs = append(kept, peers[:size]...), append(r.PeerIDs, id...)
			}
		}
		return kept
	}
	r.Peers4 = keep(r.Peers4, peer4Bytes)
	r.Peers6 = keep(r.Peers6, peer6Bytes)
}
