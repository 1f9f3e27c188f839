package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
)

// Heritage is what is known of a client from before its counter began: from an earlier feature level,
// from an import, or from a record that was forgotten. Its Addr is filled in when it is used.
type Heritage struct {
	proof.Heritage
	Present bool
	// KeyTags are the count.KeyTags of a record of an earlier level, which kept no key.
	KeyTags [2]uint32
}

func (h *Heritage) code(c *codec.Coder) {
	codec.Flags(c, &h.Whole, &h.Blank, &h.Apart, &h.Stopped, &h.Resets, &h.Echoes, &h.HadID)
	codec.Uint(c, &h.Name)
	codePair(c, &h.Counter, proof.Pair{})
	codePair(c, &h.Paid, h.Counter)
	codec.Int(c, &h.Left)
	codec.Int(c, &h.AtMs)
	codec.Uint(c, &h.Seq)
	codec.Uint(c, &h.KeyTags[0])
	codec.Uint(c, &h.KeyTags[1])
}

// Follows reports whether h is of a later moment of one launch than other is.
func (h *Heritage) Follows(other *Heritage) bool {
	switch {
	case h.Blank != other.Blank:
		return other.Blank
	case h.Name != 0 && h.Name == other.Name && h.Paid != other.Paid:
		return h.Paid.Up >= other.Paid.Up && h.Paid.Down >= other.Paid.Down
	case h.AtMs == other.AtMs:
		return other.Apart && !h.Apart
	}
	return h.AtMs > other.AtMs
}

// RaiseTo makes h no lower and no earlier than other.
func (h *Heritage) RaiseTo(other *Heritage) {
	higher := func(a, b proof.Pair) proof.Pair { return proof.Pair{Up: max(a.Up, b.Up), Down: max(a.Down, b.Down)} }
	h.Paid, h.Counter = higher(h.Paid, other.Paid), higher(h.Counter, other.Counter)
	h.AtMs, h.Left = max(h.AtMs, other.AtMs), min(h.Left, other.Left)
}

// Doubt is for the record of a Transmission's peer id that has been in the cold log. Later ids of its launch may have counted more.
func (h *Heritage) Doubt(nowMs int64) {
	h.Name, h.Blank, h.Whole, h.AtMs = (h.Name+2)|1, true, false, nowMs // under another name, its old tracker ids prove nothing
}
