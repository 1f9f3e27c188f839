package outbox

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// indexSlotsMin is chosen.
const indexSlotsMin = 64

// usageIndex finds waiting usage by its kind, with linear probing. Every announce looks into it on every
// replica, and it takes an eighth of the cache that a map would.
//
// At most half of its slots are in use. Those of usage that has been sealed stay until it is built again.
type usageIndex struct {
	// slots holds zero, or one more than a position past base, counted like queue.usageCut.
	slots []uint32
	base  uint64
}

// sameKind reports whether two usages can be added up.
func (u *Usage) sameKind(other *Usage) bool {
	samePair := u.Member == other.Member && u.InfoHash == other.InfoHash && u.SiteID == other.SiteID
	sameTerms := u.UpPercent == other.UpPercent && u.DownPercent == other.DownPercent && u.PricedAtMs == other.PricedAtMs && u.Revision == other.Revision
	return samePair && sameTerms && (u.Endpoint.Address != 0) == (other.Endpoint.Address != 0)
}

func (u *Usage) hash() uint64 {
	hash := model.Mix(uint64(u.Member)<<32 ^ uint64(binary.LittleEndian.Uint32(u.InfoHash[16:])))
	hash = model.Mix(hash ^ binary.LittleEndian.Uint64(u.InfoHash[8:]))
	return model.Mix(hash ^ binary.LittleEndian.Uint64(u.InfoHash[:]) ^ uint64(u.Member))
}

// find returns the waiting usage of u's kind, or else the free slot for it.
func (q *queue) find(u *Usage) (waiting *Usage, free *uint32) {
	for i := u.hash(); ; i++ {
		slot := &q.index.slots[i&uint64(len(q.index.slots)-1)]
		if *slot == 0 {
			return nil, slot
		}
		if position := q.index.base + uint64(*slot-1); position >= q.usageCut && q.usage[position-q.usageCut].sameKind(u) {
			return &q.usage[position-q.usageCut], nil
		}
	}
}

// indexed returns how many slots are in use.
func (q *queue) indexed() uint64 { return q.usageCut + uint64(len(q.usage)) - q.index.base }

// reindex makes room for more than so many usages, which must be at least those that wait.
func (q *queue) reindex(usages int) {
	slots := q.index.slots
	if size := max(indexSlotsMin, 2<<bits.Len(uint(usages))); size > len(slots) || 2*size < len(slots) {
		slots = make([]uint32, size)
	} else {
		clear(slots)
	}
	q.index = usageIndex{slots: slots, base: q.usageCut}
	for i := range q.usage {
		if _, free := q.find(&q.usage[i]); free != nil {
			*free = uint32(i + 1)
		}
	}
}
