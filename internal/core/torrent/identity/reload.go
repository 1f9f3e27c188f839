package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// If a move is given up, the other tracker goes on paying, and the next move brings rows only for the peers
// that it still has. So when a site begins to load, the rows that no client has taken are void.

// DropImportedPeers does nothing once a later import has come, since that one's rows cannot be told from the others.
func (s *Registry) DropImportedPeers(ticket fsm.Ticket) {
	if s.Imports.Overtaken(ticket) {
		return
	}
	s.Imports.Close(ticket)
	for sw := range s.swarms.All() {
		if !sw.Any((*swarms.Peer).OnlyImported) {
			continue
		}
		sw.Release()
		for i := range sw.End() {
			if !sw.At(i).OnlyImported() {
				continue
			}
			if sw.At(i).Listed() {
				s.Unlist(sw, i)
			}
			s.NoteForgotten(sw, sw.At(i))
		}
		s.DropPeers(sw, (*swarms.Peer).OnlyImported)
	}
}

// isVoid reports whether r is such a row in the cold log. It took more than an interval to get
// there, so half of one is left for the difference between the directory's clock and the shard's.
func (s *Registry) isVoid(r *swarms.RetiredPeer) bool {
	return r.OnlyImported && s.Policy.Follows(model.LoadsStartAfresh) && r.HeardAtMs+s.Policy.IntervalMs/2 < s.Imports.Closed().IssuedAtMs()
}
