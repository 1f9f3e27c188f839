package swarms

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestASnapshotThatIsBrokenOffHoldsNothing(t *testing.T) {
	s, hash := newTestStore(), model.InfoHash{1}
	churn(s, s.FindOrAdd(hash), rand.New(rand.NewPCG(7, 2)), 500, 10)
	s.Settle(0)
	for range s.LazySnapshot(func(c *codec.Coder) { c.SetLevel(6) }) {
		if s.Changing(hash).snapshotted == nil {
			t.Fatal("the snapshot never needed the swarm")
		}
		break
	}
	if s.Changing(hash).snapshotted != nil || len(s.table.snapshots) > 0 {
		t.Error("changes are still set aside for it")
	}
}

// A split releases the swarms that it hands to its child, which runs on another goroutine.
func TestASnapshotDoesNotReachASwarmThatWasReleased(t *testing.T) {
	s, hash := newTestStore(), model.InfoHash{1}
	churn(s, s.FindOrAdd(hash), rand.New(rand.NewPCG(7, 3)), 500, 10)
	s.Settle(0)
	want := encodeStore(s)
	var underWay []iter.Seq[[]byte]
	for range 2 {
		underWay = append(underWay, s.LazySnapshot(func(c *codec.Coder) { c.SetLevel(6) }))
	}
	sw := s.Changing(hash)
	sw.Release()
	*sw = Swarm{row: sw.row}
	for i, f := range slices.Clone(s.table.snapshots) {
		if f.open[sw.row].swarm != nil {
			t.Errorf("snapshot %d still points to the swarm", i)
		}
		if !bytes.Equal(fsmtest.Join(nil, underWay[i]), want) {
			t.Errorf("snapshot %d has changed", i)
		}
	}
}
