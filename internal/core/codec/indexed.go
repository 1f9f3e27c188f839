package codec

// Indexed is Lazy for small items, of which a LazySnapshotter puts many in a piece.
func Indexed(c *Coder, items int, encode func(c *Coder, item int)) {
	if !c.putsOff(items) {
		for item := range Len(c, items) {
			encode(c, item)
		}
		return
	}
	c.putOff(items, pieceItemsMax, func(c *Coder, from, to int) {
		for item := from; item < to; item++ {
			encode(c, item)
		}
	})
}
