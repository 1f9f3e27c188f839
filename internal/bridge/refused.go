package bridge

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"
)

const (
	// halvingsMax bounds the search for refused rows in one write. Past it, parts are set aside whole.
	halvingsMax = 64
	// retriedRowsMax rows take fewer halvings than that, so a sound row is written at its first retry.
	retriedRowsMax = halvingsMax / 2
	// retriesMax bounds how many times one page retries that many.
	retriesMax = 50
)

// refusesARow reports whether an error is about the values of some row, and not about the
// statement, the locks or the server.
func refusesARow(err error) bool {
	failure, failed := errors.AsType[*mysql.MySQLError](err)
	if !failed {
		return false
	}
	// The SQL standard's classes of warnings, data exceptions and constraint violations.
	return slices.Contains([]string{"01", "22", "23"}, string(failure.SQLState[:2])) ||
		slices.Contains([]uint16{errIncorrectValue, errSignal, errCheckViolated}, failure.Number)
}

// refusesAll reports whether the database refused a statement whatever its rows, as for a missing column or right.
func refusesAll(err error) bool { return errorNumber(err) != 0 && !refusesARow(err) && !passing(err) }

// writeWhatFits writes rows, and hands those that the database refuses to setAside, so that
// they hold up no others.
func writeWhatFits[T any](tx *Tx, rows []T, write func(*Tx, []T), setAside func([]T, error)) {
	halvings := 0
	var try func([]T)
	try = func(rows []T) {
		cause := tx.attempt(func(err error) bool { return refusesARow(err) || refusesAll(err) }, func(tx *Tx) { write(tx, rows) })
		if cause == nil {
			return
		}
		if len(rows) == 1 || halvings == halvingsMax || refusesAll(cause) {
			setAside(rows, cause)
			return
		}
		halvings++
		try(rows[:len(rows)/2])
		try(rows[len(rows)/2:])
	}
	if len(rows) > 0 {
		try(rows)
	}
}

// rowKind is one kind of row that the exporter writes to the site's tables.
type rowKind[T any] struct {
	name string
	// id is equal for rows of which the later takes the place of the earlier. It may store itself in the row.
	id    func(*T) string
	write func(*Tx, []T)
	// split, if there is one, picks the rows that must wait for a row of the site's.
	split func(*Tx, []T) (ready, orphans []T)
}

var errOrphan = errors.New("the site lacks the row of its member or torrent")

// batch is the rows of one kind that a page writes: its own, and those of lanternhold_refused whose time has come.
type batch[T any] struct {
	rowKind[T]
	due, rows []T
	// waiting is set if any row of the kind has been refused.
	waiting bool
}

// batch takes the rows that are due by dueMs.
func (kind rowKind[T]) batch(tx *Tx, rows []T, dueMs int64) *batch[T] {
	all := &batch[T]{rowKind: kind, rows: rows, waiting: hasRows(tx, "SELECT 1 FROM lanternhold_refused WHERE kind = '"+kind.name+"'")}
	if all.waiting {
		all.due = dueRows[T](tx, kind.name, dueMs)
	}
	return all
}

func (all *batch[T]) touched(of func(*T) touched) (keys []touched) {
	for _, rows := range [][]T{all.due, all.rows} {
		for i := range rows {
			keys = append(keys, of(&rows[i]))
		}
	}
	return keys
}

// writeRows writes a batch. A row that the database refuses waits in lanternhold_refused, and is
// tried again with later pages until it is written or replaced.
func writeRows[T any](b *Bridge, tx *Tx, all *batch[T]) {
	kind := all.rowKind
	write := kind.write
	if all.waiting {
		write = func(tx *Tx, rows []T) {
			kind.write(tx, rows)
			Stage(tx, "lanternhold_replaced", "id VARBINARY(100)", rows, func(row *T) []any { return []any{kind.id(row)} })
			tx.Exec("DELETE r FROM lanternhold_replaced w STRAIGHT_JOIN lanternhold_refused r FORCE INDEX (PRIMARY) ON r.kind = ? AND r.id = w.id", kind.name)
		}
	}
	try := func(rows []T) (whole bool) {
		whole = true
		if kind.split != nil && len(rows) > 0 {
			var orphans []T
			rows, orphans = kind.split(tx, rows)
			kind.setAside(tx, orphans, errOrphan, b.ReconcileEvery)
		}
		writeWhatFits(tx, rows, write, func(refused []T, cause error) {
			b.Log.Warn("the database refused rows, which wait in lanternhold_refused", "kind", kind.name, "rows", len(refused), "error", cause)
			kind.setAside(tx, refused, cause, b.ReconcileEvery)
			whole = false
		})
		return whole
	}
	for due := range slices.Chunk(all.due, retriedRowsMax) {
		if !try(due) {
			break
		}
	}
	try(all.rows)
}

func (kind rowKind[T]) setAside(tx *Tx, rows []T, cause error, wait time.Duration) {
	if len(rows) == 0 {
		return
	}
	Stage(tx, "lanternhold_aside", "id VARBINARY(100), content BLOB", rows, func(row *T) []any {
		id := kind.id(row)
		content, _ := json.Marshal(row) // these types never fail
		return []any{id, content}
	})
	tx.Exec("REPLACE INTO lanternhold_refused SELECT ?, id, content, ?, ? FROM lanternhold_aside ORDER BY n",
		kind.name, fmt.Sprintf("%.1000s", cause), tx.nowMs+wait.Milliseconds())
}

func dueRows[T any](tx *Tx, kind string, dueMs int64) (due []T) {
	tx.each("SELECT content FROM lanternhold_refused WHERE kind = ? AND retry_at <= ? ORDER BY retry_at LIMIT ?", func(rows *sql.Rows) error {
		var content []byte
		due = append(due, *new(T))
		return errors.Join(rows.Scan(&content), json.Unmarshal(content, &due[len(due)-1]))
	}, kind, dueMs, retriesMax*retriedRowsMax)
	return due
}
