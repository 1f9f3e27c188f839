package torrent_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAMemberThatFloodsAWindowHasItsClaimsMerged(t *testing.T) {
	const shards, runs = 64, 5000
	for _, newIDs := range []bool{false, true} {
		r, wide := newRig(t, usualIntervalMs), fsm.Layout{TorrentShards: shards, MemberShards: 2}
		r.shard = torrent.New(wide.TorrentGroup(hashOf(1)), wide, r.policy, &r.archive)
		r.pass(1000)
		run := func(member, n int) {
			a := seeder(1, member)
			if a.Left, a.Seq = 1000, uint64(2*n+1); newIDs {
				a.PeerID, a.Seq = model.PeerID([]byte(fmt.Sprintf("-XX0001-%012d", n))), 1
			}
			r.mustAnnounce(a)
			a.Event, a.Uploaded, a.Seq = model.EventStopped, 10, a.Seq+1
			r.mustAnnounce(a)
		}
		for n := range runs {
			run(1, n)
		}
		run(2, 0)
		run(2, 1)
		r.pass(3 * usualIntervalMs)
		claims, uploaded := map[model.MemberID]int{}, map[model.MemberID]int64{}
		for _, in := range r.finalize() {
			for _, claim := range in.Claims {
				claims[claim.Member]++
				uploaded[claim.Member] += claim.Uploaded
			}
		}
		if claims[1] > 2002 || claims[2] != 4 || uploaded[1] != 10*runs || uploaded[2] != 20 {
			t.Errorf("new ids %t: the members have %v claims of %v bytes", newIDs, claims, uploaded)
		}
	}
}
