package bridge

import (
	"database/sql"
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member's totals and its totals by torrent each tell something after a restore that the other cannot, so lanternhold_awards
// follows the former from transfer to transfer.
//
// A restore can lose upload that the site has paid and that nobody will report again, as of a client that has stopped. A member's
// total then stays below its highest, which would swallow its next upload. The totals by torrent tell that upload from what is
// counted again.
//
// The site also has bytes that no total by torrent accounts for: those of a trial, and those from before the totals began anew.
// A restore to before those bytes counts them again as if they were new, and only the member's totals show that.

const awardsTable = `CREATE TABLE IF NOT EXISTS lanternhold_awards (id BIGINT UNSIGNED PRIMARY KEY, course VARBINARY(160) NOT NULL) ENGINE=InnoDB`

// course is a member's row of that table.
type course struct {
	known bool
	// atMs is the time of the last transfer, or of the move.
	atMs int64
	// awarded is the total as of that transfer, and rises with whatever is new by the totals by torrent.
	awarded int64
	// highest has the member's totals. Up to floor they may be bytes that the site has, whatever the totals by torrent say.
	highest, floor rise
}

var errTotalsLost = errors.New("its totals by torrent have begun anew, below what the site has")

func (c *course) numbers() []*int64 {
	numbers := []*int64{&c.atMs, &c.awarded}
	for i := range c.highest {
		numbers = append(numbers, &c.highest[i], &c.floor[i])
	}
	return numbers
}

// isBelow reports whether any of a member's totals is lower than in other.
func (r rise) isBelow(other rise) bool {
	short := other.minus(r)
	return slices.Max(short[:]) > 0
}

// follow takes a transfer that cut has been given, what it rose by before that, and whether its totals by torrent have told what
// is new. It cuts what lies below the floor, and reports whether anything did. With an error the transfer is still cut.
func (c *course) follow(t *Transfer, uncut rise, told bool) (below bool, err error) {
	totals := t.MemberTotals.rise()
	uncut[doubted], uncut[snatches] = 0, 0
	if before := totals.minus(uncut); t.PairTotals != nil && before.isBelow(c.highest) {
		if t.PairTotals.SinceMs > c.atMs {
			err = errTotalsLost
		}
		if below = err != nil || before.isBelow(c.floor); below {
			c.floor = c.highest
			c.cutToFloor(t)
		}
	}
	// Where nothing has told what is new, the member starts again from the ledger's total.
	total := t.MemberTotals.Awarded
	if c.known && told && !below {
		total = max(total, model.Add(c.awarded, min(t.Awarded, uncut[awarded]))) // more than that is from a gap, and in the total already
	}
	for i := range totals {
		c.highest[i] = max(c.highest[i], totals[i])
	}
	c.known, c.atMs, c.awarded = true, max(c.atMs, t.AtMs), total
	return below, err
}

func (c *course) cutToFloor(t *Transfer) {
	r, above := t.rise(), t.MemberTotals.rise().minus(c.floor)
	for i := range r {
		if i != doubted && i != snatches { // a member has no such totals
			r[i] = min(r[i], max(0, above[i]))
		}
	}
	had := t.Awarded
	if t.setRise(r); t.Awarded < had {
		t.Credited = model.Scale(t.Credited, t.Awarded, had)
	}
}

// courses holds the rows of one page's members.
type courses map[uint64]*course

// readCourses needs the table lanternhold_ids.
func readCourses(tx *Tx, transfers []Transfer) courses {
	all := courses{}
	for i := range transfers {
		if !transfers[i].onlyTotals {
			all[transfers[i].Member] = new(course)
		}
	}
	tx.each("SELECT a.id, a.course FROM lanternhold_ids i STRAIGHT_JOIN lanternhold_awards a FORCE INDEX (PRIMARY) ON a.id = i.id", func(rows *sql.Rows) error {
		var id uint64
		var packed []byte
		err := rows.Scan(&id, &packed)
		if c := all[id]; err == nil && c != nil {
			c.known = true
			_, err = unpack(packed, c.numbers())
		}
		return err
	})
	return all
}

// beginCourses notes what a cluster has counted before the site moves in.
func beginCourses(tx *Tx, earlier []memberTotals, atMs int64) {
	all := courses{}
	for i := range earlier {
		m := &earlier[i]
		if totals := (Totals{Amounts{m.Claimed, m.Downloaded, m.Awarded, m.Charged}, m.SeededMs}).rise(); totals != (rise{}) {
			all[m.Member] = &course{atMs: atMs, awarded: m.Awarded, highest: totals, floor: totals}
		}
	}
	all.write(tx)
}

// write also has the members paid whose row is ahead of the ledger's total.
func (all courses) write(tx *Tx) {
	ids := slices.Sorted(maps.Keys(all))
	insert(tx, "REPLACE INTO lanternhold_awards", len(ids), func(i int) []any { return []any{ids[i], pack(all[ids[i]].numbers())} })
	if ahead := slices.DeleteFunc(ids, func(id uint64) bool { return all[id].awarded <= all[id].highest[awarded] }); len(ahead) > 0 {
		Stage(tx, "lanternhold_ahead", "id BIGINT UNSIGNED, total BIGINT", ahead, func(id *uint64) []any { return []any{*id, all[*id].awarded} })
		tx.Exec(`UPDATE lanternhold_ahead a STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = a.id
			SET ledger_awarded = a.total, settle_at = 0 WHERE a.total > ledger_awarded`)
	}
}
