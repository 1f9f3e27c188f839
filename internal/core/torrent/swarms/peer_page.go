package swarms

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A snapshot is mostly records, so these code them in a codec.Page, in a third of the time. Each reports whether it has
// done so, and otherwise leaves the record to codePlainly. TestARecordIsCodedQuicklyAsItIsPlainly holds them to that.

// fieldsBytesMax is more than the fields of a record take while its numbers fit a Page.
const fieldsBytesMax = 96

func (p *Peer) encodeQuickly(c *codec.Coder, page *codec.Page) bool {
	if uint64(p.Member)|uint64(p.HeardAtMs) >= codec.PageIntMax {
		return false
	}
	bits, unusual := byte(p.Role), p.isUnusual()
	if unusual {
		bits |= recordUnusual
	}
	at := page.PutByte(page.PutUint(0, uint64(p.Member)), bits)
	*(*model.PeerID)(page.Bytes(at)[:]), *(*[6]byte)(page.Bytes(at)[len(p.ID):]) = p.ID, p.address
	at = page.PutInt(at+uint(len(p.ID)+len(p.address)), int64(p.Position))
	at = page.PutInt(page.PutUint(at, uint64(p.SeededMs)), p.HeardAtMs)
	run := &p.Activity
	for _, x := range [...]uint32{uint32(p.HeardAtMs/1000) - run.StartedAtSec, uint32(run.ListDebt), uint32(run.Announces), uint32(run.Agent), uint32(p.Passkeys.Latest)} {
		at = page.PutUint(at, uint64(x))
	}
	if unusual {
		for _, x := range [...]uint32{uint32(p.Flags), p.StaleMs, uint32(p.Claim), p.EarnedMs, uint32(run.UnlistedSec), uint32(p.Passkeys.Former)} {
			at = page.PutUint(at, uint64(x))
		}
	}
	codec.Fixed(c, page[:at])
	return true
}

func (p *Peer) decodeQuickly(c *codec.Coder, page *codec.Page) bool {
	if len(c.Buffer()) < fieldsBytesMax {
		return false
	}
	*page.Bytes(0) = [fieldsBytesMax]byte(c.Buffer())
	member, at := page.Uint(0)
	bits, named := page.Byte(at), page.Bytes(at+1)
	position, at := page.Int(at + 1 + uint(len(p.ID)+len(p.address)))
	seededMs, at := page.Uint(at)
	heardAtMs, at := page.Int(at)
	ageSec, at := page.Uint(at)
	listDebt, at := page.Uint(at)
	announces, at := page.Uint(at)
	agent, at := page.Uint(at)
	latest, at := page.Uint(at)
	flags, staleMs, claim, earnedMs, unlistedSec, former := uint64(0), uint64(0), uint64(0), uint64(0), uint64(0), uint64(model.PasskeyNone)
	if bits&recordUnusual != 0 {
		flags, at = page.Uint(at)
		staleMs, at = page.Uint(at)
		claim, at = page.Uint(at)
		earnedMs, at = page.Uint(at)
		unlistedSec, at = page.Uint(at)
		former, at = page.Uint(at)
	}
	fits := uint64(position) <= math.MaxInt32 && seededMs|ageSec|staleMs|claim|earnedMs <= math.MaxUint32 &&
		listDebt|announces|agent|latest|unlistedSec|former <= math.MaxUint16 && flags <= math.MaxUint8
	if !fits || bits >= recordBitsEnd || at > fieldsBytesMax {
		return false
	}
	p.Member, p.ID, p.address = model.MemberID(member), model.PeerID(named[:]), [6]byte(named[len(p.ID):])
	p.Role, p.Flags, p.Position, p.HeardAtMs = Role(bits&recordRoleBits), peerFlags(flags), int32(position), heardAtMs
	p.StaleMs, p.SeededMs, p.EarnedMs, p.Claim = uint32(staleMs), uint32(seededMs), uint32(earnedMs), window.ClaimID(claim)
	p.Passkeys = Passkeys{model.PasskeyHash(latest), model.PasskeyHash(former)}
	p.Activity = Activity{uint32(heardAtMs/1000) - uint32(ageSec), uint16(unlistedSec), uint16(listDebt), uint16(announces), AgentID(agent)}
	c.Skip(int(at))
	return true
}
