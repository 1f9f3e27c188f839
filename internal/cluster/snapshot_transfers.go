package cluster

import (
	"errors"
	"io"
	"iter"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func (s *snapshots) Send(to roster.NodeID, group fsm.Group, index uint64, note []byte, done func(error)) {
	s.tasks.Go(func() {
		err := s.sendStored(to, transfer.Request{Group: group, Index: index, Note: note})
		if errors.Is(err, disk.ErrDamaged) && index < s.groups[group].pruned.Load() {
			err = errors.New("a newer snapshot has replaced it")
		}
		s.inbox.enqueue(func() { done(err) })
	})
}

// sendStored sends the file as it lies, unless it is of feature level 1.
func (s *snapshots) sendStored(to roster.NodeID, request transfer.Request) error {
	request.Purpose = transfer.SnapshotFile
	if err := s.store.LendSnapshot(request.Group, request.Index, func(file *io.SectionReader) error {
		return s.transferWith(to, request, func(conn *transfer.Conn) error {
			return conn.SendSnapshotFile(s.groups[request.Group].archive, file)
		})
	}); !errors.Is(err, disk.ErrNotQuick) {
		return err
	}
	request.Purpose = transfer.Snapshot
	return s.store.UseSnapshot(request.Group, request.Index, func(snapshot io.Reader, length int) error {
		err := s.send(to, request, snapshot, length)
		_ = disk.Skim(snapshot) // The store would read the rest outside the lane, and it reports any damage.
		return err
	})
}

func (s *snapshots) send(to roster.NodeID, request transfer.Request, snapshot io.Reader, length int) error {
	return s.transferWith(to, request, func(conn *transfer.Conn) error {
		return conn.SendSnapshot(s.groups[request.Group].archive, snapshot, length)
	})
}

func (s *snapshots) receive(from roster.NodeID, request *transfer.Request, conn *transfer.Conn) error {
	group, index, queues := request.Group, request.Index, s.groups[request.Group]
	if !queues.receiving.CompareAndSwap(false, true) {
		return errors.New("another transfer of this group is under way")
	}
	defer queues.receiving.Store(false)
	if s.diskFull.Load() && !s.store.InMemory {
		return errors.New("this node's disk is full")
	}
	keep := func(makeDurable func() bool) error {
		if !s.inFileOrder(group, makeDurable) {
			return errStopped
		}
		refusal, err := ask(s.engine, func(h *replica.Host) error { return h.ReceiveSnapshot(from, request.Note) })
		return errors.Join(err, refusal)
	}
	if request.Purpose == transfer.Snapshot {
		return conn.ReceiveSnapshot(queues.archive, func(pieces iter.Seq[[]byte]) error {
			return keep(func() bool { return s.save(group, index, pieces) })
		})
	}
	defer s.store.DiscardStaged(group)
	return conn.ReceiveSnapshotFile(queues.archive, func(file io.Reader, bytes int) error {
		err := s.store.StageSnapshot(group, index, file, bytes)
		if !errors.Is(err, datadir.ErrNotReceived) {
			s.check(group, err)
		}
		return err
	}, func() error {
		return keep(func() bool { return s.check(group, s.store.AdoptSnapshot(group, index)) })
	})
}
