package outbox

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// shelving is an outbox for one member shard, with its archive and all that has been delivered.
type shelving struct {
	*testing.T
	Outbox
	archive      fsm.MemoryArchive
	cursor       Cursor
	added, used  int64
	findingsSeen []int64
}

func newShelving(t *testing.T) *shelving {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	return &shelving{T: t, Outbox: New(layout.TorrentGroups()[0], layout), cursor: Cursor{Destination: layout.MemberGroups()[0]}}
}

// Code implements codec.Value.
func (s *shelving) Code(c *codec.Coder) {
	c.SetLevel(5)
	s.Outbox.Code(c)
	s.CodeShelves(c)
}

// add queues findings that count up, each behind a usage of its own.
func (s *shelving) add(findings int) {
	for range findings {
		s.added++
		s.AddUsage(&Usage{Member: model.MemberID(s.added), Uploaded: 1})
		s.AddFinding(&evidence.Finding{Member: 1, Claimed: s.added, WindowStartMs: s.added})
	}
}

func (s *shelving) shelve() {
	s.Shelve(s.cursor.Destination, SpillFindingsMin, &s.archive)
	s.SpillUsage(s.cursor.Destination, SpillUsageMin, &s.archive)
}

// deliverOne reports whether there was a batch.
func (s *shelving) deliverOne() bool {
	deliveries := s.Cut([]Cursor{s.cursor}, false)
	if len(deliveries) == 0 {
		return false
	}
	batch := deliveries[0].Batch.opened()
	if row := batch.Row; row != 0 || batch.Spilled() {
		if row == 0 {
			row = batch.Seq
		}
		found, err := Unspill(&s.archive, &Cursor{s.cursor.Destination, row - 1})
		if err != nil {
			s.Fatal(err)
		}
		batch.Usage, batch.Findings = slices.Concat(batch.Usage, found.Usage), found.Findings
	}
	if s.cursor.Seq++; batch.Seq != s.cursor.Seq {
		s.Fatalf("batch %d comes in the place of %d", batch.Seq, s.cursor.Seq)
	}
	s.used += int64(len(batch.Usage))
	for _, f := range batch.Findings {
		if s.findingsSeen = append(s.findingsSeen, f.Claimed); f.Claimed > s.used {
			s.Fatalf("finding %d has overtaken its usage", f.Claimed)
		}
	}
	return true
}

func (s *shelving) drain() {
	for s.deliverOne() {
	}
}

func TestShelvedFindingsArriveOnceAndInOrder(t *testing.T) {
	random, s, nowMs := rand.New(rand.NewPCG(1, 2)), newShelving(t), int64(0)
	s.add(SpillFindingsMin)
	s.Spill(s.cursor.Destination, &s.archive) // as before the switch to feature level 5
	for round := range 40 {
		s.add(random.IntN(2 * SpillFindingsMin))
		if round%16 == 5 {
			s.add(SpillUsageMin)
		}
		if round%4 != 0 {
			s.shelve()
		}
		switch random.IntN(4) {
		case 0:
			nowMs += SpillKeptMs
			s.TrimSpilled(nowMs, &s.archive)
		case 1:
			state := codec.Encode(s)
			s.Outbox = New(s.source, s.layout)
			if err := codec.Decode(state, s); err != nil {
				t.Fatal(err)
			}
		default:
			for range random.IntN(60) {
				s.deliverOne()
			}
		}
	}
	s.drain()
	for i, claimed := range s.findingsSeen {
		if claimed != int64(i+1) {
			t.Fatalf("finding %d came in the place of %d", claimed, i+1)
		}
	}
	if int64(len(s.findingsSeen)) != s.added || s.used != s.added || !s.HasShelves() {
		t.Errorf("of %d, %d findings and %d usages have come", s.added, len(s.findingsSeen), s.used)
	}
}

func TestAShardThatIsSplitOffWaitsForItsParentsShelvedFindings(t *testing.T) {
	s := newShelving(t)
	s.add(3 * SpillFindingsMin)
	s.shelve()
	child := s.Split(fsm.NewGroup(fsm.KindTorrent, 1))
	child.AddUsage(&Usage{Member: 1})
	for after := child.Cut(nil, false)[0].Batch.After; s.cursor.Seq < after.Seq; {
		s.deliverOne()
	}
	if int64(len(s.findingsSeen)) != s.added {
		t.Errorf("the child waits for %d of %d findings", len(s.findingsSeen), s.added)
	}
}

