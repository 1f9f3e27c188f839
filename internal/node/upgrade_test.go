package node

import (
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

func TestAHoldThatWasHeardOfLastsUntilItIsFinished(t *testing.T) {
	settings := &config.Node{Path: filepath.Join(t.TempDir(), "node.toml"), DataDir: t.TempDir()}
	files := holdFilesOf(settings)
	expect := func(err error, isHeld bool, want replica.UpgradeHold) {
		t.Helper()
		if got := files.read(isHeld); err != nil || got != want {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
	}
	expect(createEmpty(settings.Path), false, replica.NoHold)
	expect(nil, true, replica.InheritedHold)
	expect(nil, false, replica.InheritedHold)
	expect(FinishUpgrade(settings), true, replica.FinishedHold)
	expect(replaceMark(files.finished, files.held), false, replica.OwnHold)
	expect(FinishUpgrade(settings), false, replica.FinishedHold)
	expect(FinishUpgrade(settings), false, replica.FinishedHold)
}
