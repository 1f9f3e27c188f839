package pipeline

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Courier carries one torrent shard's outbox. It remembers how far each member
// shard has confirmed; a new Courier learns that again by redelivering.
type Courier struct {
	Caller fsm.Caller
	Shard  fsm.Group
	// SiteIDChangedMs, if set, is the directory's.
	SiteIDChangedMs func(model.InfoHash) int64
	Together        fsm.Together
	// ProposeEach, if set, proposes commands in order without a round trip between them.
	ProposeEach func(fsm.Group, [][]byte) ([][]byte, error)
	// Enqueues leaves the findings to a Sequencer. A Courier that brings the policy goes by that instead.
	Enqueues bool

	cursors torrent.Cursors
	policy  func() model.Policy
	told    []uint64 // the revision that each member shard is known to have
	// unreadable counts, for each member shard, the attempts in a row that its history could not serve.
	unreadable []int
	// unchecked counts, for each, the findings since its inbox was last seen to have room.
	unchecked []int
	spare     []outbox.Batch
}

// BringPolicy has the current policy go ahead of any batch. Otherwise the backlog of a member
// shard that was down could be judged under rules that were replaced before its claims were made.
// It also has the directory permit each conviction. Only one delivery at a time may then be under way to each member shard.
func (c *Courier) BringPolicy(layout fsm.Layout, current func() model.Policy) {
	c.policy, c.told, c.unreadable = current, make([]uint64, layout.MemberShards), make([]int, layout.MemberShards)
	c.unchecked = make([]int, layout.MemberShards)
}

// unreadableMax is about five minutes of attempts. A member shard whose history is lost must not stop
// all credit, so after that the bytes that rest on free copies are held, and the others are paid.
const unreadableMax = 300

func (c *Courier) prepare(delivery *outbox.Delivery) error {
	attempts := &c.unreadable[delivery.Destination.Index()]
	err := ledger.Prepare(c.Caller, delivery.Destination, &delivery.Batch, false)
	if !errors.Is(err, ledger.ErrFreeCopiesUnreadable) {
		if hasFreeCopies(delivery.Batch) {
			*attempts = 0
		}
		return err
	}
	if *attempts++; *attempts < unreadableMax {
		return err
	}
	return ledger.Prepare(c.Caller, delivery.Destination, &delivery.Batch, true)
}

// uncheckedMax is how far one courier may overfill an inbox.
const uncheckedMax = 32 * outbox.BatchFindingsMax

// checkRoom keeps findings from a member shard that judges them more slowly than they come. They are then shelved.
// From model.StoredFindings on, it always has room.
func (c *Courier) checkRoom(delivery *outbox.Delivery) error {
	unchecked, findings := &c.unchecked[delivery.Destination.Index()], len(delivery.Batch.Findings)
	if findings > 0 && *unchecked >= uncheckedMax {
		turn, err := ledger.NextTurn.Call(c.Caller, delivery.Destination, &codec.Empty{})
		if err != nil {
			return err
		}
		if turn.Full {
			return fmt.Errorf("%w: %v has too many findings to judge", fsm.ErrUnavailable, delivery.Destination)
		}
		*unchecked = 0
	}
	*unchecked += findings
	return nil
}

func (c *Courier) tellPolicy(destination fsm.Group) (model.Policy, error) {
	policy := c.policy()
	if told := &c.told[destination.Index()]; policy.Revision > *told {
		if err := SetPolicy(c.Caller, destination, &policy); err != nil {
			return policy, err
		}
		*told = policy.Revision
	}
	return policy, nil
}

func (c *Courier) requestFor(delivery *outbox.Delivery, policy *model.Policy) *ledger.PermittedBatch {
	request := &ledger.PermittedBatch{Batch: delivery.Batch}
	if policy.TransferFeed && c.SiteIDChangedMs != nil {
		request.NoteSiteIDs(c.SiteIDChangedMs)
	}
	return request
}

