package backup

import (
	"maps"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugWhoeverWritesToTheStoreCanTakeASignedBackupBack(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	f.busy, f.signingKey = true, continuous.SigningKey("secret")
	f.follower = f.newFollower(time.Hour)
	must(t, f.follow(4))
	earlier := maps.Clone(f.store.objects)
	must(t, f.follow(4))
	f.store.objects = earlier
	err := CheckEnd(f.sound(), time.UnixMilli(f.nowMs))
	knownbug.ExpectUnsized(t, err != nil, "checking the objects of 4 s before the loss gives %v", err)
}
