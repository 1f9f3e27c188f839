package swarm_test

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/node/config"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

// Two machines play every role against a real cluster, which loses a node on the way.
func TestTheTruthIsWhatTheClusterCounts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const machines, interval = 2, config.Duration(2 * time.Second)
	cluster := localtest.Start(t, local.Options{Cluster: config.Cluster{Window: interval, Interval: interval, TorrentShards: 2, MemberShards: 1}})
	api, err := client.New(cluster.APIURLs(), cluster.Token)
	if err != nil {
		t.Fatal(err)
	}
	c := swarm.Community{
		Seed: 3, Duration: 15 * time.Second, Members: 60, FirstMember: 1, Cast: map[string]int{},
		UplinkBytesPerSec: 200_000, TorrentBytes: 500_000, OldTorrents: 20, SeedsPerMember: 1, Releases: 8, Crowd: 10, RingShare: 0.4,
		StormPeers: 50, StormBytes: 100_000, StormAnnounceEvery: time.Second,
	}
	for _, role := range swarm.Roles() {
		c.Cast[role] = 2
	}
	dir, began := t.TempDir(), time.Now()
	var playing errgroup.Group
	for index := range machines {
		plan := mustPlan(t, c)
		venue := swarm.Venue{
			Token: cluster.Token, AnnounceURLs: cluster.AnnounceURLs(), Listen: netip.MustParseAddrPort("127.0.0.1:0"),
			Machines: machines, Index: index, Log: slog.New(slog.DiscardHandler),
		}
		if err := swarm.Register(t.Context(), api, plan, venue); err != nil {
			t.Fatal(err)
		}
		playing.Go(func() error {
			record, err := swarm.Play(t.Context(), plan, venue)
			if err != nil {
				return err
			}
			return record.Write(dir, index)
		})
	}
	time.Sleep(c.Duration / 2)
	cluster.KillNode(0)
	if err := playing.Wait(); err != nil {
		t.Fatal(err)
	}
	record, err := swarm.ReadRecords(dir)
	if err != nil {
		t.Fatal(err)
	}
	if record.Machines != machines || len(record.Truth) != c.Members || record.Completed == 0 || record.Unanswered > 0 {
		t.Fatalf("the records add up to: %s", record)
	}
	checkConduct(t, mustPlan(t, c), record.Truth, time.Since(began))

	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		outcome, err := swarm.Compare(t.Context(), api, record.Truth)
		if err == nil {
			err = outcome.Check()
		}
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func checkConduct(t *testing.T, plan *swarm.Plan, members []truth.Member, elapsed time.Duration) {
	factors := map[string]int64{truth.Honest: 1, "faker-proxy": 3, "ring-everywhere": 11}
	var inflated int64
	for _, m := range members {
		if factor, ok := factors[m.Role]; ok && m.ClaimedUploaded != factor*m.TrueUploaded {
			t.Errorf("%+v should claim %d times its upload", m, factor)
		} else if factor > 1 {
			inflated += m.TrueUploaded
		}
		if constant := m.Role == "faker-unreachable-constant" || m.Role == "faker-choking-constant"; constant && (m.TrueUploaded > 0 || m.FirstLieAtMs == 0) {
			t.Errorf("%+v should claim without sending", m)
		}
		uplink := plan.Members[m.Member-1].UplinkBytesPerSec
		if float64(m.TrueUploaded) > float64(uplink)*elapsed.Seconds()+16<<10 {
			t.Errorf("%+v exceeded its uplink of %d bytes a second", m, uplink)
		}
	}
	if inflated == 0 {
		t.Error("no inflating member sent anything")
	}
}
