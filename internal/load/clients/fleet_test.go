//go:build debian && linux

package clients

import (
	"fmt"
	"net/netip"
	"net/url"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

// awaitMachine waits until the list shows the last machine in a state, with some addresses.
func (s *site) awaitMachine(state string, addrs ...netip.Addr) {
	s.t.Helper()
	s.await(func() []string {
		list, err := api.ListMachines.Call(s.t.Context(), s.api, &api.None{})
		must(s.t, err)
		if m := list.Machines[len(list.Machines)-1]; m.State != state || fmt.Sprint(m.Addrs) != fmt.Sprint(addrs) {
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
	s.awaitMachine(api.MachineLive, netip.MustParseAddr(node.Hostname()))
	moved := newHost(t)
	must(t, run("ip", "route", "prepend", "table", "local", "local", node.Hostname(), "dev", "lo", "src", moved.String()))
	s.awaitMachine(api.MachineLive, moved)

	fixed := newHost(t)
	s.startWitness(fixed)
	s.awaitMachine(api.MachineLive, fixed)
	must(t, run("ip", "address", "delete", fixed.String()+"/32", "dev", "lo"))
	s.awaitMachine(api.MachineSilent)
	must(t, run("ip", "address", "add", fixed.String()+"/32", "dev", "lo"))
	s.awaitMachine(api.MachineLive, fixed)
}
