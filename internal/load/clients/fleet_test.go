//go:build debian && linux

package clients

import (
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
)

// awaitHost waits until the list shows the last machine in a state, with some addresses.
func (s *site) awaitHost(state string, addrs ...netip.Addr) {
	s.t.Helper()
	s.await(func() []string {
		hosts := s.hosts()
		if m := hosts[len(hosts)-1]; m.State != state || fmt.Sprint(m.Addrs) != fmt.Sprint(addrs) {
			return []string{fmt.Sprintf("a %s machine at %v, and not %+v", state, addrs, m)}
		}
		return nil
	})
}

func TestAWitnessFollowsItsAddress(t *testing.T) {
	s := newSite(t, 10*time.Second, 0)
	node, err := url.Parse(s.cluster.Nodes[0].APIURL)
	must(t, err)
	s.startWitness(netip.IPv4Unspecified())
	s.awaitHost(api.HostLive, netip.MustParseAddr(node.Hostname()))
	moved := newHost(t)
	must(t, run("ip", "route", "prepend", "table", "local", "local", node.Hostname(), "dev", "lo", "src", moved.String()))
	s.awaitHost(api.HostLive, moved)

	fixed := newHost(t)
	s.startWitness(fixed)
	s.awaitHost(api.HostLive, fixed)
	must(t, run("ip", "address", "delete", fixed.String()+"/32", "dev", "lo"))
	s.awaitHost(api.HostSilent)
	must(t, run("ip", "address", "add", fixed.String()+"/32", "dev", "lo"))
	s.awaitHost(api.HostLive, fixed)
}

func (s *site) hosts() []api.Host {
	list, err := api.ListHosts.Call(s.t.Context(), s.api, &api.None{})
	must(s.t, err)
	return list.Hosts
}

// A piece takes this seeder two intervals. One machine crashes three times, one shares
// its token with a second process, and the token of one is rotated.
func TestASlowSeederIsPaidWhateverBefallsItsWitnesses(t *testing.T) {
	s := newSite(t, 10*time.Second, 0)
	crashing, shared, rotated := s.startWitness(newHost(t)), s.startWitness(newHost(t)), s.startWitness(newHost(t))
	m := s.enrol(libtorrent).seed(s.publish(8, 48*mebibyte)...)
	m.uplinkKiB = 100 // for each torrent
	m.start().audit()
	s.awaitHost(api.HostLive, rotated.addr)
	twin := (&witnessHost{site: s, token: shared.token, home: t.TempDir(), addr: newHost(t)}).start()
	s.await(func() []string {
		if s.totals(m.id).Claimed < mebibyte {
			return []string{"the first serving audits"}
		}
		return nil
	})
	for range 3 {
		crashing.stop(os.Kill)
		crashing.start()
		time.Sleep(s.interval)
	}
	if problems := s.hosts()[1].Problems; !slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Kind == "shared_token" }) {
		t.Errorf("the machine with two processes has the problems %+v", problems)
	}
	token, err := api.RotateHostToken.Call(t.Context(), s.api, &api.HostRef{ID: 3})
	must(t, err)
	_, err = rotated.process.Wait() // it exits when its token is refused
	must(t, err)
	rotated.token = token.Token
	rotated.start()
	time.Sleep(s.interval)
	for _, w := range []*witnessHost{twin, crashing, shared, rotated} {
		w.stop(os.Interrupt)
	}
	time.Sleep(2 * s.interval) // for the last announces
	var totals api.Totals
	s.await(func() []string {
		totals = s.totals(m.id)
		if totals.Pending > 0 {
			return []string{fmt.Sprintf("the last verdicts: %+v", totals)}
		}
		return nil
	})
	if totals.Standing != judge.Good || totals.Credited < totals.Claimed*95/100 {
		t.Errorf("the seeder has %+v", totals)
	}
	for _, w := range s.hosts() {
		t.Logf("machine %d received %d and verified %d, and lost %d stays", w.ID, w.Received, w.Verified, w.SilentSessions)
	}
	t.Logf("the seeder is credited %d of %d", totals.Credited, totals.Claimed)
}
