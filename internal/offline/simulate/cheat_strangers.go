package simulate

// passersBy are accounts that each join one release, and claim 3 to 15 times what they send there. They come to
// two releases in three, so their gaps follow the members who join all.
func passersBy(w *world) {
	const perRelease, releasesShare = 6, 2.0 / 3
	accounts := w.cheats("passer-by", w.percent(30))
	for _, m := range accounts {
		m.abstains, m.invents = true, inflating(3+12*w.random.Float64())
	}
	w.onRelease = append(w.onRelease, func(s *swarm, _ int) {
		if !w.chance(releasesShare) {
			return
		}
		count := min(perRelease, len(accounts))
		for _, m := range accounts[:count] {
			w.after(w.between(minute, 10*minute), func() { w.download(m, s, hour) })
		}
		accounts = accounts[count:]
	})
}
