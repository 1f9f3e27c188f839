package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// EarlierDownloads is what was reported as downloaded in the windows that version 1 scored from a
// time on. That version's state does not tell those bytes from a bare fall in left.
type EarlierDownloads struct {
	FromMs int64
	// Free lists the downloads that were not charged, in order of member. Unnamed sums the others.
	Free    []FreeDownload
	Unnamed int64
}

// Code implements codec.Value.
func (e *EarlierDownloads) Code(c *codec.Coder) {
	codec.Int(c, &e.FromMs)
	codec.Slice(c, &e.Free)
	codec.Int(c, &e.Unnamed)
}

// FreeDownload is what one member downloaded without charge.
type FreeDownload struct {
	Member model.MemberID
	Bytes  int64
}

// Code implements codec.Value.
func (d *FreeDownload) Code(c *codec.Coder) {
	d.Member.Code(c)
	codec.Int(c, &d.Bytes)
}
