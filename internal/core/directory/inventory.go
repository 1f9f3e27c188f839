package directory

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// inventory holds what has not been found yet.
type inventory struct {
	files map[uint64]bool
	// entries is the length of the audit log, and found how many of them there are.
	entries, found uint64
}

// Inventory implements fsm.Inventoried, for the torrents' files and the audit log.
func (d *Directory) Inventory() fsm.Inventory {
	v := &inventory{files: map[uint64]bool{}, entries: d.log.length}
	for row := range uint32(d.torrents.rows) {
		if torrent := d.torrents.at(row); torrent.HasPieces() {
			v.files[torrent.File] = true
		}
	}
	return v
}

func (v *inventory) Found(key []byte) {
	switch {
	case len(key) < 1+8:
	case key[0] == filePrefix:
		delete(v.files, binary.BigEndian.Uint64(key[1:]))
	case key[0] == logPrefix:
		v.found++
	}
}

func (v *inventory) Lacks() error {
	if len(v.files) == 0 && v.found >= v.entries {
		return nil
	}
	return fmt.Errorf("%d torrent files and %d entries of the audit log", len(v.files), v.entries-min(v.found, v.entries))
}
