package swarms

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/window"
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
		if c.AtLevel(6) && sw.isFlat(s.Counters) {
			s.table.encodeOpenFlat(c, sw, s.Counters)
			continue
		}
		sw.encodeHead(c)
		for i := range codec.Len(c, len(sw.peers)) {
			sw.peers[i].code(c, s.Counters)
		}
	}
}

// encodePacked encodes a swarm that is not open, and leaves it so.
func (t *table) encodePacked(c *codec.Coder, r *row) {
	if c.AtLevel(6) {
		t.encodePackedFlat(c, r)
		return
	}
	sw, p := &t.encoding, &t.record
	sw.readHead(r, t.bodyOf(r))
	sw.wide, sw.Buffer = sw.body.appendWide(sw.wide[:0]), t.objects[r.object].buffer
	sw.encodeHead(c)
	for i := range codec.Len(c, sw.body.records) {
		account := sw.body.read(i, p, &t.clients)
		p.codeFields(c)
		codec.Borrowed(c, &account)
	}
	sw.Buffer, sw.body = nil, body{}
}

// Decode fills an empty store with so many swarms.
func (s *Store) Decode(c *codec.Coder, count int) {
	s.Counters = newCounters(&s.Policy)
	s.table.reindex(count)
	s.sweepQueue = make([]rowID, 0, count)
	for ; count > 0 && c.Err() == nil; count-- {
		if sw := s.decodeSwarm(c, false); sw != nil {
			s.Reschedule(sw)
			s.Settle(0)
		}
		c.Advance()
	}
	s.packer.accounts, s.packer.encodedBuffer = [packedRecordsMax][]byte{}, nil
}

// Check decodes so many swarms with their accounts. Of each it keeps a row, by which it finds one that is there twice.
func (s *Store) Check(c *codec.Coder, count int) iter.Seq[*Swarm] {
	s.Counters = newCounters(&s.Policy)
	return func(yield func(*Swarm) bool) {
		var k account.Account
		for range count {
			sw := s.decodeSwarm(c, true)
			for i := 0; sw != nil && i < len(sw.peers) && c.AtLevel(4); i++ {
				if k.Decode(s.accountOf(sw, i)) != nil {
					c.Fail("the account of a peer is damaged")
				}
			}
			if c.Err() != nil || !yield(sw) {
				return
			}
			r := s.table.row(sw.row)
			s.table.removeObject(r)
			s.table.resizeBody(sw.row, 0) // or the row would count as free
			s.packer.touched = s.packer.touched[:0]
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

// decodeBuffer returns nil unless a buffer follows. It notes where that lies in the snapshot, which spares pack encoding it again.
func (k *packer) decodeBuffer(c *codec.Coder, follows bool) *window.Buffer {
	if k.encodedBuffer = nil; !follows {
		return nil
	}
	buffer := k.takeSpareBuffer()
	k.encodedBuffer = codec.Verbatim(c, buffer)
	return buffer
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

// decodeSwarm adds one, and returns it unless it is already packed, or damaged. With opens it is never packed.
// It leaves the accounts as they are. Decoding them too would double a restore, so only Check does.
func (s *Store) decodeSwarm(c *codec.Coder, opens bool) *Swarm {
	var hash model.InfoHash
	var form uint8
	if hash.Code(c); c.AtLevel(6) {
		codec.Uint(c, &form)
	}
	switch _, found := s.table.find(&hash); {
	case found:
		c.Fail("torrent %v is there twice", hash)
	case form > packedRecordsMax+1:
		c.FailTooNew("torrent %v has an unknown form", hash)
	case form > 0:
		return s.decodeFlat(c, &hash, int(form-1), opens)
	default:
		sw := s.packer.newSwarm()
		sw.Hash, sw.store = hash, s
		if s.decodeInto(c, sw); c.Err() == nil {
			s.addSwarm(sw)
			return s.touch(sw)
		}
	}
	return nil
}

// decodeInto decodes what follows the hash of a swarm that is not flat.
func (s *Store) decodeInto(c *codec.Coder, sw *Swarm) {
	sw.codeFields(c)
	n := codec.Len(c, 0)
	if n > cap(sw.peers) {
		sw.peers = make([]Peer, n)
	}
	sw.peers = sw.peers[:n]
	clear(sw.peers)
	lends := n <= packedRecordsMax && c.AtLevel(4)
	for i := 0; i < n && c.Err() == nil; i++ {
		if lends {
			sw.peers[i].codeFields(c)
			codec.Borrowed(c, &s.packer.accounts[i])
		} else {
			sw.peers[i].code(c, s.Counters)
		}
	}
	if sw.borrows = lends; c.Err() == nil && (!sw.rebuild() || sw.Watched && sw.Buffer == nil) {
		c.Fail("torrent %v is inconsistent", sw.Hash)
	}
}

// encodeHead encodes all but the records of a swarm that is not flat.
func (sw *Swarm) encodeHead(c *codec.Coder) {
	if sw.Hash.Code(c); c.AtLevel(6) {
		codec.Uint(c, new(uint8))
	}
	sw.codeFields(c)
}

func (sw *Swarm) codeFields(c *codec.Coder) {
	for _, n := range [...]*int64{&sw.Size, &sw.PieceLength, &sw.FirstAtMs, &sw.sweptAtMs, &sw.LeechedAtMs, &sw.NewLeechers, &sw.Watches} {
		codec.Int(c, n)
	}
	sw.CodeTotals(c)
	sw.Rate.Code(c)
	codec.Bool(c, &sw.Watched)
	buffered := sw.Buffer != nil || sw.bufferIsAside
	if codec.Bool(c, &buffered); sw.Buffer == nil && sw.bufferIsAside {
		codec.Fixed(c, sw.encodedBuffer())
	} else if c.Decoding() {
		sw.Buffer, sw.recycles = sw.store.packer.decodeBuffer(c, buffered), buffered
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
