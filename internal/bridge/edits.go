package bridge

import (
	"context"
	"time"
)

// editTurn is the mark that an edit locks.
const editTurn = "edit_turn"

// Edit runs a call that reads a value of the tracker's and writes it back, while no bridge runs
// another such call. While the database is away it waits only for this bridge's.
func (b *Bridge) Edit(ctx context.Context, edit func() error) (err error) {
	b.editing.Lock()
	defer b.editing.Unlock()
	// A context that ends rolls the transaction back, so only the wait may be bounded by one.
	holding, release := context.WithCancel(ctx)
	defer release()
	giveUp, ran := time.AfterFunc(DatabaseWaitMax, release), false
	locking := b.transact(holding, func(tx *Tx) {
		if tx.mark(editTurn, "FOR UPDATE"); tx.err == nil && giveUp.Stop() {
			ran, err = true, edit()
		}
	})
	if ran {
		return err
	}
	b.warn(ctx, "a call is made without waiting for other bridges", locking)
	return edit()
}
