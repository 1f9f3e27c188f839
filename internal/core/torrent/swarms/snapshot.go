package swarms

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Encode encodes their number, and each in the order of the sweep queue.
func (s *Store) Encode(c *codec.Coder) {
	codec.Len(c, s.sweepQueue.len())
	for _, r := range s.sweepQueue.all() {
		if r.hash.Code(c); r.unpacked {
			s.encodeSwarm(c, s.unpacked[r.hash])
		} else {
			codec.Fixed(c, s.sweepQueue.encoding(r))
		}
	}
}

// Decode fills an empty store with so many swarms, and shows each to added.
func (s *Store) Decode(c *codec.Coder, count int, added func(*Swarm)) {
	s.Counters = newCounters(&s.Policy)
	for ; count > 0 && c.Err() == nil; count-- {
		unread := c.Buffer()
		if sw := s.decodeSwarm(c); c.Err() == nil {
			s.addSwarm(sw)
			added(sw)
			s.Reschedule(sw)
			s.pack(sw, unread[len(sw.Hash):len(unread)-len(c.Buffer())])
		}
	}
}

// Check decodes so many swarms with their accounts, and keeps only their rows.
func (s *Store) Check(c *codec.Coder, count int) iter.Seq[*Swarm] {
	s.Counters = newCounters(&s.Policy)
	return func(yield func(*Swarm) bool) {
		var k account.Account
		for range count {
			sw := s.decodeSwarm(c)
			for i := 0; i < len(sw.peers) && c.AtLevel(4); i++ {
				if k.Decode(s.Counters.Get(&sw.peers[i])) != nil {
					c.Fail("the account of a peer is damaged")
				}
			}
			if c.Err() != nil || !yield(sw) {
				return
			}
			s.addSwarm(sw)
			s.discard(sw)
		}
	}
}

// WithBuffers yields at least the swarms that have a buffer.
func (s *Store) WithBuffers() iter.Seq[*Swarm] {
	return s.walk(func(r *row) bool { return r.unpacked || !r.plain })
}

// KeepOwn drops other shards' torrents. It changes nothing in place, since the other half of a split shares that.
func (s *Store) KeepOwn() {
	s.sweepQueue, s.Dormant = s.sweepQueue.only(s.Owns), frame.KeptKeys(s.Dormant, s.Owns)
}

// DiscardAll frees what the child of a split, once it is encoded, shares with its parent.
func (s *Store) DiscardAll() {
	for sw := range s.Unpacked() {
		s.discard(sw)
	}
}

// Renumber follows KeepOwn. It shows visit each swarm but those that are only a few members' seeders, and counts the listed peers of those.
func (s *Store) Renumber(visit func(*Swarm)) (listed int64) {
	for n, r := range s.sweepQueue.all() {
		if !r.unpacked && r.plain {
			listed += int64(r.listed)
			continue
		}
		sw := s.swarmAt(n)
		sw.row, sw.stage = n, r.stage
		s.Reschedule(sw)
		visit(sw)
		s.Settle(0)
	}
	return listed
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

// decodeSwarm leaves the accounts as they are. Decoding them too would double a restore, so only Check does.
func (s *Store) decodeSwarm(c *codec.Coder) *Swarm {
	sw := s.packer.newSwarm()
	sw.codeHead(c)
	s.decodeRecords(c, sw)
	if _, found := s.sweepQueue.find(&sw.Hash); found {
		c.Fail("torrent %v is there twice", sw.Hash)
	}
	return sw
}

// codeHead codes all but the records.
func (sw *Swarm) codeHead(c *codec.Coder) {
	sw.Hash.Code(c)
	sw.codeFields(c)
}

// codeAges codes the first of codeFields.
func (sw *Swarm) codeAges(c *codec.Coder) {
	for _, n := range [...]*int64{&sw.Size, &sw.PieceLength, &sw.FirstAtMs, &sw.sweptAtMs, &sw.LeechedAtMs, &sw.NewLeechers, &sw.Watches} {
		codec.Int(c, n)
	}
}

func (sw *Swarm) codeFields(c *codec.Coder) {
	sw.codeAges(c)
	sw.Code(c)
	sw.Rate.Code(c)
	codec.Bool(c, &sw.Watched)
	codec.Optional(c, &sw.Buffer)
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

// SwarmBytes estimates, generously, what the swarms take in a snapshot. Growing its buffer would cost more than filling it.
func (s *Store) SwarmBytes() int {
	const stride = 64
	heads, records := codec.Encoder(nil), 0
	heads.SetLevel(uint8(s.Policy.FeatureLevel()))
	for i, r := range s.sweepQueue.all() {
		if !r.unpacked {
			records += int(r.records)
			continue
		}
		sw := s.unpacked[r.hash]
		if records += len(sw.peers); i%stride == 0 && len(sw.peers) < stride {
			sw.codeHead(&heads)
		}
	}
	return (stride*len(heads.Buffer()) + records*recordBytesUsual) * 5 / 4
}
