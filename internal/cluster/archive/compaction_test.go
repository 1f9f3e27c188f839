package archive

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// pile adds tables that all overlap, and hold nothing that can be compressed.
type pile struct {
	*Store
	group  *Group
	random *rand.ChaCha8
	tables uint64
}

const pileTableBytes = 1 << 20

func newPile(t *testing.T) *pile {
	t.Helper()
	store, err := Open(vfs.NewMem(), "archive", slog.New(slog.DiscardHandler), Serving)
	must(t, err)
	group, err := store.Group(fsm.Directory)
	must(t, err)
	return &pile{Store: store, group: group, random: rand.NewChaCha8([32]byte{})}
}

// add returns how deep the flushed tables then lie.
func (p *pile) add(t *testing.T) (depth int) {
	t.Helper()
	p.tables++
	p.group.Enter(p.tables)
	value := make([]byte, 4<<10)
	for range pileTableBytes / len(value) {
		_, _ = p.random.Read(value)
		p.group.Put(binary.BigEndian.AppendUint64(nil, p.random.Uint64()), value)
	}
	p.group.Commit()
	must(t, p.group.Flush())
	return p.depth()
}

func (p *pile) depth() int { return int(p.db.Metrics().Levels[0].Sublevels) }

func (p *pile) addUntilACompaction(t *testing.T) {
	t.Helper()
	for p.db.Metrics().Compact.NumInProgress == 0 {
		if p.add(t); p.tables > levelZeroDepth {
			t.Fatal("no compaction is under way")
		}
		time.Sleep(time.Millisecond)
	}
}

func TestACompactionIsSpreadOut(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		p := newPile(t)
		p.addUntilACompaction(t)
		began, want := time.Now(), time.Duration(p.tables)*pileTableBytes*time.Second/compactedBytesPerSec
		for p.depth() > 0 && time.Since(began) < time.Minute {
			time.Sleep(want / 100)
		}
		if took := time.Since(began); took < want*3/4 || took > want*5/4 {
			t.Errorf("%d tables took %v, not %v", p.tables, took, want)
		}
		must(t, p.Close())
	})
}

func TestASpreadCompactionDoesNotHoldUpClose(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		p := newPile(t)
		p.addUntilACompaction(t)
		began := time.Now()
		if must(t, p.Close()); time.Since(began) > restMax {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestCompactionsKeepUpWithWritesAboveTheirRate(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		p := newPile(t)
		for range 3 * levelZeroDepth / 2 {
			if depth := p.add(t); depth > 4*levelZeroDepth/3 {
				t.Fatalf("%d tables lie %d deep", p.tables, depth)
			}
			time.Sleep(pileTableBytes * time.Second / (2 * compactedBytesPerSec))
		}
		must(t, p.Close())
	})
}
