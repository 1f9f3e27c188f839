package arena

import "slices"

// Slab copies short strings that wait in a queue into shared pages, so that each is no object of its
// own. A page is freed with the last of its strings. The zero Slab is empty.
type Slab struct{ free []byte }

// slabBytes is chosen. It bounds what one string can keep alive.
const slabBytes = 8 << 10

// Clone returns a copy of a string.
func (s *Slab) Clone(text []byte) []byte { return s.Join(text, nil) }

// Join returns a copy of two strings, one after the other.
func (s *Slab) Join(first, second []byte) (text []byte) {
	n := len(first) + len(second)
	if n > slabBytes/8 {
		return slices.Concat(first, second)
	}
	if n > len(s.free) {
		s.free = make([]byte, slabBytes)
	}
	text, s.free = s.free[:n:n], s.free[n:]
	copy(text[copy(text, first):], second)
	return text
}
