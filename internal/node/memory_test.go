package node

import "testing"

func TestOnlyAHeapNearTheAimIsCollectedSooner(t *testing.T) {
	const mib, never = 1 << 20, 1<<44 - 1
	for _, want := range []struct{ live, onBeat, between uint64 }{
		{400, 512, 680},
		{650, 706, 746},
		{1000, 1360, never},
	} {
		if onBeat, between := collectionAt(want.live*mib, true)/mib, collectionAt(want.live*mib, false)/mib; onBeat != want.onBeat || between != want.between {
			t.Errorf("collections at %d and %d MiB, want %+v", onBeat, between, want)
		}
	}
}
