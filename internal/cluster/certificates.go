package cluster

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const certificateCheckEvery = time.Second

// WatchCertificate has every node's Status tell while the certificate on one of this node's ports has expired.
func (n *Node) WatchCertificate(port string, expiry func() time.Time) {
	go func() {
		for sleep.For(n.closing, certificateCheckEvery) {
			e, expiresAtMs := n.engine.Load(), expiry().UnixMilli()
			e.inbox.enqueue(func() { e.host.CheckCertificate(port, expiresAtMs) })
		}
	}()
}
