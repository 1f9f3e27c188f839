package swarms

import (
	"encoding/binary"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/slots"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// table has a row for every swarm, and finds them by hash. Neither its rows nor the packed swarms hold a pointer.
type table struct {
	pages [][]row
	// made counts the rows, of which those in free belong to no swarm.
	made  rowID
	free  []rowID
	index slots.Table

	bodies  arena.Dense
	clients clients
	// objects has what lies on the heap. The first is no row's.
	objects     []object
	freeObjects []uint32

	schedules [stageSealed]schedule // see at
	// snapshots are those that may still need a packed swarm as it was, oldest first.
	snapshots []*shardSnapshot
	// encoding is the swarm that a snapshot is given a packed one in, and record likewise.
	encoding Swarm
	record   Peer
	// flattened is the body that a snapshot is given an open one in.
	flattened []byte
	// fetched only keeps the compiler from dropping reads.
	fetched byte
}

// rowID is a row's place in its table. It differs between replicas.
type rowID uint32

const pageRows = 512

// row is what every swarm has. It fills one cache line.
type row struct {
	hash model.InfoHash
	// body is a packed swarm's, and is otherwise zero between two calls.
	body   arena.Slot
	slot   int32  // in the schedule of its stage
	object uint32 // or zero
	// The rest is part of a packed swarm, or lets a walk pass over it. Only state means anything while it is open.
	members                    uint64 // a Bloom filter of memberBits, for its records and the claims in its body
	sweptAt, changedAt         time48
	minute                     uint32 // these three are its rate
	current, previous          uint16
	records, leechers, seeders uint8
	state                      rowState
}

// rowState is a stage, and the bits above it.
type rowState uint8

const (
	stageBits rowState = 3
	// rowOpen says that its object has the Swarm: for one call if it is packed, and otherwise for good.
	rowOpen rowState = 2 << iota
	// rowHasBuffer says that its buffer is in its object or, without one, in its body.
	rowHasBuffer
	// rowOnlyClaims is that buffer's TakesOnlyClaims.
	rowOnlyClaims
	rowHasPartialSeeds
	// rowHasSpares says that some member has two records.
	rowHasSpares
)

func (r *row) is(state rowState) bool { return r.state&state != 0 }

func (r *row) set(state rowState, set bool) {
	if r.state &^= state; set {
		r.state |= state
	}
}

func (r *row) stage() stage { return stage(r.state & stageBits) }

func (r *row) rate() rate { return rate{int64(r.minute), uint32(r.current), uint32(r.previous)} }

// setTimes copies them and the rate from a swarm that fitsInARow.
func (r *row) setTimes(sw *Swarm) {
	r.sweptAt.set(sw.sweptAtMs)
	r.changedAt.set(sw.ChangedAtMs)
	r.minute, r.current, r.previous = uint32(sw.Rate.minute), uint16(sw.Rate.current), uint16(sw.Rate.previous)
}

func memberBits(member model.MemberID) uint64 {
	x := model.Mix(uint64(member))
	return 1<<(x%64) | 1<<(x>>6%64) | 1<<(x>>12%64) | 1<<(x>>18%64)
}

// time48 is a time from 1970 to the year 10,000.
type time48 [6]byte

func fits48(atMs int64) bool { return uint64(atMs) < 1<<48 }

func (t *time48) ms() int64 {
	return int64(binary.LittleEndian.Uint32(t[:])) | int64(binary.LittleEndian.Uint16(t[4:]))<<32
}

func (t *time48) set(atMs int64) {
	binary.LittleEndian.PutUint32(t[:], uint32(atMs))
	binary.LittleEndian.PutUint16(t[4:], uint16(atMs>>32))
}

// object is an open swarm, or the buffer of a packed one.
type object struct {
	swarm  *Swarm
	buffer *window.Buffer
}

func newTable() *table { return &table{objects: make([]object, 1)} }

// row is valid until the next add.
func (t *table) row(id rowID) *row { return &t.pages[id/pageRows][id%pageRows] }

// all yields the rows in their order in memory, which differs between replicas. None may be added meanwhile.
func (t *table) all() iter.Seq2[rowID, *row] {
	return func(yield func(rowID, *row) bool) {
		for n, page := range t.pages {
			for i := range page {
				if r := &page[i]; uint32(r.body)|r.object != 0 && !yield(rowID(n*pageRows+i), r) {
					return
				}
			}
		}
	}
}

func hashOf(hash *model.InfoHash) uint64 {
	x := binary.LittleEndian.Uint64(hash[:]) ^ model.Mix(binary.LittleEndian.Uint64(hash[8:]))
	return model.Mix(x + uint64(binary.LittleEndian.Uint32(hash[16:])))
}

func (t *table) search(hash *model.InfoHash) (position int, at slots.Slot) {
	return t.index.Find(hashOf(hash), func(position int) bool { return t.row(rowID(position)).hash == *hash })
}

func (t *table) find(hash *model.InfoHash) (_ rowID, found bool) {
	position, _ := t.search(hash)
	return rowID(position), position >= 0
}

// reindex makes room for so many rows.
func (t *table) reindex(capacity int) {
	t.index = slots.New(capacity)
	for id, r := range t.all() {
		t.index.Add(hashOf(&r.hash), int(id))
	}
}

// add returns the place of a new row, whose hash has none. It must get a body or an object at once.
func (t *table) add(r *row) (id rowID) {
	if n := len(t.free); n > 0 {
		id, t.free = t.free[n-1], t.free[:n-1]
	} else {
		id = t.makeRow()
	}
	*t.row(id) = *r
	t.index.Add(hashOf(&r.hash), int(id))
	for _, f := range t.snapshots {
		f.passOver(id)
	}
	return id
}

func (t *table) makeRow() rowID {
	if int(t.made) == t.index.Cap() {
		t.reindex(8 + int(t.made)*3/2)
	}
	switch {
	case t.made == 0:
		t.pages = [][]row{nil} // which grows, so that a small table stays small
	case t.made%pageRows == 0:
		t.pages = append(t.pages, make([]row, 0, pageRows))
	}
	t.pages[len(t.pages)-1] = append(t.pages[len(t.pages)-1], row{})
	t.made++
	return t.made - 1
}

// remove frees a row, which must be in no schedule. The index must forget it too.
func (t *table) remove(id rowID) {
	r := t.row(id)
	t.removeBody(r)
	t.removeObject(r)
	t.free = append(t.free, id)
}

// unindex makes the index forget a hash that it has.
func (t *table) unindex(hash *model.InfoHash) {
	_, at := t.search(hash)
	t.index.Delete(at, func(position int) uint64 { return hashOf(&t.row(rowID(position)).hash) })
}

// objectOf returns a row's, which it makes if need be.
func (t *table) objectOf(r *row) *object {
	if n := len(t.freeObjects); r.object == 0 && n > 0 {
		r.object, t.freeObjects = t.freeObjects[n-1], t.freeObjects[:n-1]
	} else if r.object == 0 {
		r.object, t.objects = uint32(len(t.objects)), append(t.objects, object{})
	}
	return &t.objects[r.object]
}

func (t *table) removeObject(r *row) {
	if r.object != 0 {
		t.objects[r.object], t.freeObjects, r.object = object{}, append(t.freeObjects, r.object), 0
	}
}

// swarmOf returns a row's swarm if that is open, or nil.
func (t *table) swarmOf(r *row) *Swarm { return t.objects[r.object].swarm }

// bufferOf returns a row's buffer if that is on the heap, or nil.
func (t *table) bufferOf(r *row) *window.Buffer {
	o := &t.objects[r.object]
	if o.swarm != nil && !o.swarm.bufferIsAside {
		return o.swarm.Buffer
	}
	return o.buffer
}

func (t *table) bodyOf(r *row) body { return body{t.bodies.Get(r.body), int(r.records)} }

// resizeBody returns a row's bytes at another length.
func (t *table) resizeBody(id rowID, length int) []byte {
	r := t.row(id)
	r.body = t.bodies.Resize(r.body, uint32(id), length, t.noteMove)
	return t.bodies.Get(r.body)
}

func (t *table) removeBody(r *row) {
	t.bodies.Remove(r.body, t.noteMove)
	r.body = 0
}

// noteMove follows a body that has moved, also under an open swarm.
func (t *table) noteMove(owner uint32, to arena.Slot) {
	r := t.row(rowID(owner))
	r.body = to
	if sw := t.swarmOf(r); sw != nil && sw.body.bytes != nil {
		sw.body.bytes = t.bodies.Get(to)
	}
}
