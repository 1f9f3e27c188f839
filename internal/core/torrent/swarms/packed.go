package swarms

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Most swarms are a few peers that no witness is with. Between two calls such a swarm is packed: it is kept as the bytes that a snapshot
// has for it, which take half the memory. A call that needs it unpacks it, and settle packs it again.
// That is a restore of one swarm, so it never shows in the state, and replicas need not agree on it.

// packedRecordsMax bounds what an announce unpacks and packs. See journal/packed-swarms.md.
const packedRecordsMax = 16

// Packing nearly doubles the cost of applying an announce. So a swarm with busyAnnounces in this minute and the last stays
// unpacked, while the shard has fewer than busySwarmsMax that are. Both are chosen, and cost a shard about 10 MiB.
const busyAnnounces, busySwarmsMax = 8, 16384

// row is a swarm's place in the queue.
type row struct {
	hash model.InfoHash
	// body holds each record's tag, and then the swarm's encoding without its hash.
	// Between two calls it is zero exactly if the swarm is unpacked.
	body     arena.Slot
	slot     int32 // in the schedule of its stage
	stage    stage
	unpacked bool

	// The rest lets a walk pass over a packed swarm.
	records, listed, leechers, partialSeeds uint8
	// surveyed says that it has a buffer, and is not idle.
	surveyed bool
	// plain says that it has no buffer, no leecher and no member with two records.
	plain bool
	// announces is its rate's two counts together, up to the largest value, and minute the low bits of that rate's.
	announces   uint8
	minute      uint16
	members     uint64 // a Bloom filter of memberBits, for its records and its unsealed claims
	changedAtMs int64
}

func memberBits(member model.MemberID) uint64 {
	x := model.Mix(uint64(member))
	return 1<<(x%64) | 1<<(x>>6%64) | 1<<(x>>12%64) | 1<<(x>>18%64)
}

const tagBytes = 2

// packer is a shard's working memory for that.
type packer struct {
	// touched lists the swarms that the present call has asked for. reading says that it is a query.
	touched []*Swarm
	reading bool
	// spare is a zero swarm or nil, and the arrays are for the next that is decoded.
	spare   *Swarm
	peers   []Peer
	seeders []int32
	coder   codec.Coder
	body    []byte
	// mostUnpacked is the most that Shard.unpacked has held.
	mostUnpacked int
	// never is set only in the twin that tests compare a shard with.
	never bool
}

// swarmAt is swarm for a row.
func (s *Store) swarmAt(n rowNumber) *Swarm {
	q, c := s.sweepQueue, &s.packer.coder
	r := q.row(n)
	if r.unpacked {
		return s.touch(s.unpacked[r.hash])
	}
	for i := 0; i < len(q.snapshots) && !s.packer.reading; i++ {
		q.snapshots[i].preservePacked(n)
	}
	sw := s.packer.newSwarm()
	sw.Hash, sw.row = r.hash, n
	if sw.stage = r.stage; r.stage != stageNone {
		sw.pendingAtMs = q.entryOf(r).pendingAtMs
	}
	*c = codec.Decoder(q.encoding(r))
	c.SetLevel(uint8(s.Policy.FeatureLevel()))
	sw.codeFields(c)
	if s.decodeRecords(c, sw); c.Finish() != nil {
		panic("torrent: a packed swarm is damaged: " + c.Err().Error())
	}
	r.unpacked, s.unpacked[sw.Hash] = true, sw
	return s.touch(sw)
}

// encoding returns what follows a packed swarm's hash in a snapshot.
func (q *swarmQueue) encoding(r *row) []byte { return q.bodies.Get(r.body)[tagBytes*int(r.records):] }

func (k *packer) newSwarm() (sw *Swarm) {
	if sw, k.spare = k.spare, nil; sw == nil {
		sw = new(Swarm)
	}
	return sw
}

func (s *Store) decodeRecords(c *codec.Coder, sw *Swarm) {
	k, n := &s.packer, codec.Len(c, 0)
	if n <= cap(k.peers) {
		sw.peers, sw.lists[RoleSeeder], k.peers, k.seeders = k.peers[:n], k.seeders, nil, nil
		clear(sw.peers)
	} else {
		sw.peers = make([]Peer, n)
	}
	for i := 0; i < n && c.Err() == nil; i++ {
		sw.peers[i].code(c, s.Counters)
	}
	if c.Err() == nil && (!sw.rebuild() || sw.Watched && sw.Buffer == nil) {
		c.Fail("torrent %v is inconsistent", sw.Hash)
	}
}

// Settle ends the use of the swarms that were asked for since so many had been, and packs those that are worth it.
func (s *Store) Settle(since int) {
	k := &s.packer
	for i, sw := range k.touched[since:] {
		k.touched[since+i], sw.touched = nil, false
		switch {
		case sw.staysUnpacked && (k.reading || !s.isWorthPacking(sw)):
		case k.reading:
			s.putAway(sw)
		default:
			s.pack(sw, nil)
		}
	}
	k.touched = k.touched[:since]
}

func (s *Store) isSmallAndUsual(sw *Swarm) bool {
	awaited := sw.Watched || sw.HasCanaries
	unusual := sw.Storm != nil || len(sw.Forgotten)+len(sw.Held) > 0
	if awaited || unusual {
		return false
	}
	return len(sw.peers) <= packedRecordsMax && s.Policy.Follows(model.CountByProof)
}

