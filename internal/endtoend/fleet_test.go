package endtoend_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// The only machine is told each time while it has a stay open, so no other could make up for a task that it dropped.
func TestAMachineIsPausedCappedAndDrainedAtNoLoss(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	content := &swarm.Content{Seed: 1, Size: 1 << 20}
	hash := content.Torrent().InfoHash
	s.register(1)
	must(t, s.api.PutTorrent(t.Context(), hash, content.File("http://tracker.invalid/announce")))
	token, err := s.api.AddWitnessHost(t.Context(), "machine")
	must(t, err)
	stop := background(t, localtest.Binary(t), "witness", "--api", s.Nodes[0].APIURL, "--token", token, "--listen", "127.0.0.1:0", "--spool", t.TempDir())
	seeder, err := stock.Start(stock.Config(netip.MustParseAddrPort("127.0.0.1:0"), rate.NewLimiter(rate.Inf, 0)))
	must(t, err)
	t.Cleanup(func() { seeder.Close() })
	_, err = seeder.Join(content.Info(), content, true)
	must(t, err)
	target := strings.Replace(peer{member: 1, hash: string(hash[:])}.target(), "port=1001", fmt.Sprint("port=", seeder.Addr.Port()), 1)

	tell := func(command string) {
		run(t, append(strings.Fields("witness-machine "+command), "--api", s.Nodes[0].APIURL, "--token", s.Token)...)
	}
	await := func(state string, busy bool) {
		t.Helper()
		eventually(t, func() error {
			get(t.Context(), s.Nodes[0].AnnounceURL+target)
			list, err := api.ListHosts.Call(t.Context(), s.api, &api.None{})
			must(t, err)
			m := list.Hosts[0]
			if m.SilentSessions > 0 {
				t.Fatalf("a report is missing: %+v", m)
			}
			if m.State != state || (m.OpenSessions > 0) != busy {
				return fmt.Errorf("want %s and busy %v, got %+v", state, busy, m)
			}
			return nil
		})
	}
	checkDraws := func() error {
		get(t.Context(), s.Nodes[0].AnnounceURL+target)
		audits, err := api.GetStorageAudits.Call(t.Context(), s.api, &api.MemberRef{ID: 1})
		must(t, err)
		outcomes := map[storage.Outcome]int{}
		for _, draw := range audits.Draws {
			outcomes[draw.Outcome]++
		}
		if outcomes[storage.Passed] == 0 || outcomes[storage.Failed] > 0 {
			return fmt.Errorf("the draws are %+v", audits.Draws)
		}
		return nil
	}
	tell("cap 1 --budget-mbit 100")
	eventually(t, checkDraws)
	_, err = api.OrderAudit.Call(t.Context(), s.api, &api.AuditOrder{MemberRef: api.MemberRef{ID: 1}})
	must(t, err)
	idle := &swarm.Content{Seed: 2, Size: 1 << 20} // a watch stays there for all of its time
	must(t, s.api.PutTorrent(t.Context(), idle.Torrent().InfoHash, idle.File("http://tracker.invalid/announce")))
	_, err = api.OrderWatch.Call(t.Context(), s.api, &api.WatchOrder{TorrentRef: api.TorrentRef{InfoHash: idle.Torrent().InfoHash}})
	must(t, err)
	await(api.HostLive, true)
	tell("pause 1")
	await("paused", false)
	tell("resume 1")
	await(api.HostLive, true)
	tell("drain 1")
	await(api.HostDrained, false)
	must(t, stop())
	await(api.HostDrained, false)
	must(t, checkDraws())
}
