package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The files that were stored below feature level 5 are read once for their padding, from the newest torrent to the oldest.

// FilePadding is how much of a stored file's size is pad files.
type FilePadding struct {
	InfoHash model.InfoHash
	Bytes    int64
}

// Code implements codec.Value.
func (f *FilePadding) Code(c *codec.Coder) {
	f.InfoHash.Code(c)
	codec.Int(c, &f.Bytes)
}

// FilePaddings is one step of that reading.
type FilePaddings struct {
	Files []FilePadding
	// RowsLeft is how many torrents come before these.
	RowsLeft int
}

// Code implements codec.Value.
func (p *FilePaddings) Code(c *codec.Coder) {
	codec.Slice(c, &p.Files)
	codec.Int(c, &p.RowsLeft)
}

// FilesOfUnknownPadding returns the next step by the local copy, with up to limit files, and reports whether there is one.
func (d *Directory) FilesOfUnknownPadding(limit int) (next FilePaddings, more bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for next.RowsLeft = min(d.unreadPaddingRows, d.torrents.rows); next.RowsLeft > 0 && len(next.Files) < limit; next.RowsLeft-- {
		if t := d.torrents.get(uint32(next.RowsLeft - 1)); t.HasPieces() && !t.Deleted {
			next.Files = append(next.Files, FilePadding{InfoHash: t.InfoHash})
		}
	}
	return next, d.unreadPaddingRows > 0
}

// SetPadding records a step. The info hash covers the padding, so a late or repeated command is still right.
var SetPadding = fsm.Command(127, func(d *Directory, _ fsm.Stamp, read *FilePaddings) (codec.Empty, error) {
	for _, file := range read.Files {
		if torrent, err := d.torrent(file.InfoHash); err == nil && torrent.HasPieces() {
			torrent.Padding = max(torrent.Padding, min(file.Bytes, torrent.Size))
		}
	}
	d.unreadPaddingRows = min(d.unreadPaddingRows, max(0, read.RowsLeft))
	return codec.Empty{}, nil
}).Since(model.Level(model.KnownPadding))
