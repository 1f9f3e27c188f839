package link

import (
	"net"
	"runtime"
	"testing"
)

func TestALinkUsesBBROnlyWhileItLosesSegments(t *testing.T) {
	current := "bbr"
	a := newAlgorithm(current, func(name string) bool {
		if name != "cubic" { // as for a process without privileges
			current = name
		}
		return current == name
	})
	var state tcpState
	for i, pulse := range []struct {
		segments, resent uint64
		want             string
	}{
		{200, 0, "reno"}, {200, 2, "reno"}, {5000, 0, "reno"}, {200, 3, "reno"}, // a few, as when the peer was paused
		{200, 2, "bbr"}, {200, 100, "bbr"}, {19_000, 0, "bbr"},
		{1000, 0, "reno"},
	} {
		state.segments, state.resent = state.segments+pulse.segments, state.resent+pulse.resent
		if a.observe(state); current != pulse.want {
			t.Fatalf("after pulse %d the link uses %s", i, current)
		}
	}
}

func TestALinkKeepsAnyOtherCongestionControl(t *testing.T) {
	newAlgorithm("cubic", func(name string) bool {
		t.Errorf("it chooses %s", name)
		return true
	}).observe(tcpState{segments: 100, resent: 100})
}

func TestTheKernelTakesALinksChoice(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux offers a choice")
	}
	listener := must((&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := must((&net.Dialer{}).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer conn.Close()
	if setCongestionControl(conn, "none such") || !setCongestionControl(conn, "reno") || congestionControl(conn) != "reno" {
		t.Errorf("the connection uses %q", congestionControl(conn))
	}
}
