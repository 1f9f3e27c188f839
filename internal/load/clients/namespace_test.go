//go:build debian && linux

package clients

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

const insideVariable = "LANTERNHOLD_TEST_NAMESPACE"

// TestMain runs the tests again inside new network and process namespaces. The
// clients then reach nothing but each other, and none outlives the tests.
func TestMain(m *testing.M) {
	if os.Getenv(insideVariable) != "" {
		flag.Parse()
		// The tests mostly wait, so they all run at once on any number of cores.
		check(flag.Set("test.parallel", "16"))
		check(run("ip", "link", "set", "lo", "up"))
		check(run("ip", "address", "add", proxyHost+"/32", "dev", "lo"))
		check(run("nft", "add table ip test; add chain ip test in { type filter hook input priority 0; }"))
		os.Exit(m.Run())
	}
	check(run("go", "tool", "-n", "lanternhold")) // modules cannot be fetched inside
	inside := exec.Command(os.Args[0], os.Args[1:]...)
	inside.Env, inside.Stdout, inside.Stderr = append(os.Environ(), insideVariable+"=1"), os.Stdout, os.Stderr
	inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID}
	check(inside.Run())
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(command ...string) error {
	if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, output)
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var hosts atomic.Uint32

// newHost adds an address to the namespace. Transmission never dials 127.x, and
// libtorrent sends no passkey path there.
func newHost(t *testing.T) netip.Addr {
	t.Helper()
	n := hosts.Add(1)
	addr := netip.AddrFrom4([4]byte{10, 88, byte(n / 200), byte(n%200 + 1)})
	must(t, run("ip", "address", "add", addr.String()+"/32", "dev", "lo"))
	return addr
}

// firewall drops the packets that match an nftables expression.
func firewall(t *testing.T, format string, args ...any) {
	t.Helper()
	must(t, run("nft", "add rule ip test in "+fmt.Sprintf(format, args...)+" drop"))
}

// dropCalls makes an endpoint unconnectable, by TCP and by uTP.
func dropCalls(t *testing.T, to netip.AddrPort) {
	const utpSyn = 0x41 // the first byte of the packet that opens a connection
	firewall(t, "ip daddr %s th dport %d tcp flags == syn", to.Addr(), to.Port())
	firewall(t, "ip daddr %s udp dport %d @th,64,8 %d", to.Addr(), to.Port(), utpSyn)
}
