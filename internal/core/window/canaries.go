package window

import (
	"cmp"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Revisit has the next window that falls due scored, even if nothing was claimed in it.
func (q *windowQueue) Revisit(clock *Clock, policy *model.Policy) {
	atMs := DueThroughMs(clock, policy) + 1
	q.revisitAtMs = min(atMs, cmp.Or(q.revisitAtMs, atMs))
}

// CanaryAt returns a canary as a peer list shows it.
func CanaryAt(endpoint netip.AddrPort, hash model.InfoHash) Witness {
	return Witness{PeerID: canary.PeerID(hash, endpoint), addr: endpoint}
}
