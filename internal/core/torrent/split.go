package torrent

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Split is fsm.Split. It waits for any backup that holds the outbox, whose list of shards must stay whole.
//
// The new shard begins as a copy of this one, and is encoded like any snapshot unless its host calls KeepHalf. So a swarm moves with all that
// it holds, and every other field is in both halves unless divide says otherwise. The command's work grows with the shard.
var Split = fsm.Command(fsm.SplitCode, (*Shard).split).Since(model.Level4)

// Half is the snapshot of a shard that was split off.
type Half []byte

// Code implements codec.Value, for a value that ends its message.
func (h *Half) Code(c *codec.Coder) {
	if c.Decoding() {
		*h = make(Half, len(c.Buffer()))
	}
	codec.Fixed(c, *h)
}

// LastSplit implements fsm.Splitter.
func (s *Shard) LastSplit() int { return s.frame.Layout.Splits }

// split leaves its Half in splitReply, which spares the shard's announces the wait for a copy of it.
func (s *Shard) split(_ fsm.Stamp, request *fsm.Split) (Half, error) {
	if next := s.frame.Layout.NextSplit(s.frame.Group); request.Number != next {
		return nil, fsm.Refuse(fsm.Conflict, "the next split of %v is number %d", s.frame.Group, next)
	}
	if s.sealer.IsHeld() {
		return nil, fsm.Refuse(fsm.Conflict, "a backup is copying %v", s.frame.Group)
	}
	s.registry.KeepQuota()
	s.frame.Layout = s.frame.Layout.AfterSplits(request.Number)
	_, group := s.frame.Layout.Sides(request.Number)
	child := s.divide(group)
	const restBytes = 1 << 20 // chosen: what usually is neither a swarm nor an ended record
	if headBytes := restBytes + child.registry.Retired.Bytes(); s.keptHalf != nil {
		head := codec.Encoder(make([]byte, 0, headBytes))
		child.codeHead(&head)
		*s.keptHalf = &heirloom{head: head.Buffer(), swarms: s.swarms.HandOver(&child.swarms)}
	} else {
		s.splitReply = child.Snapshot(append(make([]byte, 0, headBytes+child.swarms.SwarmBytes()), fsm.ReplyOK))
		s.swarms.HandOver(&child.swarms) // to nobody
	}
	s.indexSwarms()
	return nil, nil
}

// heirloom is a torrent shard's fsm.Half. Only the swarms are moved. The rest is encoded, which leaves the halves nothing in common.
type heirloom struct {
	head   []byte
	swarms swarms.Half
}

// KeepHalf implements fsm.Splitter.
func (s *Shard) KeepHalf(half *fsm.Half) { s.keptHalf = half }

// Inherit implements fsm.Splitter.
func (s *Shard) Inherit(half fsm.Half) error {
	left, ok := half.(*heirloom)
	if !ok {
		return fmt.Errorf("%v cannot inherit a %T", s.frame.Group, half)
	}
	return s.replace(func(fresh *Shard) error {
		head := codec.Decoder(left.head)
		fresh.codeHead(&head)
		fresh.swarms.Inherit(left.swarms)
		return head.Finish()
	})
}

// divide returns the new shard. That shares memory with s, and serves only to be encoded or handed over.
func (s *Shard) divide(group fsm.Group) *Shard {
	child := new(*s)
	child.connect()
	child.frame.Group, child.outbox = group, s.outbox.Split(group)
	child.parentsAnnounces = s.swarms.Announces     // readers add these up
	child.reservations, child.slotCensus = nil, nil // only founding shards are homes
	child.sealer.BeginChild()
	child.watch.BeginChild()
	child.lister.BeginChild()
	child.registry.BeginChild()
	s.keepOwn()
	child.keepOwn()
	return child
}

// keepOwn drops what belongs to other shards' torrents. It changes nothing in place, since the other half shares that.
func (s *Shard) keepOwn() {
	s.swarms.KeepOwn()
	s.teller.KeepOwn()
	s.registry.KeepOwn()
	s.watch.KeepOwn()
	s.sealer.KeepOwn()
	s.waits = frame.KeptKeys(s.waits, s.frame.OwnsSubject)
}

func (s *Shard) codeSplit(c *codec.Coder) {
	splits := s.frame.Layout.Splits
	if codec.Int(c, &splits); splits < 0 || splits > fsm.ShardsMax {
		c.Fail("a shard of split %d", splits)
	} else if c.Decoding() {
		s.frame.Layout = s.frame.Layout.AfterSplits(splits)
	}
	s.outbox.CodeOrigin(c)
	codec.Int(c, &s.sealer.History.BeganAtMs)
	codec.Int(c, &s.parentsAnnounces)
	s.registry.CodeQuota(c)
}
