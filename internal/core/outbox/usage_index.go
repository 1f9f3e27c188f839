package outbox

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
)

// indexedMin is chosen.
const indexedMin = 48

// usageIndex finds waiting usage by its kind. Every announce looks into it on every replica, and it takes
// an eighth of the cache that a map would. Usage that has been sealed stays in it until it is built again.
type usageIndex struct {
	// Table has positions past base, counted like queue.usageCut.
	slots.Table
	base uint64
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

// find returns the waiting usage of u's kind, or else the free slot for it. hash is u's.
func (q *queue) find(u *Usage, hash uint64) (waiting *Usage, free slots.Slot) {
	sealed := int(q.usageCut - q.index.base)
	position, at := q.index.Find(hash, func(position int) bool { return position >= sealed && q.usage[position-sealed].sameKind(u) })
	if position < 0 {
		return nil, at
	}
	return &q.usage[position-sealed], at
}

// indexed returns how many slots are in use.
func (q *queue) indexed() uint64 { return q.usageCut + uint64(len(q.usage)) - q.index.base }

// reindex makes room for more than so many usages, which must be at least those that wait.
func (q *queue) reindex(usages int) {
	if capacity := max(indexedMin, 1<<bits.Len(uint(usages))); capacity > q.index.Cap() || 2*capacity < q.index.Cap() {
		q.index.Table = slots.New(capacity)
	} else {
		q.index.Clear()
	}
	q.index.base = q.usageCut
	for i := range q.usage {
		hash := q.usage[i].hash()
		if same, free := q.find(&q.usage[i], hash); same == nil {
			q.index.Set(free, hash, i)
		}
	}
}
