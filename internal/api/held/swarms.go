package held

import (
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	scorer "github.com/lanternhold/lanternhold/internal/core/score/v2"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// swarms knows how many held bytes can rest on unproved free downloads today. The ledger knows only what each verdict said, and an
// accomplice can report its download after that. It asks about each torrent once, and is safe for concurrent use.
type swarms struct {
	*Cluster
	mu       sync.Mutex
	unproved map[model.InfoHash]map[model.MemberID]evidence.Unproved
}

func (c *Cluster) swarms() *swarms {
	return &swarms{Cluster: c, unproved: map[model.InfoHash]map[model.MemberID]evidence.Unproved{}}
}

// check adds to each item what its swarm says.
func (w *swarms) check(l *ledger.Selection, items []ledger.Releasable) (ledger.CheckedPage, error) {
	page := ledger.CheckedPage{Selection: *l, Items: make([]ledger.CheckedItem, len(items))}
	_, err := fsm.Steady(w.Layout, func() (none struct{}, _ error) { return none, w.learn(items) })
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, item := range items {
		page.Items[i] = ledger.CheckedItem{Releasable: item, Unproved: w.unproved[item.InfoHash][item.Member]}
	}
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
	var calls panics.Group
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
