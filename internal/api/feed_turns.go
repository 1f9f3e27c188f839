package api

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A shard's part of the feed cannot be cut short, since its cursors name whole deliveries. So the shards take
// turns, those with the oldest cursors first, and once a page is full the rest wait for the next.
const (
	// feedRowsMax fills a page with totals and events, and as many with transfers. The reads under way come on top.
	feedRowsMax = 8000
	// feedReadsMax bounds those reads. One that takes feedReadPatience lets another begin, so a shard that is down holds up no other.
	feedReadsMax, feedReadPatience = 8, 250 * time.Millisecond
)

// inTurns is fromServing for one stream of the feed. position gives a shard's cursor, read its part and the number
// of rows in that, and putOff the part of a shard for which the page has no room.
func inTurns[Part any](groups []fsm.Group, position func(fsm.Group) uint64, read func(fsm.Group) (Part, int, error), putOff func(fsm.Group) Part) ([]*Part, Delay, error) {
	order := slices.SortedStableFunc(slices.Values(groups), func(a, b fsm.Group) int { return cmp.Compare(position(a), position(b)) })
	// Each shard is let in by the one before it.
	turns, reads := make([]chan struct{}, len(order)+1), make(chan struct{}, feedReadsMax)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	var rows atomic.Int64
	answers, delay, err := fromServing(order, func(group fsm.Group) (Part, error) {
		place := slices.Index(order, group)
		<-turns[place]
		reads <- struct{}{}
		full := rows.Load() >= feedRowsMax
		close(turns[place+1])
		release := sync.OnceFunc(func() { <-reads })
		defer release()
		if full {
			return putOff(group), nil
		}
		defer time.AfterFunc(feedReadPatience, release).Stop()
		part, n, err := read(group)
		rows.Add(int64(n))
		return part, err
	})
	parts := make([]*Part, len(groups))
	for place, answer := range answers {
		parts[order[place].Index()] = answer
	}
	return parts, delay, err
}
