package directory

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// inventory holds what has not been found yet.
type inventory struct {
	files map[uint64]bool
	// entries is the length of the audit log, and found how many of them there are.
	entries, found uint64
	outcomes       OutcomeNumber
}

// Inventory implements fsm.Inventoried, for the torrents' files, the audit log and old outcomes.
func (d *Directory) Inventory() fsm.Inventory {
	return d.inventoryOf(func(note func(*Torrent)) {
		var torrent Torrent
		for row := range uint32(d.torrents.rows) {
			torrent = d.torrents.get(row)
			note(&torrent)
		}
	})
}

// Check implements fsm.Checker. It keeps no torrent.
func (d *Directory) Check(c *codec.Coder) fsm.Inventory {
	return d.inventoryOf(func(note func(*Torrent)) {
		d.state = state{}
		d.torrents.skim = note
		d.Code(c)
	})
}

func (s *state) inventoryOf(torrents func(note func(*Torrent))) *inventory {
	files := map[uint64]bool{}
	torrents(func(torrent *Torrent) {
		if torrent.HasPieces() {
			files[torrent.File] = true
		}
	})
	return &inventory{files: files, entries: s.log.length, outcomes: s.log.outcomes.archived}
}

func (v *inventory) Found(key []byte) {
	switch {
	case len(key) < 1+8:
	case key[0] == filePrefix:
		delete(v.files, binary.BigEndian.Uint64(key[1:]))
	case key[0] == logPrefix:
		v.found++
	case key[0] == outcomePrefix && v.outcomes > 0:
		v.outcomes--
	}
}

func (v *inventory) Lacks() error {
	switch {
	case len(v.files) > 0 || v.found < v.entries:
	case v.outcomes > 0:
		return fmt.Errorf("the outcomes of %d writes", v.outcomes)
	default:
		return nil
	}
	return fmt.Errorf("%d torrent files and %d entries of the audit log", len(v.files), v.entries-min(v.found, v.entries))
}

// IsErasure reports whether a deletion from the archive that begins at a key is that of an erased member's names and passkeys.
func IsErasure(from []byte) bool { return len(from) > 0 && from[0] == editsPrefix }
