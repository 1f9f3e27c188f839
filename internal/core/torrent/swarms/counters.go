package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// counters holds what counting remembers of each peer, by peer.counted.
type counters struct {
	arena arena.Arena // of encoded accounts, or of count.Records up to feature level 3
	V1    *countersV1 // in its place below feature level 2
	spare []byte      // in which records change
	// indexes belong to the long records. Their seeds come from writes, which clients cannot know.
	indexes map[arena.Handle]*count.Index
	writes  uint64
}

func newCounters(policy *model.Policy) *counters {
	if policy.Follows(model.SecondCounter) {
		return &counters{indexes: map[arena.Handle]*count.Index{}}
	}
	return &counters{V1: new(countersV1)}
}

// Get returns the encoding of p's account, which is valid until that is next put or released.
func (k *counters) Get(p *Peer) []byte { return k.arena.Get(p.counted) }

// Put replaces it. p must come from edit.
func (k *counters) Put(p *Peer, encoded []byte) { k.arena.Set(&p.counted, encoded) }

func (k *counters) Release(p *Peer) {
	if k.V1 != nil {
		k.V1.release(p)
	} else {
		k.arena.Release(p.counted)
		if p.counted.Long() {
			delete(k.indexes, p.counted)
		}
	}
}

func (k *counters) code(c *codec.Coder, p *Peer) {
	if !c.AtLevel(2) {
		k.V1.code(c, p)
		return
	}
	bytes := k.arena.Get(p.counted)
	codec.Borrowed(c, &bytes)
	switch {
	case !c.Decoding() || len(bytes) == 0:
	case !c.AtLevel(4):
		k.Set(p, bytes)
	default:
		k.arena.Set(&p.counted, bytes)
	}
}
