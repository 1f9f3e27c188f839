package simulate

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These members have no enemy. Their own clients or networks make them look like cheats.

// queuedSeeders serve outside peers only while their last reply counted a leecher, as a
// torrent at the edge of libtorrent's queue does. One then comes in half of the intervals,
// and takes anything from a few bytes to many megabytes. Half of them cannot be dialled.
func queuedSeeders(w *world) {
	for _, m := range w.victims("queued") {
		m.reachable = w.chance(0.5)
		w.pesterAtFirst(m)
		m.hears = func(p *peer) {
			if p.complete() && p.shownLeechers > 0 && w.chance(0.5) {
				w.after(w.between(2*minute, 15*minute), func() { w.pester(p, 1+int64(w.around(200*kB, 3))) })
			}
		}
	}
}

// splitRoutes refuse nobody. They bring a library that is busy on another tracker, and
// their announces leave by another address than their peer traffic.
func splitRoutes(w *world) {
	for _, m := range w.victims("split-route") {
		m.abstains = true
		announced := netip.AddrPortFrom(w.newAddress(), m.addr.Port())
		m.edits = func(_ *peer, a *model.Announce) { a.Addr = announced }
		m.hears = func(p *peer) {
			outside := func(l *link) bool { return l.to.truth.Member == 0 && l.to.session == nil && !l.to.complete() }
			if p.complete() && !slices.ContainsFunc(p.links, outside) {
				w.leechUnannounced(p)
			}
		}
	}
}

// stalledPaths drop what they send to witnesses. They count the whole of a trial's request,
// and 1 MB for each other witness that connects.
func stalledPaths(w *world) {
	for _, m := range w.victims("stalled") {
		w.pesterAtFirst(m)
		met := map[*session]bool{}
		m.chokes = func(p, remote *peer) bool {
			if remote.session == nil || remote.session.closed {
				return false
			}
			if !met[remote.session] {
				met[remote.session] = true
				p.run.real.uploaded += mB
			}
			return true
		}
	}
}
