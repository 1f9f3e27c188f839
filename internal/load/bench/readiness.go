package bench

import (
	"context"
	"math/rand/v2"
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

// pick returns one of so many nodes, and one that is ready if there is any.
func (r readiness) pick(nodes int) int {
	node := rand.IntN(nodes)
	for tries := 1; tries < nodes && r.fails(node); tries++ {
		node = (node + 1) % nodes
	}
	return node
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
