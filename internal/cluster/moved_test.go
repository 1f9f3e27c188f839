package cluster

import (
	"os"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// Only its own configuration names each moved node, and no snapshot of the roster does yet.
func TestNodesThatHaveMovedFindEachOtherAfterAPowerCut(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		for i := range 2 {
			r.kill(i)
			r.ports[i], r.configs[i].Peers = r.newPort(), slices.Clone(r.configs[i].Peers)
			moved := &r.configs[i].Peers[i]
			moved.Addr = r.ports[i].Addr().String()
			r.start(i)
			r.await("the new address", func() bool { _, err := roster.Add.Call(r.node(2), fsm.Roster, moved); return err == nil })
			r.awaitWhole()
		}
		for i := range 3 {
			r.kill(i)
			// A new path has no restart marker, like a machine that has rebooted.
			must(t, os.Rename(r.configs[i].DataDir, r.configs[i].DataDir+"-rebooted"))
			r.configs[i].DataDir += "-rebooted"
		}
		for i := range 3 {
			r.start(i)
		}
		r.awaitWhole()
	})
}
