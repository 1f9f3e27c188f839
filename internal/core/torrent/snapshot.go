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
	s.indexSwarms()
	return nil
}

// indexSwarms makes anew all that follows from the swarms, after a restore or a split.
func (s *Shard) indexSwarms() {
	s.swarms, s.spares, s.downloads = make(map[model.InfoHash]*swarm, len(s.sweepQueue)), map[model.MemberID]int{}, map[model.MemberID]int32{}
	s.open, s.snapshotted, s.watched, s.trials, s.listedPeers = nil, nil, nil, nil, 0
	s.packing.loose, s.canaryIndex = len(s.sweepQueue), nil
	for _, sw := range s.sweepQueue {
		s.swarms[sw.hash], sw.schedule = sw, nil
		s.listedPeers += sw.listed()
		s.countSpares(sw, +1)
		for _, i := range sw.lists[roleLeecher] {
			if member := sw.peers[i].member; sw.leecherOf(member) == i {
				s.countDownload(member, +1)
			}
		}
		s.reschedule(sw)
		s.listTrials(sw)
		s.indexCanaries(sw)
		if sw.watched {
			s.watched = append(s.watched, sw)
		}
	}
}

// Code implements codec.Value. Decode only through Restore.
func (s *Shard) Code(c *codec.Coder) {
	s.codeHead(c)
	if c.Decoding() {
		s.counters = newCounters(&s.policy)
		if level := uint8(s.policy.FeatureLevel()); !c.AtLevel(level) || c.AtLevel(level+1) {
			c.Fail("the version does not fit the feature level")
		}
	}
	codePeer := func(c *codec.Coder, p *peer) { p.code(c, s.counters) }
	codec.SliceOf(c, &s.sweepQueue, func(c *codec.Coder, item **swarm) {
		if c.Decoding() {
			*item = s.swarmPool.get()
		}
		sw := *item
		sw.codeHead(c)
		if decoded := sw.buffer; c.Decoding() && decoded != nil {
			sw.buffer = s.bufferPool.get()
			*sw.buffer = *decoded
		}
		codec.SliceOf(c, &sw.peers, codePeer)
		if c.Decoding() && c.Err() == nil && (!sw.rebuild() || sw.watched && sw.buffer == nil) {
			c.Fail("torrent %v is inconsistent", sw.hash)
		}
	})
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
		codec.MapFunc(c, &s.spentTokens, subject.compare, codeSubject, func(c *codec.Coder, t *spentToken) { t.code(c) })
		codec.Slice(c, &s.doubts)
		codec.Slice(c, &s.reservations)
		s.codeBackedUpPercents(c)
		codec.Slice(c, &s.judged)
		codec.Int(c, &s.movingInAtMs)
		codec.Int(c, &s.witnessesAtWorkMs)
		codec.Int(c, &s.witnessesAwayMs)
	}
	if c.AtLevel(4) {
		s.codeSections(c)
	}
}

// codeHead codes all but the records.
func (sw *swarm) codeHead(c *codec.Coder) {
	sw.hash.Code(c)
	for _, n := range [...]*int64{&sw.size, &sw.pieceLength, &sw.firstAtMs, &sw.sweptAtMs, &sw.leechedAtMs, &sw.newLeechers, &sw.watches} {
		codec.Int(c, n)
	}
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

func (p *peer) code(c *codec.Coder, counters *counters) {
	p.member.Code(c)
	p.id.Code(c)
	codec.Fixed(c, p.address[:])
	codec.Uint(c, &p.role)
	codec.Uint(c, &p.flags)
	codec.Int(c, &p.position)
	codec.Uint(c, &p.staleMs)
	codec.Uint(c, &p.seededMs)
	codec.Uint(c, &p.claim)
	codec.Int(c, &p.heardAtMs)
	if c.AtLevel(2) {
		p.activity.code(c)
	}
	if c.AtLevel(3) {
		codec.Uint(c, &p.earnedMs)
		p.passkeys.code(c)
	}
	counters.code(c, p)
}
