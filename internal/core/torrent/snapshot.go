package torrent

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Snapshot implements fsm.StateMachine.
func (s *Shard) Snapshot(dst []byte) []byte { return codec.Append(dst, s) }

// Restore implements fsm.StateMachine. After an error the shard is unchanged.
func (s *Shard) Restore(snapshot []byte) error {
	fresh := New(s.group, s.layout.AfterSplits(0), s.policy, s.archive)
	fresh.UsePages(s.retired.Pages)
	if err := codec.Decode(snapshot, fresh); err != nil {
		return fmt.Errorf("snapshot of %v: %w", s.group, err)
	}
	*s = *fresh
	for sw := range s.unpackedSwarms() {
		s.indexSwarm(sw)
	}
	return nil
}

// indexSwarms makes anew all that follows from the swarms, after a split.
func (s *Shard) indexSwarms() {
	s.spares, s.downloads = map[model.MemberID]int{}, map[model.MemberID]int32{}
	s.watched, s.trials, s.listedPeers, s.canaryIndex = nil, nil, 0, nil
	for n, r := range s.sweepQueue.all() {
		if !r.unpacked && r.plain {
			s.listedPeers += int64(r.listed)
			continue
		}
		sw := s.swarmAt(n)
		sw.row = n
		s.countRecords(sw)
		s.indexSwarm(sw)
		s.settle(0)
	}
}

// countRecords adds a swarm's to the shard's counts.
func (s *Shard) countRecords(sw *swarm) {
	s.listedPeers += sw.listed()
	s.countSpares(sw, +1)
	for _, i := range sw.lists[roleLeecher] {
		if member := sw.peers[i].member; sw.leecherOf(member) == i {
			s.countDownload(member, +1)
		}
	}
}

// indexSwarm lists a swarm for all that waits on it.
func (s *Shard) indexSwarm(sw *swarm) {
	sw.stage = s.sweepQueue.row(sw.row).stage
	s.reschedule(sw)
	s.listTrials(sw)
	s.indexCanaries(sw)
	if sw.watched {
		s.watched = append(s.watched, sw)
	}
}

// Code implements codec.Value. Decode only through Restore.
func (s *Shard) Code(c *codec.Coder) {
	if c.Decoding() {
		for swarms := s.decodeHead(c); swarms > 0 && c.Err() == nil; swarms-- {
			unread := c.Buffer()
			if sw := s.decodeSwarm(c); c.Err() == nil {
				s.addSwarm(sw)
				s.countRecords(sw)
				s.reschedule(sw)
				s.pack(sw, unread[len(sw.hash):len(unread)-len(c.Buffer())])
			}
		}
		return
	}
	s.codeHead(c)
	codec.Len(c, s.sweepQueue.len())
	for _, r := range s.sweepQueue.all() {
		if r.hash.Code(c); r.unpacked {
			s.encodeSwarm(c, s.unpacked[r.hash])
		} else {
			codec.Fixed(c, s.sweepQueue.encoding(r))
		}
	}
}

// decodeHead returns how many swarms follow.
func (s *Shard) decodeHead(c *codec.Coder) int {
	s.codeHead(c)
	s.counters = newCounters(&s.policy)
	if level := uint8(s.policy.FeatureLevel()); !c.AtLevel(level) || c.AtLevel(level+1) {
		c.Fail("the version does not fit the feature level")
	}
	return codec.Len(c, 0)
}

// decodeSwarm leaves the accounts as they are. Decoding them too would double a restore, so only Check does.
func (s *swarmStore) decodeSwarm(c *codec.Coder) *swarm {
	sw := s.packer.newSwarm()
	sw.codeHead(c)
	s.decodeRecords(c, sw)
	if _, found := s.sweepQueue.find(&sw.hash); found {
		c.Fail("torrent %v is there twice", sw.hash)
	}
	return sw
}

// codeHead codes all but the swarms.
func (s *Shard) codeHead(c *codec.Coder) {
	// The format's version is the feature level.
	c.SetLevel(codec.VersionUpTo(c, "torrent shard", uint8(s.policy.FeatureLevel()), uint8(model.LevelMax)))
	s.policy.Code(c)
	s.clock.Code(c)
	s.outbox.Code(c)
	codec.Slice(c, &s.leases)
	s.history.Code(c)
	s.traffic.Code(c)
	codec.Int(c, &s.announces)
	if c.AtLevel(2) {
		s.fragments.Code(c)
	}
	codec.MapFunc(c, &s.dormant, model.InfoHash.Compare,
		func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, func(c *codec.Coder, t *totals) { t.code(c) })
	if c.AtLevel(2) {
		s.codeLevel2(c)
	}
	if c.AtLevel(3) {
		s.withdrawals.Code(c)
		s.imports.Code(c)
		codeSubject := func(c *codec.Coder, key *subject) { key.code(c) }
		codec.MapFunc(c, &s.fences, subject.compare, codeSubject, func(c *codec.Coder, f *fence) { f.code(c) })
		codec.MapFunc(c, (*map[subject]spentToken)(&s.spentTokens), subject.compare, codeSubject, func(c *codec.Coder, t *spentToken) { t.code(c) })
		codec.Slice(c, &s.doubts)
		codec.Slice(c, &s.reservations)
		s.codeBackedUpPercents(c)
		codec.Slice(c, (*[]judgment)(&s.judged))
		codec.Int(c, &s.movingInAtMs)
		codec.Int(c, &s.hosts.atWorkMs)
		codec.Int(c, &s.hosts.awayMs)
	}
	if c.AtLevel(4) {
		s.codeSections(c)
	}
}

// codeHead codes all but the records.
func (sw *swarm) codeHead(c *codec.Coder) {
	sw.hash.Code(c)
	sw.codeFields(c)
}

// codeAges codes the first of codeFields.
func (sw *swarm) codeAges(c *codec.Coder) {
	for _, n := range [...]*int64{&sw.size, &sw.pieceLength, &sw.firstAtMs, &sw.sweptAtMs, &sw.leechedAtMs, &sw.newLeechers, &sw.watches} {
		codec.Int(c, n)
	}
}

func (sw *swarm) codeFields(c *codec.Coder) {
	sw.codeAges(c)
	sw.code(c)
	sw.rate.Code(c)
	codec.Bool(c, &sw.watched)
	codec.Optional(c, &sw.buffer)
	codec.Bulk(c, &sw.wide)
	if c.AtLevel(2) {
		sw.codeLevel2(c)
	}
	if c.AtLevel(3) {
		sw.codeHeld(c)
		codec.Int(c, &sw.importedAtMs)
		codec.Uint(c, &sw.siteID)
	}
	if c.AtLevel(4) {
		sw.codeSections(c)
	}
}
