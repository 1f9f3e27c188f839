//go:build debian && linux

package clients

import (
	"bytes"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

const (
	mebibyte      = 1 << 20
	torrentShards = 2
	// timeout only keeps a failing test from hanging.
	timeout = 8 * time.Minute
)

// site is a cluster, its witness hosts and its members.
type site struct {
	t         *testing.T
	interval  time.Duration
	cluster   *local.Description
	api       *client.Client
	venue     swarm.Venue
	witnesses []netip.Addr
	members   []*member
	torrents  uint64
}

func newSite(t *testing.T, interval time.Duration, witnessHosts int) *site {
	return newSiteAt(t, model.LevelMax, interval, witnessHosts)
}

func newSiteAt(t *testing.T, level model.Level, interval time.Duration, witnessHosts int) *site {
	t.Parallel()
	s := &site{t: t, interval: interval}
	options := local.Options{Dir: t.TempDir(), Host: newHost(t).String(), Cluster: config.Cluster{
		Window: config.Duration(interval), Interval: config.Duration(interval), TorrentShards: torrentShards, MemberShards: 1,
	}}
	if level == model.LevelMax {
		must(t, local.Create(options, node.Found))
		for number := 1; number <= 3; number++ {
			s.trustProxy(config.Kit(options.Dir).File(number))
		}
		s.cluster = &localtest.Start(t, options).Description
	} else {
		s.cluster = s.startHeldAt(level, options)
	}
	var err error
	s.api, err = client.New(s.cluster.APIURLs(), s.cluster.Token)
	must(t, err)
	s.venue = swarm.Venue{
		Token: s.cluster.Token, AnnounceURLs: s.cluster.AnnounceURLs(), Machines: 1, Log: slog.New(slog.DiscardHandler),
		Listen: netip.AddrPortFrom(newHost(t), 0), Replaced: new(sync.Map),
	}
	for range witnessHosts {
		s.startWitness(newHost(t))
	}
	return s
}

// startHeldAt founds a cluster at an earlier feature level. It stays there, since its first node never starts.
func (s *site) startHeldAt(level model.Level, options local.Options) *local.Description {
	kit, cluster, number := config.Kit(options.Dir), new(local.Description), 0
	setting := func(level model.Level) []byte { return fmt.Append(nil, "founding_level = ", level) }
	must(s.t, local.Create(options, func(settings *config.Node) (err error) {
		number++
		settings.Cluster.Level = level
		text, err := os.ReadFile(kit.File(number))
		must(s.t, err)
		must(s.t, os.WriteFile(kit.File(number), bytes.Replace(text, setting(model.LevelMax), setting(level), 1), 0o600))
		s.trustProxy(kit.File(number))
		must(s.t, node.Found(settings))
		if number > 1 {
			s.spawn(s.t.TempDir(), localtest.Binary(s.t), "node", "--config", kit.File(number))
			cluster.Nodes = append(cluster.Nodes, local.Node{AnnounceURL: "http://" + settings.Announce.Listen, APIURL: "http://" + settings.API.Listen})
		}
		cluster.Token, err = settings.Token()
		return err
	}))
	for _, url := range cluster.APIURLs() {
		founder, err := client.New([]string{url}, cluster.Token)
		must(s.t, err)
		_, err = api.Vouch.Call(s.t.Context(), founder, &api.None{})
		must(s.t, err)
	}
	return cluster
}

// proxyHost is the address from which nginx asks the nodes.
const proxyHost = "10.89.0.1"

func (s *site) trustProxy(settingsFile string) {
	text, err := os.ReadFile(settingsFile)
	must(s.t, err)
	must(s.t, os.WriteFile(settingsFile, bytes.Replace(text, []byte("trusted_proxies = []"), []byte("trusted_proxies = ['"+proxyHost+"/32']"), 1), 0o600))
}

// requireLevel shows that a test met the rules that it is about.
func (s *site) requireLevel(level model.Level) {
	status, err := api.GetCluster.Call(s.t.Context(), s.api, &api.None{})
	if err != nil || status.FeatureLevel != level {
		s.t.Errorf("the cluster is at feature level %d, not %d: %v", status.FeatureLevel, level, err)
	}
}

// witnessHost is a witness host's token and home, and its latest process.
type witnessHost struct {
	site        *site
	token, home string
	addr        netip.Addr
	process     *os.Process
}

func (s *site) startWitness(addr netip.Addr) *witnessHost {
	token, err := s.api.AddWitnessHost(s.t.Context(), "test")
	must(s.t, err)
	s.witnesses = append(s.witnesses, addr)
	return (&witnessHost{site: s, token: token, home: s.t.TempDir(), addr: addr}).start()
}

func (w *witnessHost) start() *witnessHost {
	s := w.site
	w.process = s.spawn(w.home, localtest.Binary(s.t), "witness", "--api", strings.Join(s.cluster.APIURLs(), ","), "--token", w.token, "--listen", w.addr.String()+":7100")
	return w
}

func (w *witnessHost) stop(signal os.Signal) {
	must(w.site.t, w.process.Signal(signal))
	_, err := w.process.Wait()
	must(w.site.t, err)
}

// spawn runs a program until the test ends, and shows its output if the test fails.
func (s *site) spawn(home string, command ...string) *os.Process {
	const tailBytes = 1500
	log, err := os.Create(filepath.Join(home, "log"))
	must(s.t, err)
	process := exec.CommandContext(s.t.Context(), command[0], command[1:]...)
	process.Env, process.Stdout, process.Stderr = []string{"HOME=" + home}, log, log
	must(s.t, process.Start())
	s.t.Cleanup(func() {
		_, _ = process.Wait(), log.Close() // it was killed
		if text, _ := os.ReadFile(log.Name()); s.t.Failed() {
			s.t.Logf("%s:\n%s", command[0], text[max(0, len(text)-tailBytes):])
		}
	})
	return process.Process
}

// publish registers some torrents.
func (s *site) publish(count int, size int64) (torrents []*swarm.Content) {
	for range count {
		s.torrents++
		torrents = append(torrents, &swarm.Content{Seed: model.Mix(s.torrents), Size: size})
	}
	must(s.t, swarm.Register(s.t.Context(), s.api, &swarm.Plan{Torrents: torrents}, s.venue))
	return torrents
}

// play runs a plan's members, each at an address of its own, until the test ends.
func (s *site) play(plan *swarm.Plan) {
	must(s.t, swarm.Register(s.t.Context(), s.api, plan, s.venue))
	var hosts sync.WaitGroup
	for i := range plan.Members {
		venue := s.venue
		venue.Machines, venue.Index, venue.Listen = len(plan.Members), i, netip.AddrPortFrom(newHost(s.t), 0)
		hosts.Go(func() {
			if _, err := swarm.Play(s.t.Context(), plan, venue); err != nil {
				s.t.Error(err)
			}
		})
	}
	s.t.Cleanup(hosts.Wait)
}

// await polls until missing returns nothing, and fails the test if it never does.
func (s *site) await(missing func() []string) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Second) {
		if open := missing(); len(open) == 0 {
			return
		} else if time.Now().After(deadline) {
			s.t.Errorf("still waiting for %q", open)
			return
		}
	}
}

func (s *site) totals(id model.MemberID) api.Totals {
	member, err := api.GetMember.Call(s.t.Context(), s.api, &api.MemberRef{ID: id})
	must(s.t, err)
	return member.Totals
}

// windows yields the inputs of every window that has been scored.
func (s *site) windows() iter.Seq[*evidence.Inputs] {
	return func(yield func(*evidence.Inputs) bool) {
		for shard := range uint16(torrentShards) {
			for replayed, err := range api.ReplayWindows(s.t.Context(), s.api, api.WindowsRequest{Shard: shard}) {
				if must(s.t, err); !yield(replayed.Inputs) {
					return
				}
			}
		}
	}
}

// trials returns, by member, the finished audits to which a witness went.
func (s *site) trials(kind model.AuditKind) map[model.MemberID][]evidence.Trial {
	trials := map[model.MemberID][]evidence.Trial{}
	for in := range s.windows() {
		for _, trial := range in.Trials {
			if trial.Kind == kind && trial.End != evidence.TrialDiscarded {
				trials[trial.Member] = append(trials[trial.Member], trial)
			}
		}
	}
	return trials
}
