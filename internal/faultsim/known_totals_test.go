package faultsim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Readiness asks only whether announces can be acknowledged. What the outboxes held at a crash is delivered afterwards.
func TestKnownBugNodesAreReadyBeforeTheTotalsHaveCaughtUp(t *testing.T) {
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
		s.insist(func() error {
			account, err := ledger.GetMember.Call(s.anywhere(), s.layout.MemberGroup(a.Member), &a.Member)
			if err == nil && account.Claimed < uploaded {
				behind++
			}
			return err
		})
	})
	knownbug.Expect(t, behind == 0, "after %d of %d restarts all nodes were ready, and a total lacked an announce of 10 s before", behind, seeds)
}
