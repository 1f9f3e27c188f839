package bridge

import (
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A transfer from below feature level 4 has no totals by torrent, and release 2b0a0042's bridge used none.
// What was written in those ways is in a log of three days. It stops growing at level 4, and
// stays for the restore of a backup from its time. At a member's first transfer after a restore,
// whatever the log has from that point on becomes an advance on its torrent.

const (
	writtenKeptMs = 3 * model.DayMs
	// anyTorrent has the advance that the log cannot account for.
	anyTorrent = math.MaxInt64
	// snatchesOf, with a torrent's id, has in place of an advance the snatches that the log has since the totals by torrent began.
	snatchesOf = 1 << 62
	// trimmedRowsMax is more than a page adds.
	trimmedRowsMax = 100_000

	riseColumns = "claimed, downloaded, awarded, charged, doubted, snatches, seeded"
	riseTypes   = "claimed BIGINT, downloaded BIGINT, awarded BIGINT, charged BIGINT, doubted BIGINT, snatches BIGINT, seeded BIGINT"
)

var errOlderThanLog = errors.New("it is older than both the totals by torrent and the bridge's log")

func (r *rise) targets() []any { return []any{&r[0], &r[1], &r[2], &r[3], &r[4], &r[5], &r[6]} }
func (r rise) values() []any   { return []any{r[0], r[1], r[2], r[3], r[4], r[5], r[6]} }

// position orders a member's totals.
func (r rise) position() (sum int64) {
	for _, total := range r {
		sum = model.Add(sum, total)
	}
	return sum
}

// offset takes from both what they have in common.
func offset(r, advance rise) (rest, advanceLeft rise) {
	var common rise
	for i := range r {
		common[i] = max(0, min(r[i], advance[i])) + min(0, max(r[i], advance[i]))
	}
	return r.minus(common), advance.minus(common)
}

// written is an entry of the log. reached is the position of the member's totals with it.
type written struct {
	n, atMs, reached int64
	member, torrent  uint64
	rise             rise
}

func entryOf(t *Transfer) written {
	return written{atMs: t.AtMs, reached: t.MemberTotals.rise().position(), member: t.Member, torrent: t.SiteID, rise: t.rise()}
}

// books is what the log has of one member.
type books struct {
	// totals is the ledger's, as of the last transfer that the log covers.
	totals rise
	// log is loaded only for the first transfer after a restore.
	log      []written
	advances map[uint64]rise
	// undone and added are the page's changes to the log. changed is set with any change to the rest.
	undone, added []written
	changed       bool
	// repeating is set while the page's last transfer with bytes had no new ones.
	repeating bool
}

// rewind turns the entries that the cluster no longer stands by into advances. t is the member's next transfer.
func (b *books) rewind(t *Transfer) error {
	r := t.rise()
	r[doubted], r[snatches] = 0, 0
	before, fallen := t.MemberTotals.rise().minus(r), rise{}
	for i := range totalsCount {
		fallen[i] = max(0, b.totals[i]-before[i])
	}
	b.totals, b.changed = b.totals.minus(fallen), b.changed || fallen != rise{} || len(b.log) > 0
	for _, w := range b.log {
		// A snatch without bytes moves no total, so one at the very point of the backup may be lost too.
		// Totals by torrent will tell, by the number of snatches that they begin with.
		atThePoint := w.reached == before.position() && w.rise == rise{snatches: 1}
		if atThePoint && t.PairTotals != nil {
			b.advances[snatchesOf|w.torrent] = b.snatchesSince(w.torrent, t.PairTotals.SinceMs)
		}
		if w.atMs >= t.AtMs || w.reached > before.position() || atThePoint && t.PairTotals == nil {
			b.undone, b.advances[w.torrent] = append(b.undone, w), b.advances[w.torrent].plus(w.rise)
			fallen, _ = offset(fallen, w.rise)
		}
	}
	if b.log = nil; fallen == (rise{}) {
		return nil
	}
	b.advances[anyTorrent] = b.advances[anyTorrent].plus(fallen)
	return errOlderThanLog
}

func (b *books) snatchesSince(torrent uint64, sinceMs int64) (r rise) {
	for _, w := range b.log {
		if w.torrent == torrent && w.atMs > sinceMs {
			r[snatches] += w.rise[snatches]
		}
	}
	return r
}

// takeIncrement logs a transfer without totals, and pays advances off with it.
func (b *books) takeIncrement(t *Transfer) {
	b.added, b.totals, b.changed = append(b.added, entryOf(t)), t.MemberTotals.rise(), true
	b.payOff(t, t.SiteID)
	b.payOff(t, anyTorrent)
}

func (b *books) payOff(t *Transfer, torrent uint64) {
	if advance := b.takeAdvance(torrent); advance != (rise{}) {
		rest, left := offset(t.rise(), advance)
		t.setRise(rest)
		b.advances[torrent] = left
	}
}

// takeAdvance removes a torrent's advance.
func (b *books) takeAdvance(torrent uint64) rise {
	advance, has := b.advances[torrent]
	delete(b.advances, torrent)
	b.changed = b.changed || has
	return advance
}

// findOlderThanLog looks in the table of noteTotals for a member whose restored totals are below those with
// which the log begins. A restore sends every member at once, so this is mostly known before anything is written.
func findOlderThanLog(tx *Tx) (doubt error) {
	below := func(total string) string {
		return fmt.Sprintf("f.%[1]s < t.%[1]s - (SELECT COALESCE(SUM(%[1]s), 0) FROM lanternhold_written w FORCE INDEX (member_id) WHERE w.member_id = f.id)", total)
	}
	tx.each(`SELECT f.id FROM lanternhold_feed f STRAIGHT_JOIN lanternhold_rewinding r FORCE INDEX (PRIMARY) ON r.id = f.id
		STRAIGHT_JOIN lanternhold_transferred t FORCE INDEX (PRIMARY) ON t.id = f.id WHERE `+below("claimed")+" OR "+below("downloaded")+" LIMIT 1",
		func(rows *sql.Rows) error {
			var member uint64
			err := rows.Scan(&member)
			doubt = fmt.Errorf("for member %d %w", member, errOlderThanLog)
			return err
		})
	return doubt
}

// pageLog holds the books of one page's members.
type pageLog map[uint64]*books

func readLog(tx *Tx, transfers []Transfer) pageLog {
	all := pageLog{}
	for i := range transfers {
		all[transfers[i].Member] = &books{advances: map[uint64]rise{}}
	}
	Stage(tx, "lanternhold_ids", "id BIGINT UNSIGNED", slices.Sorted(maps.Keys(all)), func(id *uint64) []any { return []any{*id} })
	var w written
	read := func(query string, targets []any, use func(*books)) {
		w = written{}
		tx.each(query, func(rows *sql.Rows) error {
			err := rows.Scan(append([]any{&w.member}, targets...)...)
			if err == nil {
				use(all[w.member])
			}
			return err
		})
	}
	const from = " FROM lanternhold_ids i STRAIGHT_JOIN "
	const rewinding = from + "lanternhold_rewinding r FORCE INDEX (PRIMARY) ON r.id = i.id"
	read("SELECT t.*"+from+"lanternhold_transferred t FORCE INDEX (PRIMARY) ON t.id = i.id", w.rise.targets()[:totalsCount],
		func(b *books) { b.totals = w.rise })
	read("SELECT a.*"+from+"lanternhold_advanced a FORCE INDEX (PRIMARY) ON a.member_id = i.id", append([]any{&w.torrent}, w.rise.targets()...),
		func(b *books) { b.advances[w.torrent] = w.rise })
	read("SELECT w.member_id, w.n, at, reached, torrent, "+riseColumns+rewinding+" STRAIGHT_JOIN lanternhold_written w FORCE INDEX (member_id) ON w.member_id = i.id",
		append([]any{&w.n, &w.atMs, &w.reached, &w.torrent}, w.rise.targets()...), func(b *books) { b.log = append(b.log, w) })
	tx.Exec("DELETE r" + rewinding)
	return all
}

func (all pageLog) write(tx *Tx) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(id uint64) bool { return !all[id].changed })
	if len(ids) == 0 {
		return
	}
	var advances [][]any
	var undone, added []written
	for _, id := range ids {
		undone, added = append(undone, all[id].undone...), append(added, all[id].added...)
		for torrent, advance := range all[id].advances {
			if advance != (rise{}) {
				advances = append(advances, append([]any{id, torrent}, advance.values()...))
			}
		}
	}
	insert(tx, "REPLACE INTO lanternhold_transferred", len(ids), func(i int) []any { return append([]any{ids[i]}, all[ids[i]].totals.values()[:totalsCount]...) })
	Stage(tx, "lanternhold_changed", "id BIGINT UNSIGNED", ids, func(id *uint64) []any { return []any{*id} })
	tx.Exec("DELETE a FROM lanternhold_changed i STRAIGHT_JOIN lanternhold_advanced a FORCE INDEX (PRIMARY) ON a.member_id = i.id")
	insert(tx, "INSERT INTO lanternhold_advanced", len(advances), func(i int) []any { return advances[i] })
	Stage(tx, "lanternhold_undone", "entry BIGINT", undone, func(w *written) []any { return []any{w.n} })
	tx.Exec("DELETE w FROM lanternhold_undone u STRAIGHT_JOIN lanternhold_written w FORCE INDEX (PRIMARY) ON w.n = u.entry")
	insert(tx, "INSERT INTO lanternhold_written (member_id, at, reached, torrent, "+riseColumns+")", len(added), func(i int) []any {
		return append([]any{added[i].member, added[i].atMs, added[i].reached, added[i].torrent}, added[i].rise.values()...)
	})
	if len(added) > 0 {
		tx.Exec("DELETE FROM lanternhold_written WHERE at < ? ORDER BY at LIMIT ?", added[0].atMs-writtenKeptMs, trimmedRowsMax)
	}
}
