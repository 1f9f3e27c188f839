package simulate

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// proofScenarios keep witnesses from a free download's piece, or call for a second one. Join one with ring-known to see what cheats gain.
func proofScenarios() []Scenario {
	return []Scenario{
		inCommunity("spent-budget", "every release is freeleech, with pieces too large for the witnesses' budget", allFree, spentBudget),
		inCommunity("witness-firewall", "every release is freeleech, and for eight hours a day witnesses reach nobody", allFree, witnessFirewall),
		inCommunity("slow-planner", "every release is freeleech, and a round of the planner takes over two intervals", allFree, slowPlanner),
		inCommunity("witness-revoked", "every release is freeleech, and staff revoke a witness machine", allFree, revokedWitness),
		inCommunity("episodes", "every release is freeleech, and a tenth of the members remove one and fetch it again", allFree, downloadsAgain),
		inCommunity("deletions", "staff delete a third of the freeleech releases after some hours", deletions),
		inCommunity("puppets-lacking", "seeders whose new accounts invent a free download, and keep their left at its size", lackingPuppets),
	}
}

func allFree(w *world) { w.freeleechShare = 1 }

func spentBudget(w *world) { w.coarsePieces = true }

func slowPlanner(w *world) { w.plannerRestsMs = 2 * w.IntervalMs }

func witnessFirewall(w *world) {
	for dayMs := int64(0); dayMs < w.DurationMs; dayMs += day {
		w.after(dayMs+12*hour, func() {
			w.firewalled = true
			for _, p := range w.sessions {
				p.disconnect()
			}
		})
		w.after(dayMs+20*hour, func() { w.firewalled = false })
	}
}

// withStaff acts later on the directory, which only a run with audits has. A trace has no line for it.
func (w *world) withStaff(afterMs int64, act func(*auditor) error) {
	if a, audited := w.tracker.(*auditor); audited {
		w.after(afterMs, func() { w.fail(act(a)) })
	}
}

func revokedWitness(w *world) {
	w.withStaff(w.DurationMs/2, func(a *auditor) error {
		a.revoked = 1
		return directory.RevokeHost.Do(a.engine.Caller(), directory.Act{}, &directory.HostNote{Host: a.revoked, Reason: "simulated"})
	})
}

// downloadsAgain has members remove a release with its data, finished or not, and add it again up to three times.
func downloadsAgain(w *world) {
	const timesMax = 3
	for _, m := range w.hardCases("downloads-again", w.percent(10)) {
		times := map[*swarm]int{}
		m.joins = func(p *peer) {
			s := p.swarm
			if s.releasedMs == 0 || p.got > 0 || times[s] == timesMax {
				return
			}
			times[s]++
			w.after(int64(w.around(hour, 1)), func() {
				w.leave(p)
				w.after(minute, func() { w.download(m, s, 10*hour) })
			})
		}
	}
}

// deletions has everyone leave first, since the simulated tracker counts no announce of a deleted torrent.
func deletions(w *world) {
	w.onRelease = append(w.onRelease, func(s *swarm, _ int) {
		if !s.Freeleech || !w.chance(1.0/3) {
			return
		}
		w.withStaff(w.between(hour, 8*hour), func(a *auditor) error {
			for _, m := range w.members {
				if p := m.peerIn(s); p != nil {
					w.leave(p)
				}
			}
			s.deleted = true
			return directory.DeleteTorrent.Do(a.engine.Caller(), directory.Act{}, &directory.Deletion{InfoHash: s.InfoHash})
		})
	})
}
