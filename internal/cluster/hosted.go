package cluster

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

// hosted is a Machine whose Archive is told which entry is being applied.
type hosted struct {
	machine.Machine
	history struct{ *archive.Group } // the machine holds a pointer to this
}

func newHosted(factory machine.Factory, group machine.Group) *hosted {
	h := new(hosted)
	h.Machine = factory(group, &h.history)
	return h
}

func (h *hosted) Apply(at machine.Stamp, command []byte, wantReply bool) []byte {
	h.history.Enter(at.Index)
	return h.Machine.Apply(at, command, wantReply)
}

// Freeze implements machine.Freezer, which embedding alone would hide.
func (h *hosted) Freeze() iter.Seq[[]byte] { return machine.Freeze(h.Machine) }

// BeginQuery implements machine.LongQuerier, likewise.
func (h *hosted) BeginQuery(query []byte) func() []byte { return machine.BeginQuery(h.Machine, query) }

// Preview implements machine.Previewer, likewise.
func (h *hosted) Preview(commands [][]byte) int64 { return machine.Preview(h.Machine, commands) }

// Abandon implements replica.Abandoner.
func (h *hosted) Abandon() { h.history.Abandon() }

// newMachine implements replica.Env's. The directory outlives an engine, because
// the front end holds it; the snapshot that the next engine loads replaces its state.
func (e *engine) newMachine(group machine.Group) machine.Machine {
	h := e.node.directory
	if group != machine.Directory {
		h = newHosted(e.node.factory, group)
	}
	h.history.Group = e.groups[group].archive
	return h
}
