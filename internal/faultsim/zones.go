package faultsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// RunZoned is Run for five to seven nodes in three zones, mostly with five replicas.
func RunZoned(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 2))
	drawn := drawShape(random, levelSwitch{})
	drawn.addZones(random)
	return runShape(random, drawn, options)
}

func (s *shape) addZones(random *rand.Rand) {
	s.nodes, s.zones, s.upgrades = 5+random.IntN(3), 3, levelSwitch{}
	s.replicas = []roster.Replicas{roster.VotersMin, roster.VotersMax, roster.VotersMax, roster.VotersMax}[random.IntN(4)]
}

// zoneFaults join the others in a run with zones.
var zoneFaults = []fault{
	isolateZone, isolateZone, powerLossOfZone, loseZone, loseZone, loseTwo, resize, resize,
	powerLossWithADeath, powerLossWithADeath, forgetAcknowledgement, forgetAcknowledgement, forgetVote, forgetCommit,
}

func (s *shape) zoneOf(founder int) string {
	if s.zones == 0 {
		return ""
	}
	return string(rune('a' + founder%s.zones))
}

// splitZone returns the members in a node's zone, and the rest.
func (w *world) splitZone(n *node) (inside, outside []*node) {
	inside = slices.DeleteFunc(w.members(), func(other *node) bool { return other.zone != n.zone })
	return inside, w.except(inside...)
}

func (w *world) except(nodes ...*node) []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return slices.Contains(nodes, n) })
}

// inOneZone takes a bit for each node.
func (w *world) inOneZone(nodes uint64) bool {
	var zones []string
	for _, n := range w.nodes {
		if n.zone != "" && nodes&(1<<n.id) != 0 {
			zones = append(zones, n.zone)
		}
	}
	return len(slices.Compact(zones)) == 1
}

// sever cuts or mends the links between a node and some others, both ways.
func (w *world) sever(cut bool, n *node, others ...*node) {
	for _, other := range others {
		w.network.cut[link{n.id, other.id}], w.network.cut[link{other.id, n.id}] = cut, cut
	}
	w.checks.refusal.noteCuts()
}

func isolateZone(t *task, n *node) {
	t.note("zones_isolated", n.zone)
	inside, outside := t.splitZone(n)
	for _, n := range inside {
		t.sever(true, n, outside...)
	}
	t.outage()
	t.healNetwork()
}

func powerLossOfZone(t *task, n *node) {
	t.awaitWrite(n)
	t.note("power_losses_of_zones", n.zone)
	inside, _ := t.splitZone(n)
	for _, n := range inside {
		n.cutPower()
	}
	t.outage()
	for _, n := range inside {
		n.start()
	}
}

// loseTogether destroys machines at one moment, and later sets up empty ones in their places.
func (t *task) loseTogether(event string, lost ...*node) {
	if t.harmed != nil || !t.harm(lost[0]) {
		return
	}
	t.repeatable, t.companions = false, lost[1:]
	for _, n := range lost {
		t.note(event, n.id)
		n.cutPower()
		n.disk = newDisk()
	}
	t.outage()
	for _, n := range lost {
		n.start()
	}
}

func loseZone(t *task, n *node) {
	if inside, _ := t.splitZone(n); len(inside) > 0 {
		t.loseTogether("disks_lost_with_their_zones", inside...)
	}
}

func loseTwo(t *task, n *node) {
	if t.fewestVoters == roster.VotersMax {
		t.loseTogether("disks_lost_in_pairs", n, pick(t.world, t.except(n)))
	}
}

func powerLossWithADeath(t *task, n *node) {
	t.spawn(func(t *task) { powerLossOfAll(t, n) })
	t.sleep(t.between(0, 4*time.Second))
	pick(t.world, []fault{destroy, wipe})(t, n)
	t.sleep(4 * time.Second)
}

// resizing follows the operator's changes of the number of replicas.
type resizing struct {
	// fewestVoters is a number of voters that every group surely has.
	fewestVoters int
	resizeTicket fsm.Ticket
	resizeOpen   bool
}

// resize goes from three replicas to five, or back.
func resize(t *task, _ *node) {
	if t.resizeOpen || t.harmed != nil {
		return
	}
	t.resizeTicket = t.resizeTicket.Next(t.unixMs())
	t.replicas, t.fewestVoters, t.resizeOpen = roster.VotersMin+roster.VotersMax-t.replicas, roster.VotersMin, true
	t.note("resizes", t.replicas)
	t.insist(func() error {
		_, err := roster.SetReplicas.Call(t.anywhere(), fsm.Roster, &fsm.Ticketed[roster.Replicas, *roster.Replicas]{Ticket: t.resizeTicket, Request: t.replicas})
		return err
	})
	for t.sleep(newsDelay); !t.whole() || !t.allHaveVoters(int(t.replicas)); {
		t.sleep(500 * time.Millisecond)
	}
	t.fewestVoters, t.resizeOpen = int(t.replicas), false
}

func (w *world) allHaveVoters(count int) bool {
	for _, group := range w.members()[0].process.host.Status().Groups {
		voters := 0
		for _, member := range group.Replicas {
			if member.Voter {
				voters++
			}
		}
		if voters != count {
			return false
		}
	}
	return true
}
