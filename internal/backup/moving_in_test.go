package backup

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// restoredMachines returns the state from which a cluster that is restored from file starts.
func restoredMachines(t *testing.T, file *File) map[fsm.Group]fsm.StateMachine {
	source, err := file.movingIn()
	must(t, err)
	return foundedBy(t, &file.Manifest, source, file.Layout.AfterSplits(0))
}

// The lost cluster alone has heard the client's stopped and started. Its announce is the restored one's first command.
func TestAResumeAfterABackupOfAnyLevelCounts(t *testing.T) {
	const member = 1
	for _, policy := range []model.Policy{
		model.FirstLevelPolicy(60_000, 60_000), model.SecondLevelPolicy(60_000, 60_000), model.DefaultPolicy(60_000, 60_000),
	} {
		b := newBusy(t, 1)
		for group := range b.stateMachines {
			b.stateMachines[group] = pipeline.StateMachines(layout, policy)(group, b.archives[group])
		}
		b.announce(member, 0)
		b.announce(member, 1<<30)
		file, err := open(t, b.take())
		must(t, err)
		b.stateMachines = restoredMachines(t, file)
		b.last.AtMs += 600_000
		b.counters[member] = 0
		b.announce(member, 1<<20)
		b.last.AtMs += 60_000
		b.announce(member, 5<<20)
		if got := b.claims()[member] - b.copied[member]; got != 6<<20 {
			t.Errorf("from level %d, a run of %d counts %d", policy.FeatureLevel(), 6<<20, got)
		}
	}
}

// Each of these backups has a conviction from its last minute.
func TestAReleasedBackupIsRestoredAtThisLevelWithItsConvictionsCounted(t *testing.T) {
	paths, err := filepath.Glob("../../testdata/released/*/backup.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no released backups: %v", err)
	}
	for _, path := range paths {
		file, err := Open(t.Context(), path)
		must(t, err)
		machines := restoredMachines(t, file)
		d := machines[fsm.Directory].(*directory.Directory)
		for group, m := range machines {
			if policy := m.(policyHolder).Policy(); !policy.Has(model.LevelMax) || policy.Revision != d.Policy().Revision {
				t.Errorf("%s: %v has level %d and revision %d", path, group, policy.FeatureLevel(), policy.Revision)
			}
		}
		if d.PermitsBetween(0, math.MaxInt64) == 0 {
			t.Errorf("%s: no conviction counts towards the limit", path)
		}
	}
}
