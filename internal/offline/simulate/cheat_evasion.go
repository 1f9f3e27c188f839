package simulate

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A closed audit needs a seeder that stays, that has nobody else to upload to, and
// whose excess follows the draw. Each of these cheats denies it one of those.

// leechingRing inflates only what it sends before its download ends.
func leechingRing(w *world) {
	inflate := w.whileFresh(inflating(ringFactor))
	w.form(ring{role: "ring-leeching", conduct: conduct{invents: func(p *peer, since span) int64 {
		if since.downloaded == 0 {
			return 0
		}
		return inflate(p, since)
	}}})
}

// unfinishedRing inflates everywhere, and always says that it lacks one piece.
func unfinishedRing(w *world) {
	w.form(ring{role: "ring-unfinished", conduct: conduct{
		invents: inflating(ringFactor),
		edits:   lackOnePiece,
	}})
}

func lackOnePiece(p *peer, a *model.Announce) { a.Left = max(a.Left, p.swarm.PieceLength) }

// decoys are proxies that triple their count, and fakers. Each keeps a second
// account in all its swarms, as a leecher that never gets anywhere.
func decoys(w *world) {
	proxies := w.cheats("decoyed-proxy", w.percent(1))
	for _, m := range proxies {
		m.invents = inflating(3)
	}
	fakers := w.fake(faker{role: "decoyed-faker", reachable: true, lie: constantly})
	for _, m := range slices.Concat(proxies, fakers) {
		decoy := w.puppets(1)[0]
		m.joins = func(p *peer) { w.download(decoy, p.swarm, 0) }
		m.hears = m.joins
	}
}

// chaffingProxies triple their count. They also add a few megabytes to every
// announce, so that they have an excess whether or not a witness is drawn.
func chaffingProxies(w *world) {
	for _, m := range w.cheats("chaffing-proxy", w.percent(2)) {
		m.invents = func(p *peer, since span) int64 {
			return inflating(3)(p, since) + min(since.ms, 1)*int64(w.around(2*mB, 1))
		}
	}
}

// splittingProxies triple their count. They announce the truth first, and the rest within a minute.
func splittingProxies(w *world) {
	for _, m := range w.cheats("splitting-proxy", w.percent(2)) {
		owed := map[*run]int64{}
		m.invents = func(p *peer, since span) (invented int64) {
			invented, owed[p.run] = owed[p.run], 2*since.uploaded
			if invented > 0 { // this is the second announce, which needs no third
				invented, owed[p.run] = invented+owed[p.run], 0
			}
			return invented
		}
		m.hears = func(p *peer) {
			if owed[p.run] > 0 {
				w.announceIn(p, w.between(1, minute))
			}
		}
	}
}

// hastyProxies triple their count. When a reply counts leechers they announce a few more bytes every half minute or so, ahead of any witness.
func hastyProxies(w *world) {
	for _, m := range w.cheats("hasty-proxy", w.percent(1)) {
		m.invents = func(p *peer, since span) int64 {
			return inflating(3)(p, since) + min(p.shownLeechers, 1)*w.between(1, 1000)
		}
		m.hears = func(p *peer) {
			if p.shownLeechers > 0 {
				w.announceIn(p, w.between(5*second, minute))
			}
		}
	}
}

// restlessFakers leave each swarm after one claim, and take up another.
func restlessFakers(w *world) {
	for _, m := range w.cheats("faker-restless", w.percent(1)) {
		w.equipFaker(m, faker{reachable: true, lie: constantly})
		w.repeat(float64(w.IntervalMs)/fakedTorrents, func() { w.seed(m, w.popular(), w.IntervalMs*4/5) })
	}
}

// resettingFakers zero their counters every hour or two without a word, as a
// crashed client does.
func resettingFakers(w *world) {
	for _, m := range w.fake(faker{role: "faker-resetting", reachable: true, lie: constantly}) {
		m.hears = func(p *peer) {
			if r := p.run; r.invented > 0 && w.chance(1.0/3) {
				r.invented, r.heard = 0, claim{}
			}
		}
	}
}
