package bridge

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
)

// paidRowsMax bounds one transaction. The rest wait for the next.
const paidRowsMax = 50_000

// memberTotals is a member's running totals in the feed.
type memberTotals struct {
	storageTotals
	Member     uint64 `json:"member"`
	Standing   string `json:"standing"`
	Banned     bool   `json:"banned"`
	Claimed    int64  `json:"claimed"`
	Downloaded int64  `json:"downloaded"`
	Held       int64  `json:"held"`
	Pending    int64  `json:"pending"`
	Awarded    int64  `json:"awarded"`
	Charged    int64  `json:"charged"`
	corrected
}

// noteTotals keeps the highest totals seen. A restored cluster falls back and counts the
// same bytes again, which are then not paid twice.
func noteTotals(tx *Tx, members []memberTotals) {
	if len(members) == 0 {
		return
	}
	Stage(tx, "lanternhold_feed", "id BIGINT UNSIGNED, standing VARCHAR(16), banned BOOL, held BIGINT, pending BIGINT, awarded BIGINT, charged BIGINT, "+
		"claimed BIGINT, downloaded BIGINT",
		members, func(m *memberTotals) []any {
			return []any{m.Member, m.Standing, m.Banned, m.Held, m.Pending, m.Awarded, m.Charged, m.Claimed, m.Downloaded}
		})
	tx.Exec(`INSERT INTO lanternhold_totals (id, standing, banned, held, pending, ledger_awarded, ledger_charged, settle_at)
		SELECT f.id, f.standing, f.banned, f.held, f.pending, f.awarded, f.charged, 0 FROM lanternhold_feed f ORDER BY n
		ON DUPLICATE KEY UPDATE standing = f.standing, banned = f.banned, held = f.held, pending = f.pending, settle_at = 0,
			ledger_awarded = GREATEST(ledger_awarded, f.awarded), ledger_charged = GREATEST(ledger_charged, f.charged)`)
	noteCorrections(tx, members)
}

// verdictDelayMs is the longest that a claim waits for its verdict: the rest of its
// window, the time until that is due, and the deadline for witnesses' reports.
func verdictDelayMs(rules *Rules) int64 {
	intervalMs := max(rules.IntervalMs, rules.AnnounceIntervalMs)
	return rules.WindowMs + intervalMs*3/2 + 2*max(rules.WindowMs, intervalMs)
}

// account is a row of lanternhold_totals.
type account struct {
	id uint64
	// awarded and charged are what the site has been given.
	awarded, charged             int64
	ledgerAwarded, ledgerCharged int64
	pending                      int64
	// deferred holds past values of ledgerCharged that the site has yet to get, the earliest first.
	deferred []deferral
}

// deferral is a total of download, and when the site gets it.
type deferral struct {
	Charged int64 `json:"charged"`
	UntilMs int64 `json:"until"`
}

// deferralsPerDelay is how finely deferred download is timed.
const deferralsPerDelay = 4

// pay returns what to add to the member's upload and download on the site.
//
// Upload reaches the site only after its verdict. If download arrived at once, an honest
// member's ratio would dip meanwhile, and the site would put it on ratio watch or demote it.
// So while upload waits for its verdict, download waits too, for delayMs and at most a
// quarter more. Nothing is ever paid early, so a cheat's ratio does not rise.
func (a *account) pay(nowMs, delayMs int64) (uploaded, downloaded int64) {
	for i := range a.deferred { // an earlier bridge's clock may have been ahead
		a.deferred[i].UntilMs = min(a.deferred[i].UntilMs, nowMs+delayMs+delayMs/deferralsPerDelay)
	}
	due := a.charged
	for len(a.deferred) > 0 && a.deferred[0].UntilMs <= nowMs {
		due, a.deferred = a.deferred[0].Charged, a.deferred[1:]
	}
	if a.pending == 0 {
		due, a.deferred = a.ledgerCharged, nil
	}
	uploaded, downloaded = max(0, a.ledgerAwarded-a.awarded), max(0, due-a.charged)
	a.awarded, a.charged = a.awarded+uploaded, a.charged+downloaded
	a.deferRest(nowMs, delayMs)
	return uploaded, downloaded
}

func (a *account) deferRest(nowMs, delayMs int64) {
	last := &deferral{Charged: a.charged}
	if len(a.deferred) > 0 {
		last = &a.deferred[len(a.deferred)-1]
	}
	switch {
	case last.Charged >= a.ledgerCharged:
	case last.UntilMs >= nowMs+delayMs:
		last.Charged = a.ledgerCharged
	default:
		a.deferred = append(a.deferred, deferral{a.ledgerCharged, nowMs + delayMs + delayMs/deferralsPerDelay})
	}
}

// payment is an account after pay, and what that returned.
type payment struct {
	account
	uploaded, downloaded int64
	correctionDue        bool
}

// writeCredit writes the payments that are due, and a page's transfers.
func (b *Bridge) writeCredit(tx *Tx, delayMs int64, page []Transfer) {
	payments, transfers := b.duePayments(tx, delayMs), b.transferBatch(tx, page)
	rows := transfers.touched(func(t *Transfer) touched { return touched{member: t.Member, torrent: t.SiteID} })
	for i := range payments {
		if p := &payments[i]; p.uploaded > 0 || p.downloaded > 0 || p.correctionDue {
			rows = append(rows, touched{member: p.id})
		}
	}
	b.lockRows(tx, true, rows)
	b.pay(tx, payments)
	writeRows(b, tx, transfers)
}

