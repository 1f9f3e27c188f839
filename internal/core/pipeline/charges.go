package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// SettleCharges has a torrent shard charge the downloads that ran across a restore, once the site has moved in again.
// Each costs no more than it would under today's rules.
func SettleCharges(caller fsm.Caller, local *directory.Directory, shard fsm.Group) error {
	var charges torrent.Charges
	for !local.Settings().MovingIn {
		var err error
		if charges, err = torrent.SettleCharges.Call(caller, shard, &charges); err != nil || len(charges) == 0 {
			return err
		}
		for i := range charges {
			if terms, err := local.Terms(charges[i].Member, charges[i].InfoHash); err == nil {
				charges[i].DownPercent = terms.DownPercent
			}
		}
	}
	return nil
}
