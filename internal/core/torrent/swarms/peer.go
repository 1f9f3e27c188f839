package swarms

import (
	"hash/fnv"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Role says which list a record is on, if any.
type Role uint8

// The roles.
const (
	RoleLeecher Role = iota
	RoleSeeder       // also a partial seed, which wants nothing either
	RoleGone         // stopped or silent; kept for counting until the horizon
	RoleAlias        // another peer id of the record at position, up to feature level 3
)

// Peer is the record of one member's client on one torrent. Two million of them make
// up most of a node's memory, so it is small and holds no pointer.
type Peer struct {
	// What a search and a peer list read comes first.
	Member model.MemberID
	ID     model.PeerID
	// address is the IPv4 endpoint or, with FlagWide, the peer's position in Swarm.wide.
	address [6]byte
	Role    Role
	Flags   peerFlags
	// Position is the position in the list of its role, or an alias's record.
	Position int32
	Older    int32 // the member's previous record in the swarm, or NoPeer

	// StaleMs is how long before HeardAtMs the counters were last known to be
	// current. That is where the span of the next claim begins.
	StaleMs   uint32
	SeededMs  uint32 // not yet in the outbox
	EarnedMs  uint32 // what its member has earned of the time since HeardAtMs; see earn
	Passkeys  Passkeys
	Claim     window.ClaimID
	counted   arena.Handle // its account, in Store.Counters
	Activity  Activity
	HeardAtMs int64
}

type peerFlags uint8

// A record's flags.
const (
	FlagSnatched   peerFlags = 1 << iota
	FlagWide                 // has been heard over IPv6
	FlagPartial              // is listed with the seeders, but lacks some of the torrent
	FlagReplaced             // was unlisted by another peer of its member at the same endpoint
	FlagCutOff               // was unlisted because its member lost its access, or has been refused since
	FlagReassigned           // has held other peer ids, at feature levels 2 and 3
	FlagRecalled             // has come back from the cold log
	FlagAliased              // has an alias, at feature levels 2 and 3

	// FlagShownSeeders says that its member has paid for its lists, from feature level 5.
	FlagShownSeeders = FlagReassigned
	// FlagLapsedLeecher says that it was a leecher when its listing last lapsed, from feature level 6.
	FlagLapsedLeecher = FlagAliased
)

// NoPeer is the index of no record.
const NoPeer = -1

// Listed reports whether p is a leecher or a seeder.
func (p *Peer) Listed() bool { return p.Role < RoleGone }

// CurrentAtMs returns when p's counters were last known to be current.
func (p *Peer) CurrentAtMs() int64 { return p.HeardAtMs - int64(p.StaleMs) }

// ClampMs fits a span into a field of a record.
func ClampMs(ms int64) uint32 { return uint32(min(max(0, ms), math.MaxUint32)) }

// The bits above the role in the byte that follows a record's member.
const (
	recordRoleBits = 1<<2 - 1
	// recordUnusual says that codeUnusual follows.
	recordUnusual = 1 << 2
	recordBitsEnd = 1 << 3
)

func (p *Peer) code(c *codec.Coder, counters *counters) {
	if !c.AtLevel(4) {
		p.codeAtLevel3(c, counters)
		return
	}
	p.codeFields(c)
	counters.code(c, p)
}

// codeFields codes all but the account, from feature level 4.
func (p *Peer) codeFields(c *codec.Coder) {
	p.Member.Code(c)
	bits := uint64(p.Role)
	if p.isUnusual() {
		bits |= recordUnusual
	}
	if codec.Uint(c, &bits); bits >= recordBitsEnd {
		c.FailTooNew("a peer's record has unknown parts")
	}
	p.ID.Code(c)
	codec.Fixed(c, p.address[:])
	codec.Int(c, &p.Position)
	codec.Uint(c, &p.SeededMs)
	codec.Int(c, &p.HeardAtMs)
	ageSec := uint32(p.HeardAtMs/1000) - p.Activity.StartedAtSec
	codec.Uint(c, &ageSec)
	p.Role, p.Activity.StartedAtSec = Role(bits&recordRoleBits), uint32(p.HeardAtMs/1000)-ageSec
	codec.Uint(c, &p.Activity.ListDebt)
	codec.Uint(c, &p.Activity.Announces)
	codec.Uint(c, &p.Activity.Agent)
	codec.Uint(c, &p.Passkeys.Latest)
	if bits&recordUnusual == 0 {
		p.Passkeys.Former = model.PasskeyNone
	} else {
		p.codeUnusual(c)
	}
}

// isUnusual reports whether a field of codeUnusual is not as an idle seeder has it.
func (p *Peer) isUnusual() bool {
	set := uint32(p.Flags) | p.StaleMs | uint32(p.Claim) | p.EarnedMs | uint32(p.Activity.UnlistedSec)
	return set != 0 || p.Passkeys.Former != model.PasskeyNone
}

func (p *Peer) codeUnusual(c *codec.Coder) {
	codec.Uint(c, &p.Flags)
	codec.Uint(c, &p.StaleMs)
	codec.Uint(c, &p.Claim)
	codec.Uint(c, &p.EarnedMs)
	codec.Uint(c, &p.Activity.UnlistedSec)
	codec.Uint(c, &p.Passkeys.Former)
}

// Passkeys are the last two that a peer has used while they were current. They are unknown for
// a peer that has not been heard since feature level 2, and so is the former one for a peer that has.
type Passkeys struct{ Latest, Former model.PasskeyHash }

// Code implements codec.Value.
func (k *Passkeys) Code(c *codec.Coder) {
	codec.Uint(c, &k.Latest)
	codec.Uint(c, &k.Former)
}

// MovedOn reports whether a has a replaced passkey, and p is known to have used another since.
func (p *Peer) MovedOn(a *model.Announce) bool {
	return a.OldPasskey && p.Passkeys.Latest != model.PasskeyUnknown && p.Passkeys.Latest != a.Authorization.Passkey
}

// Activity is a record's share of that. It describes the client's present run.
type Activity struct {
	StartedAtSec uint32
	// UnlistedSec is how long after its last announce the peer was taken off the lists, rounded up, or zero.
	UnlistedSec uint16
	ListDebt    uint16 // see package peerlist
	Announces   uint16 // it stays at its largest value, which takes years to reach
	Agent       AgentID
}

func (a *Activity) code(c *codec.Coder) {
	codec.Uint(c, &a.StartedAtSec)
	codec.Uint(c, &a.UnlistedSec)
	codec.Uint(c, &a.ListDebt)
	codec.Uint(c, &a.Announces)
	codec.Uint(c, &a.Agent)
}

// ChangedAtMs returns when p was last heard or unlisted.
func (p *Peer) ChangedAtMs() int64 { return p.HeardAtMs + 1000*int64(p.Activity.UnlistedSec) }

// AgentID is a position in an agentTable, counted from one. Zero is no user agent.
type AgentID uint16

// TagOf hashes p's peer id, to a number that is never zero.
func TagOf(p *Peer) uint64 {
	hash := fnv.New64a()
	hash.Write(p.ID[:])
	return hash.Sum64() | 1
}

// OnlyImported reports whether p was imported, at feature level 2 or later, and has not announced here.
func (p *Peer) OnlyImported() bool { return p.Activity.Announces == 0 && p.Activity.StartedAtSec != 0 }

// ImportedInactive reports whether p was no longer active when it was imported. Its client may have had later
// runs at the other tracker, so p is a base for its own run, and says nothing of any other.
func (p *Peer) ImportedInactive() bool {
	takenOff := p.Activity.UnlistedSec != 0 || p.Flags&(FlagCutOff|FlagReplaced) != 0
	return p.OnlyImported() && !p.Listed() && !takenOff
}

// RoleOf returns the role that an announce asks for.
func RoleOf(a *model.Announce) Role {
	switch {
	case a.Event == model.EventStopped || a.CountOnly:
		return RoleGone
	case a.Left == 0 || a.Event == model.EventPaused:
		return RoleSeeder
	}
	return RoleLeecher
}

// SeedsAll reports whether p is listed with the whole torrent.
func (p *Peer) SeedsAll() bool { return p.Role == RoleSeeder && p.Flags&FlagPartial == 0 }
