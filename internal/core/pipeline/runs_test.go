package pipeline

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// debt is a torrent shard that owes a member shard one usage of each member, and counts the round trips of its courier.
type debt struct {
	pair
	t       *testing.T
	policy  model.Policy
	members model.MemberID
	trips   int
	// atOnce is set during calls that share a round trip.
	atOnce bool
	// disturb, if set, loses and reorders the commands that are proposed together.
	disturb *rand.Rand
}

var debtSource, debtDestination = layout.TorrentGroup(model.InfoHash{}), layout.MemberGroups()[0]

func newDebt(t *testing.T, level model.Level, batches int) *debt {
	d := &debt{t: t, policy: model.DefaultPolicy(60_000, 60_000), members: model.MemberID(batches * outbox.BatchUsageMax)}
	d.pair, d.policy.Level = pair{shards: map[fsm.Kind]fsm.StateMachine{}, nowMs: model.DayMs}, level
	for _, group := range []fsm.Group{debtSource, debtDestination} {
		d.shards[group.Kind()] = StateMachines(layout, d.policy)(group, new(fsm.MemoryArchive))
	}
	for round := range int64(2) {
		d.nowMs += 30_000
		for member := model.MemberID(1); member <= d.members; member++ {
			a := model.Announce{Member: member, Uploaded: round << 20}
			d.shards[fsm.KindTorrent].Apply(fsm.Stamp{AtMs: d.nowMs}, torrent.AppendAnnounce(nil, &a), false)
		}
	}
	return d
}

func (d *debt) trip(calls func()) {
	if !d.atOnce {
		d.trips++
	}
	was := d.atOnce
	d.atOnce = true
	calls()
	d.atOnce = was
}

func (d *debt) Query(group fsm.Group, query []byte) (reply []byte, err error) {
	d.trip(func() { reply, err = d.pair.Query(group, query) })
	return reply, err
}

func (d *debt) Propose(group fsm.Group, command []byte) (reply []byte, err error) {
	d.trip(func() { reply, err = d.pair.Propose(group, command) })
	return reply, err
}

func (d *debt) proposeEach(group fsm.Group, commands [][]byte) (replies [][]byte, failure error) {
	replies = make([][]byte, len(commands))
	d.trip(func() {
		for turn := range commands {
			i := turn
			if d.disturb != nil && d.disturb.IntN(6) == 0 {
				i = d.disturb.IntN(len(commands)) // one is lost, and another comes early or again
			}
			replies[i], failure = d.pair.Propose(group, commands[i])
		}
	})
	return replies, failure
}

func (d *debt) courier() *Courier {
	c := &Courier{Caller: d, Shard: debtSource, ProposeEach: d.proposeEach, Together: func(calls []func()) {
		d.trip(func() { fsm.Together(nil).Do(calls...) })
	}}
	c.BringPolicy(layout, func() model.Policy { return d.policy })
	return c
}

// spill has the member shard down for one delivery.
func (d *debt) spill() {
	d.ledgerDown = true
	if d.courier().Drain() == nil {
		d.t.Fatal("a shard that is down took a batch")
	}
	d.ledgerDown, d.trips = false, 0
}

func (d *debt) requireDelivered() {
	d.t.Helper()
	for member := model.MemberID(1); member <= d.members; member++ {
		if a, err := ledger.GetMember.Call(&d.pair, debtDestination, &member); err != nil || a.Claimed != 1<<20 {
			d.t.Fatalf("member %d claimed %d, %v", member, a.Claimed, err)
		}
	}
	if gauges, err := torrent.ReadGauges.Call(&d.pair, debtSource, &codec.Empty{}); err != nil || gauges.OutboxItems > 0 {
		d.t.Fatalf("%d items are left, %v", gauges.OutboxItems, err)
	}
}

func TestABacklogTakesFewerRoundTripsThanItHasBatches(t *testing.T) {
	t.Parallel()
	const batches = 24
	for _, c := range []struct {
		name     string
		level    model.Level
		spilled  bool
		tripsMax int
	}{
		{"in memory", model.LevelMax, false, 14},
		{"spilled", model.LevelMax, true, 11},
		{"spilled at level 5", model.Level5, true, 11},
	} {
		d := newDebt(t, c.level, batches)
		if c.spilled {
			d.spill()
		}
		if err := d.courier().Drain(); err != nil || d.trips > c.tripsMax {
			t.Errorf("%s: %d batches took %d round trips, %v", c.name, batches, d.trips, err)
		}
		d.requireDelivered()
	}
}

func TestARunCountsOnceWhenItsCommandsAreLostOrReorderedAndItsCourierChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		d := newDebt(t, model.LevelMax, 24)
		if seed%2 == 1 {
			d.spill()
		}
		d.disturb = rand.New(rand.NewPCG(seed, 0))
		failures := 0
		for shard := d.shards[fsm.KindTorrent]; d.courier().Drain() != nil; failures++ {
			if err := shard.Restore(shard.Snapshot(nil)); err != nil || failures > 100 {
				t.Fatalf("seed %d: after %d failures, %v", seed, failures, err)
			}
		}
		if d.requireDelivered(); failures == 0 {
			t.Errorf("seed %d disturbed nothing", seed)
		}
	}
}

func TestAFormerCourierIsGivenNoBatchThatAnotherHasConfirmed(t *testing.T) {
	t.Parallel()
	d := newDebt(t, model.LevelMax, 4)
	former := d.courier()
	deliveries, err := former.Collect()
	if err != nil || deliveries[0].SpilledAfter != 3 {
		t.Fatalf("the cut gives %d deliveries, %v", len(deliveries), err)
	}
	if err := d.courier().Drain(); err != nil {
		t.Fatal(err)
	}
	if batch, err := torrent.ReadBatch.Call(d, debtSource, &outbox.Cursor{Destination: debtDestination, Seq: 1}); err == nil {
		t.Errorf("it is given batch %d", batch.Seq)
	}
	if cursor, err := former.Deliver(&deliveries[0]); err != nil || cursor.Seq != 4 {
		t.Errorf("it learns the cursor %d, %v", cursor.Seq, err)
	}
	d.requireDelivered()
}
