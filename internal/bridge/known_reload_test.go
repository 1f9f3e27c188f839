package bridge

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The site has made no call, and its table lacks one row of a dump that has stalled.
func TestKnownBugAReloadThatStallsForTenMinutesUnregistersTorrents(t *testing.T) {
	hash, b := model.InfoHash{1}, new(Bridge)
	b.ReconcileEvery = time.Minute
	r, plan := reconciler{Bridge: b, lacked: map[model.InfoHash]time.Time{hash: time.Now().Add(-11 * time.Minute)}}, Plan{Delete: []model.InfoHash{hash}}
	knownbug.ExpectUnsized(t, r.spareLatelyLacked(&plan, nil), "the plan deletes %v", plan.Delete)
}
