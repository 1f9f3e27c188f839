//go:build debian && linux

package clients

import (
	"bytes"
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
	// torrentOf has the torrent of each closed audit that trials has returned, by member and number.
	torrentOf map[[2]uint64]model.InfoHash
}

func newSite(t *testing.T, interval time.Duration, witnessHosts int) *site {
	t.Parallel()
	s := &site{t: t, interval: interval}
	options := local.Options{Dir: t.TempDir(), Host: newHost(t).String(), Cluster: config.Cluster{
		Window: config.Duration(interval), Interval: config.Duration(interval), TorrentShards: torrentShards, MemberShards: 1,
	}}
	must(t, local.Create(options, node.Found))
	for number := 1; number <= 3; number++ {
		s.trustProxy(config.Kit(options.Dir).File(number))
	}
	s.cluster = &localtest.Start(t, options).Description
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

// proxyHost is the address from which nginx asks the nodes.
const proxyHost = "10.89.0.1"

func (s *site) trustProxy(settingsFile string) {
	text, err := os.ReadFile(settingsFile)
	must(s.t, err)
	must(s.t, os.WriteFile(settingsFile, bytes.Replace(text, []byte("trusted_proxies = []"), []byte("trusted_proxies = ['"+proxyHost+"/32']"), 1), 0o600))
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
	s.torrentOf = map[[2]uint64]model.InfoHash{}
	for in := range s.windows() {
		for _, trial := range in.Trials {
			if trial.Kind == kind && trial.End != evidence.TrialDiscarded {
				trials[trial.Member] = append(trials[trial.Member], trial)
				s.torrentOf[[2]uint64{uint64(trial.Member), trial.Number}] = in.InfoHash
			}
		}
	}
	return trials
}
