package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// The bridge's tables continue one cluster and one history of the site's database. Each term begins with a check of both, and
// the bridge exits if either has changed. A holder that sees a sign of that ends its term, and so comes to the same check.

// haltError says why no bridge may go on, and what the operator must do.
type haltError string

func (e haltError) Error() string { return string(e) }

var errDiscontinued = errors.New("the cluster or the database is not the one with which this term began")

// resume makes the checks for a site that has moved in. While they cannot be made, its calls and the probes are still answered.
func (b *Bridge) resume(ctx context.Context) error {
	silent := time.AfterFunc(probeTimeout, b.startServing)
	err := b.watched(func() error { return b.checkCluster(ctx) })
	if silent.Stop(); err == nil {
		err = b.checkMemberIDs(ctx)
	}
	if _, halts := errors.AsType[haltError](err); !halts {
		b.startServing()
	}
	return err
}

// endTerm returns errDiscontinued.
func (b *Bridge) endTerm() error {
	if held := b.lease.Load(); held != nil {
		held.end(errDiscontinued)
	}
	return errDiscontinued
}

// isOtherCluster takes the answer to a request with a cursor.
func isOtherCluster(err error) bool { return HasStatus(err, http.StatusConflict) }

// lineage is the mark with that of the cluster that last took the feed's cursor. While that stays, no member shard need be asked.
const lineage = "lineage"

// checkCluster has the cluster look at the feed's cursor. Under the highest totals of another, it would pay nothing.
func (b *Bridge) checkCluster(ctx context.Context) error {
	rules, err := b.Rules(ctx)
	if err != nil {
		return err
	}
	cursors, err := Strings(ctx, b.DB, "SELECT feed FROM lanternhold_cursors WHERE feed IS NOT NULL "+
		"AND COALESCE((SELECT value FROM lanternhold_marks WHERE name = ?), 0) <> ?", lineage, rules.Lineage)
	if errorNumber(err) == errNoSuchTable {
		return nil
	} else if len(cursors) == 0 {
		return err
	}
	if err = b.Get(ctx, "/v1/feed"+afterCursor(cursors[0]), nil); !isOtherCluster(err) {
		return err
	}
	drop, err := Departure{b.DB}.DropStatement(ctx)
	if err != nil {
		return err
	}
	return haltError("this site has moved into another cluster, and this one was not restored from its backups. Give the bridge that cluster, or restore one of them. " +
		"To move into this one instead, stop all bridges, run the following, and start them again: " + drop)
}

// A database that is put back from a dump gives the ids of the members that it has lost to newcomers, who would inherit
// their totals, standing and cases. The mark issuedID is the highest id that a pass has seen in the site's table,
// and it goes back with the dump. So a member of the tracker above it is one that this database does not know of.

const (
	issuedID = "issued_member_id"
	// idsKind is the request to go on although ids are given out again. Its number is the highest of them.
	idsKind = "ids"
	// straysTable lists the tracker's members above that mark which a pass has seen, such as those that staff added there.
	straysTable = `CREATE TABLE IF NOT EXISTS lanternhold_strays (id BIGINT UNSIGNED PRIMARY KEY) ENGINE=InnoDB`
	// namedIDsMax keeps a message short.
	namedIDsMax = 20
)

// noteMemberIDs comes before a pass sends anything.
func (r *reconciler) noteMemberIDs(ctx context.Context, plan *Plan) error {
	next, counted, err := r.nextMemberID(ctx)
	if err != nil {
		return err
	}
	var issued uint64
	held := r.lease.Load()
	if held == nil {
		return errDeposed
	}
	err = r.transact(ctx, func(tx *Tx) {
		issued = uint64(tx.mark(issuedID, "FOR UPDATE"))
		if wentBack := int64(issued) < held.issuedID.Load() || counted && next <= issued; wentBack && !r.loading && !tx.Failed() {
			tx.Fail(r.endTerm())
		}
		issued = max(issued, plan.highestID)
		tx.setMark(issuedID, int64(issued))
		var strays []uint64
		for id := range plan.tracked {
			if id > issued {
				strays = append(strays, id)
			}
		}
		noteStrays(tx, strays)
	})
	if err == nil {
		held.issuedID.Store(int64(issued))
	}
	return err
}

func noteStrays(tx *Tx, ids []uint64) {
	insert(tx, "INSERT IGNORE INTO lanternhold_strays", len(ids), func(i int) []any { return []any{ids[i]} })
}

// nextMemberID returns the id that the site will give next, and whether the database's own counter says so.
func (b *Bridge) nextMemberID(ctx context.Context) (next uint64, counted bool, _ error) {
	// MySQL may show a counter for a table that has no such column.
	const table = " WHERE table_schema = DATABASE() AND table_name = ?"
	counters, err := All(ctx, b.DB, "SELECT auto_increment FROM information_schema.tables"+table+
		" AND auto_increment > 0 AND EXISTS (SELECT 1 FROM information_schema.columns"+table+" AND extra LIKE '%auto_increment%')",
		func(id *uint64) []any { return []any{id} }, b.site.Accounts(), b.site.Accounts())
	if len(counters) > 0 {
		return counters[0], true, err
	}
	if err == nil {
		err = b.DB.QueryRowContext(ctx, "SELECT COALESCE(MAX(id), 0) + 1 FROM "+b.site.Accounts()).Scan(&next)
	}
	return next, false, err
}

