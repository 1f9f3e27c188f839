package backup

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// withoutGroup is a cluster in which one group does not answer.
type withoutGroup struct {
	fsm.Caller
	down fsm.Group
}

func (w withoutGroup) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group == w.down {
		return nil, fsm.ErrUnavailable
	}
	return w.Caller.Propose(group, command)
}

const (
	tradeMinutes, bytesAMinute = 20, 100 << 20
	// The minutes at which one group is lost, and then the cluster.
	lostAt, destroyedAt = 4, 14
)

// tradeFor plays one minute in which each odd member sends to the next.
func tradeFor(t *testing.T, c fsm.Caller, minute int64) {
	for _, shard := range layout.TorrentGroups() {
		_, _ = torrent.Tick.Call(c, shard, &torrent.TickRequest{Served: minute != destroyedAt}) // it may be down
	}
	moved := min(minute, tradeMinutes) * bytesAMinute
	for member := 1; member <= members && minute <= tradeMinutes; member++ {
		a := model.Announce{
			Member: model.MemberID(member), InfoHash: agedHash((member + 1) / 2), PeerID: model.PeerID(fmt.Appendf(nil, "-qB5010-%012d", member)),
			Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(member), 0, 1}), 6881), Uploaded: moved,
			Event: map[int64]model.Event{0: model.EventStarted, tradeMinutes: model.EventStopped}[minute],
			Terms: model.Terms{Size: 2 * tradeMinutes * bytesAMinute, PieceLength: 1 << 20, UpPercent: 100, DownPercent: 100},
		}
		if member%2 == 0 {
			a.Uploaded, a.Downloaded, a.Left = 0, moved, a.Terms.Size-moved
		}
		_, _ = c.Propose(layout.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, &a)) // its shard may be down
	}
	for _, shard := range layout.TorrentGroups() {
		err := errors.Join((&pipeline.Finalizer{Caller: c, Layout: layout, Shard: shard}).Run(), (&pipeline.Courier{Caller: c, Shard: shard}).Drain())
		if !errors.Is(err, fsm.ErrUnavailable) {
			must(t, err)
		}
	}
}

// The shard has either stopped, or goes on where the follower cannot reach it.
func TestCreditEndsRightAfterARestoreBesideAShardThatEndsEarly(t *testing.T) {
	t.Parallel()
	for _, early := range groupsInOrder(layout) {
		for _, stopped := range []bool{true, false} {
			f := newFollowed(t, 1, time.Hour)
			must(t, f.follow(4))
			var old fsm.Caller = f
			for minute := range int64(destroyedAt) {
				if f.groups[early].leaderless = minute >= lostAt; minute == lostAt && stopped {
					old = withoutGroup{f, early}
				}
				f.nowMs += 58_000
				tradeFor(t, old, minute)
				must(t, f.follow(2))
			}
			point, err := Find(t.Context(), f.sound(), Moment{})
			if must(t, err); len(point.MayLack) != 1 {
				t.Fatalf("%v does not end early: %q", early, point.MayLack)
			}
			restored := aged{&splitting{followed: f}}.founded(&point.Manifest, point, layout)
			must(t, point.Close())
			for minute := int64(destroyedAt); minute < 3*tradeMinutes; minute++ {
				restored.atMs += 60_000
				tradeFor(t, restored, minute)
			}
			for member := model.MemberID(1); member <= members; member++ {
				a, err := ledger.GetMember.Call(restored, layout.MemberGroup(member), &member)
				must(t, err)
				up := int64(member%2) * tradeMinutes * bytesAMinute
				freeMinutes := int64(1) // between the last announce in the backup and the first after the restore
				if layout.TorrentGroup(agedHash(int(member+1)/2)) == early {
					freeMinutes += destroyedAt - lostAt
				}
				down := int64(1-member%2) * tradeMinutes * bytesAMinute
				if a.Claimed != up || a.Awarded != up || a.Downloaded != down || a.Charged != max(0, down-freeMinutes*bytesAMinute) || a.Standing != new(ledger.Account).Standing {
					t.Errorf("%v (stopped: %v): member %d is %v, with %d claimed, %d awarded and %d charged", early, stopped, member, a.Standing, a.Claimed, a.Awarded, a.Charged)
				}
			}
		}
	}
}
