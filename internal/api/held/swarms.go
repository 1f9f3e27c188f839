package held

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	scorer "github.com/lanternhold/lanternhold/internal/core/score/v2"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// swarms knows whose held bytes rest on unproved free downloads today. The ledger knows only what each verdict said, and an
// accomplice can report its download after that. It asks about each torrent once, and is safe for concurrent use.
type swarms struct {
	*Cluster
	mu       sync.Mutex
	unproved map[model.InfoHash][]model.MemberID
}

func (c *Cluster) swarms() *swarms {
	return &swarms{Cluster: c, unproved: map[model.InfoHash][]model.MemberID{}}
}

// page returns what a selection pays from a place on.
func (w *swarms) page(shard fsm.Group, l *ledger.Selection, from ledger.ReleaseCursor) (ledger.ReleasablePage, error) {
	page, err := ledger.ListReleasable.Call(w.Caller, shard, &ledger.ReleasableRequest{Selection: *l, From: from})
	if err == nil {
		_, err = fsm.Steady(w.Layout, func() (none struct{}, _ error) { return none, w.learn(page.Items) })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	page.Items = slices.DeleteFunc(page.Items, func(item ledger.Releasable) bool {
		_, unproved := slices.BinarySearch(w.unproved[item.InfoHash], item.Member)
		if unproved {
			page.LeftOut.Add(ledger.LeftOut{FreeDownloads: item.Bytes})
		}
		return unproved
	})
	return page, err
}

func (w *swarms) learn(items []ledger.Releasable) error {
	byShard := map[fsm.Group]torrent.Hashes{}
	w.mu.Lock()
	for _, item := range items {
		if _, known := w.unproved[item.InfoHash]; !known {
			shard := w.Layout.TorrentGroup(item.InfoHash)
			byShard[shard] = append(byShard[shard], item.InfoHash)
		}
	}
	w.mu.Unlock()
	var calls errgroup.Group
	for shard, hashes := range byShard {
		slices.SortFunc(hashes, model.InfoHash.Compare)
		calls.Go(func() error { return w.ask(shard, slices.Compact(hashes)) })
	}
	return calls.Wait()
}

func (w *swarms) ask(shard fsm.Group, hashes torrent.Hashes) error {
	for len(hashes) > 0 {
		states, err := torrent.ReadScorerStates.Call(w.Caller, shard, &hashes)
		if err != nil {
			return err
		}
		for i, state := range states {
			members, err := scorer.UnprovedClaimants(state)
			if err != nil {
				return err
			}
			w.mu.Lock()
			w.unproved[hashes[i]] = members
			w.mu.Unlock()
		}
		hashes = hashes[len(states):]
	}
	return nil
}