func TestUsageThatDoesNotAddUpLeavesMemory(t *testing.T) {
	s := newShelving(t)
	s.add(SpillFindingsMin)
	s.shelve()
	s.NoteRestore(&s.archive)
	s.add(SpillUsageMin)
	if s.shelve(); s.Items() > BatchFindingsMax {
		t.Errorf("%d items are in memory", s.Items())
	}
	s.archive.DeleteRange(spillKey(s.cursor.Destination, 0), spillKey(s.cursor.Destination, FirstRow))
	if _, err := Unspill(&s.archive, &s.cursor); err == nil {
		t.Error("an earlier restore excuses the loss of that usage")
	}
}

// salvage goes on from an older copy of the outbox.
func (s *shelving) salvage(older []byte) {
	if s.Outbox = New(s.source, s.layout); codec.Decode(older, s) != nil {
		s.Fatal("the older copy cannot be read")
	}
	rows, err := s.RowsTaken(s.cursor.Destination, func(visit func(*evidence.Finding)) error {
		for _, seen := range s.findingsSeen {
			visit(&evidence.Finding{Member: 1, WindowStartMs: seen})
		}
		return nil
	}, func(model.MemberID, int64) bool { return false }, &s.archive)
	if err != nil {
		s.Fatal(err)
	}
	s.cursor.Seq = s.Discard(s.cursor.Destination, s.cursor.Seq, rows)
	s.drain()
}

// Usage that spills after the older copy was made takes numbers and no rows.
func TestASalvageKeepsShelvedFindingsBehindSpilledUsage(t *testing.T) {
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
	if s.salvage(older); len(s.findingsSeen) != findings || !slices.IsSorted(s.findingsSeen) {
		t.Errorf("%d of %d findings have come", len(s.findingsSeen), findings)
	}
}

func TestASalvageKeepsTheShelvedFindingsThatAMemberShardHasNotReached(t *testing.T) {
	const findings = 3 * SpillFindingsMin
	for _, taken := range []int{1, 5, 6, 7, 20, 40} {
		s := newShelving(t)
		s.add(findings)
		s.shelve()
		older := codec.Encode(s)
		s.AddUsage(&Usage{Member: findings + 1})
		for range taken {
			s.deliverOne()
		}
		s.salvage(older)
		if len(s.findingsSeen) != findings || !slices.IsSorted(s.findingsSeen) || s.used > findings+1 {
			t.Errorf("after %d batches, %d findings and %d usages have come", taken, len(s.findingsSeen), s.used)
		}
	}
}

func TestOnlyARestoreExcusesAMissingRow(t *testing.T) {
	s := newShelving(t)
	s.add(SpillFindingsMin)
	s.shelve()
	if keys := s.SpilledKeys(s.cursor.Destination); len(keys) != 1 || !s.HasFindings(Cursor{s.cursor.Destination, FirstRow}, -1) {
		t.Errorf("shelved findings are not owed, or have the keys %x", keys)
	}
	s.archive.DeleteRange(spillKey(s.cursor.Destination, FirstRow), spillKey(s.cursor.Destination, FirstRow+1))
	if row, err := Unspill(&s.archive, &Cursor{s.cursor.Destination, FirstRow - 1}); err == nil {
		t.Fatalf("row %d stands in for a missing one", row.Seq)
	}
	s.NoteRestore(&s.archive)
	if s.drain(); len(s.findingsSeen) != SpillFindingsMin-BatchFindingsMax || s.used != s.added {
		t.Errorf("%d findings and %d usages have come", len(s.findingsSeen), s.used)
	}
}

// A split numbers every row, so that the new shard can name the last. The usage of both halves then comes after them all.
func TestKnownBugTotalsWaitBehindShelvedFindingsAfterASplit(t *testing.T) {
	const rows = 3 * rowsAtOnce
	s := newShelving(t)
	s.add(rows * BatchFindingsMax)
	s.shelve()
	s.Split(fsm.NewGroup(fsm.KindTorrent, 1))
	s.AddUsage(&Usage{Member: 1, Uploaded: 1})
	for s.used <= s.added {
		if !s.deliverOne() {
			t.Fatal("the total has not come")
		}
	}
	ahead := max(rowsAtOnce, len(s.findingsSeen)/BatchFindingsMax)
	knownbug.Expect(t, ahead, knownbug.Bound[int]{Right: rowsAtOnce, Worst: rows}, "a new total waits for %d rows of findings", ahead)
}
