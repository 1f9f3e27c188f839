package swarms

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A buffer in a body is decoded and encoded for each claim. So that of a swarm with busyAnnounces in this minute and the last
// stays an object, while the shard has fewer than busyObjectsMax. Both are chosen. See journal/swarms-in-place.md.
const busyAnnounces, busyObjectsMax = 8, 16384

// packedWeightMax bounds the buffer of a packed swarm, which a snapshot encodes in one piece.
const packedWeightMax = 1024

// idleRecordsMax bounds a swarm that a survey passes over. Another number would change what surveys draw.
const idleRecordsMax = 16

// Settle ends the use of the swarms that were asked for since so many had been, and packs those that may be.
func (s *Store) Settle(since int) {
	k := &s.packer
	for i, sw := range k.touched[since:] {
		k.touched[since+i], sw.touched = nil, false
		switch {
		case !k.reading:
			s.pack(sw)
		case !sw.staysOpen:
			s.putAway(sw)
		}
	}
	k.touched = k.touched[:since]
}

// isUsual reports whether sw has none of the parts that only a Swarm can hold.
func (sw *Swarm) isUsual() bool {
	return !sw.Watched && !sw.HasCanaries && sw.Storm == nil && len(sw.Forgotten)+len(sw.Held) == 0
}

// fitsInARow reports whether it is small and usual, and its times and its rate fit a row's.
func (sw *Swarm) fitsInARow() bool {
	if len(sw.peers) > packedRecordsMax || !sw.isUsual() {
		return false
	}
	return fits48(sw.sweptAtMs|sw.ChangedAtMs) && uint64(sw.Rate.minute) <= math.MaxUint32 && sw.Rate.current|sw.Rate.previous <= math.MaxUint16
}

// isIdle reports whether sw is a few seeders, with nothing to score or audit.
func (s *Store) isIdle(sw *Swarm) bool {
	onlySeeds := len(sw.lists[RoleLeecher]) == 0 && len(sw.peers) <= idleRecordsMax && sw.isUsual() && s.Policy.Follows(model.CountByProof)
	return onlySeeds && (sw.Buffer == nil || sw.Buffer.AtRest())
}

// mayPack reports whether nothing in the shard points to sw, and its fields fit a row.
func (s *Store) mayPack(sw *Swarm) bool {
	fits := sw.fitsInARow() && !sw.misfits && !s.packer.never && s.Policy.Follows(model.CountByProof)
	return fits && (sw.Buffer == nil || !sw.Buffer.IsWitnessed() && sw.Buffer.Weight() <= packedWeightMax)
}

// mayEncodeBuffer reports whether sw's is better off in its body, where a walk can do with the row.
func (s *Store) mayEncodeBuffer(sw *Swarm) bool {
	lately, t := sw.Rate.at(s.Clock.NowMs), s.table
	busy := lately.current+lately.previous >= busyAnnounces && len(t.objects)-len(t.freeObjects) <= busyObjectsMax
	return !busy && (sw.Buffer.AtRest() || sw.Buffer.OnlyAwaitsTime(&s.Policy))
}

// pack packs a swarm that may have changed, or leaves it open for good.
func (s *Store) pack(sw *Swarm) {
	if s.mayPack(sw) {
		if s.writeBody(sw) {
			s.writeRow(sw)
			s.putAway(sw)
			return
		}
		sw.misfits = true
	}
	if !sw.staysOpen {
		sw.unpack()
		s.keepAccounts(sw)
		r := s.table.row(sw.row)
		s.table.removeBody(r)
		s.table.objectOf(r).buffer, sw.store, sw.staysOpen = nil, nil, true
		sw.mayRecycle, sw.recycles, sw.keepsContacts = false, false, !s.packer.never
		if len(sw.peers) <= packedRecordsMax { // its arrays may be a larger swarm's
			sw.peers, sw.wide = slices.Clone(sw.peers), slices.Clone(sw.wide)
			sw.lists[RoleLeecher], sw.lists[RoleSeeder] = slices.Clone(sw.lists[RoleLeecher]), slices.Clone(sw.lists[RoleSeeder])
		}
		if sw.index.Cap() == 0 {
			sw.reindex()
		}
	}
}

