package cut

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (r *Replay) noteSealed(c *Copy, m fsm.StateMachine) {
	shard, is := m.(*torrent.Shard)
	if !is {
		return
	}
	if c.sealed == nil {
		r.mu.Lock()
		c.sealed = NewSealed(r.layout, r.newSpool())
		r.mu.Unlock()
	}
	c.sealed.Note(shard.Outbox())
}

// hasBatches reports whether the torrent shards' copies have sealed all that a member shard's entry delivers.
func (r *Replay) hasBatches(destination *Copy, entry *replica.Entry) bool {
	for command := range entry.Commands() {
		batch, delivers := ledger.DeliveryIn(command)
		if delivers && r.isToCome(batch.Source) {
			return false
		}
		if source := r.byGroup[batch.Source]; delivers && source != nil && source.sealed != nil && batch.Seq > source.sealed.Last(destination.Group) {
			return false
		}
	}
	return true
}

// findOwed makes each of a torrent shard's queues go on at its destination's cursor.
func (r *Replay) findOwed(source *Copy) (err error) {
	if source.sealed == nil {
		return nil
	}
	cursorOf := func(destination fsm.Group) uint64 { return r.byGroup[destination].cursors[source.Group.Index()] }
	if source.Owed, err = source.sealed.After(cursorOf); err != nil {
		return err
	}
	for i, destination := range r.layout.MemberGroups() {
		cursor, owed := cursorOf(destination), source.Owed[i]
		joins := cursor == source.sealed.Last(destination)
		if len(owed) > 0 {
			joins = owed[0].Seq == cursor+1 || owed[0].Spilled()
		}
		if !joins {
			return fmt.Errorf("%v has taken %d batches from %v, which cannot go on from there", destination, cursor, source.Group)
		}
	}
	return nil
}
