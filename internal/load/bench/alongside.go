package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// scrapeHashes is how many torrents one scrape asks about.
const scrapeHashes = 10

var callNames = []string{"reads", "history", "scrapes", "reports"}

// callAlongside keeps the other interfaces busy from start to end, and times them.
func (b *bench) callAlongside(ctx context.Context, start, end time.Time) map[string]Latency {
	read := func(format string) func() error {
		return func() error {
			member := b.peers[rand.IntN(b.stormFrom)].member
			return b.api.pick().JSON(ctx, http.MethodGet, fmt.Sprintf(format, member), nil, nil)
		}
	}
	flows := []struct {
		perSec float64
		call   func() error
	}{
		{b.options.Reads, read("/v1/members/%d")},
		{b.options.Reads / 10, read("/v1/members/%d/verdicts")},
		{b.options.Reads / 10, func() error { return b.scrape(ctx) }},
		{float64(len(b.witnesses)) / reportEvery.Seconds(), func() error { return b.reportNext(ctx) }},
	}
	latencies := make([]Latency, len(flows))
	var running sync.WaitGroup
	for i, f := range flows {
		running.Go(func() { latencies[i] = flow(ctx, f.perSec, start, end, f.call) })
	}
	running.Wait()
	byName := map[string]Latency{}
	for i, name := range callNames {
		byName[name] = latencies[i]
	}
	return byName
}

// flow makes calls at a steady pace, each timed from its scheduled start.
func flow(ctx context.Context, perSec float64, start, end time.Time, call func() error) Latency {
	var mu sync.Mutex
	var calls sync.WaitGroup
	took := newTimings()
	for n := range int(perSec * end.Sub(start).Seconds()) {
		scheduled := start.Add(time.Duration(float64(n) / perSec * float64(time.Second)))
		sleep.For(ctx, time.Until(scheduled))
		if ctx.Err() != nil {
			break
		}
		calls.Go(func() {
			elapsed := replyTimeout
			if call() == nil {
				elapsed = time.Since(scheduled)
			}
			mu.Lock()
			defer mu.Unlock()
			took.add(elapsed)
		})
	}
	calls.Wait()
	return took.summary()
}

func (b *bench) scrape(ctx context.Context) error {
	path := fmt.Appendf(nil, "/%s/scrape?", b.passkey(b.memberID(rand.IntN(b.memberCount()))))
	for range scrapeHashes {
		path = appendHash(append(path, "&info_hash="...), b.infoHash(b.peers[rand.IntN(b.stormFrom)].torrent))
	}
	if b.options.AsProxy {
		from := b.loopbackEndpoint(rand.IntN(b.stormFrom)).Addr().String()
		node := pickNode(len(b.nodes), rand.IntN, func(node int) bool { return !b.workers[0].readiness.fails(node) })
		_, err := getWith(ctx, b.target.AnnounceURLs[node]+string(path), http.Header{"X-Forwarded-For": {from}})
		return err
	}
	return b.scrapers.pick().JSON(ctx, http.MethodGet, string(path), nil, nil)
}