// writeBody reports whether all of sw fits in one. If not, the swarm is still whole.
func (s *Store) writeBody(sw *Swarm) bool {
	if sw.body.bytes == nil {
		return s.writeNewBody(sw)
	}
	k, t := &s.packer, s.table
	for read := sw.readRecords(); read != 0; read &= read - 1 {
		i := bits.TrailingZeros64(read)
		p, from, to := &sw.peers[i], sw.body.tailAt(i), sw.body.tailAt(i+1)
		if !p.fitsInABody() {
			return false
		}
		var extrasBit uint16
		k.bytes, extrasBit = sw.body.write(i, p, &t.clients, k.bytes[:0])
		if k.bytes = append(k.bytes, s.Counters.Get(p)...); !s.splice(sw, from, to, k.bytes) {
			return false
		}
		key, growth := sw.body.key(i), uint16(len(k.bytes)-(to-from))
		key.setEnd(key.end()&^hasExtras | extrasBit)
		for j := i; growth != 0 && j < sw.body.records; j++ {
			sw.body.key(j).setEnd(sw.body.key(j).end() + growth)
		}
	}
	if sw.facts != sw.bodyFacts {
		if k.bytes = appendFacts(k.bytes[:0], &sw.facts); !s.splice(sw, sw.body.tailAt(sw.body.records), len(sw.body.bytes)-sw.bufferBytes, k.bytes) {
			return false
		}
	}
	if sw.bufferIsAside || sw.Buffer == nil && sw.bufferBytes == 0 {
		return true
	}
	from := len(sw.body.bytes) - sw.bufferBytes
	k.bytes = s.appendBuffer(k.bytes[:0], sw)
	return s.splice(sw, from, len(sw.body.bytes), k.bytes)
}

// splice replaces a stretch of sw's body, unless that would become too long.
func (s *Store) splice(sw *Swarm, from, to int, with []byte) bool {
	bytes := sw.body.bytes
	switch length := len(bytes) + len(with) - (to - from); {
	case length > arena.DenseBytesMax:
		return false
	case length > len(bytes):
		bytes = s.table.resizeBody(sw.row, length)
		copy(bytes[from+len(with):], bytes[to:])
	case length < len(bytes):
		copy(bytes[from+len(with):], bytes[to:])
		bytes = s.table.resizeBody(sw.row, length)
	}
	copy(bytes[from:], with)
	sw.body.bytes = bytes
	return true
}

// appendBuffer appends the encoding of sw's if that belongs in the body, and sets bufferBytes.
func (s *Store) appendBuffer(dst []byte, sw *Swarm) []byte {
	if sw.bufferBytes = 0; sw.Buffer == nil || !s.mayEncodeBuffer(sw) {
		return dst
	}
	if s.packer.encodedBuffer != nil {
		sw.bufferBytes = len(s.packer.encodedBuffer)
		return append(dst, s.packer.encodedBuffer...)
	}
	c := &s.packer.coder
	*c = codec.Encoder(dst)
	c.SetLevel(uint8(s.Policy.FeatureLevel()))
	sw.Buffer.Code(c)
	sw.bufferBytes = len(c.Buffer()) - len(dst)
	return c.Buffer()
}

// writeNewBody is writeBody for a swarm that is unpacked.
func (s *Store) writeNewBody(sw *Swarm) bool {
	k, t := &s.packer, s.table
	members, hasSpares, fits := uint64(0), false, len(sw.wide) <= math.MaxUint8
	for i := range sw.peers {
		p := &sw.peers[i]
		members, hasSpares, fits = members|memberBits(p.Member), hasSpares || p.Older != NoPeer, fits && p.fitsInABody()
	}
	if !fits {
		return false
	}
	b := buildBody(k.bytes, sw, &t.clients, func(i int) []byte { return s.accountOf(sw, i) })
	if k.bytes = s.appendBuffer(b.bytes, sw); len(k.bytes) > arena.DenseBytesMax {
		return false
	}
	copy(t.resizeBody(sw.row, len(k.bytes)), k.bytes)
	r := t.row(sw.row)
	r.members, r.records = members, uint8(b.records)
	r.set(rowHasSpares, hasSpares)
	return true
}

// writeRow follows writeBody. It also gives the buffer its place, and a schedule its weight.
func (s *Store) writeRow(sw *Swarm) {
	t := s.table
	r := t.row(sw.row)
	r.setTimes(sw)
	r.leechers, r.seeders = uint8(len(sw.lists[RoleLeecher])), uint8(len(sw.lists[RoleSeeder]))
	r.set(rowHasPartialSeeds, sw.partialSeeds != 0)
	if sw.bufferIsAside {
		return
	}
	r.set(rowHasBuffer, sw.Buffer != nil)
	r.set(rowOnlyClaims, sw.Buffer != nil && sw.Buffer.TakesOnlyClaims())
	if t.objectOf(r).buffer = sw.Buffer; sw.bufferBytes == 0 {
		return
	}
	t.objectOf(r).buffer = nil
	if r.stage() != stageNone {
		t.entryOf(r).weight = int32(sw.Buffer.Weight())
		for member := range sw.Buffer.Claimants() {
			r.members |= memberBits(member)
		}
	}
	if sw.recycles {
		sw.Buffer.Recycle()
		s.packer.buffer = sw.Buffer
	}
}

// putAway closes a swarm whose row and body have all of it.
func (s *Store) putAway(sw *Swarm) {
	t := s.table
	r := t.row(sw.row)
	o := t.objectOf(r)
	if r.state, o.swarm = r.state&^rowOpen, nil; o.buffer == nil {
		t.removeObject(r)
	}
	s.discard(sw)
}
