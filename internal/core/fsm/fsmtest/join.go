package fsmtest

import "iter"

// Join appends the pieces of a lazy snapshot to dst.
func Join(dst []byte, pieces iter.Seq[[]byte]) []byte {
	for piece := range pieces {
		dst = append(dst, piece...)
	}
	return dst
}
