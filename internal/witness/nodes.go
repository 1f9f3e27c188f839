package witness

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

// returnAfter is how soon a node that has failed is given its share of requests again.
const returnAfter = 5 * time.Minute

// nodes spreads requests over the API's URLs. It has a client that starts at each.
// A client stays with the node that answered it last, so a failed one is soon left alone.
type nodes struct {
	urls  []string
	token string

	mu      sync.Mutex
	clients []*client.Client
	madeAt  time.Time
	turn    int
}

func newNodes(urls []string, token string) (*nodes, error) {
	n := &nodes{urls: urls, token: token, turn: rand.IntN(len(urls))}
	return n, n.renew()
}

func (n *nodes) renew() error {
	n.close()
	n.clients, n.madeAt = nil, time.Now()
	for i := range n.urls {
		c, err := client.New(slices.Concat(n.urls[i:], n.urls[:i]), n.token)
		if err != nil {
			return err
		}
		c.RetryTimeout = 0 // each loop here retries for ever, at its own pace
		n.clients = append(n.clients, c)
	}
	return nil
}

// next returns the client for one request.
func (n *nodes) next() *client.Client {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.madeAt) > returnAfter {
		_ = n.renew() // newNodes has checked the URLs
	}
	n.turn = (n.turn + 1) % len(n.clients)
	return n.clients[n.turn]
}

func (n *nodes) close() {
	for _, c := range n.clients {
		c.Close()
	}
}
