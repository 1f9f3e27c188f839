package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeAtLevel3 also serves the levels before.
func (p *peer) codeAtLevel3(c *codec.Coder, counters *counters) {
	p.member.Code(c)
	p.id.Code(c)
	codec.Fixed(c, p.address[:])
	codec.Uint(c, &p.role)
	codec.Uint(c, &p.flags)
	codec.Int(c, &p.position)
	codec.Uint(c, &p.staleMs)
	codec.Uint(c, &p.seededMs)
	codec.Uint(c, &p.claim)
	codec.Int(c, &p.heardAtMs)
	if c.AtLevel(2) {
		p.activity.code(c)
	}
	if c.AtLevel(3) {
		codec.Uint(c, &p.earnedMs)
		p.passkeys.code(c)
	}
	counters.code(c, p)
}
