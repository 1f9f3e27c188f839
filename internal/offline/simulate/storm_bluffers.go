package simulate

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

// lateSeeders has 1% of a storm's members bring the data from elsewhere.
func lateSeeders(w *world) {
	for _, m := range w.hardCases("late-seeder", w.percent(1)) {
		m.abstains = true
	}
}
