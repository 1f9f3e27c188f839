package ledger

import (
	"bytes"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A seek in a large archive takes most of a millisecond, in which the shard applies nothing. A thousand
// rows can be passed over in less. So ranges that lie close together share a scan, and one query makes few seeks.
const (
	seeksMax       = 16
	skippedRowsMax = 512
	// RangesAtOnceMax bounds the pairs of one query.
	RangesAtOnceMax = 256
)

// keyRange is the keys in [from, to).
type keyRange struct{ from, to []byte }

// scanRanges visits the rows of rising, disjoint ranges, those of each until visit returns false.
// It returns how many of the ranges it has finished, which is at least one.
func scanRanges(archive fsm.Archive, ranges []keyRange, visit func(i int, key, value []byte) bool) (done int, _ error) {
	for seeks := 0; done < len(ranges) && seeks < seeksMax; seeks++ {
		skipped, stopped := 0, false
		err := archive.Scan(ranges[done].from, ranges[len(ranges)-1].to, func(key, value []byte) bool {
			for done < len(ranges) && bytes.Compare(key, ranges[done].to) >= 0 {
				done++
			}
			switch {
			case done == len(ranges):
			case bytes.Compare(key, ranges[done].from) < 0:
				skipped++
			case !visit(done, key, value):
				done++
			}
			stopped = done == len(ranges) || skipped == skippedRowsMax
			return !stopped
		})
		if err != nil {
			return done, err
		}
		if !stopped {
			return len(ranges), nil
		}
	}
	return done, nil
}

// rising reports whether each item is greater than the one before.
func rising[T any](items []T, compare func(a, b T) int) bool {
	for i := 1; i < len(items); i++ {
		if compare(items[i-1], items[i]) >= 0 {
			return false
		}
	}
	return true
}
