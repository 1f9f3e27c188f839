package swarms

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeAtLevel3 also serves the levels before.
func (p *Peer) codeAtLevel3(c *codec.Coder, counters *counters) {
	p.Member.Code(c)
	p.ID.Code(c)
	codec.Fixed(c, p.address[:])
	codec.Uint(c, &p.Role)
	codec.Uint(c, &p.Flags)
	codec.Int(c, &p.Position)
	codec.Uint(c, &p.StaleMs)
	codec.Uint(c, &p.SeededMs)
	codec.Uint(c, &p.Claim)
	codec.Int(c, &p.HeardAtMs)
	if c.AtLevel(2) {
		p.Activity.code(c)
	}
	if c.AtLevel(3) {
		codec.Uint(c, &p.EarnedMs)
		p.Passkeys.Code(c)
	}
	counters.code(c, p)
}
