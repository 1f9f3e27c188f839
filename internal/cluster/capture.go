package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

type stampValue machine.Stamp

func (s *stampValue) Code(c *codec.Coder) { codeStamp(c, (*machine.Stamp)(s)) }

// State writes to w, packed, a group's state with everything committed before the
// call: a record with the stamp of its last entry, and one with the snapshot. It
// comes from this node's replica if there is one.
func (n *Node) State(group machine.Group, w io.Writer) (last machine.Stamp, err error) {
	err = n.engine.Load().copyPart(opening{purpose: purposeState, group: group}, w, func(r io.Reader) error {
		return readValue(r, (*stampValue)(&last))
	})
	return last, err
}

// History writes to w, packed, what a group's entries up to an index put in its archive.
// A shard's may lack what has expired since. The directory deletes on request
// instead, so its History fails if it has deleted anything since.
func (n *Node) History(group machine.Group, through uint64, w io.Writer) error {
	return n.engine.Load().copyPart(opening{purpose: purposeHistory, group: group, index: through}, w, func(io.Reader) error { return nil })
}

// copyPart passes on the answer of a node that holds the group, as it was packed
// there. It checks it on the way, and lets peek read its start.
func (e *engine) copyPart(o opening, to io.Writer, peek func(io.Reader) error) error {
	holder, err := e.holderOf(o.group)
	if err != nil {
		return err
	}
	var source io.ReadCloser
	if holder == e.node.self.ID {
		pipe, w := io.Pipe()
		source = pipe
		e.inbox.post(func() { e.tasks.Go(func() { w.CloseWithError(e.writePart(&o, w)) }) })
		defer context.AfterFunc(e.ctx, func() { w.CloseWithError(errStopped) })()
	} else if source, err = e.openStream(holder, o); err != nil {
		return fmt.Errorf("%w: %w", machine.ErrUnavailable, err)
	}
	defer source.Close()
	out := &sink{to: to}
	err = disk.Unpack(io.TeeReader(source, out), func(r io.Reader) error {
		if err := peek(r); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, r)
		return err
	})
	if out.err == nil && errors.Is(err, disk.ErrDamaged) {
		return fmt.Errorf("%w: node %d broke off sending %v (%s)", machine.ErrUnavailable, holder, o.group, err.Error())
	}
	return cmp.Or(out.err, err)
}

// sink remembers a failed write, which Unpack would blame on the sender.
type sink struct {
	to  io.Writer
	err error
}

func (s *sink) Write(data []byte) (n int, _ error) {
	n, s.err = s.to.Write(data)
	return n, s.err
}

// holderOf prefers this node, and then the leader.
func (e *engine) holderOf(group machine.Group) (roster.NodeID, error) {
	status, err := ask(e, (*replica.Host).Status)
	for _, g := range status.Groups {
		if g.Group != group || g.Leader == 0 {
			continue
		}
		if slices.ContainsFunc(g.Replicas, func(r replica.MemberStatus) bool {
			return r.Node == status.Self && r.Trust == replica.Current
		}) {
			return status.Self, nil
		}
		return g.Leader, nil
	}
	return 0, cmp.Or(err, fmt.Errorf("%w: %v has no leader", machine.ErrUnavailable, group))
}

// writePart answers a backup's request from this node's replica.
func (e *engine) writePart(o *opening, w io.Writer) error {
	if _, err := e.call(o.group, replica.Barrier, nil); err != nil {
		return err
	}
	if o.purpose == purposeHistory {
		span := archive.Span{Through: o.index, Exact: o.group == machine.Directory}
		return disk.Pack(w, func(w io.Writer) error { return e.groups[o.group].archive.Export(w, span) })
	}
	var last stampValue
	var snapshot []byte
	inspected := make(chan struct{})
	e.inbox.post(func() {
		e.host.Inspect(o.group, func(m machine.Machine, stamp machine.Stamp) { last, snapshot = stampValue(stamp), m.Snapshot(nil) })
		e.groups[o.group].jobs.push(job{work: func() { close(inspected) }})
	})
	select {
	case <-inspected:
	case <-e.ctx.Done():
		return errStopped
	}
	if last.Index == 0 {
		return errors.New("this node no longer holds the group")
	}
	return disk.Pack(w, func(w io.Writer) error {
		return errors.Join(disk.WriteRecord(w, codec.Encode(&last)), disk.WriteRecord(w, snapshot))
	})
}
