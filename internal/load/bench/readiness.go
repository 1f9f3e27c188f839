package bench

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// checkEvery is how often each node's /readyz is asked.
const checkEvery = 100 * time.Millisecond

// readiness says by node whether its /readyz fails, as a load balancer knows. It is nil unless asked for.
type readiness []atomic.Bool

func (r readiness) fails(node int) bool { return node < len(r) && r[node].Load() }

// pickNode draws one of so many nodes evenly from those that are usable, or from all if none is.
func pickNode(nodes int, draw func(int) int, usable func(node int) bool) int {
	picked := draw(nodes)
	if usable(picked) {
		return picked
	}
	for node, seen := 0, 0; node < nodes; node++ {
		if usable(node) {
			if seen++; draw(seen) == 0 {
				picked = node
			}
		}
	}
	return picked
}

// follow keeps one node's entry current until ctx ends.
func (r readiness) follow(ctx context.Context, node int, apiURL string) {
	api, err := client.New([]string{apiURL}, "")
	if err != nil {
		return // newClients has refused that URL
	}
	defer api.Close()
	api.RetryTimeout = 0
	for sleep.For(ctx, checkEvery) {
		_, err := api.Do(ctx, http.MethodGet, "/readyz", "", nil)
		r[node].Store(err != nil)
	}
}

// followReadiness makes the workers avoid the nodes that are not ready, until ctx ends.
func (b *bench) followReadiness(ctx context.Context) {
	nodes := make(readiness, len(b.target.APIURLs))
	for node, apiURL := range b.target.APIURLs {
		go nodes.follow(ctx, node, apiURL)
	}
	for _, w := range b.workers {
		w.readiness = nodes
	}
}
