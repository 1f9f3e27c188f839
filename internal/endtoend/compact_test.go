package endtoend_test

import (
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// One member's history and one torrent's windows come to hold both formats.
func TestTheFirstReleaseTurnsCompactHistoryOn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	unpack(t, filepath.Join(released, "v1", "cluster.zip"), dir)
	cluster := localtest.Start(t, local.Options{Dir: dir})
	s := newSite(t, &cluster.Description)
	totalBytes := int64(2 << 20) // where the recording left off
	trade := func() {
		totalBytes += 1 << 20
		s.trade(totalBytes, "")
		s.awaitMember(1, func(m api.Member) bool { return m.Credited == totalBytes })
	}
	trade()
	before := len(s.verdicts(1))

	rules, err := api.ChangePolicy.Call(t.Context(), s.api, &api.PolicyChange{CompactHistory: true})
	must(t, err)
	if !rules.CompactHistory {
		t.Fatal("the policy did not change")
	}
	for range 3 {
		trade()
	}
	cluster.KillNode(0)
	must(t, cluster.StartNode(0))
	s.awaitMember(1, func(m api.Member) bool { return m.Credited == totalBytes })
	if after := len(s.verdicts(1)); after != before+3 {
		t.Errorf("%d verdicts became %d", before, after)
	}
	s.replay()
}
