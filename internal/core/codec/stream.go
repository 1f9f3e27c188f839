package codec

// source is the input that a StreamDecoder has yet to fetch.
type source struct {
	fill             func([]byte) error
	left, chunkBytes int
}

// StreamDecoder returns a Coder that reads so many bytes, which it has fill give it about chunkBytes at a time.
// No chunk is used again, so what is Borrowed stays valid. Buffer returns only the rest of the present chunk.
func StreamDecoder(bytes, chunkBytes int, fill func([]byte) error) Coder {
	return Coder{decoding: true, source: &source{fill: fill, left: bytes, chunkBytes: chunkBytes}}
}

// has reports whether n bytes of the input can be taken.
func (c *Coder) has(n uint64) bool { return n <= uint64(len(c.buf)-c.read) || c.refill(n) }

// refill fetches more of a stream if fewer than n bytes are at hand, and reports whether so many are.
func (c *Coder) refill(n uint64) bool {
	s, rest := c.source, c.Buffer()
	if more := s != nil && s.left > 0 && c.err == nil; more && n > uint64(len(rest)) {
		fetched := int(min(max(n, uint64(s.chunkBytes)), uint64(s.left)))
		c.buf, c.read, s.left = make([]byte, len(rest)+fetched), 0, s.left-fetched
		if c.err = s.fill(c.buf[copy(c.buf, rest):]); c.err != nil {
			c.read = len(c.buf)
		}
	}
	return n <= uint64(c.unread())
}
