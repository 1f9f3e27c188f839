package cold

import (
	"encoding/binary"
	"slices"
)

// index finds the pages that may hold a key. The key's first bits choose a row, which has a
// word for each of its entries, oldest first: 16 further bits of the key above the page's number.
// So entries come and go at the ends of a row, and nothing is ever hashed again.
type index struct {
	rows *[indexRows][]uint32
	used int
}

// indexRows is derived: with a million records a row is 2 KiB, and one search in 130 reads a page in vain.
const indexRows = 2048

func (x *index) row(key []byte) (row *[]uint32, tag uint32) {
	bits := binary.LittleEndian.Uint32(key)
	return &x.rows[bits%indexRows], bits >> 16
}

// reserve comes before so many entries are added to an empty index.
func (x *index) reserve(entries int) {
	x.rows = new([indexRows][]uint32)
	for i := range x.rows {
		x.rows[i] = slices.Grow(x.rows[i], entries/indexRows*17/16)
	}
}

func (x *index) add(key []byte, page uint16) {
	if x.rows == nil {
		x.reserve(0)
	}
	row, tag := x.row(key)
	if n := len(*row); n == cap(*row) {
		// Growing by a sixteenth, where append would double, bounds the waste.
		*row = append(slices.Grow([]uint32(nil), n+n/16+4), *row...)
	}
	*row = append(*row, tag<<16|uint32(page))
	x.used++
}

// removeOldest takes the key of the oldest entry.
func (x *index) removeOldest(key []byte) {
	row, _ := x.row(key)
	*row = (*row)[1:]
	x.used--
}

// findPage offers the pages that may hold key to holds, newest first, until it agrees.
func (x *index) findPage(key []byte, holds func(page uint16) bool) bool {
	if x.used == 0 {
		return false
	}
	row, tag := x.row(key)
	for _, word := range slices.Backward(*row) {
		if word>>16 == tag && holds(uint16(word)) {
			return true
		}
	}
	return false
}
