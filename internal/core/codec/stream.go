package codec

// source is the input that a StreamDecoder has yet to fetch.
type source struct {
	fill             func([]byte) error
	left, chunkBytes int
	// While keeping, Verbatim needs the Coder's buffer from keptFrom on.
	keeping  bool
	keptFrom int
}

// StreamDecoder returns a Coder that reads so many bytes, which it has fill give it about chunkBytes at a time.
// What is Borrowed or Taken stays valid until Advance.
func StreamDecoder(bytes, chunkBytes int, fill func([]byte) error) Coder {
	return Coder{decoding: true, source: &source{fill: fill, left: bytes, chunkBytes: chunkBytes}}
}

// has reports whether n bytes of the input can be taken.
func (c *Coder) has(n uint64) bool { return n <= uint64(len(c.buf)-c.read) || c.refill(n) }

// refill fetches more of a stream if fewer than n bytes are at hand, and reports whether so many are.
func (c *Coder) refill(n uint64) bool {
	s := c.source
	if more := s != nil && s.left > 0 && c.err == nil; more && n > uint64(c.unread()) {
		from := c.read
		if s.keeping {
			from, s.keptFrom = s.keptFrom, 0
		}
		kept := len(c.buf) - from
		c.fetch(from, make([]byte, kept+int(min(max(n, uint64(max(s.chunkBytes, kept))), uint64(s.left)))))
	}
	return n <= uint64(c.unread())
}

// fetch moves the input at hand, from an offset on, to the start of a buffer, and fills the rest of that.
func (c *Coder) fetch(from int, buffer []byte) {
	fresh := buffer[copy(buffer, c.buf[from:]):]
	c.buf, c.read, c.source.left = buffer, c.read-from, c.source.left-len(fresh)
	if c.err = c.source.fill(fresh); c.err != nil {
		c.read = len(c.buf)
	}
}

// fetchAll stays a call, so that Buffer is small enough to be inlined.
//
//go:noinline
func (c *Coder) fetchAll() { c.refill(uint64(c.unread() + c.source.left)) }

// givesUpBuffer leaves a stream's buffer to the n bytes that were just taken from it, if it holds little else.
// The names of a site's torrents are hundreds of megabytes, whose copy could not be interrupted.
func (c *Coder) givesUpBuffer(n int) bool {
	s := c.source
	if s == nil || s.keeping || n <= s.chunkBytes || cap(c.buf)-n > n/8 {
		return false
	}
	c.buf, c.read = append([]byte(nil), c.buf[c.read:]...), 0
	return true
}

// Advance says that nothing which was decoded still points into the input. A stream then uses its memory again,
// so that one of any length makes no garbage, and is decoded from the processor's cache.
func (c *Coder) Advance() {
	s := c.source
	if s == nil || c.unread() > s.chunkBytes/4 || s.left == 0 || s.keeping || c.err != nil {
		return
	}
	length := min(s.chunkBytes, c.unread()+s.left)
	if cap(c.buf) < length {
		c.fetch(c.read, make([]byte, length))
	} else {
		c.fetch(c.read, c.buf[:length])
	}
}

// Verbatim decodes v, and returns the part of the input that held it.
func Verbatim(c *Coder, v Value) []byte {
	s := c.source
	if s == nil {
		from := c.read
		v.Code(c)
		return c.buf[from:c.read:c.read]
	}
	nested := s.keeping
	if !nested {
		s.keeping, s.keptFrom = true, c.read
	}
	offset := c.read - s.keptFrom
	v.Code(c)
	s.keeping = nested
	return c.buf[s.keptFrom+offset : c.read : c.read]
}
