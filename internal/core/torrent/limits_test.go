package torrent_test

import (
	"bytes"
	"math"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func TestPeerListsAreFairAndIntervalsJittered(t *testing.T) {
	const leechers, rounds = 500, 4000
	r := newRig(t, 1800_000)
	var a *model.Announce
	for member := 1; member <= leechers; member++ {
		a = seeder(1, member)
		a.Left, a.Terms.Size, a.Terms.PieceLength = 1, 0, 0 // a torrent without a shape keeps plain lists
		r.mustAnnounce(a)
	}
	shown := map[netip.AddrPort]int{}
	shortest, longest := int64(math.MaxInt64), int64(0)
	for range rounds {
		r.nowMs += 120_001 // any sooner, and its lists would be rationed
		reply := r.mustAnnounce(a)
		addrs := listed(&reply)
		for i, addr := range addrs {
			shown[addr]++
			if addr == a.Addr || i > 0 && addr == addrs[i-1] || len(addrs) != int(a.NumWant) {
				t.Fatalf("%v was given %v", a.Addr, addrs)
			}
		}
		shortest, longest = min(shortest, reply.IntervalSec), max(longest, reply.IntervalSec)
	}
	for member := 1; member < leechers; member++ {
		if n := shown[addrOf(member)]; n < 300 || n > 530 {
			t.Errorf("member %d was shown %d times, against 401 on average", member, n)
		}
	}
	if shortest != 1620 || longest != 1980 {
		t.Errorf("intervals from %d to %d s", shortest, longest)
	}
}

func TestAStormsLastLeechersAreShownToFewSeeders(t *testing.T) {
	const leechers, seeders = 3, 8 * torrent.AudienceMax
	r := newRig(t, 1800_000)
	for member := 1; member <= seeders; member++ {
		r.mustAnnounce(seeder(1, member))
	}
	for member := seeders + 1; member <= seeders+leechers; member++ {
		a := seeder(1, member)
		a.Left = 1
		if reply := r.mustAnnounce(a); len(listed(&reply)) != int(a.NumWant) {
			t.Errorf("a leecher was given %d peers", len(listed(&reply)))
		}
	}
	shown := map[netip.AddrPort]int{}
	for member := 1; member <= seeders; member++ {
		reply := r.mustAnnounce(seeder(1, member))
		for _, addr := range listed(&reply) {
			shown[addr]++
		}
	}
	for member := seeders + 1; member <= seeders+leechers; member++ {
		if n := shown[addrOf(member)]; n < torrent.AudienceMax*9/10 || n > torrent.AudienceMax*11/10 {
			t.Errorf("member %d was shown to %d seeders", member, n)
		}
	}
}

func TestHugeClaimsSaturate(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	a := seeder(1, 1)
	for key := range uint64(3) {
		a.Event, a.Key, a.Uploaded, a.Downloaded = model.EventStarted, 2*key+1, 0, 0
		r.mustAnnounce(a)
		a.Event, a.Uploaded, a.Downloaded = model.EventNone, math.MaxInt64, math.MaxInt64
		r.mustAnnounce(a)
	}
	usage := r.deliver()[0].Usage[0]
	r.pass(3 * shortIntervalMs)
	if claim := r.finalize()[0].Claims[0]; usage.Uploaded != math.MaxInt64 || usage.Downloaded != math.MaxInt64 || claim.Uploaded != math.MaxInt64 {
		t.Errorf("usage %+v and claim %+v", usage, claim)
	}
}

func TestAnnouncesDoNotAllocate(t *testing.T) {
	r := newRig(t, 1800_000)
	for member := 1; member <= 100; member++ {
		a := seeder(1, member)
		a.Left = 1
		r.mustAnnounce(a)
	}
	a, command := seeder(1, 1), make([]byte, 0, 256)
	a.Left, a.Event = 1, model.EventNone
	if allocations := testing.AllocsPerRun(1000, func() {
		a.Uploaded++
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.AppendAnnounce(command, a), true)
	}); allocations != 0 {
		t.Errorf("%v allocations an announce", allocations)
	}
	var reply model.AnnounceReply
	if allocations := testing.AllocsPerRun(1000, func() {
		a.Uploaded, a.Echo = a.Uploaded+1, reply.Receipt
		r.nowMs++
		if err := torrent.DecodeAnnounceReply(r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.AppendAnnounce(command, a), true), &reply); err != nil {
			t.Fatal(err)
		}
	}); allocations != 0 {
		t.Errorf("%v allocations an announce that echoes", allocations)
	}
}

