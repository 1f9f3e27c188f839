package faultsim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// partners are the two nodes that outlive the third of a cluster. early is A's disk from before that death.
type partners struct {
	*task
	a, b, dead *node
	early      *disk
}

// playOutlived runs a script once the third node has been dead for a while. In the end
// all run again, and must become whole with no operator and with exact totals.
func playOutlived(t *testing.T, script func(partners)) {
	t.Helper()
	playOutlivedAt(t, levelSwitch{}, script)
}

func playOutlivedAt(t *testing.T, levels levelSwitch, script func(partners)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(2) {
		w := newWorld(rand.New(rand.NewPCG(seed, 9)), shape{
			nodes: 3, upgrades: levels, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 3 * time.Second,
		}, flagOptions())
		err := w.direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.startLoad()
			p := partners{task: s, a: s.nodes[seed], b: s.nodes[1-seed], dead: s.nodes[2], early: s.nodes[seed].disk.synced()}
			p.dead.kill()
			s.sleep(6 * time.Second)
			script(p)
			s.healNetwork()
			for _, n := range s.members() {
				n.start()
			}
			s.sleep(time.Second)
			s.require("the cluster is whole", s.whole)
			s.conclude()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (p partners) expectServed(after time.Duration, through ...*node) {
	p.sleep(after)
	stream := p.offer(time.Second, through...)
	p.expect(stream.refused == 0, "%d announces are refused\n%s", stream.refused, p.describe())
}

func (p partners) expectDown(through ...*node) {
	p.sleep(4 * time.Second)
	stream := p.offer(time.Second, through...)
	p.expect(stream.refused == len(stream.latencies), "%d announces are acknowledged", len(stream.latencies)-stream.refused)
}

// split returns as soon as a node has made the child.
func (p partners) split() {
	p.spawn(func(t *task) { t.wantShards(2) })
	p.awaitCount("splits_applied", 5*time.Second)
}

func (p partners) writeOff(n *node) (err error) {
	p.a.process.enqueue(func() { err = p.a.process.host.WriteOff(n.id) })
	p.sleep(time.Millisecond)
	return err
}

func (n *node) reboot() {
	n.cutPower()
	n.start()
}

var partnersReboots = map[string]func(partners){
	"of one":  func(p partners) { p.a.reboot() },
	"of both": func(p partners) { p.a.reboot(); p.b.reboot() },
	"of one that takes long": func(p partners) {
		p.a.cutPower()
		p.sleep(10 * time.Second)
		p.a.start()
	},
	"of one with a disk from before the death": func(p partners) {
		p.a.restoreCopy(p.early, true)
		p.sleep(3 * time.Second) // A leader that still knows what it has acknowledged would have it rebuilt.
		p.a.start()
	},
}

// expectNoVouch requires service after a time, and that neither status asks for a vouch meanwhile.
func (p partners) expectNoVouch(after time.Duration) {
	p.sleep(time.Second) // for the nodes to hear each other
	asks := p.await(after-time.Second, func() bool { return p.a.status().NeedsVouch || p.b.statusOf(p.a).NeedsVouch })
	p.expect(!asks, "the status asks for a vouch")
	p.expectServed(0, p.a, p.b)
}

func TestARebootBesideANodeThatHasBeenDeadNeedsNoOperator(t *testing.T) {
	for name, reboot := range partnersReboots {
		t.Run(name, func(t *testing.T) {
			playOutlived(t, func(p partners) {
				for range 2 {
					reboot(p)
					p.expectNoVouch(4 * time.Second)
				}
			})
		})
	}
}

// A disk from before the split has no replica of the child at first, but has not lost it.
func TestARebootBesideADeadNodeAndAnUnsavedChildNeedsNoOperator(t *testing.T) {
	for name, reboot := range partnersReboots {
		t.Run(name, func(t *testing.T) {
			playOutlived(t, func(p partners) {
				p.splitsUpTo = slowSavesFrom
				p.split()
				p.sleep(time.Second)
				limit := 4 * time.Second
				if strings.Contains(name, "disk") {
					limit += 5 * time.Second // Once the parent is cleared, the child takes up to 3 s to save, and has its own wait of 2 s.
				}
				reboot(p)
				p.expectNoVouch(limit)
				p.expect(p.total("waived_for_a_loss") == 0, "a suspension was waived")
			})
		})
	}
}

func TestKnownBugANodeThatReturnsAfterASecondDeathMakesNoMajority(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.kill()
		p.dead.start()
		p.sleep(6 * time.Second)
		stream := p.offer(time.Second, p.a, p.dead)
		knownbug.ExpectUnsized(t, stream.refused == 0, "%d of %d announces are refused", stream.refused, len(stream.latencies))
	})
}

func TestTheStatusShowsASuspendedVoter(t *testing.T) {
	playOutlived(t, func(p partners) {
		for _, group := range p.a.process.host.Status().Groups {
			wrong := func(m replica.MemberStatus) bool { return m.Suspended != (m.Node == p.dead.id) }
			p.expect(!slices.ContainsFunc(group.Replicas, wrong), "%s has %+v", group.Name, group.Replicas)
		}
	})
}

func TestAVoterThatIsBackCountsAgain(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.dead.reboot()
		p.require("the cluster is whole", p.whole)
		p.b.cutPower()
		p.expectServed(2*time.Second, p.a, p.dead)
	})
}

