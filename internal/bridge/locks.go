package bridge

import (
	"database/sql"
	"fmt"
	"strings"
)

// A site's job writes many rows with one statement, which locks them in the order of the table's key, and may try it only once.
// InnoDB ends a deadlock by undoing the smaller transaction, which is often that job. So a page takes all its locks before its
// first write to the site: table by table, members first, and within each in that same order. It takes exclusive ones at
// once, since the shared ones of its joins would have to be raised later.

// touched is a member, a torrent and a peer whose rows a page may write. Each may be missing.
type touched struct {
	member, torrent uint64
	peer            []byte
}

// Locks takes those of one page.
type Locks struct {
	*Tx
	// ForCredit is set for a page of the feed, and not for one of peers.
	ForCredit bool
}

func (b *Bridge) lockRows(tx *Tx, forCredit bool, rows []touched) {
	if len(rows) > 0 {
		Stage(tx, "lanternhold_touched", "member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, peer BINARY(20)", rows,
			func(t *touched) []any { return []any{t.member, t.torrent, t.peer} })
		// Whatever needs a table that is refused is set aside.
		_ = tx.attempt(refusesAll, func(tx *Tx) { b.site.Lock(Locks{tx, forCredit}) })
	}
}

// Write locks rows of a table. join finds them, under an alias, by x.member_id, x.torrent and x.peer.
func (l Locks) Write(table, alias, join string) { l.take(table, alias, join, "FOR UPDATE") }

// Read is Write for rows that the page only refers to.
func (l Locks) Read(table, alias, join string) { l.take(table, alias, join, "LOCK IN SHARE MODE") }

func (l Locks) take(table, alias, join, mode string) {
	var key, found []string
	l.each("SELECT column_name FROM information_schema.statistics WHERE table_schema = DATABASE() AND table_name = ? AND index_name = 'PRIMARY' ORDER BY seq_in_index",
		func(rows *sql.Rows) error {
			var column string
			err := rows.Scan(&column)
			key, found = append(key, quoted(column)), append(found, alias+"."+quoted(column))
			return err
		}, table)
	rows := " FROM lanternhold_touched x" + join
	if len(key) > 0 {
		// The inner query locks nothing, and without its limit the server would drop its order.
		rows = fmt.Sprintf(" FROM (SELECT DISTINCT %[1]s%[2]s ORDER BY %[1]s LIMIT 4294967295) sorted STRAIGHT_JOIN %[3]s FORCE INDEX (PRIMARY) USING (%[4]s)",
			strings.Join(found, ", "), rows, table, strings.Join(key, ", "))
	}
	_ = l.attempt(refusesAll, func(tx *Tx) { tx.Exec("SELECT COUNT(*)" + rows + " " + mode) }) // as above
}

func quoted(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