func (b *Bridge) duePayments(tx *Tx, delayMs int64) (payments []payment) {
	var absent []uint64
	table, key := b.site.Totals()
	tx.each(fmt.Sprintf(`SELECT t.id, awarded, charged, ledger_awarded, ledger_charged, pending, deferred, deferred_until, COALESCE(d.later, '[]'),
		site.%[3]s IS NULL, %[5]s FROM lanternhold_totals t LEFT JOIN %[2]s site FORCE INDEX (PRIMARY) ON site.%[3]s = t.id
		LEFT JOIN lanternhold_deferred d FORCE INDEX (PRIMARY) ON d.id = t.id LEFT JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = t.id
		WHERE settle_at <= %[1]d LIMIT %[4]d`, tx.nowMs, table, key, paidRowsMax, correctionDue),
		func(rows *sql.Rows) error {
			var p payment
			var first deferral
			var later []byte
			var isAbsent bool
			err := rows.Scan(&p.id, &p.awarded, &p.charged, &p.ledgerAwarded, &p.ledgerCharged, &p.pending, &first.Charged, &first.UntilMs, &later, &isAbsent,
				&p.correctionDue)
			if err != nil || isAbsent {
				absent = append(absent, p.id)
				return err
			}
			if first.UntilMs != 0 {
				err = json.Unmarshal(later, &p.deferred)
				p.deferred = append([]deferral{first}, p.deferred...)
			}
			p.uploaded, p.downloaded = p.pay(tx.nowMs, delayMs)
			payments = append(payments, p)
			return err
		})
	settleAt(tx, absent, "NULL") // see findUnpaid
	return payments
}

// pay adds to the site's totals, and never overwrites them, since the site changes them too.
func (b *Bridge) pay(tx *Tx, payments []payment) {
	writeWhatFits(tx, payments, b.writePayments, func(refused []payment, cause error) {
		ids := make([]uint64, len(refused))
		for i := range refused {
			ids[i] = refused[i].id
		}
		b.Log.Warn("the database refused members' credit, which stays due", "first", ids[0], "members", len(ids), "error", cause)
		// Those that were set aside together are spread out, so that each is soon tried without the others.
		settleAt(tx, ids, fmt.Sprintf("%d + FLOOR((1 + RAND()) * %d)", tx.nowMs, b.ReconcileEvery.Milliseconds()))
	})
}

func (b *Bridge) writePayments(tx *Tx, payments []payment) {
	table, key := b.site.Totals()
	Stage(tx, "lanternhold_payments", "id BIGINT UNSIGNED, up BIGINT, down BIGINT, deferred BIGINT, deferred_until BIGINT, later VARBINARY(1000)", payments,
		func(p *payment) []any {
			first, rest := deferral{}, []deferral{}
			if len(p.deferred) > 0 {
				first, rest = p.deferred[0], p.deferred[1:]
			}
			later, _ := json.Marshal(rest) // numbers never fail
			return []any{p.id, p.uploaded, p.downloaded, first.Charged, first.UntilMs, later}
		})
	tx.Exec(fmt.Sprintf(`UPDATE lanternhold_payments p STRAIGHT_JOIN %s site FORCE INDEX (PRIMARY) ON site.%s = p.id
		SET uploaded = %s, downloaded = %s WHERE p.up > 0 OR p.down > 0`, table, key, Sum("uploaded", "p.up"), Sum("downloaded", "p.down")))
	tx.Exec(`UPDATE lanternhold_payments p STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = p.id
		SET awarded = awarded + p.up, charged = charged + p.down,
		t.deferred = p.deferred, t.deferred_until = p.deferred_until, settle_at = NULLIF(p.deferred_until, 0)`)
	tx.Exec("REPLACE INTO lanternhold_deferred SELECT id, later FROM lanternhold_payments WHERE deferred_until <> 0")
	if slices.ContainsFunc(payments, func(p payment) bool { return p.correctionDue }) {
		b.writeCorrections(tx)
	}
}

// settleAt sets when pay next looks at some members.
func settleAt(tx *Tx, ids []uint64, when string) {
	if len(ids) > 0 {
		Stage(tx, "lanternhold_settling", "id BIGINT UNSIGNED", ids, func(id *uint64) []any { return []any{*id} })
		tx.Exec("UPDATE lanternhold_settling s STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = s.id SET settle_at = " + when)
	}
}

// findUnpaid has pay look again at the members whose row the site lacked, and now has.
func (b *Bridge) findUnpaid(ctx context.Context) error {
	table, key := b.site.Totals()
	ids, err := All(ctx, b.DB, fmt.Sprintf(`SELECT t.id FROM lanternhold_totals t STRAIGHT_JOIN %s site FORCE INDEX (PRIMARY) ON site.%s = t.id
		LEFT JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = t.id
		WHERE settle_at IS NULL AND (awarded < ledger_awarded OR charged < ledger_charged OR %s)`, table, key, correctionDue),
		func(id *uint64) []any { return []any{id} })
	if len(ids) == 0 || err != nil {
		return err
	}
	return b.transact(ctx, func(tx *Tx) { settleAt(tx, ids, "0") })
}

// Sum returns an expression that adds two others and stays within a signed BIGINT. One
// member's absurd counter must not fail the page of all the others.
func Sum(column, more string) string {
	return fmt.Sprintf("LEAST(GREATEST(CAST(%s AS DECIMAL(30)) + %s, -9223372036854775807), 9223372036854775807)", column, more)
}
