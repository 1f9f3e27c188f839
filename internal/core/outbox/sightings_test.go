package outbox

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (s *shelving) see(member model.MemberID, addr string) {
	s.AddUsage(&Usage{Member: member, Endpoint: EndpointOf(netip.MustParseAddrPort(addr))})
}

func (s *shelving) requireNoAddressOnDisk() {
	_ = s.archive.Scan(nil, []byte{0xff}, func(_, value []byte) bool {
		var batch spilledBatch
		if err := codec.Decode(value, &batch); err != nil || slices.ContainsFunc(batch.Usage, func(u Usage) bool { return u.isSighting() }) {
			s.Errorf("batch %d is archived with an address: %v", batch.Seq, err)
		}
		return true
	})
}

// takeAll returns all that the destination gets.
func (s *shelving) takeAll(each func()) (batches []Batch) {
	for deliveries := s.Cut([]Cursor{s.cursor}, false); len(deliveries) > 0; deliveries = s.Cut([]Cursor{s.cursor}, false) {
		batch, err := deliveries[0].Batch.opened(), error(nil)
		if batch.Usage = slices.Clone(batch.Usage); batch.Spilled() {
			batch, err = Unspill(&s.archive, &s.cursor)
		}
		if s.cursor.Seq++; err != nil || batch.Seq != s.cursor.Seq {
			s.Fatalf("batch %d comes in the place of %d: %v", batch.Seq, s.cursor.Seq, err)
		}
		batches = append(batches, batch)
		each()
	}
	return batches
}

func TestSightingsStayOutOfSpillsAndAheadOfTheirFindings(t *testing.T) {
	const members = 3 * BatchUsageMax
	s := newShelving(t)
	for member := range model.MemberID(members) {
		s.see(1+member, "192.0.2.1:1")
		s.AddUsage(&Usage{Member: 1 + member, Uploaded: 1})
		s.AddFinding(&evidence.Finding{Member: 1 + member})
	}
	s.SpillAllButSightings(s.cursor.Destination, members, &s.archive)
	if s.requireNoAddressOnDisk(); s.Items() != 2*members+1 {
		t.Errorf("%d items are in memory", s.Items())
	}
	arrived, findings := map[model.MemberID]int{}, 0
	for _, batch := range s.takeAll(func() {}) {
		for _, u := range batch.Usage {
			arrived[u.Member]++
		}
		for _, f := range batch.Findings {
			if findings++; arrived[f.Member] != 2 {
				t.Fatalf("member %d's finding follows %d of its usages", f.Member, arrived[f.Member])
			}
		}
	}
	if findings != members {
		t.Errorf("%d findings have arrived", findings)
	}
}

func TestHeldSightingsStayInMemoryAndComeAgainAfterARestore(t *testing.T) {
	s := newShelving(t)
	copied := s.cursor
	for _, addr := range []string{"192.0.2.1:1", "192.0.2.2:1", "192.0.2.1:1"} {
		s.see(1, addr)
		s.takeAll(func() { s.Hold([]Cursor{s.cursor}, &s.archive) })
	}
	s.requireNoAddressOnDisk()
	s.see(1, "192.0.2.1:1")
	s.NoteRestore(&s.archive)
	s.cursor = copied
	batches := s.takeAll(func() {})
	if last := batches[len(batches)-1].Usage; len(batches) != 4 || len(last) != 1 || !last[0].Moved {
		t.Errorf("the member shard gets %+v", batches)
	}
}
