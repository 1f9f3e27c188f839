package canaries

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	questionsPerSec, questionsAtOnce = 4, 32
	// questionTimeout is nearly all of a handshake's time, since rTorrent does not call again for ten minutes.
	questionTimeout = 9 * time.Second
)

// torrents is those for which the machine's canaries may be called.
type torrents struct {
	machine   Machine
	questions *rate.Limiter
	known     atomic.Pointer[[]*wire.Torrent] // the newest first

	// turn is held while the cluster is asked, and guards the rest.
	turn               chan struct{}
	askedAt, renewedAt time.Time
	// sinceMs is the cluster's time through which known is complete.
	sinceMs int64
}

func (t *torrents) list() []*wire.Torrent {
	if known := t.known.Load(); known != nil {
		return *known
	}
	return nil
}

// all yields the known torrents. If the caller wants more, it asks the cluster and yields them again.
func (t *torrents) all(ctx context.Context) iter.Seq[*wire.Torrent] {
	return func(yield func(*wire.Torrent) bool) {
		calledAt, found := time.Now(), func(torrent *wire.Torrent) bool { return !yield(torrent) }
		if !slices.ContainsFunc(t.list(), found) && t.catchUp(ctx, calledAt) == nil {
			slices.Values(t.list())(yield)
		}
	}
}

// catchUp learns of all canaries that were placed before a time. Calls that wait together share one question.
func (t *torrents) catchUp(ctx context.Context, through time.Time) error {
	return t.inTurn(ctx, func(ctx context.Context) error {
		for !t.askedAt.After(through) {
			if err := t.questions.Wait(ctx); err != nil {
				return err
			}
			_ = t.ask(ctx, t.sinceMs) // after a failure the next node is asked
		}
		return nil
	})
}

// renew replaces the list once an interval, which drops the torrents whose canaries have expired.
func (t *torrents) renew(ctx context.Context) error {
	return t.inTurn(ctx, func(ctx context.Context) error {
		if time.Since(t.renewedAt) < t.machine.Interval() {
			return nil
		}
		t.renewedAt = time.Now()
		return t.ask(ctx, 0)
	})
}

func (t *torrents) inTurn(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
		return work(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *torrents) ask(ctx context.Context, sinceMs int64) error {
	var reply struct {
		Shapes map[model.InfoHash]model.Shape `json:"torrents"`
		NextMs int64                          `json:"next"`
	}
	askedAt := time.Now()
	if err := t.machine.Ask(ctx, http.MethodGet, fmt.Sprintf("/v1/witness/canaries?since=%d", sinceMs), nil, &reply); err != nil {
		return err
	}
	var known []*wire.Torrent
	for hash, shape := range reply.Shapes {
		if min(shape.Size, shape.PieceLength) > 0 {
			known = append(known, &wire.Torrent{InfoHash: hash, Size: shape.Size, PieceLength: shape.PieceLength})
		}
	}
	if whole := sinceMs == 0 && reply.NextMs != 0; !whole {
		for _, torrent := range t.list() {
			if _, again := reply.Shapes[torrent.InfoHash]; !again {
				known = append(known, torrent)
			}
		}
	}
	t.known.Store(&known)
	t.askedAt, t.sinceMs = askedAt, cmp.Or(reply.NextMs, t.sinceMs)
	return nil
}
