package swarms

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A walk over the swarms reads their rows, and opens only those that it wants.

// walk yields the wanted swarms in the queue's order. Each lasts only until the next.
func (s *Store) walk(wanted func(*row) bool) iter.Seq[*Swarm] {
	return func(yield func(*Swarm) bool) {
		for step, id := range s.sweepQueue {
			if s.pauseAt(step); wanted(s.table.row(id)) && !s.lend(id, yield) {
				return
			}
		}
	}
}

// lend returns what f does for a row's swarm, which lasts only for that call.
func (s *Store) lend(id rowID, f func(*Swarm) bool) bool {
	since := len(s.packer.touched)
	result := f(s.swarmAt(id))
	s.Settle(since)
	return result
}

// All yields every swarm in the queue's order. Each lasts only until the next.
func (s *Store) All() iter.Seq[*Swarm] { return s.walk(func(*row) bool { return true }) }

// Unpacked yields at least those for which mayPack is false, and packs none. Until the switch to feature level 4 that is all.
func (s *Store) Unpacked() iter.Seq[*Swarm] {
	return func(yield func(*Swarm) bool) {
		for _, id := range s.sweepQueue {
			if r := s.table.row(id); r.is(rowOpen) && !yield(s.table.swarmOf(r)) {
				return
			}
		}
	}
}

// With yields the unpacked swarms, and at least those others in which one of the members has a record.
func (s *Store) With(members ...model.MemberID) iter.Seq[*Swarm] {
	sieve := newMemberSieve(members)
	return s.walk(func(r *row) bool { return r.is(rowOpen) || sieve.passes(s.table, r) })
}

// memberSieve tells, with few false positives, whether a packed swarm has any of some members.
type memberSieve struct {
	bits []uint64 // nil if they are too many to try one by one
	tags TagSet
}

func newMemberSieve(members []model.MemberID) *memberSieve {
	const triedMax = 8
	sieve := new(memberSieve)
	for _, member := range members {
		if sieve.tags.Add(Tag(member)); len(members) <= triedMax {
			sieve.bits = append(sieve.bits, memberBits(member))
		}
	}
	return sieve
}

func (m *memberSieve) passes(t *table, r *row) bool {
	possible := m.bits == nil
	for _, bits := range m.bits {
		possible = possible || r.members&bits == bits
	}
	if !possible {
		return false
	}
	b := t.bodyOf(r)
	for i := range b.records {
		if m.tags.Has(Tag(b.key(i).member())) {
			return true
		}
	}
	return false
}

// firstByHash returns, in order, the first most hashes of wanted rows from one on.
func (t *table) firstByHash(from model.InfoHash, most int, wanted func(*row) bool) (found []model.InfoHash) {
	// Only a hash that begins between these can be among the first.
	low, high := binary.BigEndian.Uint64(from[:]), ^uint64(0)
	keepFirst := func() {
		if slices.SortFunc(found, model.InfoHash.Compare); len(found) >= most {
			found, high = found[:most], binary.BigEndian.Uint64(found[most-1][:])
		}
	}
	for _, r := range t.all() {
		if binary.BigEndian.Uint64(r.hash[:])-low > high-low || !wanted(r) || r.hash.Compare(from) < 0 {
			continue
		}
		if found = append(found, r.hash); len(found)/2 == most {
			keepFirst()
		}
	}
	keepFirst()
	return found
}

// TorrentsOf is firstByHash for the swarms in which a member has a record.
func (s *Store) TorrentsOf(member model.MemberID, from model.InfoHash, most int) []model.InfoHash {
	bits := memberBits(member)
	return s.table.firstByHash(from, most, func(r *row) bool {
		if r.is(rowOpen) {
			return s.table.swarmOf(r).NewestOf(member) != NoPeer
		}
		return r.members&bits == bits && s.table.bodyOf(r).newestBefore(int(r.records), member) != NoPeer
	})
}

// Tag is the low bits of a member's id.
type Tag uint16

// TagSet is a set of Tags.
type TagSet [1 << 16 / 64]uint64

// Add adds one.
func (s *TagSet) Add(t Tag) { s[t/64] |= 1 << (t % 64) }

// Has reports whether it was added.
func (s *TagSet) Has(t Tag) bool { return s[t/64]&(1<<(t%64)) != 0 }
