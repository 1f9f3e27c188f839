package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// counters holds what counting remembers of each peer, by peer.counted.
type counters struct {
	arena arena.Arena // of encoded count.Records
	v1    *countersV1 // in its place below feature level 2
	spare []byte      // in which short records change
	// indexes belong to the long records. Their seeds come from writes, which clients cannot know.
	indexes map[arena.Handle]*count.Index
	writes  uint64
}

func newCounters(policy *model.Policy) *counters {
	if policy.Follows(model.SecondCounter) {
		return &counters{indexes: map[arena.Handle]*count.Index{}}
	}
	return &counters{v1: new(countersV1)}
}

// set stores the bytes of p's record, which is new or has only been edited.
func (k *counters) set(p *peer, bytes []byte) {
	was := p.counted
	k.writes++
	k.arena.Set(&p.counted, bytes)
	if was != p.counted && was.Long() {
		delete(k.indexes, was)
	}
	if was != p.counted && p.counted.Long() {
		k.indexes[p.counted] = count.NewIndex(model.Mix(k.writes))
	}
}

func (k *counters) release(p *peer) {
	if k.v1 != nil {
		k.v1.release(p)
	} else {
		k.arena.Release(p.counted)
		delete(k.indexes, p.counted)
	}
}

func (k *counters) code(c *codec.Coder, p *peer) {
	if !c.AtLevel(2) {
		k.v1.code(c, p)
		return
	}
	bytes := k.arena.Get(p.counted)
	codec.Borrowed(c, &bytes)
	if c.Decoding() && len(bytes) > 0 {
		k.set(p, bytes)
	}
}

// counted returns where p's counters stand.
func (s *Shard) counted(p *peer) count.Summary { return level3{s}.counted(p) }
