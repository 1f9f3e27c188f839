package directory

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const indexSlotsMin = 16

// rowIndex finds a table's rows by a key that only the rows hold. Every node has
// all members and torrents, and maps that repeat the keys took twice as much
// memory as the tables. It is split by the hash's first byte, so that no command has
// to grow all of it. The zero value is empty.
type rowIndex [256]indexPart

func (x *rowIndex) find(hash uint32, holdsKey func(row uint32) bool) (row uint32, found bool) {
	return x[hash>>24].find(hash, holdsKey)
}

func (x *rowIndex) add(hash, row uint32)    { x[hash>>24].add(hash, row) }
func (x *rowIndex) remove(hash, row uint32) { x[hash>>24].remove(hash, row) }

// fill gives an empty index those of so many rows that have a key. It first lists each part's rows in that part's own
// slots, and then places them one part at a time, which fits the processor's cache.
func (x *rowIndex) fill(rows int, hashOf func(row uint32) (hash uint32, hasKey bool)) {
	var listed [len(x)][]slot
	for row := range uint32(rows) {
		if hash, hasKey := hashOf(row); hasKey {
			list := &listed[hash>>24]
			if *list == nil {
				*list = make([]slot, 0, slotsFor(rows/len(x)))
			}
			*list = append(*list, slot{hash, row + 1})
		}
	}
	var unplaced []slot
	for i, list := range listed {
		unplaced = append(unplaced[:0], list...)
		clear(list)
		if x[i] = (indexPart{list[:cap(list)], len(list)}); x[i].overfull() {
			x[i].slots = make([]slot, slotsFor(len(list)))
		}
		for _, s := range unplaced {
			x[i].insert(s)
		}
	}
}

func slotsFor(rows int) int { return max(indexSlotsMin, rows*3/2) }

func (x *rowIndex) len() (rows int) {
	for i := range x {
		rows += x[i].used
	}
	return rows
}

// indexPart probes linearly and is at most three quarters full.
type indexPart struct {
	slots []slot
	used  int
}

type slot struct {
	hash uint32
	next uint32 // one more than the row, or zero if the slot is free
}

// home takes the bits of a hash that did not choose the part.
func (x *indexPart) home(hash uint32) int { return int(uint64(hash<<8) * uint64(len(x.slots)) >> 32) }

func (x *indexPart) after(i int) int {
	if i+1 == len(x.slots) {
		return 0
	}
	return i + 1
}

// find returns the row with that hash for which holdsKey is true.
func (x *indexPart) find(hash uint32, holdsKey func(row uint32) bool) (row uint32, found bool) {
	if x.used == 0 {
		return 0, false
	}
	for i := x.home(hash); x.slots[i].next != 0; i = x.after(i) {
		if s := x.slots[i]; s.hash == hash && holdsKey(s.next-1) {
			return s.next - 1, true
		}
	}
	return 0, false
}

// guess returns the first row with that hash, which is nearly always the one that find would.
func (x *rowIndex) guess(hash uint32) (row uint32, found bool) {
	return x.find(hash, func(uint32) bool { return true })
}

// add takes a row that the index does not have.
func (x *indexPart) add(hash, row uint32) {
	x.used++
	if x.overfull() {
		old := x.slots
		x.slots = make([]slot, max(indexSlotsMin, len(old)+len(old)/4))
		for _, s := range old {
			if s.next != 0 {
				x.insert(s)
			}
		}
	}
	x.insert(slot{hash, row + 1})
}

func (x *indexPart) overfull() bool { return x.used > len(x.slots)/4*3 }

func (x *indexPart) insert(s slot) {
	i := x.home(s.hash)
	for x.slots[i].next != 0 {
		i = x.after(i)
	}
	x.slots[i] = s
}

// remove takes a row that the index has. It places the slots around that row's
// again, so that no search ends at the gap.
func (x *indexPart) remove(hash, row uint32) {
	x.used--
	for i := x.home(hash); x.slots[i].next != 0; i = x.after(i) {
		s := x.slots[i]
		x.slots[i] = (slot{})
		if s.next != row+1 {
			x.insert(s)
		}
	}
}

// hashOf takes a key of at least eight bytes.
func hashOf(key []byte) uint32 {
	sum := binary.LittleEndian.Uint64(key[len(key)-8:])
	for ; len(key) > 8; key = key[8:] {
		sum = model.Mix(sum) + binary.LittleEndian.Uint64(key)
	}
	return uint32(model.Mix(sum))
}

func hashOfID(id model.MemberID) uint32 { return uint32(model.Mix(uint64(id))) }

func (s *state) rowOfID(id model.MemberID) (row uint32, known bool) {
	return s.byID.find(hashOfID(id), func(row uint32) bool { return s.members.at(row).ID == id })
}

func (s *state) rowOfPasskey(passkey model.Passkey) (row uint32, known bool) {
	return s.byPasskey.find(hashOf(passkey[:]), func(row uint32) bool { return s.members.peek(row).Passkey == passkey })
}

func (s *state) rowOfHash(hash model.InfoHash) (row uint32, known bool) {
	return s.byHash.find(hashOf(hash[:]), func(row uint32) bool { return s.torrents.peek(row).hash == hash })
}

// rowsOf is rowOfPasskey and rowOfHash, with -1 for an unknown key. Each misses the processor's cache in its
// index and then in its table. Side by side they take the time of two misses, and not of four.
func (s *state) rowsOf(passkey *model.Passkey, hash *model.InfoHash) (member, torrent int) {
	ofPasskey, ofHash := hashOf(passkey[:]), hashOf(hash[:])
	memberRow, hasMember := s.byPasskey.guess(ofPasskey)
	torrentRow, hasTorrent := s.byHash.guess(ofHash)
	if hasMember && hasTorrent && s.members.peek(memberRow).Passkey == *passkey && s.torrents.peek(torrentRow).hash == *hash {
		return int(memberRow), int(torrentRow)
	}
	return rowOrNone(s.rowOfPasskey(*passkey)), rowOrNone(s.rowOfHash(*hash))
}

func rowOrNone(row uint32, known bool) int {
	if !known {
		return -1
	}
	return int(row)
}

// index builds the lookup tables, which snapshots leave out.
func (s *state) index() {
	s.banned, s.secondHashes = map[model.MemberID]bool{}, map[model.InfoHash][]model.InfoHash{}
	for v2, v1 := range s.hybrids {
		s.secondHashes[v1] = append(s.secondHashes[v1], v2) // secondRow does not depend on their order
	}
	for row := range uint32(s.members.rows) {
		if member := s.members.peek(row); member.Banned {
			s.banned[member.ID] = true
		}
	}
	s.byID.fill(s.members.rows, func(row uint32) (uint32, bool) { return hashOfID(s.members.peek(row).ID), true })
	s.byPasskey.fill(s.members.rows, func(row uint32) (uint32, bool) {
		member := s.members.peek(row)
		return hashOf(member.Passkey[:]), !member.Erased
	})
	s.byHash.fill(s.torrents.rows, func(row uint32) (uint32, bool) { return hashOf(s.torrents.peek(row).hash[:]), true })
}
