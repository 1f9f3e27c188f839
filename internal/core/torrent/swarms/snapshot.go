package swarms

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
)

// Encode encodes their number, and each in the order of the sweep queue.
func (s *Store) Encode(c *codec.Coder) {
	codec.Len(c, s.Len())
	for step, id := range s.sweepQueue {
		if step%sweepAhead == 0 {
			s.table.fetchBodies(s.sweepQueue[step:min(step+sweepAhead, s.Len())])
		}
		r := s.table.row(id)
		if !r.is(rowOpen) {
			s.table.encodePacked(c, r)
			continue
		}
		sw := s.table.swarmOf(r)
		sw.codeHead(c)
		for i := range codec.Len(c, len(sw.peers)) {
			sw.peers[i].code(c, s.Counters)
		}
	}
}

// encodePacked encodes a swarm that is not open, and leaves it so.
func (t *table) encodePacked(c *codec.Coder, r *row) {
	sw, p := &t.encoding, &t.record
	t.readHead(r, sw)
	sw.wide, sw.Buffer = sw.body.appendWide(sw.wide[:0]), t.objects[r.object].buffer
	sw.codeHead(c)
	for i := range codec.Len(c, sw.body.records) {
		account := sw.body.read(i, p, &t.clients)
		p.codeFields(c, &t.page)
		codec.Borrowed(c, &account)
	}
	sw.Buffer, sw.body = nil, body{}
}

// Decode fills an empty store with so many swarms, and shows each to added, which may read no account.
func (s *Store) Decode(c *codec.Coder, count int, added func(*Swarm)) {
	s.Counters = newCounters(&s.Policy)
	s.table.reindex(count)
	s.sweepQueue = make([]rowID, 0, count)
	for ; count > 0 && c.Err() == nil; count-- {
		if sw := s.decodeSwarm(c); c.Err() == nil {
			s.addSwarm(sw)
			added(sw)
			s.Reschedule(sw)
			s.pack(sw)
		}
	}
	s.packer.accounts, s.packer.encodedBuffer = [packedRecordsMax][]byte{}, nil
}

// Check decodes so many swarms with their accounts, and keeps only their hashes.
func (s *Store) Check(c *codec.Coder, count int) iter.Seq[*Swarm] {
	s.Counters = newCounters(&s.Policy)
	return func(yield func(*Swarm) bool) {
		var k account.Account
		seen := map[model.InfoHash]struct{}{}
		for range count {
			sw := s.decodeSwarm(c)
			for i := 0; i < len(sw.peers) && c.AtLevel(4); i++ {
				if k.Decode(s.accountOf(sw, i)) != nil {
					c.Fail("the account of a peer is damaged")
				}
			}
			if _, twice := seen[sw.Hash]; twice {
				c.Fail("torrent %v is there twice", sw.Hash)
			}
			if c.Err() != nil || !yield(sw) {
				return
			}
			seen[sw.Hash] = struct{}{}
			s.discard(sw)
		}
	}
}

// WithBuffers yields at least the swarms that have a buffer.
func (s *Store) WithBuffers() iter.Seq[*Swarm] {
	return s.walk(func(r *row) bool { return r.is(rowOpen | rowHasBuffer) })
}

func (sw *Swarm) codeCanaries(c *codec.Coder) {
	if sw.Buffer == nil {
		c.Fail("torrent %v has canaries and no buffer", sw.Hash)
		return
	}
	if c.Decoding() {
		sw.HasCanaries, sw.Buffer.Canaries = true, new(canary.Book)
	}
	sw.Buffer.Canaries.Code(c)
}

// codeLevel2 codes the swarm's fields that feature level 1 lacks. A buffer and its
// parts ask c.AtLevel themselves.
func (sw *Swarm) codeLevel2(c *codec.Coder) {
	codec.Optional(c, &sw.Storm)
	codec.Int(c, &sw.ChangedAtMs)
}

// codeSections codes the swarm's likewise.
func (sw *Swarm) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 1, Empty: len(sw.Forgotten) == 0, Code: sw.codeForgotten},
		codec.Section{Number: 12, Empty: !sw.HasCanaries, Code: sw.codeCanaries},
	)
}

// decodeBuffer notes where the buffer lies in the snapshot, which spares pack encoding it again.
func (sw *Swarm) decodeBuffer(c *codec.Coder) {
	unread := c.Buffer()
	sw.Buffer = sw.newBuffer()
	sw.Buffer.Code(c)
	// Of a stream it notes nonsense, but Check packs nothing.
	sw.store.packer.encodedBuffer = unread[:max(0, len(unread)-len(c.Buffer()))]
}

// accountOf returns that of a record which has been read.
func (s *Store) accountOf(sw *Swarm, i int) []byte {
	if sw.borrows {
		return s.packer.accounts[i]
	}
	return s.Counters.Get(&sw.peers[i])
}

// keepAccounts copies those that a snapshot has lent.
func (s *Store) keepAccounts(sw *Swarm) {
	for i := 0; i < len(sw.peers) && sw.borrows; i++ {
		if account := s.packer.accounts[i]; len(account) > 0 {
			s.Counters.Put(&sw.peers[i], account)
		}
	}
	sw.borrows = false
}

// decodeSwarm leaves the accounts as they are. Decoding them too would double a restore, so only Check does.
func (s *Store) decodeSwarm(c *codec.Coder) *Swarm {
	sw := s.packer.newSwarm()
	sw.store, sw.mayRecycle = s, true
	sw.codeHead(c)
	n := codec.Len(c, 0)
	if n > cap(sw.peers) {
		sw.peers = make([]Peer, n)
	}
	sw.peers = sw.peers[:n]
	clear(sw.peers)
	lends := n <= packedRecordsMax && c.AtLevel(4)
	for i := 0; i < n && c.Err() == nil; i++ {
		if lends {
			sw.peers[i].codeFields(c, &s.table.page)
			codec.Borrowed(c, &s.packer.accounts[i])
		} else {
			sw.peers[i].code(c, s.Counters)
		}
	}
	if sw.borrows = lends; c.Err() == nil && (!sw.rebuild() || sw.Watched && sw.Buffer == nil) {
		c.Fail("torrent %v is inconsistent", sw.Hash)
	}
	if _, found := s.table.find(&sw.Hash); found {
		c.Fail("torrent %v is there twice", sw.Hash)
	}
	return sw
}

// codeHead codes all but the records.
func (sw *Swarm) codeHead(c *codec.Coder) {
	sw.Hash.Code(c)
	for _, n := range [...]*int64{&sw.Size, &sw.PieceLength, &sw.FirstAtMs, &sw.sweptAtMs, &sw.LeechedAtMs, &sw.NewLeechers, &sw.Watches} {
		codec.Int(c, n)
	}
	sw.CodeTotals(c)
	sw.Rate.Code(c)
	codec.Bool(c, &sw.Watched)
	buffered := sw.Buffer != nil || sw.bufferIsAside
	if codec.Bool(c, &buffered); sw.Buffer == nil && sw.bufferIsAside {
		codec.Fixed(c, sw.encodedBuffer())
	} else if buffered && c.Decoding() {
		sw.decodeBuffer(c)
	} else if buffered {
		sw.Buffer.Code(c)
	}
	codec.Bulk(c, &sw.wide)
	if c.AtLevel(2) {
		sw.codeLevel2(c)
	}
	if c.AtLevel(3) {
		sw.codeHeld(c)
		codec.Int(c, &sw.ImportedAtMs)
		codec.Uint(c, &sw.SiteID)
	}
	if c.AtLevel(4) {
		sw.codeSections(c)
	}
}
