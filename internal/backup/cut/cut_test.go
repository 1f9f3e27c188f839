package cut

import (
	"slices"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

var founding = fsm.Layout{TorrentShards: 6, MemberShards: 2}

// counted keeps states as bytes, and counts those that are loaded.
type counted struct {
	mu                  sync.Mutex
	parked              map[fsm.Group][]byte
	loaded, most, loads int
}

type noArchive struct{}

func (noArchive) Enter(uint64)   {}
func (noArchive) Commit() uint64 { return 0 }

func (c *counted) Load(group fsm.Group) (m fsm.StateMachine, _ Archive, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loaded, c.loads = c.loaded+1, c.loads+1
	c.most, m = max(c.most, c.loaded), pipeline.StateMachines(founding, model.DefaultPolicy(60_000, 60_000))(group, new(fsm.MemoryArchive))
	if c.parked[group] != nil {
		err = m.Restore(c.parked[group])
	}
	return m, noArchive{}, err
}

func (c *counted) Park(group fsm.Group, m fsm.StateMachine) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loaded, c.parked[group] = c.loaded-1, m.Snapshot(nil)
	return nil
}

func (c *counted) Begin(child fsm.Group, snapshot []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parked[child] = slices.Clone(snapshot)
	return nil
}

func (*counted) Spool() *disk.Spool { return new(disk.Spool) }

func TestAReplayLoadsOnlyAFewGroupsAndEachOnlyAFewTimes(t *testing.T) {
	const splits = 18 // two doublings, so that each founding shard waits for the others' splits
	for _, atOnce := range []int{1, 3} {
		var copies []*Copy
		for _, group := range founding.Groups()[1:] {
			copies = append(copies, &Copy{Group: group})
		}
		states, logged := &counted{parked: map[fsm.Group][]byte{}}, map[fsm.Group]uint64{}
		replay := New(founding, replica.StartOf(1000), copies, states)
		for number := 1; number <= splits; number++ {
			parent, child := founding.Sides(number)
			logged[parent], logged[child] = logged[parent]+1, replica.ChildStart().Index
			entry := replica.NewEntry(fsm.Stamp{Index: logged[parent], AtMs: int64(number)}, replica.StartOf(int64(number)), (&fsm.Split{Number: number}).Encode())
			if _, err := replay.Add(int64(number), []replica.Excerpt{{Group: parent, Entries: []replica.Entry{entry}}}); err != nil {
				t.Fatal(err)
			}
		}
		groups := len(founding.AfterSplits(splits).Groups()) - 1
		if err := replay.Finish(atOnce); err != nil || len(replay.Copies()) != groups {
			t.Fatalf("it has %d of %d groups: %v", len(replay.Copies()), groups, err)
		}
		if states.most > atOnce || states.loaded != 0 || states.loads > groups+splits {
			t.Errorf("with %d at once, %d were loaded together, %d still are, and there were %d loads", atOnce, states.most, states.loaded, states.loads)
		}
	}
}

func TestNotingAnOutboxCostsNothingForTheBatchesThatWait(t *testing.T) {
	box, sealed := outbox.New(founding.TorrentGroups()[0], founding), NewSealed(founding, new(disk.Spool))
	cursor := outbox.Cursor{Destination: founding.MemberGroup(1)}
	for ; cursor.Seq < 100; cursor.Seq++ {
		box.AddFinding(&evidence.Finding{Member: 1, Claimed: int64(cursor.Seq)})
		box.Cut([]outbox.Cursor{cursor}, true)
		sealed.Note(&box)
	}
	if allocations := testing.AllocsPerRun(10, func() { sealed.Note(&box) }); allocations > 0 {
		t.Errorf("it takes %v allocations", allocations)
	}
	owed, err := sealed.After(func(fsm.Group) uint64 { return 60 })
	if batches := owed[cursor.Destination.Index()]; err != nil || len(batches) != 40 || batches[0].Findings[0].Claimed != 60 {
		t.Errorf("%d batches are owed: %v", len(batches), err)
	}
}
