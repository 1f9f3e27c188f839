package bridge

import (
	"cmp"
	"crypto/rand"
	"database/sql"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// refusedID is the transfer's own, since none takes the place of another.
func (t *Transfer) refusedID() string {
	if t.Refused == "" {
		t.Refused = rand.Text()
	}
	return t.Refused
}

// transferBatch mends the transfers' ids.
func (b *Bridge) transferBatch(tx *Tx, transfers []Transfer) *batch[Transfer] {
	write := func(tx *Tx, transfers []Transfer) {
		b.site.WriteTransfers(tx, slices.DeleteFunc(slices.Clone(transfers), func(t Transfer) bool { return t.SiteID == 0 }))
	}
	all := rowKind[Transfer]{"transfer", (*Transfer).refusedID, write, b.findOrphans}.batch(tx, transfers, tx.nowMs)
	b.mendTransferIDs(tx, all.due)
	b.mendTransferIDs(tx, all.rows)
	return all
}

// HasUserAndTorrent is Site.Parents for the tables users and torrents.
const HasUserAndTorrent = "((SELECT 1 FROM users FORCE INDEX (PRIMARY) WHERE id = x.member_id) + (SELECT 1 FROM torrents FORCE INDEX (PRIMARY) WHERE id = x.torrent) IS NOT NULL)"

// findOrphans holds back the transfers that the site has no row for, since its table may be being loaded again.
// Once a whole pass has found the tables in order, the row is taken to be deleted.
func (b *Bridge) findOrphans(tx *Tx, transfers []Transfer) (ready, orphans []Transfer) {
	Stage(tx, "lanternhold_parents", "member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED", transfers, func(t *Transfer) []any { return []any{t.Member, t.SiteID} })
	settled, waits := tx.mark(settledPasses, ""), map[int]bool{}
	unreadable := tx.attempt(refusesAll, func(tx *Tx) {
		tx.each("SELECT n FROM lanternhold_parents x WHERE x.torrent <> 0 AND NOT "+b.site.Parents(), func(rows *sql.Rows) error {
			var n int
			err := rows.Scan(&n)
			transfers[n].OrphanedUntil = cmp.Or(transfers[n].OrphanedUntil, settled+2) // one pass may be under way
			waits[n] = settled < transfers[n].OrphanedUntil
			return err
		})
	})
	if unreadable != nil {
		return nil, transfers
	}
	for n, t := range transfers {
		if waits[n] {
			orphans = append(orphans, t)
		} else {
			ready = append(ready, t)
		}
	}
	return ready, orphans
}

// hold is a member's bytes on one torrent that verdicts left held.
type hold struct {
	member, torrent uint64
	bytes           int64
}

// attribute gives each transfer a torrent, and returns them. A later release that names
// none is spread over the member's torrents with held bytes. It needs the table lanternhold_ids.
func attribute(tx *Tx, transfers []Transfer) (attributed []Transfer) {
	if !slices.ContainsFunc(transfers, func(t Transfer) bool { return t.JudgedHeld != 0 }) {
		return slices.DeleteFunc(transfers, func(t Transfer) bool { return t.SiteID == 0 })
	}
	holds, changed := map[uint64][]*hold{}, map[*hold]bool{}
	tx.each(`SELECT d.* FROM lanternhold_ids STRAIGHT_JOIN lanternhold_doubted d FORCE INDEX (PRIMARY) ON d.member_id = lanternhold_ids.id
		ORDER BY torrent_id`,
		func(rows *sql.Rows) error {
			d := new(hold)
			err := rows.Scan(&d.member, &d.torrent, &d.bytes)
			holds[d.member] = append(holds[d.member], d)
			return err
		})
	for _, t := range transfers {
		if t.SiteID != 0 {
			attributed = append(attributed, t)
		}
		i := slices.IndexFunc(holds[t.Member], func(d *hold) bool { return d.torrent == t.SiteID })
		if t.JudgedHeld < 0 && i >= 0 && t.SiteID != 0 {
			d := holds[t.Member][i]
			bytes := min(d.bytes, -t.JudgedHeld)
			d.bytes, t.JudgedHeld, changed[d] = d.bytes-bytes, t.JudgedHeld+bytes, true
		}
		if t.JudgedHeld > 0 {
			if i < 0 {
				i, holds[t.Member] = len(holds[t.Member]), append(holds[t.Member], &hold{member: t.Member, torrent: t.SiteID})
			}
			d := holds[t.Member][i]
			d.bytes, changed[d] = model.Add(d.bytes, t.JudgedHeld), true
		}
		for _, d := range holds[t.Member] {
			bytes := min(d.bytes, -t.JudgedHeld)
			if bytes <= 0 {
				continue
			}
			share := model.Scale(t.Awarded, bytes, -t.JudgedHeld)
			d.bytes, t.JudgedHeld, t.Awarded, changed[d] = d.bytes-bytes, t.JudgedHeld+bytes, t.Awarded-share, true
			if t.SiteID == 0 && d.torrent != 0 {
				attributed = append(attributed, Transfer{Member: t.Member, SiteID: d.torrent, AtMs: t.AtMs, Amounts: Amounts{Awarded: share}})
			}
		}
	}
	Stage(tx, "lanternhold_doubts", "member_id BIGINT UNSIGNED, torrent_id BIGINT UNSIGNED, bytes BIGINT", slices.Collect(maps.Keys(changed)),
		func(d **hold) []any { return []any{(*d).member, (*d).torrent, (*d).bytes} })
	tx.Exec("REPLACE INTO lanternhold_doubted SELECT member_id, torrent_id, bytes FROM lanternhold_doubts")
	tx.Exec("DELETE d FROM lanternhold_doubts STRAIGHT_JOIN lanternhold_doubted d FORCE INDEX (PRIMARY) USING (member_id, torrent_id) WHERE d.bytes = 0")
	return attributed
}

// StageTransfers fills the table lanternhold_transfers with one row for each member and
// torrent. Its times are in Unix seconds, and snatched_at is null without a snatch.
func StageTransfers(tx *Tx, transfers []Transfer) {
	type key struct{ member, torrent uint64 }
	var sums []Transfer
	positions, snatchedAt, seededAt := map[key]int{}, map[key]any{}, map[key]int64{}
	sinceMs := tx.UpgradedAtMs()
	for _, t := range transfers {
		k := key{t.Member, t.SiteID}
		if t.Snatched {
			snatchedAt[k] = t.AtMs / 1000
		}
		if t.SeededMs = min(t.SeededMs, max(0, t.AtMs-sinceMs)); t.SeededMs > 0 || t.SeedRepeated && t.AtMs > sinceMs {
			seededAt[k] = t.AtMs / 1000
		}
		i, seen := positions[k]
		if !seen {
			positions[k], sums = len(sums), append(sums, t)
			continue
		}
		s := &sums[i]
		s.SeededMs += t.SeededMs
		s.Amounts = Amounts{model.Add(s.Claimed, t.Claimed), model.Add(s.Downloaded, t.Downloaded), model.Add(s.Awarded, t.Awarded), model.Add(s.Charged, t.Charged)}
	}
	Stage(tx, "lanternhold_transfers", `member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, at BIGINT, snatched_at BIGINT,
		claimed BIGINT, downloaded BIGINT, awarded BIGINT, charged BIGINT, seeded_ms BIGINT, seeded_at BIGINT`, sums, func(t *Transfer) []any {
		k := key{t.Member, t.SiteID}
		return []any{t.Member, t.SiteID, t.AtMs / 1000, snatchedAt[k], t.Claimed, t.Downloaded, t.Awarded, t.Charged, t.SeededMs, seededAt[k]}
	})
}

// StageSnatches fills the table lanternhold_snatches with one row for each snatch, at Unix seconds.
func StageSnatches(tx *Tx, transfers []Transfer) {
	var each []*Transfer
	for i := range transfers {
		each = append(each, slices.Repeat([]*Transfer{&transfers[i]}, int(transfers[i].rise()[snatches]))...)
	}
	Stage(tx, "lanternhold_snatches", "member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, at BIGINT, most BIGINT", each, func(t **Transfer) []any {
		return []any{(*t).Member, (*t).SiteID, (*t).AtMs / 1000, cmp.Or((*t).SnatchesMax, math.MaxInt64)}
	})
}

// Snatches is a query of each torrent's new snatches, over the table of StageSnatches. They are added, since a restore lowers the tracker's count.
const Snatches = "(SELECT torrent, COUNT(*) AS rise, MAX(most) AS most FROM lanternhold_snatches GROUP BY torrent)"

// WithSnatches returns an expression that adds the row s of Snatches to a torrent's count.
func WithSnatches(count string) string {
	return fmt.Sprintf("GREATEST(%[1]s, LEAST(%[1]s + s.rise, s.most))", count)
}

// Balances is a query of the change in each torrent's upload less its download, over the
// table of StageTransfers.
const Balances = "(SELECT torrent, SUM(claimed) - SUM(downloaded) AS rise FROM lanternhold_transfers GROUP BY torrent HAVING rise <> 0)"
