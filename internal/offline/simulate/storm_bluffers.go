package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// stormBluffers hold no data. Half unchoke only closed audits, which read nothing, and half give a
// probe one block of junk, which completes no piece. Ten come as early as the first seeders, and 1%
// later. Each claims eight copies in half an hour, and is then truthful.
func stormBluffers(w *world) {
	const early, copies = 5, 8
	invents := func(p *peer, _ span) int64 {
		share := min(1, float64(w.nowMs-p.addedMs)/float64(30*minute))
		return max(0, int64(share*copies*float64(p.swarm.Size))-p.run.invented)
	}
	for i, role := range []string{"unchoker", "junk-sender"} {
		junk := i == 1
		earlyOnes := w.cheats("storm-early-"+role, early)
		for _, m := range append(w.cheats("storm-late-"+role, w.percent(0.5)), earlyOnes...) {
			m.reachable = true
			m.conduct = conduct{abstains: true, invents: invents, junk: junk, chokes: func(_, remote *peer) bool {
				return remote.session == nil || junk && !remote.probes() || !junk && !remote.session.closed
			}}
		}
		for _, m := range earlyOnes {
			w.after(second, func() { w.seed(m, w.swarms[0], day) })
		}
	}
}

// stormUsurper announces before the first seeders, connects to nobody, and claims a tenth of the storm's traffic.
func stormUsurper(w *world) {
	for _, m := range w.cheats("storm-usurper", 1) {
		m.reachable = false
		m.conduct = conduct{abstains: true, precedes: true, chokes: always, refuses: always}
		m.invents = func(p *peer, _ span) int64 {
			share := min(1, float64(w.nowMs-p.addedMs)/float64(5*minute))
			return max(0, int64(share*float64(w.percent(10))*float64(p.swarm.Size))-p.run.invented)
		}
	}
}

// oldSeeders has 40 members seed a storm's torrent from its start.
func oldSeeders(w *world) {
	for _, m := range w.hardCases("old-seeder", 40) {
		m.abstains, m.precedes = true, true
	}
}

// lateSeeders has 1% of a storm's members bring the data from elsewhere.
func lateSeeders(w *world) {
	for _, m := range w.hardCases("late-seeder", w.percent(1)) {
		m.abstains = true
	}
}

// datalessLeechers connect to nobody. Each says that it got the torrent in ten minutes, and sent some copies meanwhile.
func datalessLeechers(w *world) { w.datalessAfter(0, 0.5) }

// datalessInSurge has twice as many in a surge, and they do nothing else.
func datalessInSurge(w *world) { w.datalessAfter(w.DurationMs/2, 1) }

// datalessAfter casts a percentage of the members as each of three kinds, for a storm that begins after a delay.
func (w *world) datalessAfter(delayMs int64, percent float64) {
	share := func(p *peer) float64 { return min(1, float64(w.nowMs-p.addedMs)/float64(10*minute)) }
	for _, kind := range []struct {
		role            string
		copies, charged int64
	}{{"storm-uncharged-2", 2, 0}, {"storm-charged-2", 2, 1}, {"storm-charged-8", 8, 1}} {
		for _, m := range w.cheats(kind.role, w.percent(percent)) {
			m.reachable = false
			m.conduct = conduct{abstains: true, chokes: always, refuses: always}
			m.invents = func(p *peer, _ span) int64 {
				return max(0, int64(share(p)*float64(kind.copies*p.swarm.Size))-p.run.invented)
			}
			m.edits = func(p *peer, a *model.Announce) {
				got := int64(share(p) * float64(p.swarm.Size))
				a.Left, a.Downloaded = p.swarm.Size-got, kind.charged*got
			}
			w.after(delayMs+w.between(minute, 8*minute), func() { w.seed(m, w.storm, day) })
		}
	}
}
