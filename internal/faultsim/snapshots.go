package faultsim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// savesPerCompaction keeps the archive's tables few, and has compactions meet damage too.
const savesPerCompaction = 32

// snapshots implements replica.Snapshots on the real store and transfers.
type snapshots struct{ *process }

func (s snapshots) Save(group fsm.Group, index uint64, pieces iter.Seq[[]byte], done func(int)) {
	w := s.world
	delay := s.saveDelay() + w.childSaveDelay(group, index)
	if w.saveDelayMax > 0 {
		delay += w.between(0, w.saveDelayMax)
	}
	s.later(delay, func() {
		s.gather(group, pieces, func(whole []byte) {
			if s.save(group, index, fsm.Whole(whole)) {
				s.enqueue(func() { done(len(whole)) })
			}
		})
	})
}

// Hurry changes nothing, since a run draws how long each save and each of its pieces takes.
func (snapshots) Hurry(bool) {}

func (p *process) saveDelay() time.Duration {
	return p.world.between(time.Millisecond, 50*time.Millisecond) + p.syncDelay
}

func (p *process) save(group fsm.Group, index uint64, pieces iter.Seq[[]byte]) bool {
	err := p.store.SaveSnapshot(group, index, pieces)
	p.saves++
	if err == nil && p.saves%savesPerCompaction == 0 {
		err = p.store.Archive.Compact()
	}
	return p.check(err)
}

// check fails the run on an error of the store, unless its archive has failed, which the
// process's next turn deals with.
func (p *process) check(err error) bool {
	if p.store.Archive.Err() == nil {
		p.world.must(err)
	}
	return err == nil
}

func (s snapshots) Load(group fsm.Group, index uint64, m fsm.StateMachine) (int, error) {
	size, err := s.store.RestoreSnapshot(group, index, m)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		s.world.fail(durability, "node %d needs snapshot %d of %v, which it has deleted", s.id, index, group)
	case errors.Is(err, codec.ErrMalformed):
		s.world.must(err)
	case !errors.Is(err, fsm.ErrDamaged):
		s.check(err)
	}
	return size, err
}

func (s snapshots) HasHistory(group fsm.Group) bool {
	return s.store.InMemory || s.history(group).Complete()
}

func (s snapshots) Prune(group fsm.Group, index uint64) {
	s.check(s.store.PruneSnapshots(group, index))
}

func (s snapshots) Drop(group fsm.Group) { s.check(s.store.Drop(group)) }

func (s snapshots) Send(to roster.NodeID, group fsm.Group, index uint64, note []byte, done func(error)) {
	s.world.spawn(func(t *task) {
		if s.dead {
			return
		}
		err := s.send(t, to, transfer.Request{Purpose: transfer.Snapshot, Group: group, Index: index, Note: note})
		s.enqueue(func() { done(err) })
	})
}

// send reads the file before the transfer, during which the simulated disk may be replaced.
func (s snapshots) send(t *task, to roster.NodeID, request transfer.Request) error {
	var data []byte
	group := request.Group
	err := s.store.UseSnapshot(group, request.Index, func(snapshot io.Reader, _ int) (err error) {
		data, err = io.ReadAll(snapshot)
		return err
	})
	if err == nil && t.options.SnapshotFiles {
		request.Purpose = transfer.SnapshotFile
		err = s.store.LendSnapshot(group, request.Index, func(file *io.SectionReader) (err error) {
			data, err = io.ReadAll(file)
			return err
		})
	}
	if err != nil {
		return err
	}
	return s.transferWith(t, to, request, func(conn *transfer.Conn) error {
		if request.Purpose == transfer.SnapshotFile {
			return conn.SendSnapshotFile(s.history(group), io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
		}
		return conn.SendSnapshot(s.history(group), bytes.NewReader(data), len(data))
	})
}

// serve answers another node's request.
func (p *process) serve(t *task, from roster.NodeID, request *transfer.Request, conn *transfer.Conn) error {
	group := request.Group
	if request.Purpose == transfer.History {
		if _, err := (caller{t, p}).request(group, replica.Barrier, nil); err != nil || p.dead {
			return errNoAnswer
		}
		return transfer.WriteHistory(conn, request, p.history(group))
	}
	if p.receiving[group] {
		return errors.New("another transfer of this group is under way")
	}
	p.receiving[group] = true
	defer delete(p.receiving, group)
	keep := func(makeDurable func() bool) (refusal error) {
		t.sleep(p.saveDelay())
		if p.dead || !makeDurable() {
			return errNoAnswer
		}
		taken := false
		p.enqueue(func() { taken, refusal = true, p.host.ReceiveSnapshot(from, request.Note) })
		for !taken {
			t.sleep(pollInterval)
			if p.dead {
				return errNoAnswer
			}
		}
		return refusal
	}
	if request.Purpose == transfer.Snapshot {
		return conn.ReceiveSnapshot(p.history(group), func(pieces iter.Seq[[]byte]) error {
			return keep(func() bool { return p.save(group, request.Index, pieces) })
		})
	}
	err := conn.ReceiveSnapshotFile(p.history(group), func(file io.Reader, length int) error {
		return p.stage(t, request, file, length)
	}, func() error {
		return keep(func() bool { return p.adopt(request) })
	})
	if !p.dead {
		p.store.DiscardStaged(group)
	}
	return err
}

// stage writes only once it has waited, since a process that has died must not touch its disk.
func (p *process) stage(t *task, request *transfer.Request, file io.Reader, length int) error {
	data, _ := io.ReadAll(io.LimitReader(file, int64(length))) // the store has to notice that it is short
	if p.dead {
		return errNoAnswer
	}
	err := p.store.StageSnapshot(request.Group, request.Index, bytes.NewReader(data), length)
	if err == nil {
		t.note("snapshot_files_staged", p.id, request.Group)
	} else if !errors.Is(err, datadir.ErrNotReceived) {
		p.check(err)
	}
	return err
}

func (p *process) adopt(request *transfer.Request) bool {
	return p.check(p.store.AdoptSnapshot(request.Group, request.Index))
}

// keepHistoryComplete closes gaps as the server does.
func (p *process) keepHistoryComplete(t *task) {
	salvageTried := map[fsm.Group]bool{}
	for t.sleep(500 * time.Millisecond); !p.dead; t.sleep(500 * time.Millisecond) {
		for _, group := range t.layout.Groups() {
			if p.dead || p.paused || p.history(group).Complete() {
				continue
			}
			if !salvageTried[group] && p.store.SalvageHistory(context.Background(), group) {
				t.note("histories_salvaged", p.id, group)
			} else if p.fetchHistory(t, group) {
				t.note("histories_fetched", p.id, group)
			}
			salvageTried[group] = true
		}
	}
}

func (p *process) fetchHistory(t *task, group fsm.Group) (filled bool) {
	status := p.host.Status()
	sources := status.OtherHolders(group)
	return len(sources) > 0 && p.transferWith(t, pick(t.world, sources), transfer.WholeHistory(group), func(conn *transfer.Conn) error {
		return conn.FillHistory(p.store, group)
	}) == nil
}
