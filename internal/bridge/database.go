package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// schema is the bridge's own tables, which lie beside the site's so that one transaction covers both.
var schema = []string{
	`CREATE TABLE IF NOT EXISTS lanternhold_state (
		id TINYINT PRIMARY KEY, version INT NOT NULL, moved_in BOOL NOT NULL DEFAULT 0, feed TEXT, peers TEXT) ENGINE=InnoDB`,
	`INSERT IGNORE INTO lanternhold_state (id, version) VALUES (1, 1)`,
	// awarded and charged are what the site has been given, and the ledger's are the highest seen.
	`CREATE TABLE IF NOT EXISTS lanternhold_totals (
		id BIGINT UNSIGNED PRIMARY KEY, standing VARCHAR(16) NOT NULL DEFAULT 'good', banned BOOL NOT NULL DEFAULT 0,
		held BIGINT NOT NULL DEFAULT 0, pending BIGINT NOT NULL DEFAULT 0, awarded BIGINT NOT NULL DEFAULT 0, charged BIGINT NOT NULL DEFAULT 0,
		ledger_awarded BIGINT NOT NULL DEFAULT 0, ledger_charged BIGINT NOT NULL DEFAULT 0,
		deferred BIGINT NOT NULL DEFAULT 0, deferred_until BIGINT NOT NULL DEFAULT 0, settle_at BIGINT, KEY (settle_at)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_transferred (
		id BIGINT UNSIGNED PRIMARY KEY, claimed BIGINT NOT NULL, downloaded BIGINT NOT NULL, awarded BIGINT NOT NULL, charged BIGINT NOT NULL) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_doubted (
		member_id BIGINT UNSIGNED, torrent_id BIGINT UNSIGNED, bytes BIGINT NOT NULL, PRIMARY KEY (member_id, torrent_id)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_calls (subject VARBINARY(100) PRIMARY KEY, at BIGINT NOT NULL) ENGINE=InnoDB`,
}

const schemaVersion = 1

// nowMs is the database's clock, which all bridges share.
const nowMs = "CAST(UNIX_TIMESTAMP(NOW(3)) * 1000 AS SIGNED)"

// Tx is a transaction that remembers its first error, and then does nothing more.
type Tx struct {
	ctx context.Context
	tx  *sql.Tx
	err error
}

// transact commits what write does, unless any of it failed.
func (b *Bridge) transact(ctx context.Context, write func(*Tx)) error {
	begun, err := b.DB.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	tx := &Tx{ctx: ctx, tx: begun}
	write(tx)
	if tx.err != nil {
		_ = begun.Rollback() // the first error says more
		return tx.err
	}
	return begun.Commit()
}

// Exec runs a statement.
func (tx *Tx) Exec(statement string, values ...any) {
	if tx.err != nil {
		return
	}
	if _, err := tx.tx.ExecContext(tx.ctx, statement, values...); err != nil {
		tx.err = fmt.Errorf("%.60s: %w", strings.Join(strings.Fields(statement), " "), err)
	}
}

func (tx *Tx) each(query string, scan func(*sql.Rows) error) {
	if tx.err == nil {
		tx.err = Each(tx.ctx, tx.tx, query, scan)
	}
}

// stagedRowsMax keeps a statement far below the smallest usual max_allowed_packet.
const stagedRowsMax = 2000

// Stage fills a temporary table, so that one statement can join many rows to the site's.
// The table must always be given the same columns.
//
// A join must fix its plan with STRAIGHT_JOIN and FORCE INDEX (PRIMARY). InnoDB's statistics
// can call a large table empty for good, as after a restart that follows the load of a dump.
// The optimizer then compares each staged row with every row of that table.
func Stage[T any](tx *Tx, table, columns string, rows []T, values func(*T) []any) {
	tx.Exec("CREATE TEMPORARY TABLE IF NOT EXISTS " + table + " (" + columns + ") ENGINE=InnoDB")
	tx.Exec("DELETE FROM " + table)
	for chunk := range slices.Chunk(rows, stagedRowsMax) {
		var all []any
		for i := range chunk {
			all = append(all, values(&chunk[i])...)
		}
		row := ",(?" + strings.Repeat(",?", len(all)/len(chunk)-1) + ")"
		tx.Exec("INSERT INTO "+table+" VALUES "+strings.Repeat(row, len(chunk))[1:], all...)
	}
}

// Querier is a database or a transaction.
type Querier interface {
	QueryContext(ctx context.Context, query string, values ...any) (*sql.Rows, error)
}

// Each calls scan for each row of a query.
func Each(ctx context.Context, db Querier, query string, scan func(*sql.Rows) error, values ...any) error {
	rows, err := db.QueryContext(ctx, query, values...)
	if err != nil {
		return err
	}
	for err == nil && rows.Next() {
		err = scan(rows)
	}
	return errors.Join(err, rows.Err(), rows.Close())
}

// All returns the rows of a query. fields says where the columns of one go.
func All[T any](ctx context.Context, db Querier, query string, fields func(*T) []any, values ...any) (all []T, _ error) {
	err := Each(ctx, db, query, func(rows *sql.Rows) error {
		all = append(all, *new(T))
		return rows.Scan(fields(&all[len(all)-1])...)
	}, values...)
	return all, err
}

// Strings returns the only column of a query, and never nil.
func Strings(ctx context.Context, db Querier, query string, values ...any) ([]string, error) {
	all, err := All(ctx, db, query, func(text *string) []any { return []any{text} }, values...)
	return append([]string{}, all...), err
}

// ColumnOrEmpty returns an expression for a column of text that not every site has.
func (b *Bridge) ColumnOrEmpty(ctx context.Context, table, column string) (string, error) {
	found, err := Strings(ctx, b.DB, `SELECT column_name FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name = ? AND column_name = ?`, table, column)
	if len(found) == 0 {
		return "''", err
	}
	return fmt.Sprintf("COALESCE(%s.%s, '')", table, column), err
}

// Binary scans a column of exactly as many bytes, such as an info hash.
type Binary []byte

// Scan implements sql.Scanner.
func (b Binary) Scan(column any) error {
	raw, _ := column.([]byte)
	if len(raw) != len(b) {
		return fmt.Errorf("has %d bytes, not %d", len(raw), len(b))
	}
	copy(b, raw)
	return nil
}
