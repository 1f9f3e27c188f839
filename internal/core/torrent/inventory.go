package torrent

import (
	"fmt"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Retention says which windows a shard still has.
type Retention struct {
	// KeptFromMs is the start of the oldest that it has not deleted.
	KeptFromMs int64
}

// Code implements codec.Value.
func (r *Retention) Code(c *codec.Coder) { codec.Int(c, &r.KeptFromMs) }

// ReadRetention tells a window that has expired from one that is lost.
var ReadRetention = fsm.Query(170, func(s *Shard, _ *codec.Empty) (Retention, error) {
	return Retention{s.sealer.History.KeptFromMs()}, nil
}).Since(model.Level3)

// inventory holds the keys that have not been found yet.
type inventory map[string]bool

// Inventory implements fsm.Inventoried, for each torrent's last window and the findings that have spilled.
func (s *Shard) Inventory() fsm.Inventory {
	return s.inventoryOf(s.swarms.WithBuffers())
}

// Check implements fsm.Checker. Of each swarm it keeps a row, by which it finds one that is there twice.
func (s *Shard) Check(c *codec.Coder) fsm.Inventory {
	return s.inventoryOf(s.swarms.Check(c, s.decodeHead(c)))
}

func (s *Shard) inventoryOf(all iter.Seq[*swarms.Swarm]) fsm.Inventory {
	v, fromMs := inventory{}, max(s.sealer.History.KeptFromMs(), s.sealer.History.BeganAtMs)
	if s.frame.Policy.InputsKeptMs > 0 {
		fromMs = max(fromMs, s.frame.Clock.NowMs+model.DayMs-s.frame.Policy.InputsKeptMs)
	}
	for sw := range all {
		if sw.Buffer == nil {
			continue
		}
		if key, ok := sw.Buffer.LastKey(sw.Hash, fromMs, &s.frame.Policy); ok {
			v[string(key)] = true
		}
	}
	for _, destination := range s.frame.Layout.MemberGroups() {
		for _, key := range s.outbox.SpilledKeys(destination) {
			v[string(key)] = true
		}
	}
	return v
}

func (v inventory) Found(key []byte) { delete(v, string(key)) }

func (v inventory) Lacks() error {
	if len(v) == 0 {
		return nil
	}
	return fmt.Errorf("at least %d windows or batches of findings", len(v))
}
