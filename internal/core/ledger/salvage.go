package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Policy returns the policy in force.
func (s *Shard) Policy() model.Policy { return *s.policy() }

// Cursor returns the Seq of the last batch that was taken from a torrent shard.
func (s *Shard) Cursor(source fsm.Group) uint64 { return s.cursors[source] }

// SourcesBeyond lists the torrent shards from which it has taken batches, and that a layout lacks.
func (s *Shard) SourcesBeyond(layout fsm.Layout) []fsm.Group {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.cursors)), func(source fsm.Group) bool { return source.Index() < layout.TorrentShards })
}

// NoteRestore is for the state from which every founder of a restored cluster starts. It takes the backup's layout.
func (s *Shard) NoteRestore(layout fsm.Layout) {
	for _, lost := range s.SourcesBeyond(layout) {
		delete(s.cursors, lost) // a new shard of that name counts its batches from 1
	}
	s.ahead.sinceMs, s.aheadWait = 0, aheadWait{} // the lost time counts toward no horizon
	// While expiry is off no housekeeping sees the time that the restore has lost, so it is marked for SetPolicy.
	if s.policy().HeldExpiryMs == 0 {
		s.served.NowMs = max(s.served.NowMs, 1)
		s.served.MarkRestore()
	}
}

// Steps returns the length of a member's history.
func (s *Shard) Steps(member model.MemberID) uint32 { return s.accounts.get(member).Last.Steps() }

// DeliveryIn returns the batch of a member shard's command, if that is a delivery.
func DeliveryIn(command []byte) (batch outbox.Batch, _ bool) {
	if permitted, is := DeliverPermitted.Request(command); is {
		return permitted.Batch, true
	}
	if queued, is := Enqueue.Request(command); is {
		return queued.Batch, true
	}
	if plain, is := Deliver.Request(command); is {
		return *plain, true
	}
	return batch, false
}

// BalancesSince counts the opening balances that it has from imports since a time. It knows none below feature level 3.
func (s *Shard) BalancesSince(atMs int64) int { return s.balanced.StepsSince(atMs) }

// SetCursor is for an offline backup, and works outside the log. No replica calls it.
func (s *Shard) SetCursor(source fsm.Group, seq uint64) { s.cursors[source] = seq }

// EachFinding visits all that it has taken, given an archive that has its whole history. It is for an offline backup too.
func (s *Shard) EachFinding(history fsm.Archive, visit func(*evidence.Finding)) error {
	visitEach := func(list []arrival) {
		for i := range list {
			if !list[i].isStandIn() {
				visit(new(list[i].finding()))
			}
		}
	}
	for _, list := range s.inbox.all() {
		visitEach(list)
	}
	for _, name := range s.inbox.standIns() {
		read, err := scanInboxRow(history, name.number)
		row, damage := s.findingsIn(&read)
		if err = cmp.Or(err, damage); err != nil {
			return err
		}
		visitEach(row)
	}
	reader := Shard{archive: history, state: s.state}
	return reader.scanHistory(&HistoryRequest{Onward: true}, func(step *StoredStep) bool {
		if step.Kind == StepFinding {
			visit(&step.Finding)
		}
		return true
	})
}
