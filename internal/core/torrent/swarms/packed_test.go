package swarms

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func TestTheTableAgreesWithAMapWhileItsRowsAreUsedAgain(t *testing.T) {
	if size := unsafe.Sizeof(row{}); size != 64 {
		t.Errorf("a row takes %d bytes", size)
	}
	rows, random := newTable(), rand.New(rand.NewPCG(1, 2))
	bodies, queue := map[model.InfoHash][]byte{}, []rowID(nil)
	for step := range 60_000 {
		hash := model.InfoHash{3: byte(random.IntN(12)), 19: byte(random.Uint32())}
		id, found := rows.find(&hash)
		if found != (bodies[hash] != nil) || found && !bytes.Equal(rows.bodies.Get(rows.row(id).body), bodies[hash]) {
			t.Fatalf("step %d: %v is found: %t, or has another body", step, hash, found)
		}
		// The table fills and empties in turn.
		if shrinks := step/10_000%2 == 1; len(queue) > 0 && (random.IntN(4) == 0) != shrinks {
			first := rows.row(queue[0]).hash
			rows.unindex(&first)
			rows.remove(queue[0])
			delete(bodies, first)
			queue = queue[1:]
			continue
		}
		if !found {
			id = rows.add(&row{hash: hash})
			queue = append(queue, id)
		}
		bodies[hash] = bytes.Repeat([]byte{byte(step), byte(step >> 8)}, 1+random.IntN(300))
		copy(rows.resizeBody(id, len(bodies[hash])), bodies[hash])
	}
	if inUse := int(rows.made) - len(rows.free); inUse != len(bodies) || rows.made > 12*256 {
		t.Errorf("%d of %d rows are in use for %d swarms", inUse, rows.made, len(bodies))
	}
}

// A field that is added to Peer must be added here, and so to the body and the snapshot.
func randomRecord(random *rand.Rand) Peer {
	some := func() uint32 { return []uint32{0, 0, 1, 1<<32 - 1, random.Uint32()}[random.IntN(5)] }
	return Peer{
		model.MemberID(some()), model.PeerID{0: byte(some()), 7: "--x"[random.IntN(3)], 8: byte(some()), 19: byte(some())}, [6]byte{0: 1, 5: byte(some())},
		Role(some() % 3), peerFlags(some()), int32(some() % packedRecordsMax), 0, some(), some(), some(),
		Passkeys{model.PasskeyHash(some()), model.PasskeyHash(some())}, window.ClaimID(some()), 0,
		Activity{some(), uint16(some()), uint16(some()), uint16(some()), AgentID(random.Uint32())}, int64(some())<<16 | int64(uint16(some())),
	}
}

func TestABodyKeepsEveryFieldOfARecord(t *testing.T) {
	random, known := rand.New(rand.NewPCG(5, 6)), new(clients)
	for range 4 * clientsMax {
		p := randomRecord(random)
		account, b := []byte("account")[:random.IntN(8)], body{make([]byte, 1+keyBytes+detailBytes), 1}
		tail, extrasBit := b.write(0, &p, known, nil)
		b.key(0).setEnd(uint16(len(tail)+len(account)) | extrasBit)
		b.bytes = append(append(b.bytes, tail...), account...)
		var read Peer
		if got := b.read(0, &read, known); !p.fitsInABody() || read != p || !bytes.Equal(got, account) {
			t.Fatalf("%+v with %q came back as %+v with %q", p, account, read, got)
		}
	}
	if len(known.all) != clientsMax {
		t.Errorf("%d clients have numbers", len(known.all))
	}
}
