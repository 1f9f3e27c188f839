package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// claimsOf restores a source with its history, and reads the ledgers.
func claimsOf(t *testing.T, source cluster.Source) [members + 1]int64 {
	restored := newBusy(t, 0)
	restored.last.AtMs *= 2
	restored.stateMachines = foundedBy(t, &Manifest{Layout: layout}, source, layout)
	return restored.claims()
}

func TestHistoryThatEveryBaseSharesCanBeLostWithoutTheTotals(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, 24*time.Second)
	f.busy = true
	for range 200 {
		f.work()
	}
	must(t, f.follow(11))
	f.busy = false
	must(t, f.follow(2))
	whole, reader, tried := f.store.all(), f.sound(), 0
	for name, data := range whole {
		if len(reader.Bases) < 2 || slices.ContainsFunc(reader.Bases, func(b *continuous.Base) bool { return !b.Uses(name) }) {
			continue
		}
		tried++
		for _, spoil := range []func(){func() { delete(f.store.objects, name) }, func() { f.store.objects[name] = f.damages(name, data, nil)["altered"] }} {
			f.store.objects = maps.Clone(whole)
			spoil()
			found, err := Find(t.Context(), reader, Moment{})
			must(t, err)
			if _, err := found.Verify(func(fsm.Group) {}); !errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), name) {
				t.Errorf("without %s, the check gives %v", name, err)
			}
			if got := claimsOf(t, found.Point); got != f.counters {
				t.Errorf("without %s, the totals are %v", name, got)
			}
			must(t, found.Close())
		}
	}
	if tried == 0 {
		t.Error("the bases share no object")
	}
}

func TestAFileWithDamagedHistoryKeepsItsTotals(t *testing.T) {
	b, out := newBusy(t, 1), new(bytes.Buffer)
	must(t, Take(t.Context(), hollow{b, func(w io.Writer) error { _, err := io.WriteString(w, "rubbish"); return err }}, out))
	file, err := open(t, out.Bytes())
	must(t, err)
	if _, err := file.Verify(func(fsm.Group) {}); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("the check gives %v", err)
	}
	source, err := file.movingIn()
	if must(t, err); claimsOf(t, source) != b.copied {
		t.Error("other totals are restored")
	}
}

// unreliable spoils the first downloads of one object, and may refuse to list.
type unreliable struct {
	objects.Store
	mu       sync.Mutex
	name     string
	times    int
	spoil    func(data []byte) io.Reader
	unlisted error
}

func (u *unreliable) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	body, err := u.Store.Get(ctx, name)
	if err != nil || name != u.name || u.times == 0 {
		return body, err
	}
	u.times--
	data, err := io.ReadAll(body)
	return io.NopCloser(u.spoil(data)), err
}

func (u *unreliable) List(ctx context.Context, folder string) iter.Seq2[objects.Object, error] {
	if u.unlisted != nil {
		return func(yield func(objects.Object, error) bool) { yield(objects.Object{}, u.unlisted) }
	}
	return u.Store.List(ctx, folder)
}

func brokenOff(data []byte) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:len(data)/2]), iotest.ErrReader(objects.ErrNoAnswer))
}

func TestABadDownloadIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.busy = true
	must(t, f.follow(4))
	want := f.restoreExactly(f.sound(), Moment{})
	for name := range f.store.all() {
		for _, spoil := range []func([]byte) io.Reader{brokenOff, func(data []byte) io.Reader { return bytes.NewReader(data[:len(data)/2]) }} {
			store := &unreliable{Store: f.store, name: name, times: 1, spoil: spoil}
			reader, err := continuous.Open(t.Context(), store, f.keys())
			must(t, err)
			_, faults, err := reader.Check(t.Context())
			must(t, errors.Join(slices.Concat(faults, reader.Faults, []error{err})...))
			if store.times = 1; !maps.Equal(f.restoreExactly(reader, Moment{}), want) {
				t.Errorf("after a bad download of %s, another state is restored", name)
			}
		}
	}
}

func TestDownloadsThatKeepBreakingOffFailWithoutAWordOfDamage(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.busy = true
	must(t, f.follow(4))
	names := slices.Sorted(maps.Keys(f.store.all()))
	for _, name := range []string{f.sound().Bases[0].Copy(fsm.Directory).History[0].Name, names[len(names)-2]} {
		reader, err := continuous.Open(t.Context(), &unreliable{Store: f.store, name: name, times: -1, spoil: brokenOff}, f.keys())
		must(t, err)
		for command, run := range map[string]func(context.Context) error{
			"verify":  func(ctx context.Context) error { _, _, err := reader.Check(ctx); return err },
			"restore": func(ctx context.Context) error { _, err := Find(ctx, reader, Moment{}); return err },
		} {
			t.Run(command, func(t *testing.T) {
				t.Parallel()
				if err := run(t.Context()); !errors.Is(err, objects.ErrNoAnswer) || continuous.IsFault(err) || strings.Contains(err.Error(), "--until") {
					t.Errorf("with %s out of reach: %v", name, err)
				}
			})
		}
	}
}

