package faultsim

import (
	"hash/crc64"
	"iter"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
)

// The names under which checks fail: one for each promise, and one for recovery.
const (
	durability = "promise 1 (counted exactly once)"
	finality   = "promise 2 (no early verdict)"
	replay     = "promise 3 (identical replay)"
	monotonic  = "promise 4 (reads never go back)"
	refusal    = "promise 5 (a minority refuses)"
	progress   = "progress"
)

var promises = []string{durability, finality, replay, monotonic, refusal}

type checks struct {
	durability durabilityCheck
	finality   finalityCheck
	replay     replayCheck
	reads      readsCheck
	refusal    refusalCheck
	histories  map[entryName]uint64
}

func newChecks(w *world) checks {
	return checks{
		durability: newDurabilityCheck(w), finality: newFinalityCheck(w), replay: newReplayCheck(w),
		reads: newReadsCheck(), refusal: newRefusalCheck(w), histories: map[entryName]uint64{},
	}
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

func checksum(data []byte) uint64 { return crc64.Checksum(data, checksumTable) }

// entryName is one index of one group's log.
type entryName struct {
	group fsm.Group
	index uint64
}

// watched is a Machine that shows the checks what it is given.
type watched struct {
	fsm.StateMachine
	process *process
	group   fsm.Group
	last    fsm.Stamp
	// ordinal is the command's position in its entry.
	ordinal int
}

func (m *watched) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	watchedArchive{world: m.process.world, process: m.process, group: m.group}.Pause() // as the server may before each command
	checks := &m.process.world.checks
	m.ordinal++
	if at.Index != m.last.Index {
		m.ordinal = 0
	}
	checks.durability.noteApplied(m, at, command)
	checks.finality.noteApplied(m, at, command)
	m.last = at
	m.process.history(m.group).Enter(at.Index)
	return m.StateMachine.Apply(at, command, wantReply)
}

func (m *watched) Snapshot(dst []byte) []byte { return fsmtest.Join(dst, m.LazySnapshot()) }

// LazySnapshot implements fsm.LazySnapshotter. What a lazy snapshot encodes later is held
// against the other replicas' snapshots like any other.
func (m *watched) LazySnapshot() iter.Seq[[]byte] {
	after, pieces := entryName{m.group, m.last.Index}, fsm.LazySnapshot(m.StateMachine)
	return func(yield func([]byte) bool) {
		var all []byte
		for piece := range pieces {
			if all = append(all, piece...); !yield(piece) {
				return
			}
		}
		if after.index != 0 {
			m.process.world.checks.replay.noteState(after, all)
		}
	}
}

// BeginQuery implements fsm.LongQuerier.
func (m *watched) BeginQuery(query []byte) func() []byte {
	return fsm.BeginQuery(m.StateMachine, query)
}

func (m *watched) Restore(snapshot []byte) error {
	m.last = fsm.Stamp{}
	return m.StateMachine.Restore(snapshot)
}

// RestoreFrom implements fsm.StreamRestorer.
func (m *watched) RestoreFrom(c *codec.Coder) error {
	m.last = fsm.Stamp{}
	return fsm.RestoreFrom(m.StateMachine, c)
}

// watchedArchive is an Archive that shows the checks what is put in it.
type watchedArchive struct {
	*archive.Group
	world   *world
	process *process
	group   fsm.Group
}

func (a watchedArchive) Put(key, value []byte) {
	a.world.checks.replay.noteArchived(a.group, key, value)
	a.Group.Put(key, value)
}

func (a watchedArchive) PutShared(key, start, rest []byte) {
	a.world.checks.replay.noteArchived(a.group, key, slices.Concat(start, rest))
	a.Group.PutShared(key, start, rest)
}

// compareHistory requires that two archives with the same mark hold the same.
func (p *process) compareHistory(group fsm.Group) {
	w, history := p.world, p.history(group)
	var contents []byte
	w.must(history.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		contents = append(append(contents, key...), value...)
		return true
	}))
	at := entryName{group, history.Mark()}
	if _, known := w.checks.histories[at]; known {
		w.counts["histories_compared"]++
	}
	if !agrees(w.checks.histories, at, contents) {
		w.fail(replay, "two archives of %v differ after entry %d", group, at.index)
	}
}

// checkStatus requires that no replica has stopped, or differs by the nodes' own comparison.
func (w *world) checkStatus(status *replica.Status) {
	for _, group := range status.Groups {
		for _, member := range group.Replicas {
			if member.Differs {
				w.fail(replay, "the checksum of %s on node %d differs", group.Name, member.Node)
			}
			if member.Trust == replica.Stopped {
				broken := progress
				if strings.Contains(member.StopReason, "acknowledged writes that its leader lacks") {
					broken = durability
				}
				w.fail(broken, "%s has stopped on node %d: %s", group.Name, member.Node, member.StopReason)
			}
		}
	}
}
