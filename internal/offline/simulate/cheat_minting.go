package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// quietMinters work on ordinary torrents. Each has one puppet that lets left fall, and
// reports this percentage of it as downloaded.
func quietMinters(role string, percent int64) func(*world) {
	return func(w *world) {
		w.mint(role, 1, false, func(puppet *member) {
			pretend := puppet.edits
			puppet.edits = func(p *peer, a *model.Announce) {
				pretend(p, a)
				a.Downloaded = a.Downloaded * percent / 100
			}
		})
	}
}

// datalessRing books one free copy each as oneCopyRing does, from accounts that hold
// nothing and connect to nobody.
func datalessRing(w *world) {
	r := w.oneCopyEach("ring-dataless")
	r.conduct.abstains, r.conduct.refuses = true, always
	w.form(r)
}

// vanishingLeechers are killed during one download in five, and never come back to it.
func vanishingLeechers(w *world) {
	const vanishingShare = 0.2
	w.onStart = append(w.onStart, func(p *peer) {
		if p.truth.Member == 0 || p.complete() || !w.chance(vanishingShare) {
			return
		}
		w.after(w.between(0, w.IntervalMs), func() {
			if !p.complete() {
				w.halt(p, vanishes)
				w.leave(p)
			}
		})
	})
}
