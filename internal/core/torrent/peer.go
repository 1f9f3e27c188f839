package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/arena"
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
)

const noPeer = -1

func (p *peer) listed() bool { return p.role < roleGone }

func (p *peer) currentAtMs() int64 { return p.heardAtMs - int64(p.staleMs) }

func clampMs(ms int64) uint32 { return uint32(min(max(0, ms), math.MaxUint32)) }
