package port

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnOverloadedHTTPSPortAnswersEveryClientThatWaits(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for name, c := range map[string]struct {
		connectionsMax int
		signature      time.Duration
	}{
		"more than the queue holds": {80, 30 * time.Millisecond},
		"a wait of four seconds":    {0, 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			const clients = 100
			var hellos, running, tooMany, answered atomic.Int64
			p := listenTLS(t, Config{ConnectionsMax: c.connectionsMax}, echo, func() {
				hellos.Add(1)
				if running.Add(1) > 2 {
					tooMany.Add(1)
				}
				time.Sleep(c.signature)
				running.Add(-1)
			})
			var all sync.WaitGroup
			for range clients {
				all.Go(func() {
					if strings.HasSuffix(p.getPatiently("/a"), "/a") {
						answered.Add(1)
					}
				})
			}
			all.Wait()
			if answered.Load() != clients || hellos.Load() != clients || tooMany.Load() > 0 || p.Status().Refused > 0 {
				t.Errorf("%d of %d were answered after %d handshakes, %d of them beyond one for each core; %d were refused",
					answered.Load(), clients, hellos.Load(), tooMany.Load(), p.Status().Refused)
			}
		})
	}
}

// getPatiently returns the reply, or nothing if the connection broke.
func (p tlsPort) getPatiently(target string) string {
	deadline := time.Now().Add(IdleTimeout)
	conn, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", p.Addr().String(), &tls.Config{RootCAs: p.roots, ServerName: "example.com"})
	if err != nil {
		return ""
	}
	defer conn.Close()
	_ = conn.SetDeadline(deadline)
	_, _ = io.WriteString(conn, "GET "+target+" HTTP/1.0\r\n\r\n") // the read fails too
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func TestAFullQueueClosesTheListenerAndThoseWhoLeaveCostNoCryptography(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const leavers = 30
	var hellos atomic.Int64
	began, goOn := make(chan struct{}), make(chan struct{})
	p := listenTLS(t, Config{ConnectionsMax: 80}, echo, func() {
		// The leavers arrive during the first handshake. The second ends a turn with the queue full.
		if n := hellos.Add(1); n == 1 || n == 3 {
			began <- struct{}{}
			<-goOn
		}
		time.Sleep(newestFirstAfter)
	})
	dial(t, p.Server, "no TLS")
	<-began
	var conns []client
	for range leavers + 2 {
		conns = append(conns, dial(t, p.Server, "no TLS"))
	}
	goOn <- struct{}{}
	<-began
	if conn, err := net.DialTimeout("tcp", p.Addr().String(), 200*time.Millisecond); err == nil {
		_ = conn.Close()
		t.Error("the listener took a connection for which the queue has no room")
	}
	for _, conn := range conns {
		_ = conn.Close()
	}
	goOn <- struct{}{}
	if reply := p.getPatiently("/a"); !strings.HasSuffix(reply, "/a") {
		t.Errorf("the next client got %q", reply)
	}
	for range 1000 {
		if p.Status().Queued > 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	if hellos.Load() != 4 || p.Status().Refused != leavers {
		t.Errorf("%d handshakes began, and %d were refused", hellos.Load(), p.Status().Refused)
	}
}