func TestASuspendedVoterIsReplacedLikeAnyOther(t *testing.T) {
	for name, replace := range map[string]func(partners) *node{
		"by an empty disk": func(p partners) *node {
			p.dead.disk = newDisk()
			p.dead.start()
			return p.dead
		},
		"by another node": func(p partners) *node {
			bury(p.dead)
			p.growZone("", func() {})
			p.administer(roster.Remove, p.dead)
			return p.nodes[len(p.nodes)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOutlived(t, func(p partners) {
				successor := replace(p)
				p.require("the cluster is whole", p.whole)
				p.b.cutPower()
				p.expectServed(2*time.Second, p.a, successor)
			})
		})
	}
}

func TestASurvivorGoesOnWithTheSuspendedVoterOnceTheOtherIsEmpty(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.kill()
		p.b.disk = newDisk()
		p.b.start()
		p.expectDown(p.a, p.b)
		p.b.kill()
		p.a.kill() // It must remember what it has heard.
		p.a.start()
		p.dead.start()
		p.sleep(time.Second)
		p.expect(p.dead.status().Replicas > 0 && p.total("waived_for_a_loss") > 0, "nothing was waived")
		p.b.start()
		p.expectServed(4*time.Second, p.a, p.dead)
	})
}

func TestASurvivorGoesOnWithTheSuspendedVoterOnceTheOtherIsWrittenOff(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.expect(p.writeOff(p.b) != nil, "a node that runs is written off")
		p.b.kill()
		p.dead.start()
		p.expectDown(p.a, p.dead)
		p.expect(p.a.status().NeedsWriteOff == p.b.id && p.dead.status().NeedsWriteOff == 0, "the status has %+v", p.a.process.host.Status().Nodes)
		p.expect(p.writeOff(p.dead) != nil && p.writeOff(p.b) == nil, "the wrong node can be written off")
		p.expectServed(2*time.Second, p.a, p.dead)
	})
}

// The voter that is back has no replica of the child until the parent serves again.
func TestOneWriteOffAlsoFreesAChildThatTheSuspendedVoterHasMissed(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.split()
		p.sleep(3 * time.Second)
		p.b.kill()
		p.dead.start()
		p.require("the status asks for a write-off", func() bool { return p.a.status().NeedsWriteOff != 0 })
		p.expect(p.writeOff(p.b) == nil, "the write-off is refused")
		p.expectServed(4*time.Second, p.a, p.dead)
	})
}

func TestADiskThatHasMovedWritesNobodyOff(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.kill()
		p.dead.start()
		p.a.move()
		p.a.start()
		p.require("the status asks for a write-off", func() bool { return p.a.status().NeedsWriteOff != 0 })
		p.expect(p.writeOff(p.b) != nil && p.total("waived_by_operator") == 0, "the write-off is taken")
	})
}

// B starts once without its disk, so A waives the suspension.
func TestTheStatusAsksForAVouchIfThePartnerCannotClearADisk(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.cutPower()
		unmounted := p.b.disk
		p.b.disk = newDisk()
		p.b.start()
		p.expectDown(p.a, p.b)
		p.b.restoreCopy(unmounted, true)
		p.b.start()
		p.expectDown(p.a, p.b)
		p.expect(p.b.status().NeedsVouch && p.a.statusOf(p.b).NeedsVouch, "the status asks for no vouch")
		vouch(p.task, p.b)
		p.expectServed(2*time.Second, p.a, p.b)
	})
}

// A returns with a disk that knows of no suspension, and meets only the voter that has missed everything.
func TestAnOldDiskAndASuspendedVoterMakeNoMajority(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.b.kill()
		p.a.restoreCopy(p.early, true)
		p.a.start()
		p.dead.start()
		p.expectDown(p.a, p.dead)
	})
}

func TestASuspendedVoterThatIsBackCommitsNothingWithOnePartner(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.meetTheDeadAlone(p.a, []*node{p.dead}, p.dead.start)
		p.a.restoreCopy(p.early, true)
		p.a.start()
		p.expectServed(5*time.Second, p.a, p.b)
	})
}

// A goes on with the voter that is back while B is cut off, and forgets that. B has the end of the suspension in its log, and no more.
func TestAPartnerClearsNobodyOnceTheSuspendedVoterMayBeBack(t *testing.T) {
	playOutlived(t, func(p partners) {
		p.sever(true, p.b, p.dead)
		p.network.distance[link{p.a.id, p.b.id}] = 50 * time.Millisecond
		p.dead.start()
		p.awaitCount("voters_reinstated", time.Second)
		p.sleep(75 * time.Millisecond)
		p.cutOff(p.b, false, true)
		p.sleep(50 * time.Millisecond)
		clear(p.network.distance)
		p.cutOff(p.b, true, true)
		p.sleep(4 * time.Second)
		p.cutOff(p.dead, true, true)
		p.sever(false, p.a, p.b)
		p.a.restoreCopy(p.early, true)
		p.a.start()
		p.sleep(6 * time.Second)
	})
}

// The child's other voters are in doubt. At feature level 6 it inherits no suspension, and so needs the one that must first be sent its parent's log.
func TestASuspendedVoterReturnsToAParentWhoseChildHasNoLeader(t *testing.T) {
	for name, levels := range map[string]levelSwitch{"at level 6": {model.Level6, model.Level6}, "at the newest level": {}} {
		t.Run(name, func(t *testing.T) {
			playOutlivedAt(t, levels, func(p partners) {
				p.split()
				p.a.reboot()
				p.b.reboot()
				p.sleep(5 * time.Second)
			})
		})
	}
}
