package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
)

// engineRefusal names the tables that the exporter writes and a rollback would not undo. A page that failed would be in them
// without its cursor, and so be written again. It returns nothing if there are none.
func (b *Bridge) engineRefusal(ctx context.Context, db Querier) (string, error) {
	type table struct{ name, engine string }
	tables, err := All(ctx, db, `SELECT table_name, engine FROM information_schema.tables
		WHERE table_schema = DATABASE() AND table_name IN ('`+strings.Join(b.site.Written(), "', '")+`')
		AND engine NOT IN (SELECT engine FROM information_schema.engines WHERE transactions = 'YES') ORDER BY 1`,
		func(t *table) []any { return []any{&t.name, &t.engine} })
	if len(tables) == 0 {
		return "", err
	}
	var names, statements []string
	for _, t := range tables {
		names, statements = append(names, t.name+" ("+t.engine+")"), append(statements, "ALTER TABLE "+t.name+" ENGINE=InnoDB;")
	}
	return fmt.Sprintf("No credit or peers are written while these tables have no transactions, since members would be paid twice: %s. Run: %s",
		strings.Join(names, ", "), strings.Join(statements, " ")), err
}

// requireTransactions follows awaitTables, from which on no table can be altered.
func (b *Bridge) requireTransactions(tx *Tx) {
	tx.Do(func(ctx context.Context, db *sql.Tx) error {
		refusal, err := b.engineRefusal(ctx, db)
		if refusal != "" {
			return errors.New(refusal)
		}
		return err
	})
}
