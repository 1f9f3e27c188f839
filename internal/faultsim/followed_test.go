package faultsim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// follower stands in for that of a continuous backup. Each second it tells one of its nodes how far it has read, and reads on.
type follower struct {
	positions replica.BackupPositions
	down      bool
}

func (t *task) startFollower(asked ...*node) *follower {
	f := &follower{positions: replica.BackupPositions{}}
	t.spawn(func(t *task) {
		for ; ; t.sleep(time.Second) {
			if i := slices.IndexFunc(asked, func(n *node) bool { return n.process != nil }); i >= 0 && !f.down {
				p := asked[i].process
				p.enqueue(func() { f.ask(p) })
			}
		}
	})
	t.sleep(3 * time.Second)
	return f
}

func (f *follower) ask(p *process) {
	p.host.HearBackup(f.positions)
	for _, group := range p.world.layout.Groups() {
		if group != fsm.Roster {
			if read := p.host.ReadTail(group, fsm.Stamp{}); read.Last().Index > f.positions[group].Index {
				f.positions[group] = read.Last()
			}
		}
	}
}

func TestAMajorityOfOldDisksStaysDownBehindItsBackup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ voters, old int }{
		"two of three": {roster.VotersMin, 2}, "all three": {roster.VotersMin, 3}, "three of five": {roster.VotersMax, 3},
	} {
		t.Run(name, func(t *testing.T) {
			playZoned(t, c.voters, roster.Replicas(c.voters), 2, func(s *task) {
				old := s.nodes[:c.old]
				f := s.startFollower(old[0])
				for _, n := range s.nodes[c.old:] {
					n.kill()
				}
				var copies []*disk
				for _, n := range old {
					copies = append(copies, n.disk.synced())
				}
				s.sleep(3 * time.Second)
				s.offer(time.Second, old...)
				s.sleep(2 * time.Second)
				var current []*disk
				for i, n := range old {
					n.cutPower()
					current = append(current, n.disk)
					n.restoreCopy(copies[i], true)
				}
				f.down = true
				for _, n := range s.nodes {
					n.start()
				}
				early := s.offer(5*time.Second, s.nodes...)
				f.down = false
				s.sleep(15 * time.Second)
				f.down = true
				s.sleep(15 * time.Second)
				for _, n := range old {
					vouch(s, n)
				}
				late := s.offer(2*time.Second, s.nodes...)
				s.expect(early.refused == len(early.latencies) && late.refused == len(late.latencies), "announces were acknowledged on old disks")
				status := s.nodes[c.voters-1].process.host.Status()
				s.expect(slices.ContainsFunc(status.Nodes, func(n replica.NodeStatus) bool { return n.BehindBackup }), "the status does not say why")

				for i, n := range old {
					n.restoreCopy(current[i], true)
				}
				f.down = false
				s.rebootAll()
				s.require("the current disks serve", s.whole)
			})
		})
	}
}

func TestAPowerCutWaitsForAFollowerOnlyIfOneIsExpected(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		prepare func(*task)
		service time.Duration
	}{
		"no follower":      {func(*task) {}, 3 * time.Second},
		"a follower":       {func(s *task) { s.startFollower(s.nodes[2]) }, 4 * time.Second},
		"one that is down": {func(s *task) { s.startFollower(s.nodes[2]).down = true }, 13 * time.Second},
		"one that is retired": {func(s *task) {
			s.startFollower(s.nodes[2]).down = true
			s.sleep(16 * time.Minute)
		}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, 1, func(s *task) {
				c.prepare(s)
				s.offer(2*time.Second, s.nodes...)
				s.rebootAll()
				s.expectService(c.service)
			})
		})
	}
}

func TestOneRebootDoesNotWaitForAFollower(t *testing.T) {
	t.Parallel()
	play(t, 3, 2, func(s *task) {
		s.startFollower(s.nodes[0]).down = true
		s.nodes[1].cutPower()
		s.nodes[1].start()
		s.sleep(2 * time.Second)
		bury(s.nodes[2])
		s.expectService(4 * time.Second)
	})
}

// No fault in the mix takes a majority of disks back, so no follower may keep the cluster down.
func TestFollowedSeeds(t *testing.T) {
	sweep(t, func(seed uint64, options Options) (map[string]uint64, error) {
		random, followed := rand.New(rand.NewPCG(seed, 4)), false
		follow := func(t *task, first *node) {
			if !followed {
				followed = true
				t.startFollower(t.members()...)
			}
			powerLossOfAll(t, first)
		}
		return runShape(random, drawShape(random, levelSwitch{}), options, follow, follow)
	}, max(1, *seedCount/4), slices.Concat(onlyWithMoves, onlyWithSplits, neverSimulated))
}

func TestOldDisksStayBehindTheirBackupThroughRestartsWithoutItsFollower(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *task, current []*disk){
		"until one current disk is back": func(s *task, current []*disk) {
			s.nodes[0].restoreCopy(current[0], true)
			s.nodes[0].start()
		},
		"until a vouch": func(s *task, _ []*disk) {
			for _, n := range s.nodes {
				vouch(s, n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := scriptedWorld(3, 0)
			w.options.Promise = slices.Index(promises, refusal) + 1 // The vouch gives the last writes up.
			err := w.direct(func(s *task) {
				s.require("the cluster has started", s.whole)
				s.startLoad()
				f := s.startFollower(s.nodes[0])
				var copies, current []*disk
				for _, n := range s.nodes {
					copies = append(copies, n.disk.synced())
				}
				s.sleep(8 * time.Second)
				for i, n := range s.nodes {
					n.cutPower()
					current = append(current, n.disk)
					n.restoreCopy(copies[i], true)
				}
				for _, n := range s.nodes {
					n.start()
				}
				s.sleep(5 * time.Second)
				f.down = true
				s.rebootAll()
				s.sleep(15 * time.Second)
				stream := s.offer(time.Second, s.nodes...)
				s.expect(stream.refused == len(stream.latencies) && s.nodes[1].status().BehindBackup, "the old disks go on")
				end(s, current)
				s.expectService(15 * time.Second)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
