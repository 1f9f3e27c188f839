package api

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
)

// backlogs is member shards that each have so many pages of rows.
type backlogs struct {
	pages uint64
	down  func(fsm.Group) bool
}

func (b backlogs) read(cursors []uint64) (served []int, rows int, _ Delay) {
	var lock sync.Mutex
	position := func(group fsm.Group) uint64 { return cursors[group.Index()] }
	parts, delay, _ := inTurns(fsm.Layout{TorrentShards: 1, MemberShards: len(cursors)}.MemberGroups(), position, func(group fsm.Group) (uint64, int, error) {
		if b.down != nil && b.down(group) {
			time.Sleep(4 * time.Second)
			return 0, 0, fsm.ErrUnavailable
		}
		if time.Sleep(time.Millisecond); position(group) == b.pages {
			return b.pages, 0, nil
		}
		lock.Lock()
		defer lock.Unlock()
		served, rows = append(served, group.Index()), rows+ledger.PageRowsMax
		return position(group) + 1, ledger.PageRowsMax, nil
	}, position)
	for i, part := range parts {
		if part != nil {
			cursors[i] = *part
		}
	}
	return served, rows, delay
}

func TestShardsTakeTurnsInTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, cursors := backlogs{pages: 3}, make([]uint64, 256)
		for slices.Min(cursors) < b.pages {
			served, rows, _ := b.read(cursors)
			if len(served) == 0 || rows > feedRowsMax+feedReadsMax*ledger.PageRowsMax || slices.Max(cursors)-slices.Min(cursors) > 1 {
				t.Fatalf("a page has %d rows of the shards %v, and leaves them at %v", rows, served, cursors)
			}
		}
	})
}

func TestShardsThatAreDownKeepNoOtherFromItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, cursors := backlogs{pages: 1, down: func(group fsm.Group) bool { return group.Index() < 64 }}, make([]uint64, 256)
		began := time.Now()
		if served, _, delay := b.read(cursors); len(served) == 0 || !delay.Delayed || time.Since(began) > 8*time.Second {
			t.Errorf("after %v the page has the shards %v, and %+v", time.Since(began), served, delay)
		}
	})
}