func TestAStoreThatRefusesOneObjectForAWhileShowsNoDamage(t *testing.T) {
	t.Parallel()
	f, throttled := newFollowed(t, 1, time.Hour), errors.New("please reduce your request rate")
	f.busy = true
	must(t, f.follow(4))
	store := &unreliable{Store: f.store, name: f.sound().Bases[0].Copy(fsm.Directory).History[0].Name, times: -1}
	store.spoil = func([]byte) io.Reader { return iotest.ErrReader(throttled) }
	reader, err := continuous.Open(t.Context(), store, f.keys())
	must(t, err)
	if _, err := Find(t.Context(), reader, Moment{}); !errors.Is(err, throttled) || continuous.IsFault(err) {
		t.Errorf("got %v", err)
	}
}

type mountable struct {
	objects.Store
	mounts int
}

func (m *mountable) Mounts(context.Context) int { return m.mounts }

func TestAFollowerNeverLeavesAnUnmountedShareForAStrayBackup(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	stray, share, place := f.store.objects, map[string][]byte{}, &mountable{f.store, 2}
	f.store.objects = share
	f.follower = f.newFollower(time.Hour)
	f.follower.Store = place
	must(t, f.follow(4))
	if f.store.objects, place.mounts = stray, 1; f.follow(4) == nil {
		t.Error("the follower has gone on without its share")
	}
	f.store.objects, place.mounts = share, 2
	must(t, f.follow(2))
	f.restoreExactly(f.sound(), Moment{})
}

func TestARefusedListingIsShownAsSuch(t *testing.T) {
	f, denied := newFollowed(t, 1, time.Hour), errors.New("access denied")
	f.follower.Store = &unreliable{Store: f.store, unlisted: denied}
	_, unopened := continuous.Open(t.Context(), f.follower.Store, f.keys())
	if err := f.follower.Resume(t.Context()); !errors.Is(err, denied) || !errors.Is(unopened, denied) {
		t.Errorf("the follower got %v, and a reader %v", err, unopened)
	}
}

func TestAShareThatReturnsKeepsItsBackupAndGetsTheRest(t *testing.T) {
	t.Parallel()
	// The outage ends at each step of a base on the bare mount point, and once that backup is the longer.
	for _, awaySeconds := range []int{1, 2, 3, 4, 30} {
		for restarts := range 3 {
			f := newFollowed(t, 1, time.Hour)
			f.busy = true
			must(t, f.follow(6))
			share, beforeMs := f.store.objects, f.sound().LastMomentMs()
			f.store.objects = map[string][]byte{}
			if f.follow(awaySeconds) == nil || len(f.store.objects) > 0 {
				t.Fatal("the follower has gone on without its backup")
			}
			for range restarts {
				f.follower = f.newFollower(time.Hour)
				must(t, f.follow(awaySeconds))
			}
			f.store.objects = share
			must(t, f.follow(3))
			reader := f.sound()
			if f.restoreExactly(reader, Moment{UntilMs: beforeMs}); reader.LastMomentMs() < f.nowMs-2000 {
				t.Errorf("after %d restarts, the share's backup has not gone on", restarts)
			}
			f.restoreExactly(reader, Moment{})
		}
	}
}

func TestWritesThatAStoreHasLostAreMadeAgain(t *testing.T) {
	t.Parallel()
	for _, keepsLastSegment := range []bool{false, true} {
		f := newFollowed(t, 1, time.Hour)
		f.busy = true
		must(t, f.follow(5))
		copied := f.store.all()
		if must(t, f.follow(5)); keepsLastSegment {
			last := slices.Max(slices.Collect(maps.Keys(f.store.objects)))
			copied[last] = f.store.objects[last]
		}
		f.store.objects = copied
		must(t, f.follow(7))
		if f.restoreExactly(f.sound(), Moment{}); f.sound().LastMomentMs() < f.nowMs-2000 {
			t.Error("the backup has not gone on")
		}
	}
}

