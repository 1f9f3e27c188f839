package codec

// SetSparse makes Near take a bit for an amount that is as usual, and a byte more for one that is zero.
// Each eight such bits share a byte, which comes before the first of them. It is for encodings under 2 GiB, and not for a StreamDecoder.
func (c *Coder) SetSparse() { c.sparse, c.maskLeft = true, 0 }

func (c *Coder) nearSparsely(amount *int64, usual int64) {
	if c.maskLeft == 0 && !c.beginMask() {
		*amount = 0
		return
	}
	c.maskLeft--
	bit := byte(1) << (c.maskLeft & 7)
	// No unusual amount has the distance zero, so that stands for the amount zero.
	var distance int64
	switch {
	case !c.decoding && *amount == usual:
	case !c.decoding:
		if c.buf[c.maskAt] |= bit; *amount != 0 {
			distance = *amount - usual
		}
		c.putUvarint(zigzag(distance))
	case c.buf[c.maskAt]&bit == 0:
		*amount = usual
	default:
		Int(c, &distance)
		if *amount = 0; distance != 0 {
			*amount = usual + distance
		}
	}
}

func (c *Coder) beginMask() (ok bool) {
	switch {
	case !c.decoding:
		c.maskAt, c.buf = int32(len(c.buf)), append(c.buf, 0)
	case c.unread() == 0:
		c.Fail("cut short")
		return false
	default:
		c.maskAt, c.read = int32(c.read), c.read+1
	}
	c.maskLeft = 8
	return true
}
