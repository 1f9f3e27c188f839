package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// downShardWait is how long a read waits for a shard that did not answer the last one.
// The cluster's own patience is seconds, which whatever asks all shards would pay each time.
const downShardWait = 250 * time.Millisecond

// halfCloseGap tells a client that shuts its sending side behind its request, and still reads, from one that
// gives up. A read that is served in vain does no harm, unlike a write.
const halfCloseGap = 250 * time.Millisecond

// reader is the cluster as a read sees it.
type reader struct {
	Cluster
	down *sync.Map // the groups whose last query failed
	left func() bool
}

// Query implements fsm.Caller.
func (r reader) Query(group fsm.Group, query []byte) ([]byte, error) {
	if r.left() {
		return nil, fmt.Errorf("%w: %w", fsm.ErrUnavailable, fanout.ErrClientLeft)
	}
	if _, down := r.down.Load(group); !down {
		return r.ask(group, query)
	}
	var reply []byte
	answered := make(chan error, 1)
	go func() {
		var err error
		reply, err = r.ask(group, query)
		answered <- err
	}()
	select {
	case err := <-answered:
		return reply, err
	case <-time.After(downShardWait):
		return nil, fmt.Errorf("%w: shard %v does not answer", fsm.ErrUnavailable, group)
	}
}

func (r reader) ask(group fsm.Group, query []byte) ([]byte, error) {
	reply, err := r.Cluster.Query(group, query)
	if err != nil {
		r.down.Store(group, true)
	} else {
		r.down.Delete(group)
	}
	return reply, err
}

// reading returns the service for reads that stop once left says so.
func (s *Service) reading(left func() bool) *Service {
	copied := *s
	copied.Cluster = reader{s.Cluster, s.down, left}
	return &copied
}

// ReadingFor returns the service for a request that changes nothing. Its reads stop when the client leaves.
func (s *Service) ReadingFor(r *http.Request) *Service {
	var left atomic.Bool
	if began := time.Now(); !apiport.ClientHasLeft(r) {
		context.AfterFunc(r.Context(), func() { left.Store(time.Since(began) > halfCloseGap) })
	}
	return s.reading(left.Load)
}

// Delay is part of a reply that is made of what the shards that answered said.
type Delay struct {
	Delayed bool `json:"delayed,omitempty" help:"Whether a shard did not answer, so that its part is missing until it does."`
}

// failure is for a reply that would be wrong without some shard's part.
func (d Delay) failure() error {
	if d.Delayed {
		return fmt.Errorf("%w: a shard does not answer", fsm.ErrUnavailable)
	}
	return nil
}

// fromServing is fanout.Serving for a reply.
func fromServing[Answer any](groups []fsm.Group, ask func(fsm.Group) (Answer, error)) ([]*Answer, Delay, error) {
	answers, partial, err := fanout.Serving(groups, ask)
	return answers, Delay{partial}, err
}

// delayedPause paces the readers of a stream, who ask again at once while there is more.
const delayedPause = 500 * time.Millisecond

// more reports whether a stream has more, given whether the serving shards have. If
// only a delayed one may, a reader that has come back waits.
func (d Delay) more(cursor string, serving bool) bool {
	if d.Delayed && !serving && cursor != "" {
		time.Sleep(delayedPause)
	}
	return serving || d.Delayed
}

// callServing is callEach over the groups that answer.
func callServing[M, Req, Resp any](s *Service, groups []fsm.Group, op *fsm.Op[M, Req, Resp], request *Req) (answers []Resp, _ Delay, _ error) {
	all, delay, err := fromServing(groups, func(group fsm.Group) (Resp, error) { return op.Call(s.Cluster, group, request) })
	return fanout.Present(all), delay, err
}