// reusedIDs is what the site's database has forgotten.
type reusedIDs struct {
	// unknown has the tracker's members that it does not know of, and taken those of them whose row is somebody else's.
	unknown, taken []uint64
	// highest is the last id that must not be given out, and next the one that will be.
	highest, next uint64
}

func (r *reusedIDs) harmless() bool { return len(r.taken) == 0 && r.next > r.highest }

func (r *reusedIDs) request(table string) *Request {
	what := "the site's database seems to have been put back from a dump, and gives out the ids of members that it has lost. " +
		fmt.Sprintf("Newcomers would get those members' totals and standing. Run ALTER TABLE %s AUTO_INCREMENT = %d;", table, max(r.next, r.highest+1))
	if len(r.taken) > 0 {
		what += fmt.Sprintf(" Then delete the %d accounts that have such an id already, or give them new ones: %v", len(r.taken), r.taken[:min(len(r.taken), namedIDsMax)])
	}
	return &Request{idsKind, int64(r.highest), what}
}

// unknownMembers returns the tracker's members that the bridge's tables do not account for, and the mark issuedID.
func (b *Bridge) unknownMembers(ctx context.Context) (_ []trackedMember, issued uint64, _ error) {
	members, err := list[trackedMember](ctx, b, membersPath, "members")
	if err != nil {
		return nil, 0, err
	}
	err = b.DB.QueryRowContext(ctx, "SELECT value FROM lanternhold_marks WHERE name = ?", issuedID).Scan(&issued)
	if err != nil && !errors.Is(err, sql.ErrNoRows) && errorNumber(err) != errNoSuchTable {
		return nil, 0, err
	}
	known, queries := map[string]bool{}, []string{"SELECT subject FROM lanternhold_notes"}
	if issued > 0 { // a dump without the mark lacks this table too, which may then be ahead of it
		queries = append(queries, "SELECT CONCAT('"+membersPath+"/', id) FROM lanternhold_strays")
	}
	for _, query := range queries {
		paths, err := Strings(ctx, b.DB, query)
		if err != nil && errorNumber(err) != errNoSuchTable {
			return nil, 0, err
		}
		for _, path := range paths {
			known[path] = true
		}
	}
	return slices.DeleteFunc(members, func(m trackedMember) bool { return m.ID <= issued || known[MemberPath(m.ID)] }), issued, nil
}

func (b *Bridge) findReusedIDs(ctx context.Context) (found reusedIDs, _ error) {
	unknown, issued, err := b.unknownMembers(ctx)
	if err != nil {
		return found, err
	}
	var counted bool
	if found.next, counted, err = b.nextMemberID(ctx); counted {
		found.highest = issued // the dump may have left the bridge's tables out
	}
	if err != nil || len(unknown) == 0 {
		return found, err
	}
	rows, err := b.site.Members(ctx, 0)
	if err != nil {
		return found, err
	}
	byID := make(map[uint64]*Member, len(rows))
	for i := range rows {
		byID[rows[i].ID] = &rows[i]
	}
	for _, m := range unknown {
		found.unknown, found.highest = append(found.unknown, m.ID), max(found.highest, m.ID)
		row := byID[m.ID]
		taken := row != nil && !m.isSamePerson(row)
		// The tables of earlier releases have no mark, so all members come here. Of some, one side has nothing left to compare.
		if taken && issued == 0 && (m.Erased || m.Disabled && !row.hasPasskey()) {
			if taken, err = b.hasForgottenTotals(ctx, m.ID); err != nil {
				return found, err
			}
		}
		if taken {
			found.taken = append(found.taken, m.ID)
		}
	}
	slices.Sort(found.taken)
	return found, nil
}

// hasForgottenTotals reports whether the tracker has totals of a member of whom the bridge's tables have none.
func (b *Bridge) hasForgottenTotals(ctx context.Context, id uint64) (bool, error) {
	if rows, err := Strings(ctx, b.DB, "SELECT id FROM lanternhold_totals WHERE id = ?", id); err != nil || len(rows) > 0 {
		return false, err
	}
	var totals memberTotals
	err := b.Get(ctx, MemberPath(id), &totals)
	return totals.Claimed > 0 || totals.Downloaded > 0 || totals.corrected != corrected{}, err
}

// isSamePerson allows for a new passkey or a new name, but not for both.
func (known *trackedMember) isSamePerson(m *Member) bool {
	return m.hasPasskey() && known.hasPasskeyOf(m) || known.Name != "" && known.Name == oneLine(m.Name)
}

func (b *Bridge) refuseReusedIDs(found *reusedIDs) error {
	request := found.request(b.site.Accounts())
	return haltError(fmt.Sprintf("%s\nThen start the bridge again. If those ids are rightly given out, as to the same people, run instead: %s", request.What, request.Command()))
}

func (b *Bridge) checkMemberIDs(ctx context.Context) error {
	found, err := b.findReusedIDs(ctx)
	if err != nil {
		return err
	}
	var refusal error
	err = b.transact(ctx, func(tx *Tx) {
		last := tx.approval(idsKind)
		if !found.harmless() && last.approved.Int64 != int64(found.highest) {
			tx.ask(found.request(b.site.Accounts()), last)
			refusal = b.refuseReusedIDs(&found)
			return
		}
		tx.stopAsking(idsKind)
		if !found.harmless() {
			tx.setMark(issuedID, int64(found.next-1))
			noteStrays(tx, found.unknown)
		}
	})
	return errors.Join(refusal, err)
}
