package cluster

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestJoinedPiecesAreTheSnapshotAndItsGroupRunsWhileTheyAreUsed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 50 {
		var queues groupQueues
		var made, used []byte
		pieces := func(yield func([]byte) bool) {
			var piece []byte
			for range random.IntN(200) {
				if queues.running.TryLock() {
					t.Fatal("a job could run while a piece is made")
				}
				if random.IntN(20) == 0 {
					(&history{queues: &queues}).StepAside(func() {
						if !queues.running.TryLock() {
							t.Fatal("no job could run while the snapshot stepped aside")
						}
						queues.running.Unlock()
					})
				}
				piece = append(piece[:0], bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(18)))...)
				if made = append(made, piece...); !yield(piece) {
					return
				}
			}
		}
		stopsEarly := round%2 == 1
		for piece := range queues.interleave(pieces) {
			queues.running.Lock()
			used = append(used, piece...)
			if queues.running.Unlock(); stopsEarly {
				break
			}
		}
		if !bytes.HasPrefix(made, used) || !stopsEarly && len(used) < len(made) || !queues.running.TryLock() {
			t.Fatalf("round %d used %d of %d bytes, or others, or kept the lock", round, len(used), len(made))
		}
	}
}
