package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// priorsOrder is that of the code for their number.
const priorsOrder = 2

// PackedPriors is a window's priors as its packed Inputs of version 2 spell them. A shard's leader
// packs them once, and the replicas only copy them.
type PackedPriors struct {
	count uint64
	bytes []byte
}

// Code implements codec.Value. Decoded ones point into the input.
func (p *PackedPriors) Code(c *codec.Coder) {
	codec.Uint(c, &p.count)
	if codec.Borrowed(c, &p.bytes); p.count > uint64(len(p.bytes)) {
		c.Fail("%d priors in %d bytes", p.count, len(p.bytes))
	}
}

// Clone returns a copy that shares no memory.
func (p *PackedPriors) Clone() *PackedPriors {
	return &PackedPriors{p.count, append([]byte(nil), p.bytes...)}
}

// PackPriors packs priors, which are in order of member, after what an encoder holds.
func PackPriors(c *codec.Coder, priors []Prior) PackedPriors {
	start, b := len(c.Buffer()), &codec.Bits{Coder: c}
	var previous model.MemberID
	for i := range priors {
		priors[i].packAfter(b, previous, Version2)
		previous = priors[i].Member
	}
	return PackedPriors{uint64(len(priors)), c.Buffer()[start:]}
}

// packPriors codes the window's own, or encodes packed ones in their place.
func (in *Inputs) packPriors(b *codec.Bits, packed *PackedPriors) {
	if packed != nil {
		codec.Small(b, &packed.count, priorsOrder)
		codec.Fixed(b.Coder, packed.bytes)
		return
	}
	var previous model.MemberID
	codec.Few(b, &in.Priors, priorsOrder, func(p *Prior) {
		p.packAfter(b, previous, in.Version)
		previous = p.Member
	})
}

// packAfter starts on a byte. Many priors are as in the previous window, which a compressor then sees.
func (p *Prior) packAfter(b *codec.Bits, previous model.MemberID, version uint8) {
	b.Align()
	if p.pack(b, previous); version >= Version2 {
		p.packV2(b)
	}
}
