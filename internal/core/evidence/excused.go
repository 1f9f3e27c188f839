package evidence

import "github.com/lanternhold/lanternhold/internal/core/codec"

// ExcusedParts is, from feature level 6, the change in two parts of the excused bytes that the judge pays differently.
type ExcusedParts struct {
	// Sure is downloads that only this member can have sent.
	Sure int64
	// Unreceived is believed on the member's record alone, since no leecher is known that can have taken it.
	Unreceived int64
}

// Code implements codec.Value.
func (p *ExcusedParts) Code(c *codec.Coder) {
	codec.Int(c, &p.Sure)
	codec.Int(c, &p.Unreceived)
}
