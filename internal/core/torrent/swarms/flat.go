package swarms

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 6 a snapshot has each small, usual swarm flat, which is nearly a copy of its row and its body:
//
//	hash        20 bytes
//	form        one more than the number of records. With zero, the swarm goes on as at level 5
//	row         flatRowBytes: when it was swept and when it changed, and its rate
//	body        up to its buffer, but each detail has its client in place of a number, and no tail has one
//	buffer      as at level 5
//
// All numbers are little-endian. Whether a swarm is flat follows from its state, and not from whether it is packed, so replicas agree.
// TestFlatSwarmsKeepTheirBytes pins the format, which a change to body.go must therefore leave as it is.

const (
	flatRowBytes    = 20
	flatDetailBytes = clientBytes + detailBytes - idAt
	// flatAccountsBytesMax is above what a packed swarm can have, and keeps every tail's end below hasExtras.
	flatAccountsBytesMax = 24 << 10
)

// isFlat is true of every swarm that can be packed. sw must have no body.
func (sw *Swarm) isFlat(accounts *counters) bool {
	if !sw.fitsInARow() || len(sw.wide) > math.MaxUint8 {
		return false
	}
	bytes := 0
	for i := range sw.peers {
		if bytes += len(accounts.Get(&sw.peers[i])); !sw.peers[i].fitsInABody() {
			return false
		}
	}
	return bytes <= flatAccountsBytesMax
}

// encodeOpenFlat encodes an open swarm that isFlat.
func (t *table) encodeOpenFlat(c *codec.Coder, sw *Swarm, accounts *counters) {
	r := row{hash: sw.Hash}
	r.setTimes(sw)
	b := buildBody(t.flattened, sw, &t.clients, func(i int) []byte { return accounts.Get(&sw.peers[i]) })
	t.flattened = b.bytes
	t.encodeFlat(c, &r, b)
	codec.Optional(c, &sw.Buffer)
}

// encodePackedFlat encodes a swarm that is not open.
func (t *table) encodePackedFlat(c *codec.Coder, r *row) {
	b, buffered := t.bodyOf(r), r.is(rowHasBuffer)
	t.encodeFlat(c, r, b)
	if codec.Bool(c, &buffered); r.object != 0 {
		t.objects[r.object].buffer.Code(c)
	} else {
		codec.Fixed(c, b.bytes[b.bufferAt():])
	}
}

// encodeFlat encodes all but the buffer.
func (t *table) encodeFlat(c *codec.Coder, r *row, b body) {
	const formAt = len(r.hash)
	keysEnd, le := 1+keyBytes*b.records, binary.LittleEndian
	out := codec.Extend(c, formAt+1+flatRowBytes+keysEnd+flatDetailBytes*b.records)
	*(*model.InfoHash)(out), out[formAt] = r.hash, byte(1+b.records)
	times := (*[flatRowBytes]byte)(out[formAt+1:])
	*(*time48)(times[:]), *(*time48)(times[6:]) = r.sweptAt, r.changedAt
	le.PutUint32(times[12:], r.minute)
	le.PutUint16(times[16:], r.current)
	le.PutUint16(times[18:], r.previous)
	flat := body{out[formAt+1+flatRowBytes:], b.records} // as far as its keys
	copy(flat.bytes, b.bytes[:keysEnd])
	inTails := uint16(0)
	for i := range b.records {
		d, into := b.detail(i), (*[flatDetailBytes]byte)(flat.bytes[keysEnd+flatDetailBytes*i:])
		if number := d.clientNumber(); number != 0 {
			*(*client)(into[:]) = t.clients.all[number-1]
		} else {
			*(*client)(into[:]), inTails = client(b.bytes[b.tailAt(i):]), inTails+clientBytes
		}
		*(*[detailBytes - idAt]byte)(into[clientBytes:]) = [detailBytes - idAt]byte(d[idAt:])
		if inTails != 0 {
			flat.key(i).setEnd(b.key(i).end() - inTails)
		}
	}
	from := b.wideAt(0)
	for i := 0; inTails != 0 && i < b.records; i++ {
		if b.detail(i).clientNumber() == 0 {
			codec.Fixed(c, b.bytes[from:b.tailAt(i)])
			from = b.tailAt(i) + clientBytes
		}
	}
	codec.Fixed(c, b.bytes[from:b.bufferAt()])
}

