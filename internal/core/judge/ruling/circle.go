package ruling

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A circle is closed when over circlePercent of a member's claims went to accounts that
// took from it in CircleSwarmsMin swarms or more, and got over one in takerOneIn of their
// downloaded bytes from it. All three were fitted to simulated minters.
const (
	CircleSwarmsMin = 3
	circlePercent   = 80
	takerOneIn      = 5
)

// Circle is the downloaders to whom a member's claims went in several swarms. Each claim
// is shared among its swarm's downloaders by their downloads.
type Circle struct {
	Claimed int64   `json:"claimed" help:"The member's recent claims."`
	Takers  []Taker `json:"takers" help:"The accounts that took them."`
}

// Taker is one downloader of a Circle.
type Taker struct {
	Member model.MemberID `json:"member"`
	Bytes  int64          `json:"bytes"`
	Swarms uint8          `json:"swarms"`
}

// Code implements codec.Value.
func (c *Circle) Code(coder *codec.Coder) {
	codec.Int(coder, &c.Claimed)
	codec.SliceOf(coder, &c.Takers, func(coder *codec.Coder, t *Taker) {
		t.Member.Code(coder)
		codec.Int(coder, &t.Bytes)
		codec.Uint(coder, &t.Swarms)
	})
}

// Taken returns the bytes that went to the takers.
func (c *Circle) Taken() (bytes int64) {
	for _, t := range c.Takers {
		bytes = model.Add(bytes, t.Bytes)
	}
	return bytes
}

// Closed reports whether nearly all of the claims went to the takers.
func (c *Circle) Closed() bool { return c.Taken() > model.Scale(c.Claimed, circlePercent, 100) }

// Dependent reports whether a taker that downloaded so much in all got a large part from this member.
func (t *Taker) Dependent(downloaded int64) bool { return t.Bytes > downloaded/takerOneIn }
