package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// IsMeasured reports whether id is a measured client's. Those draw a new one at each launch.
func IsMeasured(id *model.PeerID) bool {
	h, _ := habitOf(id)
	return h != unmeasured
}

// IsLibtorrent reports whether id is that of a client that is built on Rasterbar's libtorrent.
func IsLibtorrent(id *model.PeerID) bool {
	_, waitsMs := habitOf(id)
	return waitsMs == queuedPatienceMs
}

// MayRedirect reports whether the reply to a can be a redirect, although nothing is known of its client.
func MayRedirect(a *model.Announce, policy *model.Policy) bool {
	return !a.Unread && !a.NoRedirect && policy.IntervalMs >= redirectIntervalMinMs
}
