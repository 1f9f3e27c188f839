package torrent

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// indexedFrom is the number of records from which a swarm indexes them by
// member. Most swarms are smaller, and a scan is both quicker and free.
const indexedFrom = packedRecordsMax + 1

// totals is all that outlasts a swarm's peers and windows.
type totals struct {
	snatches int64
	seededMs int64 // as far as it has gone to the outbox
}

func (t *totals) code(c *codec.Coder) {
	codec.Int(c, &t.snatches)
	codec.Int(c, &t.seededMs)
}

// swarm is one torrent's peers. Its arrays hold no pointers. Most swarms
// exist in this form only during a call; see packed.go.
type swarm struct {
	hash              model.InfoHash
	size, pieceLength int64
	totals
	firstAtMs   int64
	sweptAtMs   int64
	changedAtMs int64 // of its counts, or any of its records
	rate        rate
	// leechedAtMs is when a leecher last finished or stopped.
	leechedAtMs int64
	// importedAtMs is when a peer was last imported, from level 3.
	importedAtMs int64
	// siteID is that of the latest announce, likewise.
	siteID uint64
	// newLeechers and watches count those that ever came, for the witnesses' coverage.
	newLeechers, watches int64

	peers []peer            // oldest first; only compact moves them
	lists [roleGone][]int32 // the leechers and the seeders, in no order
	wide  []endpoints       // of the peers with flagWide
	// partialSeeds counts those with flagPartial.
	partialSeeds int64
	// index is an open-addressed table of each member's newest record, or nil while
	// the swarm is small. A map would take four times the memory.
	index     []int32
	addresses *addressIndex // nil until a trial or a report needs it
	contacts  *contacts     // nil unless the swarm is crowded

	buffer      *window.Buffer               // nil until something is claimed or witnessed
	storm       *neighbours.Graph            // or nil
	forgotten   map[model.MemberID]forgotten // or nil
	held        map[peerKey]heldBytes        // nil, but at feature level 3
	watched     bool
	hasCanaries bool
	// touched says that it is in packer.touched, and staysUnpacked that it has outlasted a call, so that its row has no body.
	touched, staysUnpacked bool
	row                    rowNumber
	snapshotted            *swarmSnapshot // while a snapshot still needs the swarm as it was
	// These repeat its entry in a schedule, which spares an announce reading that.
	stage       stage
	pendingAtMs int64
}

// newestOf returns the head of the chain of a member's records, or noPeer.
func (sw *swarm) newestOf(member model.MemberID) int32 {
	if sw.index != nil {
		return *sw.slotOf(member)
	}
	i := len(sw.peers) - 1
	for i >= 0 && sw.peers[i].member != member {
		i--
	}
	return int32(i)
}

// listedPeers yields a member's listed peers, or everyone's for member zero.
func (sw *swarm) listedPeers(member model.MemberID) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		if member == 0 {
			for i := range sw.peers {
				if sw.peers[i].listed() && !yield(&sw.peers[i]) {
					return
				}
			}
			return
		}
		for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
			if sw.peers[i].listed() && !yield(&sw.peers[i]) {
				return
			}
		}
	}
}

// leechers yields them in no order. Where they are most of a swarm it reads the records in
// their order in memory, which is many times quicker.
func (sw *swarm) leechers() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		list := sw.lists[roleLeecher]
		if 8*len(list) < len(sw.peers) {
			for _, i := range list {
				if !yield(&sw.peers[i]) {
					break
				}
			}
			return
		}
		for i := range sw.peers {
			if sw.peers[i].role == roleLeecher && !yield(&sw.peers[i]) {
				return
			}
		}
	}
}

// slotOf returns the slot of the index that holds member, or else a free one.
func (sw *swarm) slotOf(member model.MemberID) *int32 {
	slot, _ := bits.Mul64(model.Mix(uint64(member)), uint64(len(sw.index)))
	for sw.index[slot] != noPeer && sw.peers[sw.index[slot]].member != member {
		slot++
		if slot == uint64(len(sw.index)) {
			slot = 0
		}
	}
	return &sw.index[slot]
}

// add appends an unlisted record.
func (sw *swarm) add(p *peer) int32 {
	n := len(sw.peers)
	p.older = sw.newestOf(p.member)
	sw.contacts.forgetNewest(p)
	if n == cap(sw.peers) {
		// Growing by a sixteenth, where append would double, bounds the waste.
		sw.peers = append(slices.Grow([]peer(nil), n+n/16+1), sw.peers...)
	}
	sw.peers = append(sw.peers, *p)
	switch {
	case len(sw.peers) < indexedFrom:
	case 3*len(sw.peers) > 2*len(sw.index):
		sw.reindex()
	default:
		*sw.slotOf(p.member) = int32(n)
	}
	return int32(n)
}

