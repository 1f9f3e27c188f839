package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// EarlierDownloads is what was reported as downloaded in the windows that version 1 scored from a
// time on. That version's state does not tell those bytes from a bare fall in left.
type EarlierDownloads struct {
	FromMs int64
	// Named lists the last members' downloads, newest first. Unnamed sums those before.
	Named   []EarlierDownload
	Unnamed int64
}

// Code implements codec.Value.
func (e *EarlierDownloads) Code(c *codec.Coder) {
	codec.Int(c, &e.FromMs)
	codec.Slice(c, &e.Named)
	codec.Int(c, &e.Unnamed)
}

// EarlierDownload is one member's.
type EarlierDownload struct {
	Member        model.MemberID
	Charged, Free int64
}

// Code implements codec.Value.
func (d *EarlierDownload) Code(c *codec.Coder) {
	d.Member.Code(c)
	codec.Int(c, &d.Charged)
	codec.Int(c, &d.Free)
}
