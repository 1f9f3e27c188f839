//go:build debian

package endtoend_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// The ghost begins a download every two seconds, since it cannot tell when the witnesses have offered their canaries.
func TestAGhostLeechersChargeReachesTheSite(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newBridged(t, f, local.Options{Cluster: quick, Nodes: 1})
		venue := swarm.Venue{
			Token: b.Token, AnnounceURLs: b.AnnounceURLs(), Machines: 1, Log: slog.New(slog.DiscardHandler),
			Listen: netip.AddrPortFrom(swarm.Loopback(0), 0), Replaced: new(sync.Map),
		}
		seeder := &swarm.Member{ID: 1, Reachable: true, UplinkBytesPerSec: 200_000}
		ghost := &swarm.Member{ID: 2, Reachable: true, UplinkBytesPerSec: 200_000, Role: "ghost-leecher"}
		plan := &swarm.Plan{Duration: time.Minute, Members: []*swarm.Member{seeder, ghost}}
		for id := range uint64(20) {
			content := &swarm.Content{Seed: id + 1, Size: 256 << 10}
			b.publish(id+1, content)
			seeder.Visits = append(seeder.Visits, swarm.Visit{Content: content, Seeding: true})
			ghost.Visits = append(ghost.Visits, swarm.Visit{Content: content, JoinAt: time.Duration(2*id+2) * time.Second})
		}
		for _, m := range plan.Members {
			b.exec(b.addMember, m.ID, new(venue.Passkey(m.ID))[:])
		}
		b.moveIn()
		cluster, err := client.New(b.APIURLs(), b.Token)
		must(t, err)
		for i := range 3 {
			token, err := cluster.AddWitnessHost(t.Context(), "test")
			must(t, err)
			startProcess(t, localtest.Binary(t), "witness", "--api", b.Nodes[0].APIURL, "--token", token,
				"--listen", swarm.Loopback(10+i).String()+":0", "--witnesses", "2", "--spool", t.TempDir())
		}
		playing, leave := context.WithCancel(t.Context())
		var peers sync.WaitGroup
		peers.Go(func() { _, err = swarm.Play(playing, plan, venue) })
		b.awaitMember(2, func(m api.Member) bool {
			decision := api.HiddenDecision{MemberRef: api.MemberRef{ID: ghost.ID}, Reason: "It reports nothing."}
			hidden, err := api.HiddenDownloads.Call(t.Context(), cluster, &decision.MemberRef)
			must(t, err)
			for _, k := range hidden.Downloads {
				if k.Open > 0 && !k.Ordered {
					decision.Torrents = append(decision.Torrents, k.InfoHash)
				}
			}
			if len(decision.Torrents) > 0 {
				_, err = api.ChargeHiddenDownloads.Call(t.Context(), cluster, &decision)
				must(t, err)
			}
			return m.Charged > 0
		})
		leave()
		peers.Wait()
		must(t, err)
		const refund = 1000
		_, err = api.Correct.Call(t.Context(), cluster, &api.CorrectionRequest{MemberRef: api.MemberRef{ID: ghost.ID}, Download: -refund, Reason: "A web seed."})
		must(t, err)
		eventually(t, func() error {
			m, err := api.GetMember.Call(t.Context(), cluster, &api.MemberRef{ID: ghost.ID})
			must(t, err)
			if site, err := b.rows(fmt.Sprintf("SELECT downloaded FROM (%s) t WHERE id = 2", b.totals)); err != nil || site != fmt.Sprint(m.Charged-refund) {
				return fmt.Errorf("the site has %s of %d: %w", site, m.Charged-refund, err)
			}
			return nil
		})
	})
}
