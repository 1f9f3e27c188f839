package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// IssuedAtMs returns when any record issued a receipt, or zero if that is malformed.
func IssuedAtMs(receipt *model.Receipt) int64 {
	var name uint32
	var f fact
	c := codec.Decoder(receipt.Bytes())
	codeName(&c, &name)
	if f.code(&c, &fact{}); c.Finish() != nil {
		return 0
	}
	return f.atMs
}
