package backup

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAnUnsignedBackupCanBeForged(t *testing.T) {
	f, forger := newFollowed(t, 1, time.Hour), newFollowed(t, 2, time.Hour)
	forger.follower.Recipients = f.follower.Recipients
	must(t, errors.Join(f.follow(4), forger.follow(4)))
	f.store.objects = forger.store.objects
	_, err := f.open()
	knownbug.ExpectUnsized(t, err != nil, "opening the forgery gives %v", err)
}

func TestKnownBugWhoeverWritesToTheStoreCanTakeASignedBackupBack(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	f.busy, f.signingKey = true, continuous.SigningKey("secret")
	f.follower = f.newFollower(time.Hour)
	must(t, f.follow(4))
	earlier := maps.Clone(f.store.objects)
	must(t, f.follow(4))
	f.store.objects = earlier
	_, err := f.open()
	knownbug.ExpectUnsized(t, err != nil, "opening the earlier objects gives %v", err)
	err = CheckEnd(f.sound(), time.UnixMilli(f.nowMs))
	knownbug.ExpectUnsized(t, err != nil, "checking the objects of 4 s before the loss gives %v", err)
}
