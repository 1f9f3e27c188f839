package pipeline

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// SettleCharges has a torrent shard charge the downloads that ran across a restore, once the site has moved in again.
// Each costs no more than it would under today's rules, or from feature level 5 under any that the site has repeated.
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
		if policy := local.Policy(); policy.Follows(model.RepeatedDiscounts) && local.Settings().RestoredToMs != 0 {
			if err := lowerToDiscounts(caller, local, charges); err != nil {
				return err
			}
		}
	}
	return nil
}

// lowerToDiscounts gives each charge the lowest multiplier that it has had since the backup.
func lowerToDiscounts(caller fsm.Caller, local *directory.Directory, charges torrent.Charges) error {
	for page := range slices.Chunk(charges, directory.SubjectsPageMax) {
		request := directory.PriceRequest{Around: model.Period{FromMs: new(local.Settings()).DiscountsFromMs(), ToMs: math.MaxInt64}}
		for _, charge := range page {
			request.Pairs = append(request.Pairs, directory.Pair{Member: charge.Member, InfoHash: charge.InfoHash})
		}
		lowest, err := directory.ReadLowestCharges.Call(caller, fsm.Directory, &request)
		if err != nil {
			return err
		}
		for i, percent := range lowest {
			if _, unknown := local.Terms(page[i].Member, page[i].InfoHash); unknown == nil && percent.Millionths() < page[i].DownPercent.Millionths() {
				page[i].DownPercent = percent
			}
		}
	}
	return nil
}
