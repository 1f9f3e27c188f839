package backup

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

// locked keeps every version of every object, and takes only twenty of each.
type locked struct {
	objects.Store
	mu       sync.Mutex
	versions map[string]int
}

func (l *locked) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	l.mu.Lock()
	l.versions[name]++
	full := l.versions[name] > 20
	l.mu.Unlock()
	if full {
		return errors.New("too many versions")
	}
	return l.Store.Put(ctx, name, write)
}

func (*locked) DropOldVersions(context.Context, string) error { return errors.New("access denied") }

func newLocked(t *testing.T, retention time.Duration) (*followed, *locked) {
	f := newFollowed(t, 1, retention)
	bucket := &locked{Store: f.store, versions: map[string]int{}}
	f.follower.Store = bucket
	must(t, f.follow(40))
	return f, bucket
}

func (f *followed) rotatedHeads() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.store.all())), func(name string) bool { return !strings.HasPrefix(name, "heads/") })
}

func (f *followed) expectSegments(want uint64) {
	f.t.Helper()
	reader := f.sound()
	if f.restoreExactly(reader, Moment{}); reader.Head.Segment != want {
		f.t.Errorf("%d segments are stored, want %d", reader.Head.Segment, want)
	}
}

func TestABucketThatLocksAndCapsVersionsDoesNotStopTheBackup(t *testing.T) {
	t.Parallel()
	f, _ := newLocked(t, 20*time.Second)
	must(t, f.follow(40))
	if f.expectSegments(80); len(f.rotatedHeads()) > 2 {
		t.Errorf("the bucket still has %v", f.rotatedHeads())
	}
}

func TestAFollowerTakesOverInALockedBucket(t *testing.T) {
	t.Parallel()
	for _, staysLocked := range []bool{true, false} {
		f, bucket := newLocked(t, time.Hour)
		first := f.follower
		if f.follower = f.newFollower(time.Hour); staysLocked {
			f.follower.Store = bucket
		}
		must(t, f.follow(30))
		if err := first.Round(t.Context()); !errors.Is(err, continuous.ErrTakenOver) {
			t.Errorf("the first follower got %v", err)
		}
		f.expectSegments(70)
	}
}

func TestALockedBucketsHeadsAreMended(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*followed){
		"lost_root":       func(f *followed) { delete(f.store.objects, "head.json") },
		"altered_root":    func(f *followed) { f.store.objects["head.json"] = []byte("{}") },
		"lost_rotated":    func(f *followed) { delete(f.store.objects, slices.Max(f.rotatedHeads())) },
		"altered_rotated": func(f *followed) { f.store.objects[slices.Max(f.rotatedHeads())] = []byte("{}") },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLocked(t, time.Hour)
			harm(f)
			reader, err := f.open()
			if must(t, err); len(reader.Faults) != 1 || reader.Head.Segment != 40 {
				t.Errorf("a reader finds %d segments, and %v", reader.Head.Segment, reader.Faults)
			}
			must(t, f.follow(3))
			f.expectSegments(43)
		})
	}
}
