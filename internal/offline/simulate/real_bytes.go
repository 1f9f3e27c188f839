package simulate

import (
	"cmp"
	"fmt"
	"slices"
)

// realBytes is a stage that follows the recipe of `lanternhold swarm`, so that the
// two can be compared. Sizes are the same, and time runs 360 times slower, which
// turns an interval of 5 s into 30 minutes.
func realBytes(w *world) {
	const (
		sizeBytes, seedsEach      = 8 << 20, 5
		upBytesPerMs, upSpreadMax = 2.0 * kB / 360, 20
		rings, ringMembers        = 2, 24
		releases, honestLeechers  = 72, 36
	)
	w.enrol()
	w.hire(witnessHostsMin)
	for range int(oldTorrentsPerMember * float64(w.Members)) {
		w.catalogue = append(w.catalogue, w.newSwarm(sizeBytes, false))
	}
	for i, m := range w.members {
		m.upBytesPerMs = upBytesPerMs * min(upSpreadMax, max(1.0/upSpreadMax, w.around(1, 1.2)))
		m.reachable = w.chance(0.8)
		for k := range seedsEach {
			s := w.catalogue[(i*seedsEach+k)%len(w.catalogue)]
			w.after(w.between(0, w.IntervalMs), func() { w.seed(m, s, forever) })
		}
	}
	cheats := w.cheats("ring", rings*ringMembers)
	for i, m := range cheats {
		m.invents, m.truth.Ring = w.whileFresh(inflating(ringFactor)), fmt.Sprint("ring-", i/ringMembers+1)
	}
	honest := slices.SortedStableFunc(slices.Values(w.uncast), func(a, b *member) int { return cmp.Compare(b.upBytesPerMs, a.upBytesPerMs) })
	for n := range releases {
		w.after(w.DurationMs*6/10*int64(n)/releases, func() {
			s := w.newSwarm(sizeBytes, false)
			s.releasedMs = w.nowMs
			w.seed(anyOf(w, honest[:len(honest)/10]), s, forever)
			leechers := slices.Clone(cheats[n%rings*ringMembers:][:ringMembers])
			for _, i := range w.random.Perm(len(honest))[:honestLeechers] {
				leechers = append(leechers, honest[i])
			}
			for _, m := range leechers {
				w.after(w.between(0, w.DurationMs/20), func() { w.download(m, s, forever) })
			}
		})
	}
}
