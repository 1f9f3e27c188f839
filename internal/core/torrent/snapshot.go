package torrent

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Snapshot implements fsm.StateMachine.
func (s *Shard) Snapshot(dst []byte) []byte { return codec.Append(dst, s) }

// Restore implements fsm.StateMachine. After an error the shard is unchanged.
func (s *Shard) Restore(snapshot []byte) error {
	return s.RestoreFrom(new(codec.Decoder(snapshot)))
}

// RestoreFrom implements fsm.StreamRestorer.
func (s *Shard) RestoreFrom(c *codec.Coder) error {
	return s.replace(func(fresh *Shard) error {
		fresh.Code(c)
		return c.Finish()
	})
}

// replace makes s the shard that fill makes of an empty one.
func (s *Shard) replace(fill func(fresh *Shard) error) error {
	fresh := New(s.frame.Group, s.frame.Layout.AfterSplits(0), s.frame.Policy, s.archive)
	fresh.UsePages(s.registry.Retired.Pages)
	if err := fill(fresh); err != nil {
		return fmt.Errorf("snapshot of %v: %w", s.frame.Group, err)
	}
	*s = *fresh
	s.connect()
	s.indexSwarms()
	return nil
}

// indexSwarms makes anew all that follows from the swarms, after a restore or a split.
func (s *Shard) indexSwarms() {
	s.registry.ResetCounts()
	s.watch.ResetIndexes()
	plain := s.swarms.Recount(func(sw *swarms.Swarm) {
		s.registry.CountRecords(sw)
		s.watch.IndexSwarm(sw)
	})
	s.registry.ListedPeers += plain
}

// Code implements codec.Value. Decode only through Restore.
func (s *Shard) Code(c *codec.Coder) {
	if c.Decoding() {
		s.swarms.Decode(c, s.decodeHead(c))
		return
	}
	s.codeHead(c)
	s.swarms.Encode(c)
}

// decodeHead returns how many swarms follow.
func (s *Shard) decodeHead(c *codec.Coder) int {
	s.codeHead(c)
	if level := uint8(s.frame.Policy.FeatureLevel()); !c.AtLevel(level) || c.AtLevel(level+1) {
		c.Fail("the version does not fit the feature level")
	}
	return codec.Len(c, 0)
}

// codeHead codes all but the swarms.
func (s *Shard) codeHead(c *codec.Coder) {
	// The format's version is the feature level.
	c.SetLevel(codec.VersionUpTo(c, "torrent shard", uint8(s.frame.Policy.FeatureLevel()), uint8(model.LevelMax)))
	s.frame.Policy.Code(c)
	s.frame.Clock.Code(c)
	s.outbox.Code(c)
	s.sealer.CodeLeases(c)
	s.sealer.History.Code(c)
	s.watch.CodeTraffic(c)
	codec.Int(c, &s.swarms.Announces)
	if c.AtLevel(2) {
		s.fragments.Code(c)
	}
	codec.MapFunc(c, &s.swarms.Dormant, model.InfoHash.Compare,
		func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, func(c *codec.Coder, t *swarms.Totals) { t.CodeTotals(c) })
	if c.AtLevel(2) {
		s.codeLevel2(c)
	}
	if c.AtLevel(3) {
		s.withdrawals.Code(c)
		s.registry.CodeFences(c)
		s.teller.CodeTokens(c)
		codec.Slice(c, &s.doubts)
		codec.Slice(c, &s.reservations)
		s.teller.CodeBackedUpPercents(c)
		s.sealer.CodeRestored(c)
		s.watch.CodeAbsences(c)
	}
	if c.AtLevel(4) {
		s.codeSections(c)
	}
}
