package endtoend_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestANodeIsNotReadyWhileItsTLSProcessIsSilent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	dir, donor := t.TempDir(), httptest.NewTLSServer(nil)
	donor.Close()
	localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1}).Stop()
	serveTLS(t, dir, "announce", donor, "")
	node := localtest.Start(t, local.Options{Dir: dir}).Nodes[0]
	awaitReadiness := func(want int) {
		eventually(t, func() error {
			if status, body := get(t.Context(), node.APIURL+"/readyz"); status != want {
				return fmt.Errorf("/readyz gives %d: %s", status, body)
			}
			return nil
		})
	}
	awaitReadiness(http.StatusOK)
	processes, err := procfs.AllProcs()
	must(t, err)
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil && stat.PPID == node.PID {
			must(t, syscall.Kill(p.PID, syscall.SIGSTOP))
		}
	}
	awaitReadiness(http.StatusServiceUnavailable)
	awaitReadiness(http.StatusOK)
}
