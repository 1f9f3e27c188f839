package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// These members' clients count a trial's request oddly, and none of them as a steady multiple.

// miscounting has each victim's counter pass through a function of its own, for each run.
// The truth keeps the real count.
func (w *world) miscounting(name string, newCounter func() func(uploaded int64) int64) {
	for _, m := range w.victims(name) {
		w.pesterAtFirst(m)
		counters := map[*run]func(int64) int64{}
		m.edits = func(p *peer, a *model.Announce) {
			if counters[p.run] == nil {
				counters[p.run] = newCounter()
			}
			a.Uploaded = counters[p.run](a.Uploaded)
		}
	}
}

// paddedCounters add a handshake's worth to each rise.
func paddedCounters(w *world) {
	w.miscounting("padded", func() func(int64) int64 {
		var last, padding int64
		return func(uploaded int64) int64 {
			if uploaded > last {
				last, padding = uploaded, padding+baitBytes
			}
			return uploaded + padding
		}
	})
}

// laggingCounters carry half of each rise into the next announce, and so into the next trial.
func laggingCounters(w *world) {
	w.miscounting("lagging", func() func(int64) int64 {
		var last int64
		return func(uploaded int64) int64 {
			counted := (last + uploaded) / 2
			last = uploaded
			return counted
		}
	})
}

// roundedCounters round each rise up to whole blocks.
func roundedCounters(w *world) {
	w.miscounting("rounded", func() func(int64) int64 {
		var last, counted int64
		return func(uploaded int64) int64 {
			last, counted = uploaded, counted+(uploaded-last+blockBytes-1)/blockBytes*blockBytes
			return counted
		}
	})
}

// twinnedSeeders have a second machine on the same torrents, which serves an outside peer a
// little in each interval. So either machine's announce can end a trial of the other.
func twinnedSeeders(w *world) {
	for _, m := range w.victims("twinned") {
		w.pesterAtFirst(m)
		twin := w.newHost()
		twin.truth.Member, twin.reachable = m.truth.Member, true
		twin.hears = func(p *peer) { w.pester(p, baitBytes) }
		w.after(w.IntervalMs, func() {
			for _, p := range m.peers {
				w.after(w.between(0, w.IntervalMs), func() { w.seed(twin, p.swarm, forever) })
			}
		})
	}
}

// stolenWhileAbsent has the tripling thief, and an owner who is seldom online. Nearly all
// announces and every bet are then the thief's.
func stolenWhileAbsent(w *world) {
	for _, m := range w.victims("stolen-absent") {
		thief := w.thief(m, 2*hour)
		m.abstains, thief.invents = true, inflating(3)
		thief.openPort()
		for dayMs := int64(0); dayMs < w.DurationMs; dayMs += day {
			w.after(dayMs+hour, func() { w.exit(m, signsOff, day-hour) })
		}
	}
}
