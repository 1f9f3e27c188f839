package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/lanternhold/lanternhold/internal/bridge/sqltx"
)

// Tx is a transaction in the site's database.
type Tx struct {
	*sqltx.Tx
	// nowMs is Bridge.nowMs when it began.
	nowMs int64
}

// unfenced commits what write does, unless any of it failed. It asks for no lease.
func (b *Bridge) unfenced(ctx context.Context, write func(*Tx)) error {
	return sqltx.Run(ctx, b.DB, func(tx *sqltx.Tx) { write(&Tx{tx, b.nowMs()}) })
}

// attempt is sqltx.Tx.Attempt.
func (tx *Tx) attempt(expected func(error) bool, write func(*Tx)) (refusal error) {
	return tx.Attempt(expected, func(part *sqltx.Tx) { write(&Tx{part, tx.nowMs}) })
}

// Exec runs a statement.
func (tx *Tx) Exec(statement string, values ...any) {
	tx.Do(func(ctx context.Context, db *sql.Tx) error {
		_, err := db.ExecContext(ctx, statement, values...)
		if errorNumber(err) == errNoDefault {
			err = execWithZeroes(ctx, db, statement, values)
		}
		if err != nil {
			return fmt.Errorf("%.60s: %w", strings.Join(strings.Fields(statement), " "), err)
		}
		return nil
	})
}

// execWithZeroes repeats an insert into a table to which the site has added a column without a default.
// That gets its type's zero value, as from the old tracker. A value that does not fit is still an error.
func execWithZeroes(ctx context.Context, db *sql.Tx, statement string, values []any) error {
	if _, err := db.ExecContext(ctx, "SET sql_mode = 'NO_ENGINE_SUBSTITUTION'"); err != nil {
		return err
	}
	_, err := db.ExecContext(ctx, statement, values...)
	if err == nil {
		err = otherWarning(ctx, db)
	}
	_, unset := db.ExecContext(ctx, "SET sql_mode = "+strictMode)
	return errors.Join(err, unset)
}

// otherWarning returns as an error any warning of the last statement but that of a missing default.
func otherWarning(ctx context.Context, db *sql.Tx) error {
	var unseen int
	if err := db.QueryRowContext(ctx, "SHOW COUNT(*) WARNINGS").Scan(&unseen); err != nil {
		return err
	}
	warning := &mysql.MySQLError{SQLState: [5]byte([]byte("01000"))}
	err := Each(ctx, db, "SHOW WARNINGS", func(rows *sql.Rows) error {
		var level string
		unseen--
		if err := rows.Scan(&level, &warning.Number, &warning.Message); err != nil || level == "Note" || warning.Number == errNoDefault {
			return err
		}
		return warning
	})
	if err == nil && unseen > 0 {
		warning.Number, warning.Message = errNoDefault, "there are more warnings than the server lists"
		return warning
	}
	return err
}

// awaitTables waits for any lock on whole tables now, while the transaction holds no row that the site may want.
func (tx *Tx) awaitTables(tables []string) {
	for _, table := range tables {
		// Whatever needs a table that is refused is set aside.
		_ = tx.attempt(refusesAll, func(tx *Tx) { tx.Exec("SELECT 1 FROM " + table + " LIMIT 0 FOR UPDATE") })
	}
}

func (tx *Tx) each(query string, scan func(*sql.Rows) error, values ...any) {
	tx.Do(func(ctx context.Context, db *sql.Tx) error { return Each(ctx, db, query, scan, values...) })
}

// mark reads a number that outlasts the process, with a locking clause if one is given.
func (tx *Tx) mark(name, locking string) (value int64) {
	tx.each("SELECT value FROM lanternhold_marks WHERE name = '"+name+"' "+locking, func(rows *sql.Rows) error { return rows.Scan(&value) })
	return value
}

func (tx *Tx) setMark(name string, value int64) {
	tx.Exec("UPDATE lanternhold_marks SET value = ? WHERE name = ?", value, name)
}