func (c *Courier) hand(delivery *outbox.Delivery) (outbox.Cursor, error) {
	if c.policy == nil {
		if err := ledger.Prepare(c.Caller, delivery.Destination, &delivery.Batch, false); err != nil {
			return outbox.Cursor{}, err
		}
		if c.Enqueues {
			return ledger.Enqueue.Call(c.Caller, delivery.Destination, &ledger.PermittedBatch{Batch: delivery.Batch})
		}
		return ledger.Deliver.Call(c.Caller, delivery.Destination, &delivery.Batch)
	}
	policy, err := c.tellPolicy(delivery.Destination)
	if err != nil {
		return outbox.Cursor{}, err
	}
	if !policy.Follows(model.RestoredTerms) {
		return ledger.Deliver.Call(c.Caller, delivery.Destination, &delivery.Batch)
	}
	if policy.Follows(model.FreeCopiesByPair) {
		if err := c.prepare(delivery); err != nil {
			return outbox.Cursor{}, err
		}
	}
	request := c.requestFor(delivery, &policy)
	if policy.Follows(model.OrderedFindings) {
		if err := c.checkRoom(delivery); err != nil {
			return outbox.Cursor{}, err
		}
		return ledger.Enqueue.Call(c.Caller, delivery.Destination, request)
	}
	receipt, err := ledger.DeliverPermitted.Call(c.Caller, delivery.Destination, request)
	if err != nil || len(receipt.Wanted) == 0 {
		return receipt.Cursor, err
	}
	if request.Permitted, err = directory.PermitConvictions.Call(c.Caller, fsm.Directory, &receipt.Wanted); err != nil {
		return outbox.Cursor{}, err
	}
	request.Asked = true
	receipt, err = ledger.DeliverPermitted.Call(c.Caller, delivery.Destination, request)
	return receipt.Cursor, err
}

// Collect drops the confirmed batches, and returns the next for each member shard.
func (c *Courier) Collect() (torrent.Deliveries, error) {
	reply, err := c.Caller.Propose(c.Shard, torrent.Cut.Encode(&c.cursors))
	if err == nil {
		reply, err = fsm.OpenReply(reply)
	}
	if err != nil {
		return nil, err
	}
	decoder := codec.Decoder(reply)
	var deliveries torrent.Deliveries
	codec.SliceOf(&decoder, (*[]outbox.Delivery)(&deliveries), func(decoder *codec.Coder, d *outbox.Delivery) {
		if n := len(c.spare); n > 0 {
			d.Batch, c.spare = c.spare[n-1], slices.Delete(c.spare, n-1, n)
		}
		d.Batch.Encodings = slices.Grow(d.Batch.Encodings, 1)
		d.Code(decoder)
	})
	return deliveries, decoder.Finish()
}

// Recycle lets a later Collect use the memory of a delivery that the caller is done with.
func (c *Courier) Recycle(delivery *outbox.Delivery) {
	batch := &delivery.Batch
	clear(batch.Encodings) // or they would keep the reply's memory
	c.spare = append(c.spare, outbox.Batch{Usage: batch.Usage[:0], Findings: batch.Findings[:0], Encodings: batch.Encodings[:0]})
}

// Deliver hands a batch over, and those that are known to follow it, and returns the cursor
// to pass to Confirm. It alone may run alongside the Courier's other calls.
func (c *Courier) Deliver(delivery *outbox.Delivery) (outbox.Cursor, error) {
	if delivery.Batch.Spilled() || delivery.Batch.Row != 0 || delivery.SpilledAfter > 0 {
		return c.deliverRun(delivery)
	}
	cursor, err := c.hand(delivery)
	return cursor, c.spillIfDown(delivery, err)
}

func (c *Courier) spillIfDown(delivery *outbox.Delivery, err error) error {
	if errors.Is(err, fsm.ErrUnavailable) {
		stuck := outbox.Cursor{Destination: delivery.Destination, Seq: delivery.Batch.Seq - 1}
		_, _ = torrent.Spill.Call(c.Caller, c.Shard, &stuck) // the next failure tries again
	}
	return err
}

// deliverRun fetches batches while the last are handed over, since later usage waits behind them.
// The first goes alone, since the answer to it shows whether the run begins where the member shard is.
func (c *Courier) deliverRun(delivery *outbox.Delivery) (cursor outbox.Cursor, err error) {
	run := *delivery
	last := run.Batch.Seq + run.SpilledAfter
	fetch := func(after, count uint64) ([]outbox.Batch, error) {
		batches, errs, calls := make([]outbox.Batch, count), make([]error, count), make([]func(), count)
		for i := range count {
			calls[i] = func() { batches[i], errs[i] = c.fetchAfter(&run, after+i) }
		}
		c.Together.Do(calls...)
		if sound := slices.IndexFunc(errs, func(err error) bool { return err != nil }); sound > 0 {
			return batches[:sound], nil // the next fetch begins with the one that failed
		}
		return batches, errs[0]
	}
	next, fetchErr := fetch(run.Batch.Seq-1, 1)
	for fetchErr == nil {
		batches := next
		hand := func() {
			cursor, err = c.handEach(run.Destination, batches)
			err = c.spillIfDown(delivery, err)
		}
		delivery.Batch = batches[len(batches)-1]
		seq := delivery.Batch.Seq
		if seq >= last {
			hand()
			return cursor, err
		}
		c.Together.Do(hand, func() { next, fetchErr = fetch(seq, min(last-seq, outbox.RunBatchesMax)) })
		if err != nil || cursor.Seq != seq {
			return cursor, err
		}
	}
	return cursor, fetchErr
}

