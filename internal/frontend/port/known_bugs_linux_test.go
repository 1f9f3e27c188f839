package port

import (
	"crypto/tls"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAnOverloadedHTTPSPortResetsInPlaceOfAnswering(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const clients = 100
	p := listenTLS(t, Config{ConnectionsMax: 80}, echo, func() { time.Sleep(30 * time.Millisecond) })
	var conns []*tls.Conn
	for range clients {
		conns = append(conns, p.connect(t, tls.VersionTLS13))
	}
	var all sync.WaitGroup
	var unanswered atomic.Int64
	for _, conn := range conns {
		all.Go(func() {
			_, _ = io.WriteString(conn, "GET /a HTTP/1.0\r\n\r\n") // the read fails too
			if reply, _ := io.ReadAll(conn); !strings.HasPrefix(string(reply), "HTTP/") {
				unanswered.Add(1)
			}
		})
	}
	all.Wait()
	knownbug.ExpectUnsized(t, unanswered.Load() == 0, "%d of %d clients got no answer", unanswered.Load(), clients)
}
