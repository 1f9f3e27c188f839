package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestManyBuffersAreBoundedTogether(t *testing.T) {
	const groups, rounds = 48, 3 // No buffer is half full, and all have twice the limit.
	store, _ := open(t, vfs.NewMem(), "a")
	value := make([]byte, crowdedSpillBytes)
	for index := uint64(1); index <= rounds; index++ {
		for i := range groups {
			group, err := store.Group(fsm.NewGroup(fsm.KindTorrent, i))
			must(t, err)
			group.Enter(index)
			group.Put(fsm.Key('h', index), value)
			group.Commit()
			if store.spills.Wait(); store.bufferedBytes.Load() > storeBufferBytes+2*crowdedSpillBytes {
				t.Fatalf("%d bytes wait in round %d", store.bufferedBytes.Load(), index)
			}
		}
	}
}
