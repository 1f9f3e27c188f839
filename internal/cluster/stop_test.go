package cluster

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// poisoned is a writer whose commands and queries a faulty build cannot handle.
const poisoned = 1

// faulty is a tally with a bug, until that is mended.
type faulty struct {
	*tally
	mended *atomic.Bool
	// apply replaces the second command of the poisoned writer, after its write to the archive has begun.
	apply func(*tally) []byte
}

func (m *faulty) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	if !m.mended.Load() && slices.Equal(command, add.Encode(&numbered{poisoned, 2})) {
		m.archive.Put([]byte("half an entry"), nil)
		return m.apply(m.tally)
	}
	return m.tally.Apply(at, command, wantReply)
}

func (m *faulty) Query(query []byte) []byte {
	if !m.mended.Load() {
		panic("a bad query")
	}
	return m.tally.Query(query)
}

func (r *rig) membersOf(i int, group fsm.Group) []replica.MemberStatus {
	groups := r.statusOn(i).Groups
	return groups[slices.IndexFunc(groups, func(g replica.GroupStatus) bool { return g.Group == group })].Replicas
}

func TestACommandThatCannotBeAppliedStopsItsGroupAlone(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for reason, apply := range map[string]func(*tally) []byte{
		"panic: a bad command": func(*tally) []byte { panic("a bad command") },
		"of a later build":     func(m *tally) []byte { return m.Apply(fsm.Stamp{}, []byte{99}, false) },
	} {
		t.Run(reason, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T) {
				r, mended, group := newRig(t), new(atomic.Bool), groupOf(poisoned)
				r.factory = func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
					return &faulty{newTally(group, archive).(*tally), mended, apply}
				}
				r.found()
				r.await("the first command", func() bool { _, err := add.Call(r.node(0), group, &numbered{poisoned, 1}); return err == nil })
				if _, err := audit.Call(r.node(0), group, &numbered{writer: poisoned}); !errors.Is(err, fsm.ErrUnavailable) {
					t.Fatalf("a query that panics gave %v", err)
				}
				r.awaitService(group)

				if _, err := add.Call(r.node(0), group, &numbered{poisoned, 2}); !errors.Is(err, fsm.ErrUnavailable) {
					t.Fatalf("the command gave %v", err)
				}
				r.await("a status that says why", func() bool {
					stopped := slices.DeleteFunc(r.membersOf(0, group), func(m replica.MemberStatus) bool {
						return m.Trust != replica.Stopped || !strings.Contains(m.StopReason, reason)
					})
					return len(stopped) >= 2 && r.node(0).Ready()
				})
				for i := range 3 {
					r.await("every node to stay in service, and to show the fault", func() bool {
						status := r.statusOn(i)
						return r.node(i).InService() && status.Ready && !status.FullyReplicated
					})
				}
				for _, other := range testLayout.Groups()[1:] {
					if other != group {
						r.awaitService(other)
					}
				}

				mended.Store(true)
				for i := range 3 {
					must(t, r.node(i).Close())
					r.start(i)
				}
				r.awaitWhole()
				for i := range 3 {
					if count := r.auditReplica(i, poisoned); count != 2 {
						t.Errorf("with the bug mended node %d has %d commands of 2", i+1, count)
					}
				}
			})
		})
	}
}

func TestAReplicaThatDiffersIsNamedAndGivesUpTheLead(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r, group := newRig(t), groupOf(1)
		for i := range r.configs {
			r.configs[i].CompareEvery = time.Second
		}
		l := r.found().startLoad()
		differing := func(observer int) (nodes []int) {
			for _, m := range r.membersOf(observer, group) {
				if m.Differs {
					nodes = append(nodes, int(m.Node)-1)
				}
			}
			return nodes
		}
		r.await("every group to be compared under load", func() bool {
			if nodes := differing(0); nodes != nil {
				t.Fatalf("the equal replicas on %v are said to differ", nodes)
			}
			return !slices.ContainsFunc(r.statusOn(0).Groups, func(g replica.GroupStatus) bool { return g.ComparedAtMs == 0 })
		})
		l.stop()

		var leader int
		r.await("a leader", func() bool { leader = (leader + 1) % 3; return r.node(leader).Leads(group) })
		_, err := ask(r.node(leader).engine.Load(), func(h *replica.Host) bool {
			return h.Inspect(group, func(m fsm.StateMachine, _ fsm.Stamp) { m.(*hosted).StateMachine.(*tally).counts[77] = 1 })
		})
		must(t, err)
		for observer := range 3 {
			r.await("the odd replica to be named", func() bool { return slices.Equal(differing(observer), []int{leader}) })
		}
		r.await("another leader", func() bool { return !r.node(leader).Leads(group) })
		r.awaitService(group)
		r.await("its node to take backups from another", func() bool {
			holder, err := r.node(leader).engine.Load().holderOf(group)
			return err == nil && int(holder)-1 != leader
		})
	})
}
