package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

// Some changes are right after one history and ruinous after another that looks the same: a table
// that lacks most rows has been pruned, or is being loaded again. The bridge then leaves the change
// undone, and lists it in lanternhold_approvals until the operator approves or the need has passed.

// Request is a change that waits for the operator. Number tells it from a later one of its Kind.
type Request struct {
	Kind   string
	Number int64
	What   string
}

// Command returns what approves the request.
func (r *Request) Command() string {
	return fmt.Sprintf("lanternhold bridge approve %s %d", r.Kind, r.Number)
}

// approval is what lanternhold_approvals has of a kind. Both are null without a row.
type approval struct{ asked, approved sql.NullInt64 }

func (tx *Tx) approval(kind string) (a approval) {
	tx.each("SELECT number, approved FROM lanternhold_approvals WHERE kind = ?", func(rows *sql.Rows) error { return rows.Scan(&a.asked, &a.approved) }, kind)
	return a
}

// ask drops the approval that was last read, which was too small, and keeps one that has come since.
func (tx *Tx) ask(r *Request, last approval) {
	tx.Exec(`INSERT INTO lanternhold_approvals (kind, number, what) VALUES (?, ?, ?)
		ON DUPLICATE KEY UPDATE number = VALUES(number), what = VALUES(what), approved = NULLIF(approved, ?)`, r.Kind, r.Number, r.What, last.approved)
}

func (tx *Tx) stopAsking(kind string) {
	tx.Exec("DELETE FROM lanternhold_approvals WHERE kind = ?", kind)
}

// Approvals is the operator's side of the requests.
type Approvals struct{ DB *sql.DB }

// OpenApprovals connects to the site's database.
func OpenApprovals(dsn string) (Approvals, error) {
	db, err := openDatabase(dsn)
	return Approvals{db}, err
}

// Waiting lists the requests that are not approved.
func (a Approvals) Waiting(ctx context.Context) ([]Request, error) {
	waiting, err := All(ctx, a.DB, "SELECT kind, number, what FROM lanternhold_approvals WHERE approved IS NULL ORDER BY kind",
		func(r *Request) []any { return []any{&r.Kind, &r.Number, &r.What} })
	if errorNumber(err) == errNoSuchTable {
		err = errors.New("no bridge of this release has run on that database")
	}
	return waiting, err
}

// Approve approves the waiting request of a kind, if it is the one that the operator has seen.
func (a Approvals) Approve(ctx context.Context, kind string, number int64) error {
	waiting, err := a.Waiting(ctx)
	if err != nil {
		return err
	}
	for _, r := range waiting {
		if r.Kind != kind {
			continue
		}
		if r.Number != number && (kind == restoreKind || kind == deletionsKind || kind == idsKind || !coveredBy(r.Number, number)) {
			return fmt.Errorf("what waits now is different: %s. To approve that, run: %s", r.What, r.Command())
		}
		_, err := a.DB.ExecContext(ctx, "UPDATE lanternhold_approvals SET approved = ? WHERE kind = ?", number, kind)
		return err
	}
	return fmt.Errorf("nothing of the kind %q waits for approval", kind)
}
