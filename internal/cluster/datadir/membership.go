package datadir

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	membershipName     = "membership"
	membershipBytesMax = 1 << 20
)

// Membership is what a node must know of its cluster before it links with anyone. The other
// nodes know it too, so a node that has lost it learns it again.
type Membership struct {
	// Draws tells one restore of a backup from another, as in link.Origin.
	Draws map[uint64]uint32
	// Removed lists the nodes that are refused for good.
	Removed []uint64
	// Addresses gives the node for each address that the roster has named and the configuration did not.
	// It is zero, which is never removed, for one that several nodes have had.
	Addresses map[string]uint64
}

// Code implements codec.Value.
func (m *Membership) Code(c *codec.Coder) {
	codec.Version(c, "membership", 1)
	codec.Map(c, &m.Draws, codec.Uint[uint64], codec.Uint[uint32])
	codec.SliceOf(c, &m.Removed, codec.Uint[uint64])
	codec.Map(c, &m.Addresses, codec.String, codec.Uint[uint64])
}

// Membership returns what the store knows.
func (s *Store) Membership() (m Membership) {
	record, err := disk.ReadFile(s.dir.Files, s.path(membershipName), membershipBytesMax)
	if err != nil || codec.Decode(record, &m) != nil {
		return Membership{}
	}
	return m
}

func (s *Store) changeMembership(change func(*Membership)) error {
	s.membershipMu.Lock()
	defer s.membershipMu.Unlock()
	m := s.Membership()
	change(&m)
	return disk.WriteFile(s.dir.Files, s.path(membershipName), codec.Encode(&m))
}

// NoteRemoved durably adds to the nodes that are refused. Any goroutine may call it.
func (s *Store) NoteRemoved(nodes ...uint64) error {
	return s.changeMembership(func(m *Membership) {
		m.Removed = slices.Compact(slices.Sorted(slices.Values(append(m.Removed, nodes...))))
	})
}

// NoteAddress durably records where a node has been. Any goroutine may call it.
func (s *Store) NoteAddress(node uint64, address string) error {
	return s.changeMembership(func(m *Membership) {
		if m.Addresses == nil {
			m.Addresses = map[string]uint64{}
		}
		if other, known := m.Addresses[address]; known && other != node {
			node = 0 // An old snapshot of the roster may name the earlier one last.
		}
		m.Addresses[address] = node
	})
}

// NoteOrigin durably records how the cluster began. Any goroutine may call it.
func (s *Store) NoteOrigin(founding uint64, draws map[uint64]uint32) error {
	if err := s.changeIdentity(func(id *identity) { id.origin = founding }); err != nil || len(draws) == 0 {
		return err
	}
	return s.changeMembership(func(m *Membership) { m.Draws = draws })
}
