package codec

// Tail reports whether to code fields that were added at the very end of a message.
// They are written only if used, so that a message without them keeps its old encoding.
func Tail(c *Coder, used bool) bool {
	if c.decoding {
		return c.has(1)
	}
	return used
}