// reindex chains each member's records. It leaves the index two fifths full, and
// add rebuilds it at two thirds.
func (sw *swarm) reindex() {
	if len(sw.peers) < indexedFrom {
		sw.index = nil
		for i := range sw.peers {
			older := i - 1
			for older >= 0 && sw.peers[older].member != sw.peers[i].member {
				older--
			}
			sw.peers[i].older = int32(older)
		}
		return
	}
	sw.index = slices.Repeat([]int32{noPeer}, len(sw.peers)*5/2)
	for i := range sw.peers {
		slot := sw.slotOf(sw.peers[i].member)
		sw.peers[i].older, *slot = *slot, int32(i)
	}
}

// setRole moves a record between the lists.
func (sw *swarm) setRole(i int32, to role) {
	if sw.peers[i].role == to {
		return
	}
	p := sw.edit(i)
	if p.listed() {
		list := sw.lists[p.role]
		last := list[len(list)-1]
		list[p.position], sw.edit(last).position = last, p.position
		sw.lists[p.role] = list[:len(list)-1]
	}
	p.role, p.position = to, 0
	if p.listed() {
		p.position = int32(len(sw.lists[to]))
		sw.lists[to] = append(sw.lists[to], i)
	}
}

// compact removes the unlisted records that drop selects, and their aliases.
func (sw *swarm) compact(drop func(*peer) bool) {
	moved := make([]int32, len(sw.peers))
	kept, before := sw.peers[:0], swarm{wide: sw.wide}
	sw.wide, sw.addresses, sw.contacts = nil, nil, nil
	for i := range sw.peers {
		p := sw.peers[i]
		if p.role == roleAlias {
			p.position = moved[p.position]
		}
		moved[i] = noPeer
		if p.position != noPeer && (p.listed() || !drop(&p)) {
			e := before.endpointsOf(&p)
			p.flags &^= flagWide
			sw.setEndpoints(&p, e)
			moved[i] = int32(len(kept))
			kept = append(kept, p)
		}
	}
	sw.peers = kept
	if len(kept) < cap(kept)-cap(kept)/16 {
		sw.peers = append([]peer(nil), kept...)
	}
	sw.rebuild()
}

// rebuild derives the lists and the index from the records, and reports whether
// those are consistent.
func (sw *swarm) rebuild() bool {
	var sizes [roleAlias + 1]int
	for i := range sw.peers {
		if p := &sw.peers[i]; p.role > roleAlias || p.flags&flagWide != 0 && binary.LittleEndian.Uint32(p.address[:]) >= uint32(len(sw.wide)) {
			return false
		}
		sizes[sw.peers[i].role]++
	}
	for r := range sw.lists {
		if list := sw.lists[r]; sizes[r] > cap(list) || cap(list) > packedRecordsMax {
			sw.lists[r] = make([]int32, sizes[r])
		}
		sw.lists[r] = sw.lists[r][:sizes[r]]
		for i := range sw.lists[r] {
			sw.lists[r][i] = noPeer
		}
	}
	sw.partialSeeds = 0
	for i := range sw.peers {
		switch p := &sw.peers[i]; {
		case p.listed():
			if p.flags&flagPartial != 0 {
				sw.partialSeeds++
			}
			list := sw.lists[p.role]
			if uint(p.position) >= uint(len(list)) || list[p.position] != noPeer {
				return false
			}
			list[p.position] = int32(i)
		case p.role == roleAlias && (uint(p.position) >= uint(i) || sw.peers[p.position].role == roleAlias):
			return false
		}
	}
	sw.reindex()
	return true
}

func (s *Shard) openBuffer(sw *swarm) *window.Buffer {
	if sw.buffer == nil {
		sw.buffer = new(window.Buffer)
	}
	return sw.buffer
}

func (sw *swarm) listed() int64 { return int64(len(sw.lists[roleLeecher]) + len(sw.lists[roleSeeder])) }

func (sw *swarm) counts() model.Counts {
	return model.Counts{
		Seeders: int64(len(sw.lists[roleSeeder])) - sw.partialSeeds, Leechers: int64(len(sw.lists[roleLeecher])) + sw.partialSeeds,
		PartialSeeds: sw.partialSeeds, Snatches: sw.snatches,
	}
}
