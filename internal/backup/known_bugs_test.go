package backup

import (
	"errors"
	"testing"
	"time"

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
