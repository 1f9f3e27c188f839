package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Peek returns when any record issued a receipt, and the counters that it answered. The time is zero if it is malformed.
func Peek(receipt *model.Receipt) (atMs int64, counter Pair) {
	var name uint32
	var f fact
	c := codec.Decoder(receipt.Bytes())
	codeName(&c, &name)
	// The counters come out the same from either origin, and only this one is high enough for every total.
	if f.code(&c, &liftFact); c.Finish() != nil {
		return 0, Pair{}
	}
	return f.atMs, f.counter
}
