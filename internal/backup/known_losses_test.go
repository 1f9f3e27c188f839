package backup

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The follower has not asked since, so the store is the same as if nothing had been acknowledged.
func TestKnownBugARestoreLacksWhatCameAfterItsMoment(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	f.upload(1, 1000)
	var missing uint64
	for _, stored := range f.sound().Head.Groups {
		missing += f.groups[stored.Group].last().Index - stored.Index
	}
	knownbug.ExpectUnsized(t, missing == 0, "the backup lacks %d acknowledged entries", missing)
}

func TestKnownBugAFollowersLongAbsenceLeavesAGap(t *testing.T) {
	f := newFollowed(t, 1, time.Hour)
	must(t, f.follow(4))
	f.nowMs += (16 * time.Minute).Milliseconds()
	f.upload(1, 1000)
	for _, g := range f.groups {
		g.dropped = g.last().Index
	}
	must(t, f.follow(4))
	periods := f.sound().Periods()
	knownbug.ExpectUnsized(t, len(periods) == 1, "the backup restores %v", periods)
}

func TestKnownBugASalvageLacksWhatItsDiskHasMissed(t *testing.T) {
	b, _, _, announced := salvaged(t, 1, between(0, 3), between(4, 6))
	knownbug.ExpectUnsized(t, b.claims() == announced, "the ledgers hold %v of %v", b.claims(), announced)
}

func TestKnownBugAFileLacksARepricingThatWasOrderedWhileItWasTaken(t *testing.T) {
	b, out, shard := newBusy(t, 1), new(bytes.Buffer), layout.MemberGroups()[0]
	must(t, Take(t.Context(), acting{b, func() {
		_, err := ledger.OrderRepricing.Call(b, shard, new(ledger.RepricingOrder))
		must(t, err)
	}, func() {}}, out))
	file, err := open(t, out.Bytes())
	must(t, err)
	standing := func(m fsm.StateMachine) int {
		list, err := ledger.ListRepricings.Call(offline{machine: m}, shard, new(codec.Empty))
		must(t, err)
		return len(list.Standing)
	}
	got, want := standing(restoredMachines(t, file)[shard]), standing(b.stateMachines[shard])
	knownbug.ExpectUnsized(t, got == want, "the restored shard has %d of %d repricings", got, want)
}

// The new claims of that window cannot be told from those that the salvage has lost.
func TestKnownBugARestoreWithinASalvagesLastWindowLeavesSomeUploadPending(t *testing.T) {
	s := newSplitting(t, 1)
	s.upload(1, 1000)
	stopped := s.instant()
	s.upload(1, 500)
	must(t, s.groups[shardOf(1)].courier.Drain())
	file := s.salvagedFrom(stopped, s.instant(), s.instant())
	source, err := file.movingIn()
	must(t, err)
	m, counters := aged{s}.founded(&file.Manifest, source, layout), s.counters
	m.uploadAll(t, layout, &counters)
	counters[1] += 30
	m.uploadAll(t, layout, &counters)
	m.serve(t, layout, 10, 60_000)
	m.serve(t, layout, 40, new(model.DefaultPolicy(60_000, 60_000)).HorizonMs()/10)
	account, err := ledger.GetMember.Call(m, layout.MemberGroup(1), new(model.MemberID(1)))
	must(t, err)
	knownbug.Expect(t, account.Pending(), knownbug.Bound[int64]{Right: 0, Worst: 30}, "%d bytes stay pending", account.Pending())
}
