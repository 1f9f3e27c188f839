package demo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

const ghostRole = "ghost-leecher"

// chargeGhosts plays staff, who charge each download that canaries saw and of which its member reported nothing.
func (d *demo) chargeGhosts(ctx context.Context) error {
	list, err := api.ListGhosts.Call(ctx, d.api, &api.GhostListing{})
	if err != nil {
		return err
	}
	for _, ghost := range list.Ghosts {
		decision := api.HiddenDecision{MemberRef: api.MemberRef{ID: ghost.Member}, Reason: "It reported none of what canaries saw."}
		hidden, err := api.HiddenDownloads.Call(ctx, d.api, &decision.MemberRef)
		for _, k := range hidden.Downloads {
			if k.Open > 0 && k.Seen > 0 && k.Reported == 0 && !k.Ordered {
				decision.Torrents, decision.UpTo = append(decision.Torrents, k.InfoHash), append(decision.UpTo, k.Total())
			}
		}
		if len(decision.Torrents) > 0 {
			_, err = api.ChargeHiddenDownloads.Call(ctx, d.api, &decision)
		}
		if err != nil && client.StatusOf(err) != http.StatusConflict { // a window may have closed the gap meanwhile
			return err
		}
	}
	return nil
}

// showGhosts prints whom staff have charged, and fails unless that is the ghost leecher alone.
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