// stagedRowsMax keeps a statement far below the smallest usual max_allowed_packet.
const stagedRowsMax = 2000

// Stage fills a temporary table, so that one statement can join many rows to the site's.
// The table must always be given the same columns. Its key n numbers the rows.
//
// A join must fix its plan with STRAIGHT_JOIN and FORCE INDEX (PRIMARY). InnoDB's statistics
// can call a large table empty for good, as after a restart that follows the load of a dump.
// The optimizer then compares each staged row with every row of that table.
func Stage[T any](tx *Tx, table, columns string, rows []T, values func(*T) []any) {
	tx.Exec("CREATE TEMPORARY TABLE IF NOT EXISTS " + table + " (n INT PRIMARY KEY, " + columns + ") ENGINE=InnoDB")
	tx.Exec("DELETE FROM " + table)
	insert(tx, "INSERT INTO "+table, len(rows), func(i int) []any { return append([]any{i}, values(&rows[i])...) })
}

// insert completes a statement with the values of count rows.
func insert(tx *Tx, statement string, count int, values func(i int) []any) {
	for from := 0; from < count; from += stagedRowsMax {
		var all []any
		size := min(stagedRowsMax, count-from)
		for i := range size {
			all = append(all, values(from+i)...)
		}
		row := ",(?" + strings.Repeat(",?", len(all)/size-1) + ")"
		tx.Exec(statement+" VALUES "+strings.Repeat(row, size)[1:], all...)
	}
}

// Querier is a database or a transaction.
type Querier interface {
	QueryContext(ctx context.Context, query string, values ...any) (*sql.Rows, error)
}

// Each calls scan for each row of a query. It logs and passes over one with a Binary of the wrong length.
func Each(ctx context.Context, db Querier, query string, scan func(*sql.Rows) error, values ...any) error {
	rows, err := db.QueryContext(ctx, query, values...)
	if err != nil {
		return err
	}
	for err == nil && rows.Next() {
		if err = scan(rows); errors.Is(err, errLength) {
			slog.Warn("a row of the site is passed over", "error", err)
			err = nil
		}
	}
	return errors.Join(err, rows.Err(), rows.Close())
}

// All returns the rows of a query. fields says where the columns of one go.
func All[T any](ctx context.Context, db Querier, query string, fields func(*T) []any, values ...any) (all []T, _ error) {
	err := Each(ctx, db, query, func(rows *sql.Rows) error {
		var row T
		err := rows.Scan(fields(&row)...)
		if err == nil {
			all = append(all, row)
		}
		return err
	}, values...)
	return all, err
}

// Strings returns the only column of a query, and never nil.
func Strings(ctx context.Context, db Querier, query string, values ...any) ([]string, error) {
	all, err := All(ctx, db, query, func(text *string) []any { return []any{text} }, values...)
	return append([]string{}, all...), err
}

// HasColumn reports whether a table has a column.
func (b *Bridge) HasColumn(ctx context.Context, table, column string) (bool, error) {
	found, err := Strings(ctx, b.DB, `SELECT column_name FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name = ? AND column_name = ?`, table, column)
	return len(found) > 0, err
}

// ColumnOrEmpty returns an expression for a column of text that not every site has.
func (b *Bridge) ColumnOrEmpty(ctx context.Context, table, column string) (string, error) {
	if has, err := b.HasColumn(ctx, table, column); !has {
		return "''", err
	}
	return fmt.Sprintf("COALESCE(%s.%s, '')", table, column), nil
}

var errLength = errors.New("wrong length")

// Binary scans a column of exactly as many bytes, such as an info hash.
type Binary []byte

// Scan implements sql.Scanner.
func (b Binary) Scan(column any) error {
	raw, _ := column.([]byte)
	if len(raw) != len(b) {
		return fmt.Errorf("%w: %x has %d bytes, not %d", errLength, raw, len(raw), len(b))
	}
	copy(b, raw)
	return nil
}
