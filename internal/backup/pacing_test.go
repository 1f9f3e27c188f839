package backup

import (
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

// pacedStore takes up to a tenth of a second for a write, and notes when each head arrives.
type pacedStore struct {
	objects.Store
	random *rand.Rand
	heads  []time.Time
}

func (*pacedStore) RewriteAfter() time.Duration { return time.Second }

func (s *pacedStore) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	err := s.Store.Put(ctx, name, write)
	time.Sleep(time.Duration(s.random.Int64N(int64(100 * time.Millisecond))))
	if name == "head.json" {
		s.heads = append(s.heads, time.Now())
	}
	return err
}

func TestAFollowerWritesItsHeadNoFasterThanABucketAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFollowed(t, 1, time.Hour)
		must(t, f.follow(4)) // so that no base is copied beside the segments
		store := &pacedStore{Store: f.store, random: rand.New(rand.NewPCG(1, 2))}
		f.follower.Store, f.follower.Every = store, time.Second
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		must(t, f.follower.Run(ctx))
		for i := 1; i < len(store.heads); i++ {
			if gap := store.heads[i].Sub(store.heads[i-1]); gap < time.Second || gap > 1300*time.Millisecond {
				t.Errorf("head %d came %v after the one before", i, gap)
			}
		}
		if len(store.heads) < 50 {
			t.Errorf("%d heads were written in a minute", len(store.heads))
		}
	})
}

// interruptibleStore fails a read whose context has ended, as a real one does.
type interruptibleStore struct{ objects.Store }

func (s interruptibleStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func TestAFollowerThatIsStoppedAsItStartsStoresALastSegment(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	before := f.sound().Head.Segment
	f.follower.Store = interruptibleStore{f.store}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	must(t, f.follower.Run(ctx))
	if after := f.sound().Head.Segment; after != before+1 {
		t.Errorf("the backup went from segment %d to %d", before, after)
	}
}
