package codec

// Take decodes so many bytes, and returns nil if there are fewer. They point into the input, as Borrowed's do.
func Take(c *Coder, n int) []byte {
	if !c.has(uint64(n)) {
		c.Fail("cut short")
		return nil
	}
	return c.take(n)
}

// Extend encodes so many bytes, which its caller then fills. They are valid until c is next used.
func Extend(c *Coder, n int) []byte {
	c.Reserve(n)
	c.buf = c.buf[:len(c.buf)+n]
	return c.buf[len(c.buf)-n:]
}

// AtHand returns the input that a decoder can give without fetching more, for a caller that then Takes what it has used.
func (c *Coder) AtHand() []byte { return c.buf[c.read:] }
