package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

type locked struct{ *capped }

func (locked) DropOldVersions(context.Context, string) error { return errors.New("access denied") }

func TestKnownBugABucketThatLocksAndCapsVersionsStopsTheBackup(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	f.follower.Store = locked{&capped{Store: f.store}}
	err := f.follow(30)
	knownbug.ExpectUnsized(t, err == nil, "the follower got %v", err)
}

func TestKnownBugAnUnsignedBackupCanBeForged(t *testing.T) {
	f, forger := newFollowed(t, 1, time.Hour), newFollowed(t, 2, time.Hour)
	forger.follower.Recipients = f.follower.Recipients
	must(t, errors.Join(f.follow(4), forger.follow(4)))
	f.store.objects = forger.store.objects
	_, err := f.open()
	knownbug.ExpectUnsized(t, err != nil, "opening the forgery gives %v", err)
}
