package witness_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that accepts a connection and says nothing of use shows that the way is open. A refusal may be a firewall's.
func TestAMachineSaysWhetherItHasHadAnyConnection(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	// Its port is taken at one address only, so nothing else can come to listen on all of them.
	closed := netip.AddrPortFrom(netip.MustParseAddr("127.0.73.1"), netip.MustParseAddrPort(listener.Addr().String()).Port())
	for member, cutOff := range map[netip.AddrPort]bool{notAPeer(t): false, closed: true} {
		a := auditStorage(t, func(task *model.Task) { task.Kind, task.ToMs = model.AuditPossession, task.FromMs+5000 }, member)
		a.finished(a.task)
		a.stop()
		a.with(func() {
			if last := a.events[len(a.events)-1].Report; last.CutOff != cutOff {
				t.Errorf("after dialling %v it reported %+v", member, last)
			}
		})
	}
}
