package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

const ghostRole = "ghost-leecher"

// showGhosts prints whom canaries have charged, and fails unless that is the ghost leecher alone.
func (d *demo) showGhosts(ctx context.Context, record *swarm.Record) error {
	list, err := api.ListGhosts.Call(ctx, d.api, &api.GhostListing{})
	if err != nil {
		return err
	}
	err = errors.New("the run ended before the ghost leecher was charged")
	for _, ghost := range list.Ghosts {
		if ghost.Charged == 0 {
			continue
		}
		if !slices.ContainsFunc(record.Truth, func(m truth.Member) bool { return m.Member == ghost.Member && m.Case == ghostRole }) {
			return fmt.Errorf("member %d hid no download, and was charged for one", ghost.Member)
		}
		d.say("\nCanaries saw the ghost leecher, member %d, download %d torrents. It was charged %s, which backs its seeders' upload.",
			ghost.Member, ghost.Denied+ghost.Doubted, model.FormatBytes(ghost.Charged))
		err = nil
	}
	return err
}
