package torrent

import (
	"fmt"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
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
	return Retention{s.history.KeptFromMs()}, nil
}).Since(model.Level3)

// inventory holds the keys that have not been found yet.
type inventory map[string]bool

// Inventory implements fsm.Inventoried, for each torrent's last window and the findings that have spilled.
func (s *Shard) Inventory() fsm.Inventory {
	return s.inventoryOf(s.walk(func(r *row) bool { return r.unpacked || !r.plain }))
}

// Check implements fsm.Checker. Of each swarm it keeps a row, by which it finds one that is there twice.
func (s *Shard) Check(c *codec.Coder) fsm.Inventory {
	swarms := s.decodeHead(c)
	return s.inventoryOf(func(yield func(*swarm) bool) {
		for range swarms {
			sw := s.decodeSwarm(c)
			for i := 0; i < len(sw.peers) && c.AtLevel(4); i++ {
				if s.scratch.account.decode(s.counters.get(&sw.peers[i])) != nil {
					c.Fail("the account of a peer is damaged")
				}
			}
			if c.Err() != nil || !yield(sw) {
				return
			}
			s.addSwarm(sw)
			s.discard(sw)
		}
	})
}

func (s *Shard) inventoryOf(swarms iter.Seq[*swarm]) fsm.Inventory {
	v, fromMs := inventory{}, max(s.history.KeptFromMs(), s.history.BeganAtMs)
	if s.policy.InputsKeptMs > 0 {
		fromMs = max(fromMs, s.clock.NowMs+model.DayMs-s.policy.InputsKeptMs)
	}
	for sw := range swarms {
		if sw.buffer == nil {
			continue
		}
		if key, ok := sw.buffer.LastKey(sw.hash, fromMs, &s.policy); ok {
			v[string(key)] = true
		}
	}
	for _, destination := range s.layout.MemberGroups() {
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
