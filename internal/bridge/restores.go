package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// restores is the mark that counts them.
	restores = "restores"
	// restoreKind is the request to go on after a restore that cannot be reconciled. Its number is the restore's.
	restoreKind = "restore"
)

// unreconciledError stops the feed, since what the cluster counts again cannot be told from what is new.
type unreconciledError struct{ Request }

func (e *unreconciledError) Error() string { return e.What }

// refuseRestore asks for the operator's approval, and says so once in each of the reconciler's periods.
func (b *Bridge) refuseRestore(ctx context.Context, refusal *unreconciledError) error {
	if time.Since(b.refusalLoggedAt) >= b.ReconcileEvery {
		b.refusalLoggedAt = time.Now()
		b.Log.Error("no credit is written until a later backup is restored or the operator approves", "reason", refusal.What, "approve", refusal.Command())
	}
	return b.transact(ctx, func(tx *Tx) {
		if last := tx.approval(restoreKind); last.asked.Int64 != refusal.Number {
			tx.ask(&refusal.Request, last)
		}
	})
}

func noteRestore(tx *Tx) {
	tx.setMark(restores, tx.mark(restores, "")+1)
	if tx.approval(restoreKind).approved.Int64 != tx.mark(restores, "") {
		tx.stopAsking(restoreKind)
	}
	// Each member's next transfer looks for its place in the log.
	tx.Exec("INSERT IGNORE INTO lanternhold_rewinding SELECT id FROM lanternhold_transferred")
	// The members that the backup has are sent again.
	tx.Exec("UPDATE lanternhold_totals SET held = 0, pending = 0 WHERE held > 0 OR pending > 0")
	tx.Exec("INSERT IGNORE INTO lanternhold_unconfirmed SELECT id FROM lanternhold_corrections")
	tx.Exec("INSERT IGNORE INTO lanternhold_unconfirmed SELECT id FROM lanternhold_totals WHERE banned OR standing <> 'good'")
}

// unconfirmedTable lists the members with a correction, a ban or a doubtful standing that the feed has not named since a restore.
const unconfirmedTable = `CREATE TABLE IF NOT EXISTS lanternhold_unconfirmed (id BIGINT UNSIGNED PRIMARY KEY) ENGINE=InnoDB`

// resetUnconfirmed comes at the feed's end. A restored feed names only the members that have totals in the backup.
func resetUnconfirmed(tx *Tx) {
	if !hasRows(tx, "SELECT 1 FROM lanternhold_unconfirmed") {
		return
	}
	tx.Exec(`UPDATE lanternhold_unconfirmed u STRAIGHT_JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = u.id
		SET upload_added = 0, upload_removed = 0, download_added = 0, download_removed = 0`)
	tx.Exec(`UPDATE lanternhold_unconfirmed u STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = u.id
		SET standing = 'good', banned = FALSE, settle_at = 0`)
	tx.Exec("DELETE FROM lanternhold_unconfirmed")
}

// requireApproval fails the page for a doubt about the restored backup, unless the operator has accepted that restore.
func requireApproval(tx *Tx, doubt error) {
	if doubt == nil {
		return
	}
	restore := max(1, tx.mark(restores, ""))
	if tx.approval(restoreKind).approved.Int64 != restore {
		what := fmt.Sprintf("the restored backup cannot be reconciled with the site: %v. Figures by torrent may come out wrong, though members' totals will not", doubt)
		tx.Fail(&unreconciledError{Request{restoreKind, restore, what}})
	}
}

// cut takes from a transfer what the site has already. With an error the transfer is still cut, as well as can be.
func cut(t *Transfer, b *books, g *given) error {
	if t.onlyTotals {
		return g.take(t, b.takeAdvance(t.SiteID), 0)
	}
	unlogged := b.rewind(t)
	if t.PairTotals == nil {
		b.takeIncrement(t)
		return unlogged
	}
	moved := g.take(t, b.takeAdvance(t.SiteID), b.takeAdvance(snatchesOf | t.SiteID)[snatches])
	b.payOff(t, anyTorrent)
	return errors.Join(unlogged, moved)
}

// unrepeated returns the transfers without what the site has been given. It leaves their members in the table lanternhold_ids.
func unrepeated(tx *Tx, site Site, transfers []Transfer) []Transfer {
	isEmpty := func(t Transfer) bool {
		return t.rise() == rise{} && t.Credited == 0 && !t.TokenSpent && !t.SeedRepeated
	}
	if transfers = slices.DeleteFunc(transfers, func(t Transfer) bool { return isEmpty(t) && !t.onlyTotals }); len(transfers) == 0 {
		return nil
	}
	log, pairs, restore := readLog(tx, transfers), readGiven(tx, transfers), tx.mark(restores, "")
	members := readCourses(tx, transfers)
	var unloggedBeforeMs int64
	if restore > 0 {
		unloggedBeforeMs = tx.UpgradedAtMs()
	}
	var doubt error
	for i := range transfers {
		t := &transfers[i]
		b, hadBytes, hadSeeded := log[t.Member], t.Amounts != Amounts{}, t.SeededMs > 0
		g, uncut := pairs.of[pair{t.Member, t.InfoHash}], t.rise()
		told := t.PairTotals != nil && (!g.known || g.sinceMs == t.PairTotals.SinceMs)
		err := cut(t, b, g)
		if !t.onlyTotals {
			below, lost := members[t.Member].follow(t, uncut, told && err == nil)
			if below && t.Snatched {
				t.Snatched = !hasRows(tx, site.Snatched(t.Member, t.SiteID))
			}
			if restore > 0 {
				err = cmp.Or(err, lost)
			}
		}
		t.SeedRepeated = hadSeeded && t.SeededMs == 0
		if t.AtMs < unloggedBeforeMs {
			b.dropUnloggedRepeat(tx, site, t, hadBytes)
		} else if err != nil && doubt == nil {
			doubt = fmt.Errorf("for member %d %w", t.Member, err)
		}
	}
	requireApproval(tx, doubt)
	log.write(tx)
	pairs.write(tx)
	members.write(tx)
	return slices.DeleteFunc(transfers, isEmpty)
}

// A restore lowers the tracker's counts of snatches, and clients report only some of those again. The site's counts have
// them all. So once the clients have been heard, one pass raises the tracker's to them. Sooner, it would count some twice.

const (
	// snatchesDue is the mark of when that pass is due, by the tracker's clock, or zero.
	snatchesDue = "snatches_due"
	// heardAfterMs is chosen, above the two hours for which Transmission may stay away after an outage.
	heardAfterMs = int64(3 * time.Hour / time.Millisecond)
)

func (b *Bridge) putOffSnatches(tx *Tx, rules *Rules) {
	tx.setMark(snatchesDue, b.API.Now().UnixMilli()+max(heardAfterMs, 3*rules.AnnounceIntervalMs))
}

// dueSnatches returns that mark if its time has come, and otherwise zero.
func (b *Bridge) dueSnatches(ctx context.Context) (dueMs int64, err error) {
	err = b.transact(ctx, func(tx *Tx) { dueMs = tx.mark(snatchesDue, "") })
	if dueMs > b.API.Now().UnixMilli() {
		dueMs = 0
	}
	return dueMs, err
}

// noteSnatchesRaised leaves the mark of a restore that has come meanwhile.
func (b *Bridge) noteSnatchesRaised(ctx context.Context, dueMs int64) error {
	return b.transact(ctx, func(tx *Tx) {
		tx.Exec("UPDATE lanternhold_marks SET value = 0 WHERE name = ? AND value = ?", snatchesDue, dueMs)
	})
}
