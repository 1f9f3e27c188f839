package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// Both are chosen.
const (
	// captureStallMax ends the padding of a state, once no capture on this node has made a piece for so long.
	captureStallMax = time.Minute
	// spoolPatience is far more than a sound disk takes for a megabyte.
	spoolPatience = 5 * time.Second
)

type stampValue fsm.Stamp

func (s *stampValue) Code(c *codec.Coder) { codeStamp(c, (*fsm.Stamp)(s)) }

// State writes to w, packed, a group's state with everything committed before the
// call: a record with the stamp of its last entry, and one with the snapshot. It
// comes from this node's replica if there is one. Until it is ready w gets disk.Padding, and the work ends if that fails.
func (n *Node) State(group fsm.Group, w io.Writer) (last fsm.Stamp, err error) {
	err = n.engine.Load().copyPart(transfer.Request{Purpose: transfer.State, Group: group}, w, func(r io.Reader) error {
		if err := transfer.ReadValue(r, (*stampValue)(&last)); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, r) // the frame's checksum covers the rest
		return err
	})
	return last, err
}

// Spool returns one on this node's disk.
func (n *Node) Spool() *disk.Spool {
	return &disk.Spool{Dir: n.config.DataDir, Patience: spoolPatience}
}

// PackState writes what State does, given a snapshot of so many bytes.
func PackState(w io.Writer, last fsm.Stamp, snapshot io.Reader, bytes int) error {
	return disk.PackLightly(w, func(w io.Writer) error {
		return errors.Join(disk.WriteRecord(w, codec.Encode((*stampValue)(&last))), disk.CopyRecord(w, snapshot, bytes))
	})
}

// History writes to w, packed, what a group's entries up to an index put in its archive.
// A shard's may lack what has expired since. The directory deletes on request
// instead, so its History fails if it has deleted anything since.
func (n *Node) History(group fsm.Group, through uint64, w io.Writer) error {
	request := transfer.Request{Purpose: transfer.History, Group: group, Index: through}
	return n.engine.Load().copyPart(request, w, func(r io.Reader) error { return archive.Check(r, group, through, nil) })
}

// HistoryBetween is History for the entries in (after, through], less what any group has deleted since.
func (n *Node) HistoryBetween(group fsm.Group, after, through uint64, w io.Writer) error {
	request := transfer.HistoryBetween(group, after, through)
	return n.engine.Load().copyPart(request, w, func(r io.Reader) error { return archive.Check(r, group, through, nil) })
}

// ReadStamp reads the first record of an unpacked State.
func ReadStamp(r io.Reader) (last fsm.Stamp, err error) {
	err = transfer.ReadValue(r, (*stampValue)(&last))
	return last, err
}

// StateAndHistory is State and then History for a group that every node keeps. Both are of one moment,
// so nothing that is deleted meanwhile fails it, unless this node's own archive is out of use.
func (n *Node) StateAndHistory(group fsm.Group, state, history io.Writer) (last fsm.Stamp, err error) {
	e := n.engine.Load()
	if holder, _ := e.holderOf(group); holder != n.self.ID {
		if last, err = n.State(group, state); err != nil {
			return last, err
		}
		return last, n.History(group, last.Index, history)
	}
	if _, err := e.call(group, replica.Barrier, nil); err != nil {
		return last, err
	}
	// The export is one of the engine's tasks, since the store must outlast it.
	states, stateSink := io.Pipe()
	histories, historySink := io.Pipe()
	defer states.Close()
	defer histories.Close()
	end := func(err error) { _, _ = stateSink.CloseWithError(err), historySink.CloseWithError(err) }
	defer context.AfterFunc(e.ctx, func() { end(errStopped) })()
	var taken fsm.Stamp
	e.inbox.enqueue(func() { e.tasks.Go(func() { end(e.writeWhole(group, stateSink, &taken, historySink)) }) })
	if _, err := io.Copy(state, states); err != nil {
		return last, err
	}
	if _, err := io.Copy(history, histories); err != nil {
		return last, err
	}
	return taken, nil
}

// writeWhole closes state before it writes history.
func (e *engine) writeWhole(group fsm.Group, state io.WriteCloser, last *fsm.Stamp, history io.Writer) (err error) {
	// The executor keeps the view until this returns, also if the engine stops before it is taken.
	views := make(chan *archive.View)
	ended, end := context.WithCancel(context.Background())
	defer end()
	*last, err = e.writeState(group, state, func() {
		e.groups[group].archive.Commit()
		view, err := e.groups[group].archive.View()
		if err != nil {
			close(views)
			return
		}
		e.tasks.Go(func() {
			defer view.Close() // Export has reported a failed read
			select {
			case views <- view:
				<-ended.Done()
			case <-ended.Done():
			}
		})
	})
	if err != nil {
		return err
	}
	view := <-views
	if view == nil {
		return fmt.Errorf("%w: this node's archive has failed", fsm.ErrUnavailable)
	}
	if err := state.Close(); err != nil {
		return err
	}
	return disk.Pack(yield.Spaced(history), func(w io.Writer) error { return view.Export(w, last.Index) })
}

