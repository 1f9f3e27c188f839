// Package sqltx has a database transaction that commits whole or not at all. It is a package
// of its own so that no caller can clear a failure: only Attempt recovers, and only from
// the statements that it has also undone.
package sqltx

import (
	"context"
	"database/sql"
	"fmt"
)

// Tx is a transaction, or an attempt inside one. It remembers its first error, and then does nothing more.
type Tx struct {
	ctx   context.Context
	tx    *sql.Tx
	depth int
	err   error
}

// Run commits what write does, unless any of it failed.
func Run(ctx context.Context, db *sql.DB, write func(*Tx)) error {
	begun, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	tx := &Tx{ctx: ctx, tx: begun}
	if write(tx); tx.err != nil {
		_ = begun.Rollback() // the first error says more
		return tx.err
	}
	return begun.Commit()
}

// Do runs a step, unless an earlier one has failed.
func (tx *Tx) Do(step func(context.Context, *sql.Tx) error) {
	if tx.err == nil {
		tx.Fail(step(tx.ctx, tx.tx))
	}
}

// Fail ends the transaction with err, unless that is nil.
func (tx *Tx) Fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}

// Failed reports whether the transaction has ended with an error.
func (tx *Tx) Failed() bool { return tx.err != nil }

// Attempt runs a part that the transaction can do without. If that fails with an error that
// expected accepts, all of the part is undone and the error is returned. Any other ends the transaction.
func (tx *Tx) Attempt(expected func(error) bool, write func(part *Tx)) (refusal error) {
	savepoint := func(verb string) {
		tx.Do(func(ctx context.Context, db *sql.Tx) error {
			_, err := db.ExecContext(ctx, fmt.Sprint(verb, " part", tx.depth))
			return err
		})
	}
	if savepoint("SAVEPOINT"); tx.Failed() {
		return nil
	}
	part := &Tx{ctx: tx.ctx, tx: tx.tx, depth: tx.depth + 1}
	if write(part); part.err == nil || !expected(part.err) {
		tx.Fail(part.err)
		return nil
	}
	// This fails if the server has rolled the whole transaction back.
	if savepoint("ROLLBACK TO SAVEPOINT"); tx.Failed() {
		return nil
	}
	return part.err
}
