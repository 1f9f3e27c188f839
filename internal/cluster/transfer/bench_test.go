package transfer

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type byteCount int

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

// BenchmarkWriteHistory is the sender's work for half a million rows like a member shard's stretches of seeding.
func BenchmarkWriteHistory(b *testing.B) {
	history, noise := newHistory(b), rand.NewChaCha8([32]byte{})
	for row := range uint64(500_000) {
		key := append(binary.BigEndian.AppendUint64([]byte{1}, noise.Uint64()%12_000), make([]byte, 20)...)
		_, _ = noise.Read(key[9:])
		history.Enter(1 + row/100)
		history.Put(binary.BigEndian.AppendUint64(key, 1_800_000_000_000+row), binary.AppendUvarint([]byte{2, 0, 0}, row))
	}
	history.Commit()
	must(b, history.Flush())
	whole := WholeHistory(fsm.Directory)
	request := whole.At(model.LevelMax)
	var sent byteCount
	for b.Loop() {
		sent = 0
		must(b, WriteHistory(&sent, &request, history))
	}
	b.ReportMetric(float64(sent)/1e6, "MB")
}
