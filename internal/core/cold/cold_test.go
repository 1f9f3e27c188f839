package cold

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestALogAgreesWithAMap(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	type record struct {
		value []byte
		atMs  int64
	}
	const keptMs = 20_000
	random := rand.New(rand.NewPCG(1, 10))
	log, want := &Log{first: 1<<16 - 20}, map[Key]record{}
	for nowMs := range int64(200_000) {
		// Few tags, so that many keys share one.
		n := random.IntN(30_000)
		key := Key{3: byte(n), 0: byte(n>>8) % 16, 10: byte(n), 11: byte(n >> 8)}
		value, found := log.Get(key)
		if kept, known := want[key]; found && !bytes.Equal(value, kept.value) || !found && known && kept.atMs >= nowMs-keptMs ||
			found && kept.atMs < nowMs-2*keptMs {
			t.Fatalf("at %d: found %t, %d bytes, for %d that were put at %d", nowMs, found, len(value), len(kept.value), kept.atMs)
		}
		want[key] = record{bytes.Repeat([]byte{byte(nowMs)}, random.IntN(1<<random.IntN(10))), nowMs}
		log.Put(key, uint64(n%7), want[key].value, nowMs)
		log.Expire(nowMs-keptMs, 1)
		if nowMs%50_000 == 49_999 {
			encoded, taken := codec.Encode(log), codec.LazySnapshot(log)
			before := log
			log = new(Log)
			if err := codec.Decode(encoded, log); err != nil || log.Len() != before.Len() || log.Owned(3) != before.Owned(3) {
				t.Fatalf("%d records became %d: %v", before.Len(), log.Len(), err)
			}
			before.Put(key, 0, nil, nowMs)
			before.Expire(nowMs, 5)
			if !bytes.Equal(fsmtest.Join(nil, taken), encoded) {
				t.Fatal("a lazy snapshot changed")
			}
		}
	}
	log.Expire(1<<40, pagesMax)
	if log.Len() != 0 || log.Owned(3) != 0 {
		t.Errorf("%d records outlast their time", log.Len())
	}
}
