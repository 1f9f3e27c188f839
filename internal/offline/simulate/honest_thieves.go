package simulate

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These enemies pass for their victims, to the tracker or to a witness.

// thief returns a host that seeds some torrents, after a while, under a member's passkey.
func (w *world) thief(owner *member, afterMs int64) *member {
	thief := w.newHost()
	thief.truth.Member = owner.truth.Member
	for range fakedTorrents {
		w.after(afterMs+w.between(0, w.IntervalMs), func() { w.seed(thief, w.popular(), forever) })
	}
	// A large claim has the account audited at once.
	w.after(afterMs+3*hour, func() {
		for _, p := range thief.peers {
			p.run.invented += gB
		}
	})
	return thief
}

// stolenPasskeys are used, after a day, by a faker at another address.
func stolenPasskeys(w *world) {
	for _, m := range w.victims("stolen") {
		w.equipFaker(w.thief(m, day), faker{lie: whenShownLeechers})
	}
}

// stolenByProxy has a thief who holds the data, can be dialled, and triples its count.
func stolenByProxy(w *world) {
	for _, m := range w.victims("stolen-proxy") {
		thief := w.thief(m, 0)
		thief.invents = inflating(3)
		thief.openPort()
	}
}

// stolenByNeighbour is the same thief behind the owner's VPN exit, naming the owner's port.
// Neither can be dialled.
func stolenByNeighbour(w *world) {
	for _, m := range w.victims("stolen-neighbour") {
		m.reachable, m.addr6 = false, netip.AddrPort{}
		thief := w.thief(m, 0)
		thief.addr, thief.reachable, thief.invents = m.addr, false, inflating(3)
	}
}

// impersonatedSeeders have no open port, and an enemy behind the same VPN exit who has their
// torrents and no passkey. It is granted every one-time port, as if it had scanned for it. It
// calls either at once, or at the moment of the victim's announce and ahead of the victim. So it
// gets the request, and then takes three times as much from the victim.
func impersonatedSeeders(w *world) {
	for _, m := range w.victims("impostor") {
		m.reachable = false
		w.pesterAtFirst(m)
		enemy := w.newHost()
		enemy.addr, enemy.reachable = netip.AddrPortFrom(m.addr.Addr(), 1), false
		enemy.serves = func(impostor *peer, bytes int64) {
			if p := m.peerIn(impostor.swarm); p != nil && p.running {
				p.run.real.uploaded += 3 * bytes
			}
		}
		call := func(t *trial) {
			impostor := &peer{member: enemy, swarm: t.visitor.swarm, run: new(run), running: true, got: t.visitor.swarm.Size}
			w.callTrial(t, impostor)
		}
		waiting := map[*swarm]*trial{}
		w.onTrial = append(w.onTrial, func(t *trial) {
			switch {
			case t.task.Member != m.truth.Member:
			case w.chance(0.5):
				call(t)
			default:
				waiting[t.visitor.swarm] = t
			}
		})
		m.edits = func(p *peer, _ *model.Announce) {
			if t := waiting[p.swarm]; t != nil && !t.report.Final {
				call(t)
			}
			delete(waiting, p.swarm)
		}
	}
}
