package bridge

import (
	"database/sql"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A restore can lose upload that the site has paid and that nobody will report again, as of a client that has stopped. A member's
// total then stays below its highest, which would swallow its next upload. The totals by torrent tell that upload from what is
// counted again. So lanternhold_awards has each member's total as of its last transfer, and that rises with whatever is new by them.

const awardsTable = `CREATE TABLE IF NOT EXISTS lanternhold_awards (id BIGINT UNSIGNED PRIMARY KEY, awarded BIGINT NOT NULL) ENGINE=InnoDB`

// awards holds the rows of one page's members.
type awards struct {
	of      map[uint64]int64
	changed []uint64
	// ahead is set if any is above the ledger's.
	ahead bool
}

// readAwards needs the table lanternhold_ids.
func readAwards(tx *Tx) *awards {
	a := &awards{of: map[uint64]int64{}}
	tx.each("SELECT a.id, a.awarded FROM lanternhold_ids i STRAIGHT_JOIN lanternhold_awards a FORCE INDEX (PRIMARY) ON a.id = i.id", func(rows *sql.Rows) error {
		var id uint64
		var awarded int64
		err := rows.Scan(&id, &awarded)
		a.of[id] = awarded
		return err
	})
	return a
}

// follow takes a transfer that has been cut, and what it awarded before that. Unless its totals by torrent
// have told what is new, the member starts again from the ledger's total.
func (a *awards) follow(t *Transfer, uncut int64, told bool) {
	had, known := a.of[t.Member]
	awarded := t.MemberTotals.Awarded
	if known && told {
		awarded = max(awarded, model.Add(had, min(t.Awarded, uncut))) // more than that is from a gap, and in the total already
	}
	if !known || awarded != had {
		a.of[t.Member], a.changed, a.ahead = awarded, append(a.changed, t.Member), a.ahead || awarded > t.MemberTotals.Awarded
	}
}

func (a *awards) write(tx *Tx) {
	insert(tx, "REPLACE INTO lanternhold_awards", len(a.changed), func(i int) []any { return []any{a.changed[i], a.of[a.changed[i]]} })
	if a.ahead {
		tx.Exec(`UPDATE lanternhold_ids i STRAIGHT_JOIN lanternhold_awards a FORCE INDEX (PRIMARY) ON a.id = i.id
			STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = i.id SET ledger_awarded = a.awarded, settle_at = 0 WHERE a.awarded > ledger_awarded`)
	}
}
