package backup

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The follower has not asked since, so the store is the same as if nothing had been acknowledged.
func TestKnownBugARestoreLacksWhatCameAfterItsMoment(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	f.upload(1, 1000)
	var missing uint64
	for _, stored := range f.sound().Head.Groups {
		missing += f.groups[stored.Group].last().Index - stored.Index
	}
	knownbug.ExpectUnsized(t, missing == 0, "the backup lacks %d acknowledged entries", missing)
}

func TestKnownBugAFollowersLongAbsenceLeavesAGap(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	f.nowMs += (16 * time.Minute).Milliseconds()
	f.upload(1, 1000)
	for _, g := range f.groups {
		g.dropped = g.last().Index
	}
	must(t, f.follow(4))
	periods := f.sound().Periods()
	knownbug.ExpectUnsized(t, len(periods) == 1, "the backup restores %v", periods)
}

func TestKnownBugASalvageLacksWhatItsDiskHasMissed(t *testing.T) {
	b, _, _, announced := salvaged(t, 1, between(0, 3), between(4, 6))
	knownbug.ExpectUnsized(t, b.claims() == announced, "the ledgers hold %v of %v", b.claims(), announced)
}
