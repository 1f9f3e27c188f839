package bridge

import (
	"context"
	"database/sql"
	"slices"
)

// The tracker has no row for a member that is disabled at the move. Its opening balance waits until it has one.

// openingsTable has those balances. One that is sent stays, since a restore may lose it.
const openingsTable = `CREATE TABLE IF NOT EXISTS lanternhold_openings (id BIGINT UNSIGNED PRIMARY KEY, uploaded BIGINT UNSIGNED NOT NULL,
	downloaded BIGINT UNSIGNED NOT NULL, sent BOOL NOT NULL) ENGINE=InnoDB`

// opening is a member's totals at the move, as a line of an import spells them.
type opening struct {
	Member     uint64 `json:"member"`
	Uploaded   uint64 `json:"uploaded"`
	Downloaded uint64 `json:"downloaded"`
}

func (b *Bridge) noteOpenings(ctx context.Context, openings []opening, sent bool) error {
	return b.transact(ctx, func(tx *Tx) {
		insert(tx, "REPLACE INTO lanternhold_openings", len(openings), func(i int) []any {
			return []any{openings[i].Member, openings[i].Uploaded, openings[i].Downloaded, sent}
		})
	})
}

// sendOpenings follows a pass, and sends the balances of the members that the tracker has by now.
func (r *reconciler) sendOpenings(ctx context.Context) error {
	var due []opening
	err := Each(ctx, r.DB, "SELECT id, uploaded, downloaded FROM lanternhold_openings WHERE NOT sent OR ?", func(rows *sql.Rows) error {
		var o opening
		err := rows.Scan(&o.Member, &o.Uploaded, &o.Downloaded)
		if r.taken[o.Member] {
			due = append(due, o)
		}
		return err
	}, r.movingIn)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(due, turnRowsMax) {
		var lines [][]byte
		for _, o := range chunk {
			lines = append(lines, line("balance", o, ""))
		}
		if err := r.importLines(ctx, lines); err != nil {
			return err
		}
		if err := r.noteOpenings(ctx, chunk, true); err != nil {
			return err
		}
	}
	return nil
}
