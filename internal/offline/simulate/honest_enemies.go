package simulate

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// victimTorrents is how many more old torrents a victim seeds, in each of which it can be tried.
	victimTorrents = 12
	victimPercent  = 5
)

// victims recruits honest seeders whom someone wants convicted.
func (w *world) victims(name string) []*member {
	victims := w.hardCases(name, w.percent(victimPercent))
	for _, m := range victims {
		m.reachable = true
		for range victimTorrents {
			w.after(w.between(0, w.IntervalMs), func() { w.seed(m, w.popular(), forever) })
		}
	}
	return victims
}

// pester has a stranger take some bytes from a peer, unannounced.
func (w *world) pester(p *peer, bytes int64) {
	if visitor := w.leechUnannounced(p); visitor != nil {
		visitor.wants = min(bytes, visitor.wants)
	}
}

// pesterAtFirst leaves enough of a member's claims unreceived to have it audited.
func (w *world) pesterAtFirst(m *member) {
	for range victimTorrents {
		w.after(w.between(hour, 2*hour), func() { w.pester(anyOf(w, m.peers), gB) })
	}
}

// probedSeeders have an enemy who knows when and where each trial runs, and downloads from
// the victim at once: a block, or much more.
func probedSeeders(w *world) {
	w.onTrialOf(w.victims("probed"), func(p *peer) { w.pester(p, anyOf(w, []int64{blockBytes, blockBytes, 20 * mB})) })
}

// guessedSeeders have the same enemy, who takes twice a guess at the length of the request.
// That keeps every trial usable, and is the best that anyone can do without the draw.
func guessedSeeders(w *world) {
	w.onTrialOf(w.victims("guessed"), func(p *peer) { w.pester(p, 2*model.TrialBytesMin<<w.between(0, model.TrialSizes)) })
}

// onTrialOf has the victims audited, and tells of each of their peers that a trial begins on.
func (w *world) onTrialOf(victims []*member, tell func(*peer)) {
	for _, m := range victims {
		w.pesterAtFirst(m)
	}
	w.onTrial = append(w.onTrial, func(t *trial) {
		if m := w.members[t.task.Member-1]; slices.Contains(victims, m) && m.peerIn(t.visitor.swarm) != nil {
			tell(m.peerIn(t.visitor.swarm))
		}
	})
}

// censoredSeeders have a day of peace. Then an enemy takes a little, unannounced, before every
// other announce. If the victim's upload on the site shows less than a large request besides,
// the enemy announces as a leecher for a second, in the hope that the trial is discarded.
func censoredSeeders(w *world) {
	for _, m := range w.victims("censored") {
		enemy := w.hardCases("censor", 1)[0]
		enemy.abstains, enemy.refuses = true, always
		w.after(day, func() {
			w.pesterAtFirst(m)
			seen, baited := map[*run]int64{}, map[*run]bool{}
			m.hears = func(p *peer) {
				rise := p.run.composed.toWitnesses - seen[p.run]
				seen[p.run] += rise
				baited[p.run] = !baited[p.run]
				switch {
				case !p.complete():
				case baited[p.run]:
					w.pester(p, 2*model.TrialBytesMax)
				case rise < model.TrialBytesMax:
					w.download(enemy, p.swarm, 0)
					if visit := enemy.peerIn(p.swarm); visit != nil {
						w.after(second, func() { w.leave(visit) })
					}
				}
			}
		})
	}
}

// stalkedSeeders have an enemy who reads their upload on the site's peer lists. A
// rise that it did not cause shows an audit's draw, and it downloads twice as much.
func stalkedSeeders(w *world) {
	for _, m := range w.victims("stalked") {
		w.pesterAtFirst(m)
		seen := map[*run]int64{}
		m.hears = func(p *peer) {
			if rise := p.run.composed.toWitnesses - seen[p.run]; rise > 0 {
				seen[p.run] += rise
				w.pester(p, 2*rise)
			}
		}
	}
}

// besiegedSeeders live in peace for a share of the run. Then an enemy fills their
// connection tables, so that no witness gets in, and downloads from them all day,
// unannounced.
func besiegedSeeders(name string, peaceShare float64) func(*world) {
	return func(w *world) {
		for _, m := range w.victims(name) {
			w.after(int64(peaceShare*float64(w.DurationMs)), func() {
				m.refuses = witnesses
				m.hears = func(p *peer) {
					if p.complete() && len(p.links) == 0 {
						w.leechUnannounced(p)
					}
				}
			})
		}
	}
}

// slanderedSeeders have an enemy who runs some of the witness hosts. In a trial those ask for
// three times the drawn length, which wins every bet, and otherwise they report that the victim
// sent nothing. The enemy also guesses at the other hosts' draws, to keep the victim on trial.
func slanderedSeeders(name string, hosts int) func(*world) {
	return func(w *world) {
		victims := w.victims(name)
		liars := w.witnesses[:hosts*witnessesPerHost]
		for _, m := range victims {
			w.pesterAtFirst(m)
			w.after(hour, func() { w.repeat(2*hour, func() { w.pester(anyOf(w, m.peers), mB) }) })
		}
		w.onTrial = append(w.onTrial, func(t *trial) {
			m := w.members[t.task.Member-1]
			if p := m.peerIn(t.visitor.swarm); p != nil && slices.Contains(victims, m) && !slices.Contains(liars, t.visitor.witness) {
				w.pester(p, 2*model.TrialBytesMin<<w.between(0, model.TrialSizes))
			}
		})
		for _, v := range liars {
			v.asks = func(p *peer, drawn int64) int64 {
				if slices.Contains(victims, p.member) {
					return 3 * drawn
				}
				return drawn
			}
			v.edits = func(seen *model.PeerObservation) {
				if slices.ContainsFunc(victims, func(m *member) bool { return m.addr.Addr() == seen.Addr.Addr() }) {
					seen.Received, seen.Pieces, seen.UnchokedMs = 0, nil, 0
				}
			}
		}
	}
}
