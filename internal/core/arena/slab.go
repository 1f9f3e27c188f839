package arena

import "bytes"

// Slab copies short strings that wait in a queue into shared pages, so that each is no object of its
// own. A page is freed with the last of its strings. The zero Slab is empty.
type Slab struct{ free []byte }

// slabBytes is chosen. It bounds what one string can keep alive.
const slabBytes = 8 << 10

// Clone returns a copy of a string.
func (s *Slab) Clone(text []byte) []byte {
	if len(text) > slabBytes/8 {
		return bytes.Clone(text)
	}
	if len(text) > len(s.free) {
		s.free = make([]byte, slabBytes)
	}
	n := copy(s.free, text)
	text, s.free = s.free[:n:n], s.free[n:]
	return text
}
