package bench

import (
	"fmt"
	"sync/atomic"
)

// A seedbox host's clients all end without a word, and start again under new peer ids at their old endpoints.

const (
	// hostedOneIn of the members are on that host, the heaviest among them.
	hostedOneIn = 500
	// At the largest site it has the heaviest members instead, until they hold this many peers.
	largestHostPeers = 950_000
)

// hosted returns whether a member is on that host.
func (p *population) hosted() func(member uint32) bool {
	if p.options.LargestSite == 0 {
		return func(member uint32) bool { return (member-1)%hostedOneIn == 0 }
	}
	held := make([]int, p.memberCount())
	for index := range p.stormFrom {
		held[p.memberIndex(p.peers[index].member)]++
	}
	members := 0
	for left := int(float64(p.stormFrom) * largestHostPeers / largestPeers); left > 0; members++ {
		left -= held[members]
	}
	return func(member uint32) bool { return p.memberIndex(member) < members }
}

// reboot is one worker's share of the host's peers.
type reboot struct {
	waiting   []int
	restarted int
}

// planReboot has the workers restart the host's peers in their next run.
func (b *bench) planReboot() {
	hosted := b.hosted()
	for index := range b.stormFrom {
		if hosted(b.peers[index].member) {
			r := &b.workers[index%len(b.workers)].reboot
			r.waiting = append(r.waiting, index)
		}
	}
}

// endReboot says how it went.
func (b *bench) endReboot() string {
	var restarted int
	for _, w := range b.workers {
		restarted, w.reboot = restarted+w.reboot.restarted, reboot{}
	}
	return fmt.Sprintf("a seedbox host restarted %d peers", restarted)
}

// rebootedPeer restarts the host's peers evenly until progress is 1. It returns -1 if none is due.
func (w *worker) rebootedPeer(progress float64) int {
	r := &w.reboot
	if len(r.waiting) == 0 || float64(r.restarted) > progress*float64(r.restarted+len(r.waiting)) {
		return -1
	}
	index := r.waiting[0]
	r.waiting = r.waiting[1:]
	e := &w.peers[index]
	if e.busy || e.unacknowledged { // the check could not tell whether its last bytes count
		r.waiting = append(r.waiting, index)
		return -1
	}
	e.beginRun()
	e.id.length = 0
	atomic.AddUint32(&e.reboots, 1)
	r.restarted++
	return index
}
