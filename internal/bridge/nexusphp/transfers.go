package nexusphp

import (
	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// moved is what one page has of a member on a torrent.
type moved struct {
	pair
	firstMs              int64
	credited, downloaded int64
	// last is its last download, and snatch its last snatch.
	last, snatch announced
}

// announced is the time of an announce, or zero, with the bytes that it brought and those that came after it.
type announced struct{ atMs, own, later int64 }

func (a *announced) add(t *bridge.Transfer) {
	if t.AtMs == a.atMs {
		a.own = model.Add(a.own, t.Downloaded)
	} else {
		a.later = model.Add(a.later, t.Downloaded)
	}
}

// uncounted is what the site's own tracker would not have had in snatched when it tested that announce.
func (w *writer) uncounted(a announced) int64 {
	if w.isEarlyRelease() {
		return a.later
	}
	return model.Add(a.own, a.later)
}

func sums(transfers []bridge.Transfer) (all []*moved) {
	byPair := map[pair]*moved{}
	for i := range transfers {
		t := &transfers[i]
		m := byPair[pair{t.Member, t.SiteID}]
		if m == nil {
			m = &moved{pair: pair{t.Member, t.SiteID}, firstMs: t.AtMs}
			all, byPair[m.pair] = append(all, m), m
		}
		m.credited, m.downloaded = model.Add(m.credited, t.Credited), model.Add(m.downloaded, t.Downloaded)
		if (t.Downloaded > 0 || t.Snatched) && t.AtMs != m.last.atMs {
			m.last = announced{atMs: t.AtMs}
		}
		m.last.add(t)
		if m.snatch.add(t); t.Snatched {
			m.snatch = m.last
		}
	}
	return all
}

// WriteTransfers implements bridge.Site. The table snatched has bytes without their multipliers. Its upload
// clears hit-and-runs, so it gets only what the verdicts have paid.
func (s *Site) WriteTransfers(tx *bridge.Tx, transfers []bridge.Transfer) {
	wallOrNull := func(atMs int64) any {
		if atMs == 0 {
			return nil
		}
		return s.wall(atMs)
	}
	w := s.beginWriting(tx)
	bridge.Stage(tx, "lanternhold_moved", "member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, began DATETIME, snatched DATETIME, leeched DATETIME, "+
		"credited BIGINT, downloaded BIGINT, uncounted BIGINT, uncounted_at_snatch BIGINT", sums(transfers), func(row **moved) []any {
		m := *row
		return []any{
			m.member, m.torrent, s.wall(m.firstMs), wallOrNull(m.snatch.atMs), wallOrNull(m.last.atMs), m.credited, m.downloaded,
			w.uncounted(m.last), w.uncounted(m.snatch),
		}
	})
	w.Exec(`INSERT INTO snatched (torrentid, userid, startdat, last_action) SELECT x.torrent, x.member_id, x.began, x.began
		FROM lanternhold_moved x` + known + outer + w.snatched + " WHERE h.id IS NULL ORDER BY x.n")
	w.Exec("UPDATE lanternhold_moved x" + inner + w.snatched + " SET h.uploaded = " + bridge.Sum("h.uploaded", "x.credited") +
		", h.downloaded = " + bridge.Sum("h.downloaded", "x.downloaded") +
		", h.finished = IF(x.snatched IS NULL, h.finished, 'yes'), h.completedat = COALESCE(x.snatched, h.completedat)")
	bridge.StageTransfers(tx, transfers)
	bridge.RaiseSeedTimes(tx, inner+w.snatched)
	bridge.StageSnatches(tx, transfers)
	w.Exec("UPDATE " + bridge.Snatches + " s STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = s.torrent SET t.times_completed = " +
		bridge.WithSnatches("t.times_completed"))
	w.openHitAndRuns("(SELECT member_id, torrent, snatched AS wall, uncounted_at_snatch AS uncounted FROM lanternhold_moved WHERE snatched IS NOT NULL)", "TRUE")
	// A seeder may report a late block. Its row may still be from before its snatch, and one without a port has had no peer's yet.
	w.openHitAndRuns("(SELECT member_id, torrent, leeched AS wall, uncounted FROM lanternhold_moved WHERE leeched IS NOT NULL)",
		"IF(h.completedat IS NULL, h.to_go > 0 OR h.port = 0, h.to_go > 0 AND h.last_action > h.completedat)")
	// The site's job sums the corrected seed time up. The member has not announced, so its stamp stays.
	w.noteAnnounced(false, "SELECT DISTINCT member_id AS id, 0 AS at FROM lanternhold_transfers WHERE seeded_at > 0")
}

// openHitAndRuns takes a query of members that have announced as leechers, with the columns member_id, torrent, wall and uncounted.
// It leaves the uncounted bytes out of the test, and the members whose row h of snatched fails a condition.
func (w *writer) openHitAndRuns(leechers, condition string) {
	mode := w.settings[hitAndRunMode]
	if mode != "global" && mode != "manual" {
		return
	}
	// A zero date means for good.
	const donor = "(u.donor = 'yes' AND (COALESCE(YEAR(u.donoruntil), 0) = 0 OR u.donoruntil >= x.wall))"
	stamp := bridge.FromSiteZone("x.wall")
	w.Exec(`INSERT INTO hit_and_runs (uid, torrent_id, snatched_id, created_at, updated_at) SELECT x.member_id, x.torrent, h.id, `+stamp+", "+stamp+`
		FROM `+leechers+" x"+known+" STRAIGHT_JOIN categories c FORCE INDEX (PRIMARY) ON c.id = t.category"+inner+w.snatched+outer+w.hitAndRuns+`
		WHERE r.id IS NULL AND u.class < ? AND NOT `+donor+" AND "+condition+" AND (? OR t.hr = 1) AND CAST(h.downloaded AS DECIMAL(30)) - x.uncounted >= t.size * ?",
		vipClass, mode == "global", w.includeRate())
	if link := w.ifHas(hitAndRunColumn, " SET h.hit_and_run_id = r.id"); link != "" {
		w.Exec("UPDATE " + leechers + " x" + inner + w.snatched + inner + w.hitAndRuns + link)
	}
}

// includeRate is the share of a torrent from which a download opens a hit-and-run.
func (w *writer) includeRate() float64 {
	if w.isEarlyRelease() && w.settings[hitAndRunShare] == "" {
		return 1
	}
	return w.settings.number(hitAndRunShare)
}
