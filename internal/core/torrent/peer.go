package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

type role uint8

const (
	roleLeecher role = iota
	roleSeeder       // also a partial seed, which wants nothing either
	roleGone         // stopped or silent; kept for counting until the horizon
	roleAlias        // another peer id of the record at position, up to feature level 3
)

// peer is the record of one member's client on one torrent. Two million of them make
// up most of a node's memory, so it is small and holds no pointer.
type peer struct {
	// What a search and a peer list read comes first.
	member model.MemberID
	id     model.PeerID
	// address is the IPv4 endpoint or, with flagWide, the peer's position in swarm.wide.
	address [6]byte
	role    role
	flags   peerFlags
	// position is the position in the list of its role, or an alias's record.
	position int32
	older    int32 // the member's previous record in the swarm, or noPeer

	// staleMs is how long before heardAtMs the counters were last known to be
	// current. That is where the span of the next claim begins.
	staleMs   uint32
	seededMs  uint32 // not yet in the outbox
	earnedMs  uint32 // what its member has earned of the time since heardAtMs; see earn
	passkeys  passkeys
	claim     window.ClaimID
	counted   arena.Handle // its account, in Shard.counters
	activity  activity
	heardAtMs int64
}

type peerFlags uint8

const (
	flagSnatched   peerFlags = 1 << iota
	flagWide                 // has been heard over IPv6
	flagPartial              // is listed with the seeders, but lacks some of the torrent
	flagReplaced             // was unlisted by another peer of its member at the same endpoint
	flagCutOff               // was unlisted because its member lost its access, or has been refused since
	flagReassigned           // has held other peer ids, at feature levels 2 and 3
	flagRecalled             // has come back from the cold log
	flagAliased              // has an alias, at feature levels 2 and 3

	// flagShownSeeders says that its member has paid for its lists, from feature level 5.
	flagShownSeeders = flagReassigned
	// flagLapsedLeecher says that it was a leecher when its listing last lapsed, from feature level 6.
	flagLapsedLeecher = flagAliased
)

const noPeer = -1

func (p *peer) listed() bool { return p.role < roleGone }

func (p *peer) currentAtMs() int64 { return p.heardAtMs - int64(p.staleMs) }

func clampMs(ms int64) uint32 { return uint32(min(max(0, ms), math.MaxUint32)) }

// The bits above the role in the byte that follows a record's member.
const (
	recordRoleBits = 1<<2 - 1
	// recordUnusual says that codeUnusual follows.
	recordUnusual = 1 << 2
	recordBitsEnd = 1 << 3
)

func (p *peer) code(c *codec.Coder, counters *counters) {
	if !c.AtLevel(4) {
		p.codeAtLevel3(c, counters)
		return
	}
	p.member.Code(c)
	bits := uint64(p.role) | bitIf(p.isUnusual(), recordUnusual)
	if codec.Uint(c, &bits); bits >= recordBitsEnd {
		c.FailTooNew("a peer's record has unknown parts")
	}
	p.id.Code(c)
	codec.Fixed(c, p.address[:])
	codec.Int(c, &p.position)
	codec.Uint(c, &p.seededMs)
	codec.Int(c, &p.heardAtMs)
	ageSec := uint32(p.heardAtMs/1000) - p.activity.startedAtSec
	codec.Uint(c, &ageSec)
	p.role, p.activity.startedAtSec = role(bits&recordRoleBits), uint32(p.heardAtMs/1000)-ageSec
	codec.Uint(c, &p.activity.listDebt)
	codec.Uint(c, &p.activity.announces)
	codec.Uint(c, &p.activity.agent)
	codec.Uint(c, &p.passkeys.latest)
	if bits&recordUnusual == 0 {
		p.passkeys.former = model.PasskeyNone
	} else {
		p.codeUnusual(c)
	}
	counters.code(c, p)
}

// isUnusual reports whether a field of codeUnusual is not as an idle seeder has it.
func (p *peer) isUnusual() bool {
	set := uint32(p.flags) | p.staleMs | uint32(p.claim) | p.earnedMs | uint32(p.activity.unlistedSec)
	return set != 0 || p.passkeys.former != model.PasskeyNone
}

func (p *peer) codeUnusual(c *codec.Coder) {
	codec.Uint(c, &p.flags)
	codec.Uint(c, &p.staleMs)
	codec.Uint(c, &p.claim)
	codec.Uint(c, &p.earnedMs)
	codec.Uint(c, &p.activity.unlistedSec)
	codec.Uint(c, &p.passkeys.former)
}
