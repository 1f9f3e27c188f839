package swarms

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTheQueueAgreesWithAMapWhileItsRowNumbersWrap(t *testing.T) {
	if size := unsafe.Sizeof(row{}); size != 56 {
		t.Errorf("a row takes %d bytes", size)
	}
	const nearTheEnd = 1<<32 - 4*pageRows
	q, random := &swarmQueue{first: nearTheEnd, end: nearTheEnd}, rand.New(rand.NewPCG(1, 2))
	bodies := map[model.InfoHash][]byte{}
	for step := range 60_000 {
		hash := model.InfoHash{3: byte(random.IntN(12)), 19: byte(random.Uint32())}
		n, found := q.find(&hash)
		if found != (bodies[hash] != nil) || found && !bytes.Equal(q.bodies.Get(q.row(n).body), bodies[hash]) {
			t.Fatalf("step %d: %v is found: %t, or has another body", step, hash, found)
		}
		// The queue fills and empties in turn.
		if shrinks := step/10_000%2 == 1; q.len() > 0 && (random.IntN(4) == 0) != shrinks {
			q.setBody(q.first, nil)
			delete(bodies, q.pop().hash)
			continue
		}
		if !found {
			n = q.push(row{hash: hash})
		}
		bodies[hash] = bytes.Repeat([]byte{byte(step), byte(step >> 8)}, 1+random.IntN(300))
		q.setBody(n, bodies[hash])
	}
	if q.len() != len(bodies) || q.end >= nearTheEnd {
		t.Errorf("%d rows for %d swarms, up to number %d", q.len(), len(bodies), q.end)
	}
}
