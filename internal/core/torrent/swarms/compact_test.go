package swarms

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
)

const churnMembers = 400

func churnEndpoint(n int) netip.AddrPort {
	if n%5 == 0 {
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0x20, 15: byte(n)}), 1)
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{81, 0, 0, byte(n)}), 1)
}

// churn adds records and aliases, changes others, and then compacts away about one in so many of the unlisted.
func churn(s *Store, sw *Swarm, random *rand.Rand, changes, dropOneIn int) {
	for range changes {
		p := Peer{Member: model.MemberID(1 + random.IntN(churnMembers)), Role: RoleGone, HeardAtMs: random.Int64N(1 << 30)}
		if own := sw.NewestOf(p.Member); own != NoPeer && sw.At(own).Role != RoleAlias && random.IntN(8) == 0 {
			p.Role, p.Position = RoleAlias, own
		}
		for _, i := range [...]int32{sw.Add(&p), random.Int32N(sw.End())} {
			if sw.At(i).Role != RoleAlias {
				sw.SetRole(i, Role(random.IntN(int(RoleAlias))))
				sw.Hear(i, churnEndpoint(random.IntN(100)), 1, 90)
				s.Counters.Put(sw.Edit(i), []byte{byte(i), byte(random.Uint32())})
			}
		}
	}
	sw.Compact(func(*Peer) bool { return random.IntN(dropOneIn) == 0 }, s.Counters.Release)
}

// derived returns all that a swarm says through what it derives from its records.
func derived(sw *Swarm, storm *neighbours.Graph) (indexes []int32, contacts []Contact) {
	indexes = slices.Concat(sw.lists[RoleLeecher], sw.lists[RoleSeeder])
	places, numbers := make([]int32, len(indexes)), make([]uint32, churnMembers)
	for i := range places {
		places[i] = int32(i)
	}
	for i := range numbers {
		numbers[i] = uint32(i)
		for own := sw.NewestOf(model.MemberID(1 + i)); own != NoPeer; own = sw.At(own).Older {
			indexes = append(indexes, own)
		}
	}
	for n := range 100 {
		var heard []int32
		for p := range sw.RecordsNear([]netip.AddrPort{churnEndpoint(n)}) {
			if sw.ListensAt(p, churnEndpoint(n)) {
				heard = append(heard, int32(p.HeardAtMs))
			}
		}
		slices.Sort(heard)
		indexes = append(indexes, slices.Compact(heard)...)
	}
	contacts = make([]Contact, len(places)+len(numbers))
	sw.ListedContacts(contacts, places, len(places))
	for i := range places {
		contacts[i].Kind &^= ContactHasOlder
	}
	sw.Storm = storm
	sw.StormContacts(contacts[len(places):], numbers)
	sw.Storm = nil
	return indexes, contacts
}

func TestCompactingEqualsRebuildingAndChangesNoSnapshot(t *testing.T) {
	founders := make([]neighbours.Announce, churnMembers)
	for i := range founders {
		founders[i].Member = model.MemberID(1 + i)
	}
	s, storm, random := newTestStore(), neighbours.New(founders, 1, 1000, 0, 0), rand.New(rand.NewPCG(7, 1))
	hash := model.InfoHash{1}
	var underWay [2]struct {
		next func() ([]byte, bool)
		want []byte
	}
	renumbered, finished := 0, 0
	churn(s, s.FindOrAdd(hash), random, 500, 10)
	for step := range 200 {
		s.Settle(0)
		if u := &underWay[step%2]; u.next == nil {
			next, stop := iter.Pull(s.LazySnapshot(func(c *codec.Coder) { c.SetLevel(6) }))
			t.Cleanup(stop)
			u.next, u.want = next, encodeStore(s)
		}
		sw := s.Changing(hash)
		churn(s, sw, random, random.IntN(20), 1+random.IntN(30))
		if sw.contacts != nil && sw.addresses != nil {
			renumbered++
		}
		rebuilt := &Swarm{peers: slices.Clone(sw.peers), wide: sw.wide}
		consistent := rebuilt.rebuild()
		gotIndexes, gotContacts := derived(sw, storm)
		if indexes, contacts := derived(rebuilt, storm); !consistent || !slices.Equal(gotIndexes, indexes) || !slices.Equal(gotContacts, contacts) {
			t.Fatalf("step %d: the swarm differs from one that is rebuilt", step)
		}
		u := &underWay[random.IntN(2)]
		for n := random.IntN(12); n > 0 && u.next != nil; n-- {
			piece, more := u.next()
			if !bytes.HasPrefix(u.want, piece) || !more && len(u.want) > 0 {
				t.Fatalf("step %d: a snapshot has changed", step)
			}
			if u.want = u.want[len(piece):]; !more {
				u.next, finished = nil, finished+1
			}
		}
	}
	if renumbered < 150 || finished < 20 {
		t.Errorf("%d compactions kept the indexes, and %d snapshots were finished", renumbered, finished)
	}
}
