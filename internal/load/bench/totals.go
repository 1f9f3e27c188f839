package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// claimLagMax is how long the interface lets a member's claimed total trail its
// acknowledged announces.
const claimLagMax = 5 * time.Second

// readsPerNode is how many members are read back at a time from each node.
const readsPerNode = 60

// Totals is the outcome of reading every member back.
type Totals struct {
	Members int `json:"members"`
	// Wrong members' claimed or downloaded bytes differ from what was acknowledged.
	Wrong     int   `json:"wrong"`
	Suspect   int   `json:"suspect"`
	Convicted int   `json:"convicted"`
	Claimed   int64 `json:"claimed"`
	// Credited shows that windows were finalized.
	Credited int64 `json:"credited"`
}

type account struct {
	Standing            string
	Claimed, Downloaded int64
	Credited            int64
}

// check first gets every byte that was sent acknowledged, so that the totals must
// be exact and not merely within bounds.
func (b *bench) check(ctx context.Context) error {
	if err := b.drain(ctx); err != nil {
		return fmt.Errorf("resending unacknowledged announces: %w", err)
	}
	expected := make([]account, b.memberCount())
	for i := range b.peers {
		e := &b.peers[i]
		sum := &expected[b.memberIndex(e.member)]
		sum.Claimed += e.pastUp + e.uploaded
		sum.Downloaded += e.pastDown + e.downloaded
	}
	sleep.For(ctx, claimLagMax)

	began := time.Now()
	totals := &Totals{Members: len(expected)}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	readers := readsPerNode * len(b.api)
	for first := range readers {
		group.Go(func() error {
			for i := first; i < len(expected); i += readers {
				var got account
				if err := b.api[i%len(b.api)].Member(ctx, b.memberID(i), &got); err != nil {
					return err
				}
				mu.Lock()
				if !totals.add(got, expected[i]) && totals.Wrong == 1 {
					b.say("member %d has %+v, but announced %+v", b.memberID(i), got, expected[i])
				}
				mu.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	b.report.Totals = totals
	b.say("read %d members in %.1f s: %d wrong totals, %d convicted, %d suspect; %d bytes claimed, %d credited so far",
		totals.Members, time.Since(began).Seconds(), totals.Wrong, totals.Convicted, totals.Suspect, totals.Claimed, totals.Credited)
	if totals.Wrong > 0 || totals.Convicted > 0 {
		return fmt.Errorf("%d wrong totals and %d honest members convicted", totals.Wrong, totals.Convicted)
	}
	return nil
}

func (t *Totals) add(got, expected account) (exact bool) {
	t.Claimed += got.Claimed
	t.Credited += got.Credited
	switch got.Standing {
	case "suspect":
		t.Suspect++
	case "convicted":
		t.Convicted++
	}
	exact = got.Claimed == expected.Claimed && got.Downloaded == expected.Downloaded
	if !exact {
		t.Wrong++
	}
	return exact
}