// isIdle reports whether sw is a few seeders, with nothing to score or audit.
func (s *Store) isIdle(sw *Swarm) bool {
	onlySeeds := len(sw.lists[RoleLeecher]) == 0 && s.isSmallAndUsual(sw)
	return onlySeeds && (sw.Buffer == nil || sw.Buffer.AtRest())
}

// mayPack reports whether nothing in the shard points to sw, and a walk can do with its row.
func (s *Store) mayPack(sw *Swarm) bool {
	if !s.isSmallAndUsual(sw) {
		return false
	}
	return sw.Buffer == nil || sw.Buffer.AtRest() || sw.Buffer.OnlyAwaitsTime(&s.Policy)
}

func (s *Store) isWorthPacking(sw *Swarm) bool {
	lately := sw.Rate.at(s.Clock.NowMs)
	busy := lately.current+lately.previous >= busyAnnounces && len(s.unpacked) <= busySwarmsMax
	return !busy && !s.packer.never && s.mayPack(sw)
}

// pack packs a swarm that may have changed, or leaves it unpacked. encoding is its own, or nil if that is not at hand.
func (s *Store) pack(sw *Swarm, encoding []byte) {
	if s.isWorthPacking(sw) {
		if body := s.bodyOf(sw, encoding); len(body) <= arena.DenseBytesMax {
			s.sweepQueue.setBody(sw.row, body)
			s.summarize(sw)
			s.putAway(sw)
			return
		}
	}
	if !sw.staysUnpacked {
		s.sweepQueue.setBody(sw.row, nil)
		if sw.staysUnpacked = true; len(sw.peers) < packedRecordsMax && cap(sw.peers) > len(sw.peers)+1 {
			s.packer.peers, sw.peers = sw.peers, slices.Clone(sw.peers)
		}
	}
}

func (s *Store) bodyOf(sw *Swarm, encoding []byte) []byte {
	k := &s.packer
	k.body = k.body[:0]
	for i := range sw.peers {
		k.body = binary.LittleEndian.AppendUint16(k.body, uint16(Tag(sw.peers[i].Member)))
	}
	if k.body = append(k.body, encoding...); encoding == nil {
		k.coder = codec.Encoder(k.body)
		k.coder.SetLevel(uint8(s.Policy.FeatureLevel()))
		s.encodeSwarm(&k.coder, sw)
		k.body = k.coder.Buffer()
	}
	return k.body
}

// encodeSwarm encodes all but the hash.
func (s *Store) encodeSwarm(c *codec.Coder, sw *Swarm) {
	sw.codeFields(c)
	for i := range codec.Len(c, len(sw.peers)) {
		sw.peers[i].code(c, s.Counters)
	}
}

// summarize fills in the row of a swarm that is being packed, and its entry in a schedule.
func (s *Store) summarize(sw *Swarm) {
	r := s.sweepQueue.row(sw.row)
	r.records, r.listed, r.partialSeeds = uint8(len(sw.peers)), uint8(sw.ListedCount()), uint8(sw.partialSeeds)
	r.leechers, r.surveyed = uint8(len(sw.lists[RoleLeecher])), sw.Buffer != nil && !s.isIdle(sw)
	r.announces, r.minute = uint8(min(sw.Rate.current+sw.Rate.previous, math.MaxUint8)), uint16(sw.Rate.minute)
	r.plain, r.members, r.changedAtMs = sw.Buffer == nil && r.leechers == 0, 0, sw.ChangedAtMs
	for i := range sw.peers {
		r.plain, r.members = r.plain && sw.peers[i].Older == NoPeer, r.members|memberBits(sw.peers[i].Member)
	}
	if r.stage != stageNone {
		s.sweepQueue.entryOf(r).weight = int32(sw.Buffer.Weight())
		for member := range sw.Buffer.Claimants() {
			r.members |= memberBits(member)
		}
	}
}

// peek returns a packed swarm with its hash and the fields of codeAges alone.
func (q *swarmQueue) peek(r *row) Swarm {
	sw, c := Swarm{Hash: r.hash}, codec.Decoder(q.encoding(r))
	sw.codeAges(&c)
	return sw
}

// putAway frees a swarm whose row has all of it.
func (s *Store) putAway(sw *Swarm) {
	s.sweepQueue.row(sw.row).unpacked = false
	s.discard(sw)
}

// discard frees a swarm that is packed, empty or another shard's.
func (s *Store) discard(sw *Swarm) {
	sw.Release()
	for i := range sw.peers {
		s.Counters.Release(&sw.peers[i])
	}
	delete(s.unpacked, sw.Hash)
	k := &s.packer
	if cap(sw.peers) > cap(k.peers) && cap(sw.peers) <= 2*packedRecordsMax {
		k.peers, k.seeders = sw.peers, sw.lists[RoleSeeder]
	}
	*sw, k.spare = Swarm{}, sw
}

// shrinkUnpacked makes the map anew once most swarms have left it, since a map keeps its memory.
func (s *Store) shrinkUnpacked() {
	k := &s.packer
	if k.mostUnpacked = max(k.mostUnpacked, len(s.unpacked)); len(s.unpacked) < k.mostUnpacked/4 {
		smaller := make(map[model.InfoHash]*Swarm, len(s.unpacked))
		maps.Copy(smaller, s.unpacked)
		s.unpacked, k.mostUnpacked = smaller, len(smaller)
	}
}
