package swarms

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// body is a packed swarm, but for what its row has. Its parts follow one another:
//
//	wide count  one byte
//	keys        keyBytes for each record: all that a search, a list of a role or a peer list reads
//	details     detailBytes for each record: its other usual fields
//	wide        wideBytes for each of Swarm.wide
//	tails       for each record, its extras if it has any, and then its account
//	facts       their length in one byte, and then as codeFacts has them
//	buffer      as a snapshot has it, unless it is an object or there is none
//
// So an announce reads the keys, and changes one detail and one tail in place. From feature level 6 snapshots have nearly the same bytes (flat.go).
type body struct {
	bytes   []byte
	records int
}

// packedRecordsMax is the number of bits in Swarm.unread. It also bounds the keys that an announce reads, and the bytes that it may shift.
const packedRecordsMax = 64

const keyBytes, detailBytes, wideBytes = 14, 34, 32

// key is a member in 4 bytes, an address in 6, the role above the position, the flags, and in 2 where the tail ends.
type key [keyBytes]byte

const (
	positionBits = 6
	// hasExtras is the top bit of a tail's end.
	hasExtras = 1 << 15
)

func (k *key) member() model.MemberID          { return model.MemberID(binary.LittleEndian.Uint32(k[:])) }
func (k *key) address() [6]byte                { return [6]byte(k[4:]) }
func (k *key) role() Role                      { return Role(k[10] >> positionBits) }
func (k *key) position() int32                 { return int32(k[10] % (1 << positionBits)) }
func (k *key) flags() peerFlags                { return peerFlags(k[11]) }
func (k *key) end() uint16                     { return binary.LittleEndian.Uint16(k[12:]) }
func (k *key) setMember(member model.MemberID) { binary.LittleEndian.PutUint32(k[:], uint32(member)) }
func (k *key) setEnd(end uint16)               { binary.LittleEndian.PutUint16(k[12:], end) }

// detail is the number of a client, the rest of the peer id, and the fields at these places.
type detail [detailBytes]byte

const idAt, heardAt, startedAt, seededAt, debtAt, announcesAt, passkeyAt = 2, 14, 20, 24, 28, 30, 32

func (d *detail) clientNumber() uint16 { return binary.LittleEndian.Uint16(d[:]) }

func (b body) key(i int) *key { return (*key)(b.bytes[1+keyBytes*i:]) }

func (b body) detail(i int) *detail { return (*detail)(b.bytes[1+keyBytes*b.records+detailBytes*i:]) }

func (b body) wideCount() int { return int(b.bytes[0]) }

func (b body) wideAt(i int) int { return 1 + (keyBytes+detailBytes)*b.records + wideBytes*i }

// tailAt returns where a record's tail begins, or for one past the last where the facts do.
func (b body) tailAt(i int) int {
	if i == 0 {
		return b.wideAt(b.wideCount())
	}
	return b.wideAt(b.wideCount()) + int(b.key(i-1).end()&^hasExtras)
}

// bufferAt returns where the facts end.
func (b body) bufferAt() int {
	factsAt := b.tailAt(b.records)
	return factsAt + 1 + int(b.bytes[factsAt])
}

// appendFacts appends them with their length.
func appendFacts(dst []byte, f *facts) []byte {
	c := codec.Encoder(append(dst, 0))
	f.codeFacts(&c)
	c.Buffer()[len(dst)] = byte(len(c.Buffer()) - len(dst) - 1)
	return c.Buffer()
}

// buildBody returns, in the memory of spare, a body without a buffer. sw has none, and its records and endpoints fit.
func buildBody(spare []byte, sw *Swarm, known *clients, accountOf func(record int) []byte) body {
	b := body{records: len(sw.peers)}
	tailsAt := b.wideAt(len(sw.wide))
	b.bytes = slices.Grow(spare[:0], tailsAt)[:tailsAt]
	b.bytes[0] = byte(len(sw.wide))
	for i := range sw.wide {
		b.setWide(i, &sw.wide[i])
	}
	for i := range sw.peers {
		if i > 0 {
			copy(b.detail(i)[:idAt], b.detail(i - 1)[:]) // the likeliest client
		}
		var extrasBit uint16
		b.bytes, extrasBit = b.write(i, &sw.peers[i], known, b.bytes)
		b.bytes = append(b.bytes, accountOf(i)...)
		b.key(i).setEnd(uint16(len(b.bytes)-tailsAt) | extrasBit)
	}
	b.bytes = appendFacts(b.bytes, &sw.facts)
	return b
}

// newestBefore returns a member's last record before an index, or NoPeer.
func (b body) newestBefore(i int, member model.MemberID) int32 {
	keys := b.bytes[1:]
	for i--; i >= 0 && (*key)(keys[keyBytes*i:]).member() != member; {
		i--
	}
	return int32(i)
}

func (b body) wide(i int) Endpoints {
	w := (*[wideBytes]byte)(b.bytes[b.wideAt(i):])
	return Endpoints{[6]byte(w[:]), [18]byte(w[6:]), int32(binary.LittleEndian.Uint32(w[24:])), int32(binary.LittleEndian.Uint32(w[28:]))}
}

func (b body) setWide(i int, e *Endpoints) {
	w := (*[wideBytes]byte)(b.bytes[b.wideAt(i):])
	*(*[6]byte)(w[:]), *(*[18]byte)(w[6:]) = e.V4, e.V6
	binary.LittleEndian.PutUint32(w[24:], uint32(e.leadMs))
	binary.LittleEndian.PutUint32(w[28:], uint32(e.silentMs))
}

