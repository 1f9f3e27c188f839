package replica

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An entry's data is a header byte, the stamp, and a packed list of commands. The
// header byte is the feature level at which its leader logged it.
const (
	entryHeaderBytes = 1 + 8
	// checksumFlag in the header byte marks a checksum command, which has no list.
	checksumFlag = 0x80
	// causalFlag in the header byte says that the data ends with the entry's CausalTime.
	causalFlag, causalBytes = 0x40, 8
)

// scratchBytesMax is the largest buffer that is kept for reuse.
const scratchBytesMax = 2 << 20

func putEntryHeader(data []byte, level model.Level, atMs int64) {
	data[0] = byte(level)
	binary.LittleEndian.PutUint64(data[1:], uint64(atMs))
}

func appendCausalTime(data []byte, t CausalTime) []byte {
	data[0] |= causalFlag
	return binary.LittleEndian.AppendUint64(data, uint64(t))
}

// contents is an entry's data. It is zero for the entries that Raft makes for itself.
type contents struct {
	level    model.Level
	checksum bool
	// atMs is the stamp. That of a checksum command is in askedAtMs, as it must not move the group's time.
	atMs, askedAtMs int64
	causal          CausalTime
	commands        packed
}

func openEntry(entry *raftpb.Entry) contents {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) < entryHeaderBytes {
		return contents{}
	}
	in := contents{
		level: model.Level(data[0] &^ (checksumFlag | causalFlag)), checksum: data[0]&checksumFlag != 0,
		atMs: int64(binary.LittleEndian.Uint64(data[1:])), commands: data[entryHeaderBytes:],
	}
	if data[0]&causalFlag != 0 {
		end := len(in.commands) - causalBytes
		if end < 0 {
			return contents{}
		}
		in.commands, in.causal = in.commands[:end], CausalTime(binary.LittleEndian.Uint64(in.commands[end:]))
	}
	if in.checksum {
		in.atMs, in.askedAtMs = 0, in.atMs
	}
	return in
}

// unreadable reports an entry that no build makes.
func unreadable(entry *raftpb.Entry) bool {
	switch entry.GetType() {
	case raftpb.EntryNormal:
		return len(entry.GetData()) > 0 && openEntry(entry).level == 0
	case raftpb.EntryConfChange, raftpb.EntryConfChangeV2:
		return false
	}
	return true
}

// packed is a list of byte strings, each behind its length. Commands keep this
// form from Submit to Apply, so a batch is forwarded and logged by one copy.
type packed []byte

func (p packed) add(item []byte) packed {
	return append(binary.AppendUvarint(p, uint64(len(item))), item...)
}