// decodeFlat adds a swarm of so many records, and returns it if that took opening it. With opens it always does, and unpacks it.
func (s *Store) decodeFlat(c *codec.Coder, hash *model.InfoHash, records int, opens bool) *Swarm {
	t, k, read := s.table, &s.packer, row{hash: *hash, records: uint8(records)}
	b := t.decodeBody(c, &read, k.bytes)
	var buffered bool
	if codec.Bool(c, &buffered); c.Err() != nil {
		return nil
	}
	buffer := k.decodeBuffer(c, buffered)
	if c.Err() != nil {
		return nil
	}
	id := t.add(&read)
	s.sweepQueue, k.bytes = append(s.sweepQueue, id), b.bytes
	var sw *Swarm
	if length := len(b.bytes) + len(k.encodedBuffer); opens || length > arena.DenseBytesMax {
		sw = s.openBody(id, b)
		sw.unpack()
	} else {
		bytes := t.resizeBody(id, length)
		if copy(bytes[copy(bytes, b.bytes):], k.encodedBuffer); !buffered {
			return nil
		}
		sw = s.openBody(id, t.bodyOf(t.row(id)))
	}
	sw.Buffer, sw.recycles = buffer, buffered
	return sw
}

// decodeBody fills a row that has its hash and its number of records. It returns a body without a buffer, in the memory of spare.
func (t *table) decodeBody(c *codec.Coder, r *row, spare []byte) body {
	n, le := int(r.records), binary.LittleEndian
	keysEnd := 1 + keyBytes*n
	times := codec.Take(c, flatRowBytes+keysEnd+flatDetailBytes*n)
	if c.Err() != nil {
		return body{}
	}
	r.sweptAt, r.changedAt = time48(times), time48(times[6:])
	r.minute, r.current, r.previous = le.Uint32(times[12:]), le.Uint16(times[16:]), le.Uint16(times[18:])
	flat := body{times[flatRowBytes:], n} // as far as its keys, but its tails lie where a body's would
	tailsAt := flat.wideAt(0)
	rest := codec.Take(c, flat.tailAt(n)-tailsAt+1)
	if c.Err() != nil || !r.summarize(flat, rest[wideBytes*flat.wideCount():len(rest)-1]) {
		c.Fail("torrent %v is inconsistent", r.hash)
		return body{}
	}
	b := body{append(slices.Grow(spare[:0], tailsAt), flat.bytes[:keysEnd]...)[:tailsAt], n}
	from, inTails, number := 0, uint16(0), uint16(0)
	for i := range n {
		d, given := b.detail(i), (*[flatDetailBytes]byte)(flat.bytes[keysEnd+flatDetailBytes*i:])
		number = t.clients.numberOf((*client)(given[:]), number)
		le.PutUint16(d[:], number)
		*(*[detailBytes - idAt]byte)(d[idAt:]) = [detailBytes - idAt]byte(given[clientBytes:])
		if number == 0 {
			to := flat.tailAt(i) - tailsAt
			b.bytes, from, inTails = append(append(b.bytes, rest[from:to]...), given[:clientBytes]...), to, inTails+clientBytes
		}
		if inTails != 0 {
			b.key(i).setEnd(flat.key(i).end() + inTails)
		}
	}
	encodedFacts := codec.Take(c, int(rest[len(rest)-1]))
	check := codec.Decoder(encodedFacts)
	if new(facts).codeFacts(&check); check.Finish() != nil {
		c.Fail("the facts of torrent %v are damaged", r.hash)
	}
	b.bytes = append(append(b.bytes, rest[from:]...), encodedFacts...)
	return b
}

// summarize fills in what a row says of a flat swarm's keys, and reports whether those and the tails can be read.
func (r *row) summarize(flat body, tails []byte) (whole bool) {
	const extrasBytesMax = 1 + extrasCount*binary.MaxVarintLen32
	var positions [RoleAlias + 1]uint64
	var counts [RoleAlias + 1]uint8
	from := 0
	for i := range flat.records {
		k := flat.key(i)
		role, to, address := k.role(), int(k.end()&^hasExtras), k.address()
		if to < from || to > len(tails) || k.end()&hasExtras != 0 && !hasWholeExtras(tails[from:to]) {
			return false
		}
		if k.flags()&FlagWide != 0 && binary.LittleEndian.Uint32(address[:]) >= uint32(flat.wideCount()) {
			return false
		}
		from, positions[role], counts[role] = to, positions[role]|1<<k.position(), counts[role]+1
		if role < RoleGone && k.flags()&FlagPartial != 0 {
			r.state |= rowHasPartialSeeds
		}
		bits := memberBits(k.member())
		if r.members&bits == bits && flat.newestBefore(i, k.member()) != NoPeer {
			r.state |= rowHasSpares
		}
		r.members |= bits
	}
	r.leechers, r.seeders = counts[RoleLeecher], counts[RoleSeeder]
	listed := positions[RoleLeecher] == 1<<r.leechers-1 && positions[RoleSeeder] == 1<<r.seeders-1
	return listed && counts[RoleAlias] == 0 && len(tails) <= flatAccountsBytesMax+packedRecordsMax*extrasBytesMax
}

func hasWholeExtras(tail []byte) bool {
	if len(tail) == 0 || tail[0] >= 1<<extrasCount {
		return false
	}
	for present, rest := tail[0], tail[1:]; present != 0; present &= present - 1 {
		_, n := binary.Uvarint(rest)
		if n <= 0 {
			return false
		}
		rest = rest[n:]
	}
	return true
}
