//go:build !race

package pipeline

import (
	"runtime"
	"testing"
)

// The leader of both shards is measured, which does all that a follower does and much more. Most of these
// claims are held, and so scored several times. The figures include the commands and the archives in memory.
func TestAClaimLeavesLittleGarbageOnItsWayToAVerdict(t *testing.T) {
	const peers, rounds, bytesMax, objectsMax = 1200, 3, 12_500, 48
	p := newCommunity(t, peers)
	var before, after runtime.MemStats
	var garbage, objects uint64
	for round := -6; round < rounds; round++ {
		p.announce()
		runtime.ReadMemStats(&before)
		p.finalize()
		if runtime.ReadMemStats(&after); round >= 0 {
			garbage, objects = garbage+after.TotalAlloc-before.TotalAlloc, objects+after.Mallocs-before.Mallocs
		}
	}
	if garbage, objects = garbage/(peers*rounds), objects/(peers*rounds); garbage > bytesMax || objects > objectsMax {
		t.Errorf("a claim made %d bytes of garbage in %d objects", garbage, objects)
	}
}
