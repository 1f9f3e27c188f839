package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// vouchedFakers run one of the witness hosts. Its witnesses go, unasked, to the
// torrents that they pretend to seed, and report a whole copy from them.
func vouchedFakers(w *world) {
	for _, m := range w.cheats("vouched-faker", w.percent(0.3)) {
		due := map[*swarm]int64{}
		m.conduct = conduct{abstains: true, refuses: always, invents: payingOut(due)}
		for range fakedTorrents {
			w.after(0, func() { w.seed(m, w.popular(), forever) })
		}
		w.repeat(4*hour, func() {
			p, v := anyOf(w, m.peers), anyOf(w, w.witnesses[:witnessesPerHost])
			if visitor := w.visit(v, p.swarm, w.nowMs+2*w.stepMs, p.swarm.Size, 0); visitor != nil {
				visitor.session.forged = []model.PeerObservation{{PeerID: p.run.id, Addr: p.addr, Received: p.swarm.Size, WantedMs: -1, UnchokedMs: -1}}
				due[p.swarm] += p.swarm.Size
			}
		})
	}
}

// silentHost would shield cheats by never reporting its trials.
func silentHost(w *world) {
	for _, v := range w.witnesses[:witnessesPerHost] {
		v.silent = true
	}
}
