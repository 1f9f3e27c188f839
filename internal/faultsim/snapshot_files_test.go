package faultsim

import (
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestSeedsWithSnapshotFiles(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var staged atomic.Uint64
	sweep(t, func(seed uint64, options Options) (map[string]uint64, error) {
		options.SnapshotFiles = true
		counts, err := []func(uint64, Options) (map[string]uint64, error){Run, RunSplitting, Run, RunOutliving}[seed%4](seed, options)
		staged.Add(counts["snapshot_files_staged"])
		return counts, err
	}, max(1, *seedCount/4), neverSimulated)
	if staged.Load() == 0 && *seedCount >= 40 {
		t.Error("no snapshot's file was sent")
	}
}
