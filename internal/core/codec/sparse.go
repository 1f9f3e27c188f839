package codec

// SetSparse makes Near take a bit for an amount that is as usual, and a byte more for one that is zero.
// Each eight such bits share a byte, which comes before the first of them. It is for encodings under 2 GiB, and not for a StreamDecoder.
func (c *Coder) SetSparse() { c.sparse, c.maskLeft = true, 0 }

// Near codes an amount as its distance from one that was coded before it and that it usually equals.
func Near(c *Coder, amount *int64, usual int64) {
	if !c.sparse {
		c.nearDensely(amount, usual)
		return
	}
	if c.maskLeft == 0 && !c.beginMask() {
		*amount = 0
		return
	}
	c.maskLeft--
	switch bit := byte(1) << (c.maskLeft & 7); {
	case !c.decoding && *amount == usual:
	case !c.decoding:
		c.buf[c.maskAt] |= bit
		c.putUvarint(zigzag(distanceOf(*amount, usual)))
	case c.buf[c.maskAt]&bit == 0:
		*amount = usual
	default:
		*amount = amountAt(c.readVarint(), usual)
	}
}

func (c *Coder) nearDensely(amount *int64, usual int64) {
	if !c.decoding {
		if x := zigzag(*amount - usual); !c.putShort(x) {
			c.putUvarint(x)
		}
	} else if x, ok := c.readShort(); ok {
		*amount = usual + unzigzag(x)
	} else {
		*amount = usual + c.readVarint()
	}
}

// distanceOf is for an unusual amount. None has the distance zero, so that stands for the amount zero.
func distanceOf(amount, usual int64) int64 {
	if amount == 0 {
		return 0
	}
	return amount - usual
}

func amountAt(distance, usual int64) int64 {
	if distance == 0 {
		return 0
	}
	return usual + distance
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
