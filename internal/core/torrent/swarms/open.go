package swarms

import (
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Most swarms have few peers, and no witness. Such a swarm is packed: it is a row and a body, which hold no pointer.
// A call that needs it opens it as a Swarm. That reads only the keys, and each record when it is first asked for.
// Settle writes those records back in place (pack.go). None of this shows in the state, and replicas need not agree on it.

// packer is a shard's working memory for that.
type packer struct {
	// touched lists the swarms that the present call has asked for. reading says that it is a query.
	touched []*Swarm
	reading bool
	// spares are zero swarms, but for the capacity of their arrays.
	spares []*Swarm
	// buffer is an empty one for the next announce or restored swarm, or nil.
	buffer *window.Buffer
	coder  codec.Coder
	bytes  []byte
	// accounts and encodedBuffer are those of a small swarm that is being restored. They lie in its snapshot.
	accounts      [packedRecordsMax][]byte
	encodedBuffer []byte
	// never is set only in the twin that tests compare a shard with.
	never bool
}

// sparesMax is chosen. It serves a page of windows without garbage, in a megabyte at most.
const sparesMax = 256

func (k *packer) newSwarm() (sw *Swarm) {
	n := len(k.spares)
	if n == 0 {
		return new(Swarm)
	}
	sw, k.spares = k.spares[n-1], k.spares[:n-1]
	return sw
}

// swarmAt returns a row's swarm, with its buffer.
func (s *Store) swarmAt(id rowID) *Swarm {
	sw := s.open(id)
	sw.takeBuffer()
	return sw
}

// open returns a row's swarm, whose buffer may be aside.
func (s *Store) open(id rowID) *Swarm {
	t := s.table
	r := t.row(id)
	if r.is(rowOpen) {
		return s.touch(t.swarmOf(r))
	}
	if !s.packer.reading {
		t.preservePacked(id)
	}
	return s.openBody(id, t.bodyOf(r))
}

// openBody opens a row's swarm, which has that body.
func (s *Store) openBody(id rowID, b body) *Swarm {
	t := s.table
	r, sw := t.row(id), s.packer.newSwarm()
	sw.readHead(r, b)
	sw.row, sw.store, sw.bodyFacts = id, s, sw.facts
	n := int(r.records)
	sw.peers, sw.unread = slices.Grow(sw.peers, n)[:n], 1<<n-1
	leechers := slices.Grow(sw.lists[RoleLeecher], int(r.leechers))[:r.leechers]
	seeders := slices.Grow(sw.lists[RoleSeeder], int(r.seeders))[:r.seeders]
	for i, keys := 0, sw.body.bytes[1:]; i < n; i, keys = i+1, keys[keyBytes:] {
		switch k := (*key)(keys); k.role() {
		case RoleLeecher:
			leechers[k.position()] = int32(i)
		case RoleSeeder:
			seeders[k.position()] = int32(i)
		}
	}
	sw.lists[RoleLeecher], sw.lists[RoleSeeder] = leechers, seeders
	if r.is(rowHasPartialSeeds) {
		sw.partialSeeds = sw.body.partialSeeds()
	}
	r.state, t.objectOf(r).swarm = r.state|rowOpen, sw
	return s.touch(sw)
}

func (b body) partialSeeds() (count int64) {
	for i := range b.records {
		if k := b.key(i); k.role() < RoleGone && k.flags()&FlagPartial != 0 {
			count++
		}
	}
	return count
}

// readHead gives sw a packed swarm's body and its fields, but no records and no buffer.
func (sw *Swarm) readHead(r *row, b body) {
	sw.Hash, sw.sweptAtMs, sw.ChangedAtMs, sw.Rate = r.hash, r.sweptAt.ms(), r.changedAt.ms(), r.rate()
	sw.body, sw.bufferIsAside = b, r.is(rowHasBuffer)
	c := codec.Decoder(b.bytes[b.tailAt(b.records)+1:])
	sw.codeFacts(&c)
	sw.bufferBytes = len(c.Buffer())
}

// encodedBuffer returns the end of the body.
func (sw *Swarm) encodedBuffer() []byte { return sw.body.bytes[len(sw.body.bytes)-sw.bufferBytes:] }

// takeBuffer sets Buffer, if that is aside.
func (sw *Swarm) takeBuffer() {
	if !sw.bufferIsAside {
		return
	}
	s := sw.store
	r, c := s.table.row(sw.row), &s.packer.coder
	if sw.bufferIsAside, sw.Buffer = false, s.table.objects[r.object].buffer; sw.Buffer == nil {
		*c = codec.Decoder(sw.encodedBuffer())
		c.SetLevel(uint8(s.Policy.FeatureLevel()))
		sw.Buffer = sw.newBuffer()
		if sw.Buffer.Code(c); c.Finish() != nil {
			panic("torrent: a packed swarm is damaged: " + c.Err().Error())
		}
	}
	if sw.stage = r.stage(); sw.stage != stageNone {
		sw.pendingAtMs, _ = sw.Buffer.PendingAtMs()
	}
}

// newBuffer returns an empty one.
func (sw *Swarm) newBuffer() *window.Buffer {
	if sw.recycles = sw.mayRecycle; sw.recycles {
		return sw.store.packer.takeSpareBuffer()
	}
	return new(window.Buffer)
}

func (k *packer) takeSpareBuffer() (b *window.Buffer) {
	if b, k.buffer = k.buffer, nil; b == nil {
		b = new(window.Buffer)
	}
	return b
}

// readRecord makes a record of a packed swarm one of its peers, unless it is that already.
func (sw *Swarm) readRecord(i int32) {
	if !sw.isUnread(i) {
		return
	}
	p, s := &sw.peers[i], sw.store
	sw.unread &^= 1 << i
	if account := sw.body.read(int(i), p, &s.table.clients); len(account) > 0 {
		s.Counters.Put(p, account)
	}
	p.Older = sw.olderOf(i)
}

func (sw *Swarm) olderOf(i int32) int32 {
	if !sw.store.table.row(sw.row).is(rowHasSpares) {
		return NoPeer
	}
	return sw.body.newestBefore(int(i), sw.peers[i].Member)
}

// Glance is At for a reader of many records that needs no account. In a packed swarm it takes a third of the time.
func (sw *Swarm) Glance(i int32) *Peer {
	p := &sw.peers[i]
	if sw.isUnread(i) {
		sw.body.read(int(i), p, &sw.store.table.clients)
		p.Older, p.counted = sw.olderOf(i), arena.Invalid
	}
	return p
}

// unpack reads all that is left in the body, so that the swarm may change in any way. Settle then packs it anew.
func (sw *Swarm) unpack() {
	if sw.body.bytes == nil {
		return
	}
	for sw.unread != 0 {
		sw.readRecord(int32(bits.TrailingZeros64(sw.unread)))
	}
	sw.takeBuffer()
	sw.wide, sw.body = sw.body.appendWide(sw.wide), body{}
}

func (b body) appendWide(dst []Endpoints) []Endpoints {
	for i := range b.wideCount() {
		dst = append(dst, b.wide(i))
	}
	return dst
}

// wideAt returns the endpoints of a record with FlagWide.
func (sw *Swarm) wideAt(i uint32) Endpoints {
	if sw.body.bytes != nil {
		return sw.body.wide(int(i))
	}
	return sw.wide[i]
}

func (sw *Swarm) setWide(i uint32, e *Endpoints) {
	if sw.body.bytes != nil {
		sw.body.setWide(int(i), e)
	} else {
		sw.wide[i] = *e
	}
}

// addWide returns the position of further endpoints.
func (sw *Swarm) addWide(e *Endpoints) uint32 {
	if b := &sw.body; b.bytes != nil && b.wideCount() < packedRecordsMax {
		n := b.wideCount()
		if sw.store.splice(sw, b.wideAt(n), b.wideAt(n), make([]byte, wideBytes)) {
			b.bytes[0]++
			b.setWide(n, e)
			return uint32(n)
		}
	}
	sw.unpack()
	sw.wide = append(sw.wide, *e)
	return uint32(len(sw.wide) - 1)
}

// addToBody gives a new record a key, a detail and an empty tail, if the swarm is packed and has room. Settle fills them in.
func (sw *Swarm) addToBody(p *Peer) bool {
	b, n := &sw.body, sw.body.records
	if b.bytes == nil || n == packedRecordsMax || !p.fitsInABody() {
		return false
	}
	detailsAt, end, tailBytes := 1+keyBytes*n, b.wideAt(0), b.tailAt(n)-b.tailAt(0)
	if !sw.store.splice(sw, end, end, make([]byte, keyBytes+detailBytes)) {
		return false
	}
	copy(b.bytes[detailsAt+keyBytes:], b.bytes[detailsAt:end])
	b.records++
	b.key(n).setMember(p.Member)
	b.key(n).setEnd(uint16(tailBytes))
	r := sw.store.table.row(sw.row)
	r.records, r.members = uint8(b.records), r.members|memberBits(p.Member)
	r.set(rowHasSpares, r.is(rowHasSpares) || p.Older != NoPeer)
	return true
}

// discard frees the Swarm of one that is packed, empty or another shard's.
func (s *Store) discard(sw *Swarm) {
	sw.Release()
	if sw.body.bytes == nil && !sw.borrows {
		for i := range sw.peers {
			s.Counters.Release(&sw.peers[i])
		}
	}
	for read := sw.readRecords(); read != 0; read &= read - 1 {
		s.Counters.Release(&sw.peers[bits.TrailingZeros64(read)])
	}
	peers, lists, wide := sw.peers, sw.lists, sw.wide
	*sw = Swarm{}
	if k := &s.packer; len(k.spares) < sparesMax && cap(peers) <= 2*packedRecordsMax {
		sw.peers, sw.wide, sw.lists[RoleLeecher], sw.lists[RoleSeeder] = peers[:0], wide[:0], lists[RoleLeecher][:0], lists[RoleSeeder][:0]
		k.spares = append(k.spares, sw)
	}
}

// readRecords has a bit for each record that has been read from the body.
func (sw *Swarm) readRecords() uint64 { return (1<<sw.body.records - 1) &^ sw.unread }
