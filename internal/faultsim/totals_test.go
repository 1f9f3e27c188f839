package faultsim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// awaitOutboxes waits as the API does before it reads a member shard.
func (t *task) awaitOutboxes(destination fsm.Group) {
	watermarks := pipeline.NewWatermarks(t.layout)
	for _, source := range t.layout.TorrentGroups() {
		t.insist(func() error {
			marks, err := torrent.ReadMarks.Call(t.anywhere(), source, &codec.Empty{})
			watermarks.NoteMarks(source, marks, 1)
			return err
		})
	}
	t.require("the outboxes have caught up", func() bool {
		if cursors, err := ledger.ReadCursors.Call(t.anywhere(), destination, &codec.Empty{}); err == nil {
			watermarks.NoteCursors(destination, cursors)
		}
		return !watermarks.Waits(destination)
	})
}

// Readiness asks only whether announces can be acknowledged. A read waits for what the outboxes held at a crash.
func TestNodesAreReadyBeforeTheTotalsHaveCaughtUp(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const uploaded, seeds = 1000, 20
	behind := 0
	play(t, 3, seeds, func(s *task) {
		a := s.newPeer()
		s.insist(func() error { return s.anywhere().announce(&a) })
		a.Event, a.Uploaded = model.EventNone, uploaded
		s.checks.durability.noteSent(a.Member, totals{uploaded: uploaded})
		s.insist(func() error { return s.anywhere().announce(&a) })
		s.checks.durability.noteAcknowledged(a.Member, totals{uploaded: uploaded})
		for _, n := range s.nodes {
			n.kill()
		}
		s.sleep(10 * time.Second)
		for _, n := range s.nodes {
			n.start()
		}
		s.require("every node is ready", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.process.host.InService() })
		})
		s.awaitOutboxes(s.layout.MemberGroup(a.Member))
		s.insist(func() error {
			account, err := ledger.GetMember.Call(s.anywhere(), s.layout.MemberGroup(a.Member), &a.Member)
			if err == nil && account.Claimed < uploaded {
				behind++
			}
			return err
		})
	})
	if behind > 0 {
		t.Errorf("after %d of %d restarts all nodes were ready, and a total lacked an announce of 10 s before", behind, seeds)
	}
}
