package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

func TestABackupOfWhoeverLacksTheSigningKeyIsRefused(t *testing.T) {
	t.Parallel()
	for _, forgersKey := range []string{"", "guessed"} {
		f := newFollowed(t, 1, time.Hour)
		f.signingKey = continuous.SigningKey(forgersKey)
		f.follower = f.newFollower(time.Hour)
		must(t, f.follow(4))
		f.signingKey = continuous.SigningKey("secret")
		if _, err := f.open(); !errors.Is(err, continuous.ErrNotSigned) {
			t.Errorf("signed with %q, it opens with %v", forgersKey, err)
		}
		if f.follower.SigningKey = f.signingKey; f.follower.Resume(t.Context()) == nil {
			t.Errorf("signed with %q, the real follower would go on and sign it", forgersKey)
		}
		delete(f.store.objects, "head.json")
		if _, err := f.open(); err == nil {
			t.Errorf("signed with %q, it opens without its head", forgersKey)
		}
	}
}

func TestAKeyFileWithoutASigningKeyOpensNoForgery(t *testing.T) {
	t.Parallel()
	f, forger := newFollowed(t, 1, time.Hour), newFollowed(t, 2, time.Hour)
	forger.follower.Recipients = f.follower.Recipients
	must(t, forger.follow(4))
	if _, err := continuous.Open(t.Context(), forger.store, continuous.Keys{Identities: []age.Identity{f.identity}}); !errors.Is(err, continuous.ErrNoSigningKey) {
		t.Errorf("opening the forgery gives %v", err)
	}
}

func TestASignedBackupRestoresButNoForgedSegmentOfIt(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.busy, f.signingKey = true, continuous.SigningKey("secret")
	for range 2 {
		f.follower = f.newFollower(time.Hour)
		must(t, f.follow(4))
	}
	if f.follower.SigningKey = nil; f.follower.Resume(t.Context()) == nil {
		t.Error("a follower without the key would go on")
	}
	f.restoreExactly(f.sound(), Moment{})

	// Without the head, no hash vouches for the last segment.
	delete(f.store.objects, "head.json")
	_, err := f.open()
	must(t, err)
	last, forged := slices.Max(slices.Collect(maps.Keys(f.store.objects))), new(bytes.Buffer)
	sealed, err := age.Encrypt(forged, f.identity.Recipient())
	must(t, err)
	must(t, disk.Unpack(bytes.NewReader(f.decrypt(f.store.objects[last])), func(r io.Reader) error {
		head, err := disk.ReadRecord(r, nil, 1<<20)
		_, unread := io.Copy(io.Discard, r)
		withoutEntries := func(w io.Writer) error { return errors.Join(disk.WriteRecord(w, head), disk.WriteRecord(w, []byte{0})) }
		return errors.Join(err, unread, disk.Pack(sealed, withoutEntries), sealed.Close())
	}))
	f.store.objects[last] = forged.Bytes()
	if _, err := f.open(); err == nil {
		t.Error("a segment with other entries is accepted")
	}
	f.signingKey = nil
	_, err = f.open()
	must(t, err)
}

// A follower that knows no signatures goes on only if the head's recipients are those that an unsigned backup has.
func TestASignedBackupIsClosedToAnEarlierReleasesFollower(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	recipients := func(key string) string {
		clear(f.store.objects)
		f.signingKey = continuous.SigningKey(key)
		f.follower = f.newFollower(time.Hour)
		must(t, f.follow(4))
		return f.sound().Head.Recipients
	}
	if recipients("") == recipients("secret") {
		t.Error("that follower would replace the head with an unsigned one")
	}
}

func TestAKeyFileWithAnOldAndANewSigningKeyOpensTheBackupsOfBoth(t *testing.T) {
	t.Parallel()
	old, current, strangers := continuous.NewSigningKey(), continuous.NewSigningKey(), continuous.NewSigningKey()
	for signer, want := range map[string]error{old: nil, current: nil, strangers: continuous.ErrNotSigned} {
		f, path := newFollowed(t, 1, time.Hour), filepath.Join(t.TempDir(), "backup.key")
		f.follower.SigningKey, _ = continuous.ParseSigningKey(signer)
		must(t, f.follow(4))
		must(t, os.WriteFile(path, fmt.Appendf(nil, "%[1]s %[2]s\n%[1]s %[3]s\n%[4]v\n", continuous.SigningKeyComment, old, current, f.identity), 0o600))
		keys, err := continuous.ReadKeys(path)
		must(t, err)
		if _, err := continuous.Open(t.Context(), f.store, keys); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestABackupThatWasTakenBackByOverAMinuteIsRefused(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.signingKey = continuous.SigningKey("secret")
	f.follower = f.newFollower(time.Hour)
	must(t, f.follow(4))
	earlier := maps.Clone(f.store.objects)
	must(t, f.follow(70))
	lostAt := time.UnixMilli(f.nowMs)
	must(t, CheckEnd(f.sound(), lostAt))

	f.store.objects = earlier
	if err := CheckEnd(f.sound(), lostAt); !errors.Is(err, ErrEndsEarly) {
		t.Errorf("the earlier objects give %v", err)
	}
}

// In one history every machine is lost after four seconds. In the other that comes later, and someone
// who can write to the store puts its earlier objects back. A restore has only the store and the keys.
func TestABackupThatWasTakenBackIsTheSameAsOneThatEndedThere(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	f.busy, f.signingKey = true, continuous.SigningKey("secret")
	f.follower = f.newFollower(time.Hour)
	must(t, f.follow(4))
	ended, periods := maps.Clone(f.store.objects), f.sound().Periods()

	must(t, f.follow(4))
	if slices.Equal(f.sound().Periods(), periods) {
		t.Fatal("the backup has not gone on")
	}
	for name := range f.store.all() {
		must(t, f.store.Delete(t.Context(), name))
	}
	for name, object := range ended {
		must(t, f.store.Put(t.Context(), name, func(w io.Writer) error { _, err := w.Write(object); return err }))
	}
	if got := f.sound().Periods(); !maps.EqualFunc(f.store.objects, ended, bytes.Equal) || !slices.Equal(got, periods) {
		t.Errorf("the stores differ, or one restores %v and the other %v", periods, got)
	}
}
