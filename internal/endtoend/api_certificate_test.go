package endtoend_test

import (
	"net/http/httptest"
	"os"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestCommandsWithAConfigOutlastABadRenewal(t *testing.T) {
	t.Parallel()
	dir, donor := t.TempDir(), httptest.NewTLSServer(nil)
	donor.Close()
	localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1}).Stop()
	configFile, pairFile := serveTLS(t, dir, "api", donor, "")
	background(t, localtest.Binary(t), "node", "--config", configFile)
	run(t, "cluster", "status", "--config", configFile)
	must(t, os.WriteFile(pairFile, []byte("half of a renewal"), 0o600))
	run(t, "cluster", "status", "--config", configFile)
}
