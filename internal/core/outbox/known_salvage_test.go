package outbox

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Usage that spills after the older copy was made takes numbers and no rows. A salvage takes each of those numbers for a row.
func TestKnownBugASalvageDropsShelvedVerdictsBehindSpilledUsage(t *testing.T) {
	const findings = 3 * SpillFindingsMin
	s := newShelving(t)
	s.add(findings)
	s.shelve()
	older := codec.Encode(s)
	for member := range SpillUsageMin {
		s.AddUsage(&Usage{Member: model.MemberID(findings + 1 + member), Uploaded: 1})
	}
	s.shelve()
	for more := true; more && len(s.findingsSeen) == 0; {
		more = s.deliverOne()
	}
	s.Outbox = New(s.source, s.layout)
	if err := codec.Decode(older, s); err != nil {
		t.Fatal(err)
	}
	s.cursor.Seq = s.Discard(s.cursor.Destination, s.cursor.Seq)
	s.drain()
	lost := findings - len(s.findingsSeen)
	knownbug.Expect(t, lost, knownbug.Bound[int]{Right: 0, Worst: 8704}, "%d of %d findings are lost", lost, findings)
}
