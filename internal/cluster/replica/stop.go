package replica

import (
	"errors"
	"iter"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// reasonBytesMax bounds the reason for a stop, which goes out with every node heartbeat.
const reasonBytesMax = 200

// Abandoner is a Machine whose writes to its Archive can be taken back.
type Abandoner interface {
	// Abandon discards the writes of the entry that is being applied. It may
	// discard those of the Executor's whole job, which a restart applies again.
	Abandon()
}

// guard runs work unless the worker has failed, and fails it if that panics.
func (w *worker) guard(work func()) {
	if w.failure != nil {
		return
	}
	if err := panics.Catch(work); err != nil {
		w.failure = err
	}
}

// guardPieces fails the worker if making a piece of its snapshot panics. The
// pieces then end early, and failure is set.
func (w *worker) guardPieces(pieces iter.Seq[[]byte], failure *error) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if err := panics.Catch(func() { pieces(yield) }); err != nil {
			w.failure = err
		}
		*failure = w.failure
	}
}

// fail ends a replica whose Machine cannot go on. A damaged one is rebuilt from the
// others. Any other, such as one that panicked or met a command of a later build,
// stops: its files are sound, and they may be needed, since the same log will do the
// same to every replica. It takes no part in its group until the node restarts.
func (r *replica) fail(cause error) {
	if r.retired {
		return
	}
	if errors.Is(cause, fsm.ErrDamaged) {
		r.giveUp(damagedReplicas, cause.Error())
		return
	}
	r.host.stopGroup(r.group, cause)
	r.detach()
}

func (h *Host) stopGroup(g *group, cause error) {
	h.logFailure("a replica has stopped; the node's other replicas go on", g.name, cause)
	reason := cause.Error()
	g.stopped = reason[:min(len(reason), reasonBytesMax)]
}

func (h *Host) logFailure(message string, group fsm.Group, cause error) {
	logger := h.env.Logger.With("shard", group.String(), "error", cause)
	if recovered, isPanic := errors.AsType[*panics.Error](cause); isPanic {
		logger = logger.With("stack", recovered.Stack)
	}
	logger.Error(message)
}

// guardQuery answers a query that panics with an error. A query changes nothing, so
// the replica goes on. Stopping it would only send the query to the next leader.
func (h *Host) guardQuery(group fsm.Group, query func() []byte) (reply []byte) {
	if err := panics.Catch(func() { reply = query() }); err != nil {
		h.logFailure("a query failed", group, err)
		return fsm.AppendError(nil, err)
	}
	return reply
}

// stoppedOn returns why a reachable node's replica of a group has stopped, if it has.
func (h *Host) stoppedOn(node roster.NodeID, g *group) string {
	switch {
	case node == h.config.Self:
		return g.stopped
	case !h.reachable(node):
		return ""
	}
	return h.nodeHeartbeatOf(node).info.Stopped[g.name]
}

// halted reports whether so many of a group's replicas have stopped that it cannot have a leader.
func (h *Host) halted(g *group) bool {
	stopped := 0
	for _, id := range g.members.Voters {
		if h.stoppedOn(id.Node(), g) != "" {
			stopped++
		}
	}
	return stopped > 0 && 2*stopped >= len(g.members.Voters)
}
