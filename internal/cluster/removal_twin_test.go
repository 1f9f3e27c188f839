package cluster

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// filesOf returns all that some stopped nodes have on disk.
func (r *rig) filesOf(nodes ...int) map[string]string {
	files := map[string]string{}
	for _, i := range nodes {
		for _, dir := range []string{r.configs[i].DataDir, r.configs[i].RemovedDir} {
			must(r.t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
				if os.IsNotExist(err) || err == nil && entry.IsDir() {
					return nil
				}
				content, err := os.ReadFile(path)
				files[path] = string(content)
				return err
			}))
		}
	}
	return files
}

// Nodes 2 and 3 have stopped, and 3 reboots. In one history node 1 then dies, and those two must link, since they are the majority.
// In the other node 3 goes on, is replaced by a node 4 and removed, and comes back from a copy while only node 2 can hear it.
func TestANodeThatMissedARemovalMeetsWhatItWouldWithoutOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		r.kill(1)
		r.kill(2)
		withoutRemoval, copied := r.filesOf(1, 2), t.TempDir()
		must(t, os.CopyFS(copied, os.DirFS(r.configs[2].DataDir)))

		r.start(2)
		added, removed := r.describeNode(), r.configs[0].Peers[2]
		r.start(3)
		r.changeRoster(roster.Add, added)
		r.changeRoster(roster.Drain, removed)
		r.await("the drain", func() bool { return r.viewOf(0, 2).Replicas == 0 })
		r.changeRoster(roster.Remove, removed)
		for _, i := range []int{2, 0, 3} {
			r.kill(i)
		}
		must(t, os.RemoveAll(r.configs[2].RemovedDir))
		must(t, os.RemoveAll(r.configs[2].DataDir))
		must(t, os.CopyFS(r.configs[2].DataDir, os.DirFS(copied)))
		if !maps.Equal(r.filesOf(1, 2), withoutRemoval) {
			t.Error("the removal has left a trace that nodes 2 and 3 could read")
		}
	})
}
