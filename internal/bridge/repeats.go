package bridge

import (
	"database/sql"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A restored cluster sends its last day of transfers again, and counts again what clients moved
// since its backup. The site has both already. So the exporter keeps a log of what it wrote, and
// at a member's first transfer after a restore, whatever the log has from that point on becomes an
// advance on its torrent. Transfers pay off their torrent's advance before they reach the site.

const (
	// writtenKeptMs is how long the log is kept. What an older backup lacks is an advance on anyTorrent.
	writtenKeptMs = 3 * model.DayMs
	anyTorrent    = math.MaxInt64
	// restores is the mark that counts them.
	restores = "restores"
	// trimmedRowsMax is more than a page adds.
	trimmedRowsMax = 100_000

	riseColumns = "claimed, downloaded, awarded, charged, doubted, snatches, seeded"
	riseTypes   = "claimed BIGINT, downloaded BIGINT, awarded BIGINT, charged BIGINT, doubted BIGINT, snatches BIGINT, seeded BIGINT"
)

// rise is what a transfer adds to the site's tables, in the order of riseColumns. The first totalsCount are Amounts.
type rise [7]int64

const (
	totalsCount               = 4
	doubted, snatches, seeded = 4, 5, 6
)

func (t Totals) rise() rise {
	return rise{t.Claimed, t.Downloaded, t.Awarded, t.Charged, 0, 0, t.SeededMs}
}

func (t *Transfer) rise() rise {
	r := Totals{t.Amounts, t.SeededMs}.rise()
	if r[doubted] = t.JudgedHeld; t.Snatched {
		r[snatches] = 1
	}
	return r
}

func (t *Transfer) setRise(r rise) {
	t.Amounts, t.JudgedHeld, t.Snatched, t.SeededMs = Amounts{r[0], r[1], r[2], r[3]}, r[doubted], r[snatches] > 0, r[seeded]
}

func (r *rise) targets() []any { return []any{&r[0], &r[1], &r[2], &r[3], &r[4], &r[5], &r[6]} }
func (r *rise) values() []any  { return []any{r[0], r[1], r[2], r[3], r[4], r[5], r[6]} }

// position orders a member's totals.
func (r *rise) position() (sum int64) {
	for _, total := range r {
		sum = model.Add(sum, total)
	}
	return sum
}

// payOff takes from both what they have in common.
func (r *rise) payOff(advance *rise) {
	for i := range r {
		common := max(0, min(r[i], advance[i])) + min(0, max(r[i], advance[i]))
		r[i], advance[i] = r[i]-common, advance[i]-common
	}
}

// written is an entry of the log. reached is the position of the member's totals with it.
type written struct {
	n, atMs, reached int64
	member, torrent  uint64
	rise             rise
}

func entryOf(t *Transfer) written {
	return written{atMs: t.AtMs, reached: new(t.MemberTotals.rise()).position(), member: t.Member, torrent: t.SiteID, rise: t.rise()}
}

// books is what the site has been given for one member.
type books struct {
	// totals is the ledger's, as of the last transfer.
	totals rise
	// log is loaded only for the first transfer after a restore.
	log      []written
	advances map[uint64]*rise
	// repeating is set while the page's last transfer with bytes had no new ones.
	repeating bool
}

func (b *books) advance(torrent uint64) *rise {
	if b.advances[torrent] == nil {
		b.advances[torrent] = new(rise)
	}
	return b.advances[torrent]
}

// take cuts from a transfer what the site has already, and returns the entries of the log that the cluster no longer stands by.
func (b *books) take(t *Transfer) (undone []written) {
	r, after := t.rise(), t.MemberTotals.rise()
	before, fallen := after, rise{}
	before[seeded] -= r[seeded]
	for i := range totalsCount {
		before[i] -= r[i]
		fallen[i] = max(0, b.totals[i]-before[i])
	}
	for _, w := range b.log {
		// A snatch without bytes moves no total, so one at the very point of the backup may be lost too.
		if w.atMs >= t.AtMs || w.reached > before.position() || w.reached == before.position() && w.rise == (rise{snatches: 1}) {
			undone = append(undone, w)
			b.advance(w.torrent).add(w.rise)
			fallen.payOff(&w.rise)
		}
	}
	if fallen != (rise{}) {
		b.advance(anyTorrent).add(fallen)
	}
	for _, torrent := range []uint64{t.SiteID, anyTorrent} {
		if advance := b.advances[torrent]; advance != nil {
			r.payOff(advance)
		}
	}
	b.totals, b.log = after, nil
	t.setRise(r)
	return undone
}

func (r *rise) add(more rise) {
	for i := range r {
		if more[i] > 0 {
			r[i] = min(r[i], math.MaxInt64-more[i])
		}
		r[i] += more[i]
	}
}

// noteRestore has each member's next transfer look for its place in the log.
func noteRestore(tx *Tx) {
	tx.Exec("INSERT IGNORE INTO lanternhold_rewinding SELECT id FROM lanternhold_transferred")
	tx.setMark(restores, tx.mark(restores, "")+1)
}

// unrepeated returns the transfers without what the site was given before a restore.
// It leaves their members in the table lanternhold_ids.
func unrepeated(tx *Tx, site Site, transfers []Transfer) []Transfer {
	isEmpty := func(t Transfer) bool { return t.rise() == rise{} && !t.TokenSpent }
	if transfers = slices.DeleteFunc(transfers, isEmpty); len(transfers) == 0 {
		return nil
	}
	all := readBooks(tx, transfers)
	var log, undone []written
	var unloggedBeforeMs int64
	if tx.mark(restores, "") > 0 {
		unloggedBeforeMs = tx.UpgradedAtMs()
	}
	for i := range transfers {
		t := &transfers[i]
		log = append(log, entryOf(t))
		b, hadBytes := all[t.Member], t.Amounts != Amounts{}
		undone = append(undone, b.take(t)...)
		if hadBytes {
			b.repeating = t.Amounts == Amounts{}
		}
		// Without a log only bytes are netted, so the rest is a repeat as long as they are.
		// A snatch without bytes may also be the first news, which only the site's tables can tell.
		if t.AtMs < unloggedBeforeMs && (b.repeating || !hadBytes && b.advance(anyTorrent).position() > 0) {
			t.Snatched, t.JudgedHeld = t.Snatched && !hadBytes && !hasRows(tx, site.Snatched(t.Member, t.SiteID)), 0
		}
	}
	writeBooks(tx, all)
	if len(undone) > 0 {
		Stage(tx, "lanternhold_undone", "entry BIGINT", undone, func(w *written) []any { return []any{w.n} })
		tx.Exec("DELETE w FROM lanternhold_undone u STRAIGHT_JOIN lanternhold_written w FORCE INDEX (PRIMARY) ON w.n = u.entry")
	}
	insert(tx, "INSERT INTO lanternhold_written (member_id, at, reached, torrent, "+riseColumns+")", len(log), func(i int) []any {
		return append([]any{log[i].member, log[i].atMs, log[i].reached, log[i].torrent}, log[i].rise.values()...)
	})
	tx.Exec("DELETE FROM lanternhold_written WHERE at < ? ORDER BY at LIMIT ?", log[0].atMs-writtenKeptMs, trimmedRowsMax)
	return slices.DeleteFunc(transfers, isEmpty)
}

func hasRows(tx *Tx, query string) (found bool) {
	tx.each("SELECT EXISTS ("+query+")", func(rows *sql.Rows) error { return rows.Scan(&found) })
	return found
}

func readBooks(tx *Tx, transfers []Transfer) map[uint64]*books {
	all := map[uint64]*books{}
	for i := range transfers {
		all[transfers[i].Member] = &books{advances: map[uint64]*rise{}}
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
		func(b *books) { *b.advance(w.torrent) = w.rise })
	read("SELECT w.member_id, w.n, at, reached, torrent, "+riseColumns+rewinding+" STRAIGHT_JOIN lanternhold_written w FORCE INDEX (member_id) ON w.member_id = i.id",
		append([]any{&w.n, &w.atMs, &w.reached, &w.torrent}, w.rise.targets()...), func(b *books) { b.log = append(b.log, w) })
	tx.Exec("DELETE r" + rewinding)
	return all
}

func writeBooks(tx *Tx, all map[uint64]*books) {
	ids := slices.Sorted(maps.Keys(all))
	insert(tx, "REPLACE INTO lanternhold_transferred", len(ids), func(i int) []any { return append([]any{ids[i]}, all[ids[i]].totals.values()[:totalsCount]...) })
	var advances [][]any
	for _, id := range ids {
		for torrent, advance := range all[id].advances {
			if *advance != (rise{}) {
				advances = append(advances, append([]any{id, torrent}, advance.values()...))
			}
		}
	}
	tx.Exec("DELETE a FROM lanternhold_ids i STRAIGHT_JOIN lanternhold_advanced a FORCE INDEX (PRIMARY) ON a.member_id = i.id")
	insert(tx, "INSERT INTO lanternhold_advanced", len(advances), func(i int) []any { return advances[i] })
}
