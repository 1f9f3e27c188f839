package cluster

import (
	"os"
	"testing"

	"github.com/lanternhold/lanternhold/internal/virtual"
)

type backupAt struct {
	emptyBackup
	ms int64
}

func (b backupAt) MomentMs() int64 { return b.ms }

// Nodes of different origins refuse each other's links.
func TestFoundersShareAnOriginOnlyIfTheyRestoreOneMoment(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t)
		var origins [3]uint64
		for i, ms := range []int64{1000, 1000, 1002} {
			must(t, os.RemoveAll(r.configs[i].DataDir))
			must(t, Restore(r.configs[i], backupAt{ms: ms}))
			r.start(i)
			origins[i] = r.node(i).engine.Load().store.Origin
			r.kill(i)
		}
		if origins[0] != origins[1] || origins[0] == origins[2] {
			t.Errorf("the origins are %x", origins)
		}
	})
}
