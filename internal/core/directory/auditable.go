package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Unauditable reports whether the site has had witnesses, and none can ask a torrent's members for a piece: the torrent
// has no file, or every machine has left the fleet. A machine that is only away still counts. It needs model.OwnFaults.
func (d *Directory) Unauditable(hash model.InfoHash) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if len(d.hosts) == 0 || !d.policy.Follows(model.OwnFaults) {
		return false
	}
	t, known := d.lookUp(hash)
	lacksFile := known && !t.Deleted && !t.HasPieces() // a deletion must release nothing
	return lacksFile || !slices.ContainsFunc(d.hosts, func(m WitnessHost) bool { return !m.Revoked && !m.Host.Retired })
}