// A new leader proposes a large window's chunks again, in part and out of turn.
func TestChunksAreAcceptedOnce(t *testing.T) {
	const members = 2*window.ChunkFindingsMax + 1
	r := newRig(t, shortIntervalMs)
	for member := 1; member <= members; member++ {
		a := seeder(1, member)
		r.mustAnnounce(a)
		a.Event, a.Uploaded = model.EventNone, 1
		r.mustAnnounce(a)
	}
	r.pass(3 * shortIntervalMs)
	in := &r.sealDue()[0]
	chunks := window.Chunks(in, findingsOf(in))
	for _, i := range []int{2, 0, 0, 1, 0, 1, 2, 0, 1, 2} {
		call(r, torrent.Accept, chunks[i:i+1])
		r.restart()
	}
	findings := 0
	for _, batch := range r.deliver() {
		findings += len(batch.Findings)
	}
	records := r.recorded(torrent.RecordedRequest{})
	if findings != members || len(records) != 1 || len(records[0].Digest) < 8 ||
		!bytes.HasPrefix(new(window.DigestOf(findingsOf(&records[0].Inputs)))[:], records[0].Digest) {
		t.Errorf("%d findings in %d records", findings, len(records))
	}
}

func TestLeaseHoldsDeliveredBatches(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	a := seeder(1, 1)
	r.mustAnnounce(a)
	lease := torrent.Lease{ID: 7, ForMs: 10_000}
	call(r, torrent.HoldOutbox, lease)
	a.Event, a.Uploaded = model.EventNone, 1
	r.mustAnnounce(a)
	r.deliver()
	r.nowMs += model.DayMs // an outage, which runs no lease out
	kept := func() bool {
		r.deliver()
		if call(r, torrent.ReadStats, codec.Empty{}).OutboxItems > 0 {
			t.Error("a delivered batch is in memory")
		}
		restored := torrent.New(group, layout, r.policy, &r.archive)
		if err := restored.Restore(r.shard.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		restored.NoteRestore()
		return restored.Outbox().Items() > 0
	}
	if !kept() || !call(r, torrent.RenewHold, lease).Held || !call(r, torrent.HoldOutbox, lease).WasHeld {
		t.Error("the lease did not hold")
	}
	r.pass(lease.ForMs)
	if kept() || call(r, torrent.RenewHold, lease).Held || call(r, torrent.HoldOutbox, lease).WasHeld {
		t.Error("the lease did not run out")
	}
}

// Peers come and go for weeks. State must level off, and recorded inputs must
// expire apart from those that were pinned.
func TestStateStaysFlat(t *testing.T) {
	const intervalMs, keptDays = model.DayMs / 8, 5
	r := newRig(t, intervalMs)
	r.policy.Revision, r.policy.InputsKeptMs = 2, keptDays*model.DayMs
	call(r, torrent.SetPolicy, r.policy)
	var sizes []int
	pinned := window.ID{InfoHash: hashOf(0), StartMs: epochMs}
	for step := range 8 * 28 {
		r.pass(intervalMs)
		for member := 1; member <= 20; member++ {
			a := seeder(step/4, member)
			if step%4 > 0 {
				a.Event, a.Uploaded = model.EventNone, int64(step)
			}
			r.mustAnnounce(a)
		}
		for _, in := range r.finalize() {
			if in.InfoHash == pinned.InfoHash && pinned.StartMs == epochMs {
				pinned.StartMs = in.Window.FromMs
				call(r, torrent.Keep, torrent.WindowIDs{pinned})
			}
		}
		r.deliver()
		sizes = append(sizes, len(r.shard.Snapshot(nil)))
	}
	if week1, week4 := sizes[8*7-1], sizes[8*28-1]; week4 > week1+week1/10 {
		t.Errorf("the snapshot grew from %d to %d bytes", week1, week4)
	}
	records := r.recorded(torrent.RecordedRequest{})
	if first := records[0].Inputs; first.InfoHash != pinned.InfoHash || first.Window.FromMs != pinned.StartMs {
		t.Errorf("the pinned window is gone")
	}
	if days := (r.nowMs - records[1].Inputs.Window.FromMs) / model.DayMs; days < keptDays-1 || days > keptDays+1 {
		t.Errorf("the next oldest window is %d days old", days)
	}
	if own := r.recorded(torrent.RecordedRequest{InfoHash: new(hashOf(50)), Limit: 1}); len(own) != 3 {
		t.Errorf("one torrent has %d windows", len(own))
	}
}

// Each peer id costs every replica a record for days, so one passkey must not buy them on
// torrent after torrent. But a seedbox that restarts often must lose no announce and no byte.
func TestASeedboxPastItsQuotaIsStillCounted(t *testing.T) {
	const torrents, restarts = 5000, 12
	r := newRig(t, 1800_000)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.shard.ShareQuota(10)
	var sent []model.Announce
	for restart := range restarts {
		r.pass(60_000)
		for n := range torrents {
			a := seeder(n, 1)
			a.PeerID, a.Key, a.NumWant = model.PeerID(hashOf(restart)), uint64(2*restart+1), 0
			sent = append(sent, *a)
			a.Event, a.Uploaded = model.EventNone, 1000
			sent = append(sent, *a)
		}
		for i := len(sent) - 2*torrents; i < len(sent); i++ {
			r.mustAnnounce(&sent[i])
		}
	}
	stats := call(r, torrent.ReadStats, codec.Empty{})
	if stats.PeerRecords > torrents+torrent.SpareRecordsMax/10 || stats.Seeders != torrents {
		t.Errorf("%d records, of which %d are listed", stats.PeerRecords, stats.Seeders)
	}
	for i := range sent {
		r.mustAnnounce(&sent[i])
	}
	if uploaded := r.totals().uploaded; uploaded != 1000*torrents*restarts {
		t.Errorf("counted %d bytes, want %d", uploaded, 1000*torrents*restarts)
	}
}

// BEP 21 counts a partial seed as incomplete, and not among the downloaders.
func TestPartialSeedsAreIncomplete(t *testing.T) {
	r := newRig(t, 1800_000)
	a := seeder(1, 1)
	for _, step := range []struct {
		event model.Event
		left  int64
		want  model.Counts
	}{
		{model.EventStarted, 9, model.Counts{Leechers: 1}},
		{model.EventPaused, 8, model.Counts{Leechers: 1, PartialSeeds: 1}},
		{model.EventPaused, 0, model.Counts{Seeders: 1}},
		{model.EventPaused, 7, model.Counts{Leechers: 1, PartialSeeds: 1}},
		{model.EventStopped, 7, model.Counts{}},
	} {
		a.Event, a.Left = step.event, step.left
		announced := r.mustAnnounce(a).Counts
		r.restart()
		if scraped := call(r, torrent.Scrape, torrent.Hashes{a.InfoHash})[0]; announced != step.want || scraped != step.want {
			t.Errorf("after %+v the reply has %+v and a scrape %+v", step, announced, scraped)
		}
	}
}

func TestUsageForASlowMemberShardLeavesMemory(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	destination, queued := layout.MemberGroup(1), 0
	for range 5 { // It takes a batch for every twenty that come, and never fails.
		for range 20 * outbox.BatchUsageMax {
			queued++
			r.shard.Outbox().AddUsage(&outbox.Usage{Member: 1, InfoHash: hashOf(queued), Uploaded: 1})
		}
		r.cursors = torrent.Cursors{{Destination: destination, Seq: call(r, torrent.Cut, r.cursors)[0].Batch.Seq}}
		if items := r.shard.Outbox().Items(); items > outbox.SpillSlowUsageMin+outbox.RunBatchesMax*outbox.BatchUsageMax {
			t.Fatalf("%d of %d usages are in memory", items, queued)
		}
	}
}