// fitsInABody reports whether p's fields fit theirs. A swarm with a record that does not is never packed.
func (p *Peer) fitsInABody() bool {
	return p.Member <= math.MaxUint32 && p.Role != RoleAlias && uint32(p.Position) < 1<<positionBits && fits48(p.HeardAtMs)
}

// read sets p to a record, without its Older, and returns its account.
func (b body) read(i int, p *Peer, known *clients) (account []byte) {
	k, d, le := b.key(i), b.detail(i), binary.LittleEndian
	account = b.bytes[b.tailAt(i):b.tailAt(i+1)]
	p.Member, p.address, p.Role, p.Flags, p.Position = k.member(), k.address(), k.role(), k.flags(), k.position()
	p.HeardAtMs, p.SeededMs = (*time48)(d[heardAt:]).ms(), le.Uint32(d[seededAt:])
	p.Passkeys = Passkeys{model.PasskeyHash(le.Uint16(d[passkeyAt:])), model.PasskeyNone}
	p.Activity = Activity{StartedAtSec: le.Uint32(d[startedAt:]), ListDebt: le.Uint16(d[debtAt:]), Announces: le.Uint16(d[announcesAt:])}
	p.StaleMs, p.Claim, p.EarnedMs, p.counted = 0, 0, 0, 0
	var c *client
	if number := d.clientNumber(); number != 0 {
		c = &known.all[number-1]
	} else {
		c, account = (*client)(account), account[clientBytes:]
	}
	*(*[prefixBytes]byte)(p.ID[:]), p.Activity.Agent = [prefixBytes]byte(c[prefixAt:]), AgentID(le.Uint16(c[:]))
	*(*[len(p.ID) - prefixBytes]byte)(p.ID[prefixBytes:]) = [len(p.ID) - prefixBytes]byte(d[idAt:])
	if k.end()&hasExtras == 0 {
		return account
	}
	var extras [extrasCount]uint64
	present, at := account[0], 1
	for j := range extras {
		if present>>j&1 != 0 {
			x, n := binary.Uvarint(account[at:])
			extras[j], at = x, at+n
		}
	}
	p.StaleMs, p.Claim, p.EarnedMs = uint32(extras[0]), window.ClaimID(extras[1]), uint32(extras[2])
	p.Activity.UnlistedSec, p.Passkeys.Former = uint16(extras[3]), model.PasskeyHash(extras[4])^model.PasskeyNone
	return account[at:]
}

// Extras are the fields that are zero for an idle seeder. A byte says which are not, and a varint follows for each of those.
const extrasCount = 5

// write sets a record to p, but for its tail. It appends to dst what that has before the account, and returns the bit for its end.
func (b body) write(i int, p *Peer, known *clients, dst []byte) (_ []byte, extrasBit uint16) {
	k, d, le := b.key(i), b.detail(i), binary.LittleEndian
	k.setMember(p.Member)
	*(*[6]byte)(k[4:]), k[10], k[11] = p.address, byte(p.Role)<<positionBits|byte(p.Position), byte(p.Flags)
	var c client
	*(*[prefixBytes]byte)(c[prefixAt:]) = [prefixBytes]byte(p.ID[:])
	le.PutUint16(c[:], uint16(p.Activity.Agent))
	number := known.numberOf(&c, d.clientNumber())
	le.PutUint16(d[:], number)
	*(*[len(p.ID) - prefixBytes]byte)(d[idAt:]) = [len(p.ID) - prefixBytes]byte(p.ID[prefixBytes:])
	(*time48)(d[heardAt:]).set(p.HeardAtMs)
	le.PutUint32(d[startedAt:], p.Activity.StartedAtSec)
	le.PutUint32(d[seededAt:], p.SeededMs)
	le.PutUint16(d[debtAt:], p.Activity.ListDebt)
	le.PutUint16(d[announcesAt:], p.Activity.Announces)
	le.PutUint16(d[passkeyAt:], uint16(p.Passkeys.Latest))
	if number == 0 { // dst may be the body itself, so nothing is written to that once it may have moved
		dst = append(dst, c[:]...)
	}
	extras := [extrasCount]uint32{p.StaleMs, uint32(p.Claim), p.EarnedMs, uint32(p.Activity.UnlistedSec), uint32(p.Passkeys.Former ^ model.PasskeyNone)}
	if extras == [extrasCount]uint32{} {
		return dst, 0
	}
	presentAt := len(dst)
	dst = append(dst, 0)
	for j, x := range extras {
		if x != 0 {
			dst = binary.AppendUvarint(dst, uint64(x))
			dst[presentAt] |= 1 << j
		}
	}
	return dst, hasExtras
}

// client is an AgentID and the first bytes of a peer id, which name a program and its version.
type client [clientBytes]byte

const (
	prefixAt, prefixBytes = 2, 8
	clientBytes           = prefixAt + prefixBytes
)

// clientsMax is chosen, far above the versions in use on a site. A record of a further one has its client in its tail.
const clientsMax = 8192

// clients numbers those of a shard's packed records, from one. None is forgotten until the next restore.
type clients struct {
	all     []client
	numbers map[client]uint16
}

// numberOf returns zero for a client that gets none. likely is tried first.
func (known *clients) numberOf(c *client, likely uint16) uint16 {
	if int(likely-1) < len(known.all) && known.all[likely-1] == *c {
		return likely
	}
	number := known.numbers[*c]
	if namesAVersion := c[clientBytes-1] == '-'; number == 0 && namesAVersion && len(known.all) < clientsMax {
		if known.numbers == nil {
			known.numbers = map[client]uint16{}
		}
		known.all = append(known.all, *c)
		number, known.numbers[*c] = uint16(len(known.all)), uint16(len(known.all))
	}
	return number
}