func TestAFollowerGoesOnAfterAHeadThatArrivedLate(t *testing.T) {
	t.Parallel()
	for restartsBetween := range 3 {
		f := newFollowed(t, 1, 20*time.Second)
		f.busy = true
		must(t, f.follow(5))
		late := f.store.objects["head.json"]
		must(t, f.follow(8))
		for range restartsBetween {
			f.follower = f.newFollower(time.Hour)
			must(t, f.follow(2))
		}
		f.store.objects["head.json"] = late
		for range 2 {
			f.follower = f.newFollower(time.Hour)
			must(t, f.follow(1))
			if f.restoreExactly(f.sound(), Moment{}); len(f.sound().Periods()) != 1 || f.sound().LastMomentMs() < f.nowMs-2000 {
				t.Errorf("the backup has %v", f.sound().Periods())
			}
		}
		want := f.sound().Head.Mark
		delete(f.store.objects, "head.json")
		reader, err := f.open()
		if must(t, err); reader.Head.Mark != want {
			t.Errorf("the lost head is recovered as %+v in place of %+v", reader.Head.Mark, want)
		}
	}
}

func TestAFollowerLeavesABackupAloneWhoseHeadIsFarTooOld(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(5))
	f.store.objects["log/000000/0000005000-00000002-00000000.age"] = nil
	if err := f.follower.Resume(t.Context()); err == nil || !strings.Contains(err.Error(), "older than the segments") {
		t.Errorf("got %v", err)
	}
}

// returning is a share that comes back just before its bases are listed.
type returning struct {
	*memoryStore
	share map[string][]byte
}

func (r returning) List(ctx context.Context, folder string) iter.Seq2[objects.Object, error] {
	if folder == "bases" && r.objects["head.json"] != nil {
		r.objects = r.share
	}
	return r.memoryStore.List(ctx, folder)
}

func TestUpkeepDeletesNothingFromAShareThatReturns(t *testing.T) {
	t.Parallel()
	for awaySeconds := range 3 {
		f := newFollowed(t, 1, time.Hour)
		must(t, f.follow(6))
		share := f.store.objects
		f.store.objects = map[string][]byte{}
		f.follower = f.newFollower(time.Hour)
		must(t, f.follow(awaySeconds))
		f.follower.Store = returning{f.store, share}
		must(t, f.follow(8))
		f.store.objects = share
		f.restoreExactly(f.sound(), Moment{})
	}
}

func TestEveryPeriodOfADamagedBackupCanBeRestored(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, 20*time.Second)
	must(t, f.follow(13))
	whole := f.store.all()
	for name := range whole {
		if !strings.HasPrefix(name, "log/") && !strings.Contains(name, "directory.snapshot") {
			continue
		}
		f.store.objects = maps.Clone(whole)
		delete(f.store.objects, name)
		reader, err := f.open()
		must(t, err)
		_, _, err = reader.Check(t.Context())
		if must(t, err); len(reader.Periods()) == 0 {
			t.Errorf("without %s, neither base has a period", name)
		}
		for _, period := range reader.Periods() {
			from, _ := time.Parse(time.RFC3339, period.From)
			to, _ := time.Parse(time.RFC3339, period.To)
			for _, ms := range []int64{from.UnixMilli(), (from.UnixMilli() + to.UnixMilli()) / 2, to.UnixMilli()} {
				found, err := Find(t.Context(), reader, Moment{UntilMs: ms})
				if err != nil {
					t.Fatalf("without %s it has %v, and yet: %v", name, period, err)
				}
				must(t, found.Close())
			}
		}
	}
}

func TestAKeyIsReadAsItWasPasted(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	key, path := identity.String(), filepath.Join(t.TempDir(), "key")
	for text, refusal := range map[string]string{
		key + " \n": "", "\ufeff# public key\r\n" + key + "\r\n": "", "  # public key\n \n\t" + key: "",
		"\xff\xfe" + strings.Join(strings.Split(key, ""), "\x00") + "\x00": "",
		"# public key\n" + key[:40]:                                        "line 2", "# public key\n": "no AGE-SECRET-KEY",
	} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		got, err := continuous.ReadKeys(path)
		if refusal == "" && len(got.Identities) != 1 || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal) || strings.Contains(err.Error(), key[20:40])) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

// capped keeps the head's versions, and takes only twenty.
type capped struct {
	objects.Store
	versions int
}

func (c *capped) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	if name == "head.json" {
		if c.versions == 20 {
			return errors.New("too many versions")
		}
		c.versions++
	}
	return c.Store.Put(ctx, name, write)
}

func (c *capped) DropOldVersions(context.Context, string) error {
	c.versions = 1
	return nil
}

func TestABucketThatCapsVersionsDoesNotStopTheBackup(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.follower.Store = &capped{Store: f.store, versions: 20}
	if must(t, f.follow(50)); f.sound().Head.Segment != 50 {
		t.Errorf("%d segments are stored", f.sound().Head.Segment)
	}
}
