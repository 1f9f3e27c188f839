package slots_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
)

func TestATableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 1))
	for _, capacity := range []int{1, 2, 3, 7, 8, 64, 255, 1000} {
		for _, hashes := range []uint64{3, 1 << 40} { // with three, nearly all keys collide
			table, keys, positions := slots.New(capacity), make([]uint64, capacity), map[uint64]int{}
			hash, free := func(key uint64) uint64 { return model.Mix(key % hashes) }, random.Perm(capacity)
			for step := range 5000 {
				key := random.Uint64N(uint64(2 * capacity))
				position, at := table.Find(hash(key), func(i int) bool { return keys[i] == key })
				if want, known := positions[key]; known && position != want || !known && position != -1 {
					t.Fatalf("capacity %d, step %d: key %d is at %d, and the map has %d, %t", capacity, step, key, position, want, known)
				}
				switch {
				case position >= 0 && random.IntN(2) == 0:
					table.Delete(at, func(i int) uint64 { return hash(keys[i]) })
					delete(positions, key)
					free = append(free, position)
				case position < 0 && len(free) > 0:
					position, free = free[0], free[1:]
					if keys[position], positions[key] = key, position; step%2 == 0 {
						table.Set(at, hash(key), position)
					} else {
						table.Add(hash(key), position)
					}
				}
			}
		}
	}
}

func TestTheZeroTableFindsNothing(t *testing.T) {
	var table slots.Table
	if position := table.Guess(1 << 63); position != -1 || table.Touch(1<<63) != 0 || table.Cap() != 0 {
		t.Errorf("it finds %d", position)
	}
}
