package arena

import "slices"

// Slab copies short strings that wait in a queue into shared pages, so that each is no object of its
// own. A page is freed with the last of its strings. The zero Slab is empty.
type Slab struct{ free []byte }

// slabBytes is chosen. It bounds what one string can keep alive.
const slabBytes = 8 << 10

// Clone returns a copy of a string.
func (s *Slab) Clone(text []byte) []byte { return s.Join(text) }

// Join returns a copy of some strings, one after the other.
func (s *Slab) Join(parts ...[]byte) (text []byte) {
	n := 0
	for _, part := range parts {
		n += len(part)
	}
	if n > slabBytes/8 {
		return slices.Concat(parts...)
	}
	if n > len(s.free) {
		s.free = make([]byte, slabBytes)
	}
	text, s.free = s.free[:0:n], s.free[n:]
	for _, part := range parts {
		text = append(text, part...)
	}
	return text
}
