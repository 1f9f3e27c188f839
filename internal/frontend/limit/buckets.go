package limit

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// cells is the width of a row. A member shares both of its cells with a given other one
// time in 268 million, and the hash is seeded, so nobody can choose to.
const cells = 1 << 14

// buckets is a token bucket for every member, in fixed memory and without a lock. Each is
// kept as the time at which it will be full again (the generic cell rate algorithm), in a
// count-min sketch with conservative update. Racing callers can each get a token free.
type buckets struct {
	seed            maphash.Seed
	perToken, depth time.Duration
	fullAt          [2][cells]atomic.Int64
}

func newBuckets(perSec, burst int) *buckets {
	perToken := time.Second / time.Duration(perSec)
	return &buckets{seed: maphash.MakeSeed(), perToken: perToken, depth: perToken * time.Duration(burst)}
}

// take takes all of the tokens or none.
func (b *buckets) take(member model.MemberID, tokens int, now time.Duration) bool {
	hash := maphash.Comparable(b.seed, member)
	first, second := &b.fullAt[0][hash%cells], &b.fullAt[1][hash/cells%cells]
	fullAt := max(int64(now), min(first.Load(), second.Load())) + int64(b.perToken)*int64(tokens)
	if fullAt > int64(now+b.depth) {
		return false
	}
	first.Store(max(first.Load(), fullAt))
	second.Store(max(second.Load(), fullAt))
	return true
}
