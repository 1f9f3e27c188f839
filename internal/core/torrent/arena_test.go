package torrent

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTheArenaAgreesWithPlainSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	var a arena
	handles, want := make([]handle, 300), make([][]byte, 300)
	for step := range 50_000 {
		i := random.IntN(len(handles))
		if got := a.get(handles[i]); !bytes.Equal(got, want[i]) {
			t.Fatalf("step %d: %d bytes differ from the %d that were set", step, len(got), len(want[i]))
		}
		if random.IntN(5) == 0 {
			a.release(handles[i])
			handles[i], want[i] = 0, nil
			continue
		}
		// Like a record, it keeps a part of its front, and grows in place if it can.
		next := a.get(handles[i])[:random.IntN(len(want[i])+1)]
		next = append(next, bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(13)))...)
		want[i] = bytes.Clone(next)
		a.set(&handles[i], next)
	}
}
