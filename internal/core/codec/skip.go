package codec

// Skip uses up so many bytes of a decoder's Buffer, which its caller has read by itself.
func (c *Coder) Skip(n int) { c.take(n) }
