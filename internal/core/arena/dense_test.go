package arena_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/arena"
)

// Each owner keeps the slice that it was last given, as an open swarm does.
func TestDenseStringsKeepTheirBytesAndTellTheirOwners(t *testing.T) {
	const owners = 400
	var d arena.Dense
	var slots [owners]arena.Slot
	var held, want [owners][]byte
	moved := func(owner uint32, to arena.Slot) { slots[owner], held[owner] = to, d.Get(to) }
	random := rand.New(rand.NewPCG(3, 8))
	for step := range 30_000 {
		i, length := random.IntN(owners), []int{random.IntN(40), 1000 + random.IntN(60), 9000, arena.DenseBytesMax - random.IntN(3)}[random.IntN(4)]
		if !bytes.Equal(held[i], want[i]) || slots[i] != 0 && !bytes.Equal(d.Get(slots[i]), want[i]) {
			t.Fatalf("step %d: string %d has changed", step, i)
		}
		if emptying := step/5000%2 == 1; random.IntN(10) == 0 != emptying {
			d.Remove(slots[i], moved)
			slots[i], held[i], want[i] = 0, nil, nil
			continue
		}
		moved(uint32(i), d.Resize(slots[i], uint32(i), length, moved))
		if kept := min(length, len(want[i])); len(held[i]) != length || !bytes.Equal(held[i][:kept], want[i][:kept]) {
			t.Fatalf("step %d: string %d has lost bytes", step, i)
		}
		want[i] = bytes.Repeat([]byte{byte(step), byte(step >> 8), byte(i)}, length/3+1)[:length]
		copy(held[i], want[i])
	}
}

func TestStringsThatWaverInLengthMakeLittleGarbage(t *testing.T) {
	const owners, steps = 20_000, 200_000
	var d arena.Dense
	slots, random := make([]arena.Slot, owners), rand.New(rand.NewPCG(5, 1))
	moved := func(owner uint32, to arena.Slot) { slots[owner] = to }
	// AllocsPerRun first calls it once more, which fills the set.
	pages := testing.AllocsPerRun(1, func() {
		for step := range steps {
			moved(uint32(step%owners), d.Resize(slots[step%owners], uint32(step%owners), 300+random.IntN(700), moved))
		}
	})
	if pages > 20 {
		t.Errorf("%d changes of length took %v new pages", steps, pages)
	}
}