// handEach hands batches over in order. They go all at once, unless one needs free copies to be read after those before it are taken.
func (c *Courier) handEach(destination fsm.Group, batches []outbox.Batch) (cursor outbox.Cursor, err error) {
	if len(batches) == 1 || c.ProposeEach == nil || c.policy == nil || !new(c.policy()).Follows(model.OrderedFindings) || slices.ContainsFunc(batches, hasFreeCopies) {
		for i := 0; i < len(batches) && err == nil && (i == 0 || cursor.Seq == batches[i-1].Seq); i++ {
			cursor, err = c.hand(&outbox.Delivery{Destination: destination, Batch: batches[i]})
		}
		return cursor, err
	}
	policy, err := c.tellPolicy(destination)
	if err != nil {
		return cursor, err
	}
	commands := make([][]byte, len(batches))
	for i := range batches {
		delivery := outbox.Delivery{Destination: destination, Batch: batches[i]}
		if err := c.checkRoom(&delivery); err != nil {
			return cursor, err
		}
		commands[i] = ledger.Enqueue.Encode(c.requestFor(&delivery, &policy))
	}
	replies, err := c.ProposeEach(destination, commands)
	for i := 0; i < len(replies) && err == nil; i++ {
		var reached outbox.Cursor
		if reached, err = ledger.Enqueue.Decode(replies[i]); reached.Seq >= cursor.Seq {
			cursor = reached
		}
	}
	return cursor, err
}

func hasFreeCopies(batch outbox.Batch) bool {
	return slices.ContainsFunc(batch.Findings, func(f evidence.Finding) bool { return len(f.Free) > 0 })
}

// fetchAfter returns the whole batch after seq, of those that a delivery stands for.
func (c *Courier) fetchAfter(run *outbox.Delivery, seq uint64) (outbox.Batch, error) {
	batch := run.Batch
	switch after := (outbox.Cursor{Destination: run.Destination, Seq: seq}); {
	case batch.Spilled():
		return torrent.Unspill.Call(c.Caller, c.Shard, &after)
	case batch.Row == 0 && seq < batch.Seq:
		return batch, nil
	case batch.Row == 0:
		return torrent.ReadBatch.Call(c.Caller, c.Shard, &after)
	}
	row, err := torrent.Unspill.Call(c.Caller, c.Shard, &outbox.Cursor{Destination: run.Destination, Seq: batch.Row - batch.Seq + seq})
	if seq >= batch.Seq {
		batch = outbox.Batch{Source: batch.Source, Seq: seq + 1}
	}
	batch.Row, batch.Findings, batch.Encodings = 0, row.Findings, nil
	return batch, err
}

// Confirm notes a member shard's cursor for the next Collect.
func (c *Courier) Confirm(cursor outbox.Cursor) {
	i := slices.IndexFunc(c.cursors, func(known outbox.Cursor) bool { return known.Destination == cursor.Destination })
	if i < 0 {
		c.cursors = append(c.cursors, cursor)
	} else {
		c.cursors[i].Seq = max(c.cursors[i].Seq, cursor.Seq)
	}
}

// Drain delivers, one batch after another, until the outbox is empty or a
// delivery fails. It is for hosts where no call has to wait for a timeout.
func (c *Courier) Drain() error {
	for {
		deliveries, err := c.Collect()
		for i := range deliveries {
			cursor, failed := c.Deliver(&deliveries[i])
			err = errors.Join(err, failed)
			if c.Recycle(&deliveries[i]); failed == nil {
				c.Confirm(cursor)
			}
		}
		if err != nil || len(deliveries) == 0 {
			return err
		}
	}
}