// copyPart passes on the answer of a node that holds the group, as it was packed
// there. On the way check reads its contents.
func (e *engine) copyPart(request transfer.Request, to io.Writer, check func(io.Reader) error) error {
	holder, err := e.holderOf(request.Group)
	if err != nil {
		return err
	}
	out := &disk.Sink{To: to}
	passOn := func(source io.Reader) error {
		turn := yield.Turn{Work: yield.Compressing}
		defer turn.End()
		return disk.Unpack(turn.Between(io.TeeReader(source, out)), check)
	}
	if holder == e.node.self.ID {
		source, w := io.Pipe()
		defer source.Close()
		e.inbox.enqueue(func() { e.tasks.Go(func() { w.CloseWithError(e.writePart(&request, w)) }) })
		defer context.AfterFunc(e.ctx, func() { w.CloseWithError(errStopped) })()
		err = passOn(source)
	} else {
		err = e.transferWith(holder, request, func(conn *transfer.Conn) error { return passOn(conn) })
	}
	if out.Err == nil && err != nil {
		return fmt.Errorf("%w: node %d did not send all of %v: %w", fsm.ErrUnavailable, holder, request.Group, err)
	}
	return out.Err
}

// holderOf prefers this node while its replica and archive are sound, and then the leader.
func (e *engine) holderOf(group fsm.Group) (roster.NodeID, error) {
	status, err := ask(e, (*replica.Host).Status)
	for _, g := range status.Groups {
		if g.Group != group || g.Leader == 0 {
			continue
		}
		if !e.diskFull.Load() && e.store.Archive.Err() == nil && e.groups[group].archive.Complete() && slices.ContainsFunc(g.Replicas, func(r replica.MemberStatus) bool {
			return r.Node == status.Self && r.Trust == replica.Current && !r.Differs
		}) {
			return status.Self, nil
		}
		return g.Leader, nil
	}
	return 0, cmp.Or(err, fmt.Errorf("%w: %v has no leader", fsm.ErrUnavailable, group))
}

// writePart answers a request for state or history from this node's replica.
func (e *engine) writePart(request *transfer.Request, w io.Writer) error {
	group := request.Group
	if _, err := e.call(group, replica.Barrier, nil); err != nil {
		return err
	}
	if request.Purpose == transfer.History {
		if request.Index != transfer.WholeHistory(group).Index {
			w = yield.Spaced(w) // it is for a backup, and no repair
		}
		return transfer.WriteHistory(w, request, e.groups[group].archive)
	}
	_, err := e.writeState(group, w, func() {})
	return err
}

// writeState writes this node's replica as State does. It calls atCut between two entries, as the state is taken.
func (e *engine) writeState(group fsm.Group, w io.Writer, atCut func()) (last fsm.Stamp, _ error) {
	// The record begins with its length, and a slow reader must keep neither the snapshot open nor the turn. So it is spooled.
	snapshot := e.node.Spool()
	defer snapshot.Reset()
	began := time.Now()
	pad := func() error {
		if time.Since(began) > captureStallMax {
			if err := e.capturing.Check(captureStallMax); err != nil {
				return err
			}
		}
		_, err := w.Write(disk.Padding())
		return err
	}
	if err := disk.WhilePadding(e.ctx, pad, func(ctx context.Context) (err error) {
		last, err = e.capture(ctx, group, snapshot, atCut)
		return err
	}); e.ctx.Err() != nil {
		return last, errStopped
	} else if err != nil {
		return last, err
	}
	return last, PackState(w, last, snapshot.Reader(), snapshot.Len())
}

// capture waits for its turn, and then encodes this node's replica.
func (e *engine) capture(ctx context.Context, group fsm.Group, snapshot *disk.Spool, atCut func()) (last fsm.Stamp, _ error) {
	if err := e.captures.Acquire(ctx, 1); err != nil {
		return last, err
	}
	defer e.captures.Release(1)
	e.capturing.Note()
	var pieces iter.Seq[[]byte]
	inspected := make(chan struct{})
	e.inbox.enqueue(func() {
		e.host.Inspect(group, func(m fsm.StateMachine, stamp fsm.Stamp) {
			last, pieces = stamp, fsm.LazySnapshot(m)
			atCut()
		})
		executor{e}.Run(group, func() { close(inspected) }, nil)
	})
	select {
	case <-inspected:
	case <-e.ctx.Done():
		return fsm.Stamp{}, errStopped
	}
	if last.Index == 0 {
		return last, errors.New("this node no longer holds the group")
	}
	for piece := range e.groups[group].interleave(pieces) {
		e.capturing.Note()
		if _, _ = snapshot.Write(piece); ctx.Err() != nil {
			break
		}
	}
	return last, ctx.Err()
}
