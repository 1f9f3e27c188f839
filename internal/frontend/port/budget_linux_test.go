package port

import (
	"runtime"
	"testing"
	"time"
)

func TestStalledConnectionsStayWithinTheMemoryBudget(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	config := Config{BudgetBytes: 1}
	const surplus = 50
	plain, secure := listen(t, config, echo), listenTLS(t, config, echo, func() {})
	for server, start := range map[*Server]string{plain: "GET /", secure.Server: "\x16\x03\x01"} {
		began := time.Now()
		for range config.waitingMax() + surplus {
			dial(t, server, start)
		}
		// Connections are accepted in order, so all have been once this one is over.
		last := dial(t, server, "GET /a HTTP/1.0\r\n\r\n")
		_, _ = last.Read(make([]byte, 1))
		awaitStatus(t, server, func(s Status) bool { return s.Connections <= int64(config.waitingMax()) })
		if left := server.Connections(); left < config.waitingMax()-surplus || time.Since(began) >= HeadTimeout {
			t.Errorf("%d connections are left after %v, so they only timed out", left, time.Since(began))
		}
	}
}