// items stops at the first item that is malformed.
func (p packed) items() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := p; len(rest) > 0; {
			size, n := binary.Uvarint(rest)
			if n <= 0 || size > uint64(len(rest)-n) {
				return
			}
			end := n + int(size)
			if !yield(rest[n:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// count returns the number of items, or -1 if any is malformed.
func (p packed) count() int {
	var scratch [binary.MaxVarintLen64]byte
	count, size := 0, 0
	for item := range p.items() {
		count++
		size += binary.PutUvarint(scratch[:], uint64(len(item))) + len(item)
	}
	if size != len(p) {
		return -1
	}
	return count
}

// worker is the part of a replica that belongs to the Executor.
type worker struct {
	stateMachine fsm.StateMachine
	// failure is set if the Machine cannot go on. No later work runs.
	failure error
	// commands is room for those of one entry.
	commands [][]byte
}

// execute runs work on the Machine, off the Host's goroutine. If the replica
// ends meanwhile, done is not called.
func (r *replica) execute(work func(fsm.StateMachine), done func()) {
	r.executeBy(r.host.env.Executor.Run, work, done)
}

func (r *replica) executeBy(run func(group fsm.Group, work, done func()), work func(fsm.StateMachine), done func()) {
	w := r.worker
	var failure error
	var plan *roster.Plan
	var lastSplit int
	run(r.group.name, func() {
		w.guard(func() { work(w.stateMachine) })
		failure, lastSplit = w.failure, fsm.LastSplit(w.stateMachine)
		if m, isRoster := w.stateMachine.(*roster.StateMachine); isRoster {
			plan = m.Plan()
		}
	}, func() {
		switch {
		case r.retired:
		case failure != nil:
			r.fail(failure)
		default:
			if plan != nil {
				r.host.adopt(plan)
			}
			r.lastSplit = lastSplit
			r.host.hearSplits(lastSplit)
			done()
		}
	})
}

// task is one committed entry on its way to the Machine.
type task struct {
	stamp    fsm.Stamp
	contents contents
	// snapshot is the state after a checksum command. If the replica ends first, its Machine goes with it.
	snapshot *fsm.OpenSnapshot
	// offshoot is what a split has made, and handed the Machine as of its entry.
	offshoot *offshoot
	handed   checkpoint
	proposal proposal // has no callers unless this leader proposed the entry
}

// apply hands committed entries to the Executor. Changes of membership take
// effect here and now, where no snapshot can overtake them.
func (r *replica) apply(m *raftpb.Message) {
	// A leader's callers wait for its entries, and barriers for any node's directory.
	// The first choice of leader is about to have callers.
	awaited := r.lead != nil || roster.KeptEverywhere(r.group.name) || r.firstChoice() == r.host.config.Self
	tasks := make([]task, len(m.GetEntries()))
	for i, entry := range m.GetEntries() {
		in, previous := openEntry(entry), r.handedStamp()
		r.noteTermStart(positionOf(entry))
		r.handed.position = positionOf(entry)
		r.handed.AtMs = max(r.handed.AtMs, in.atMs)
		r.handed.Causal = max(r.handed.Causal, in.causal)
		r.host.Observe(in.causal)
		if in.checksum {
			in.checksum = r.acceptChecksum(in.askedAtMs)
		}
		r.snapshots.loggedBytes += entryBytes(entry)
		tasks[i] = task{stamp: r.handedStamp(), contents: in, handed: r.handed, proposal: r.claimProposal()}
		r.host.tail.add(r.group.name, previous, Entry{tasks[i].stamp, r.handed.Causal, in.commands}, r.host.awake)
		if next, change := r.handed.Members.after(entry); change != nil {
			if r.node != nil { // See redoSplits.
				r.node.ApplyConfChange(change)
			}
			r.setMembers(next)
			// A replica that forgot this commit would wait for voters that are long gone.
			r.save(Record{})
		}
		// Raft lets nobody campaign or take over until it hears that these are applied.
		awaited = awaited || entry.GetType() != raftpb.EntryNormal || in.commands.beginsWithSplit()
	}
	run := r.host.env.Executor.RunAtLowPriority
	if r.lead != nil && r.group.name.Kind() == fsm.KindTorrent {
		run = r.host.runForCallers
	} else if awaited {
		run = r.host.env.Executor.Run
	}
	last, lead, handedAt := r.handed.Index, r.lead, r.host.awake
	replies := r.spareReplies
	r.spareReplies = nil
	r.executeBy(run, func(fsm.StateMachine) { replies = r.worker.runAll(tasks, replies) }, func() {
		r.reached(last)
		if awaited && r.host.awake-handedAt > applyDelayMax {
			r.appliesLateUntil = r.host.awake + markInterval
		}
		for i := range tasks {
			if made := tasks[i].offshoot; made != nil {
				r.branch(made, tasks[i].handed)
			}
			r.host.answerProposal(lead, &tasks[i].proposal)
			if tasks[i].snapshot != nil {
				r.hash(tasks[i].stamp.Index, tasks[i].snapshot.Pieces)
			}
		}
		if cap(replies) > cap(r.spareReplies) {
			r.spareReplies = reuse(replies)
		}
		for _, response := range m.GetResponses() {
			r.step(response)
		}
	})
	r.serveConfirmedReads()
}

// runAll applies entries until one fails. The Archive must not keep a part of that
// one's writes, which would pass for all of them when it is applied again.
func (w *worker) runAll(tasks []task, replies packed) packed {
	w.guard(func() {
		for i := 0; i < len(tasks) && w.failure == nil; i++ {
			replies = w.run(&tasks[i], replies)
		}
	})
	if m, ok := w.stateMachine.(Abandoner); ok && w.failure != nil {
		m.Abandon()
	}
	return replies
}

// run appends the callers' replies to a buffer, into which they then point.
func (w *worker) run(t *task, replies packed) packed {
	switch {
	case t.contents.level > model.LevelMax:
		w.failure = fmt.Errorf("entry %d has feature level %d, and this build has %d", t.stamp.Index, t.contents.level, model.LevelMax)
		return replies
	case t.contents.checksum:
		t.snapshot = fsm.TakeSnapshot(w.stateMachine)
	}
	callers, answered, start := t.proposal.callers, 0, len(replies)
	w.commands = slices.AppendSeq(w.commands[:0], t.contents.commands.items())
	defer clear(w.commands)
	for i, command := range w.commands {
		if i%fsm.PreviewMax == 0 {
			fsm.Preview(w.stateMachine, w.commands[i:min(i+fsm.PreviewMax, len(w.commands))])
		}
		var reply []byte
		if fsm.IsSplit(command) {
			reply = w.split(t, command)
		} else {
			reply = w.stateMachine.Apply(t.stamp, command, len(callers) > 0)
		}
		if fsm.Unsupported(reply) {
			w.failure = fmt.Errorf("entry %d has a command of a later build: %s", t.stamp.Index, reply[1:])
			break
		}
		if len(callers) == 0 {
			continue
		}
		replies = replies.add(reply)
		answered++
		if answered == callers[0].count {
			callers[0].replies = replies[start:]
			callers, answered, start = callers[1:], 0, len(replies)
		}
	}
	return replies
}

// reuse empties a buffer, and lets go of one that a rare large item has grown.
func reuse(buffer []byte) []byte {
	if cap(buffer) > scratchBytesMax {
		return nil
	}
	return buffer[:0]
}

// reached notes that the Machine has applied everything up to index.
func (r *replica) reached(index uint64) {
	r.applied = index
	r.host.releaseBarriers(r.group)
}

func (r *replica) setMembers(members membership) {
	r.handed.Members = members
	r.group.hearMembers(members)
	r.host.nodeHeartbeats.urgent = true
}
