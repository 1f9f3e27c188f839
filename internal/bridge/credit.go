package bridge

import (
	"database/sql"
	"fmt"
)

// paidRowsMax bounds one transaction. The rest wait for the next.
const paidRowsMax = 50_000

// memberTotals is a member's running totals in the feed.
type memberTotals struct {
	Member   uint64 `json:"member"`
	Standing string `json:"standing"`
	Banned   bool   `json:"banned"`
	Held     int64  `json:"held"`
	Pending  int64  `json:"pending"`
	Awarded  int64  `json:"awarded"`
	Charged  int64  `json:"charged"`
}

// noteTotals keeps the highest totals seen. A restored cluster falls back and counts the
// same bytes again, which are then not paid twice.
func noteTotals(tx *Tx, members []memberTotals) {
	if len(members) == 0 {
		return
	}
	Stage(tx, "lanternhold_feed", "id BIGINT UNSIGNED, standing VARCHAR(16), banned BOOL, held BIGINT, pending BIGINT, awarded BIGINT, charged BIGINT",
		members, func(m *memberTotals) []any {
			return []any{m.Member, m.Standing, m.Banned, m.Held, m.Pending, m.Awarded, m.Charged}
		})
	tx.Exec(`INSERT INTO lanternhold_totals (id, standing, banned, held, pending, ledger_awarded, ledger_charged, settle_at)
		SELECT f.*, 0 FROM lanternhold_feed f
		ON DUPLICATE KEY UPDATE standing = f.standing, banned = f.banned, held = f.held, pending = f.pending, settle_at = 0,
			ledger_awarded = GREATEST(ledger_awarded, f.awarded), ledger_charged = GREATEST(ledger_charged, f.charged)`)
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
	// deferred is a past ledgerCharged that the site gets at deferredUntilMs, unless that is zero.
	deferred, deferredUntilMs int64
}

// pay returns what to add to the member's upload and download on the site.
//
// Upload reaches the site only after its verdict. If download arrived at once, an honest
// member's ratio would dip meanwhile, and the site would put it on ratio watch or demote it.
// So while upload waits for its verdict, download waits too, for between one and two times
// delayMs. Nothing is ever paid early, so a cheat's ratio does not rise.
func (a *account) pay(nowMs, delayMs int64) (uploaded, downloaded int64) {
	due := a.charged
	switch {
	case a.pending == 0:
		due, a.deferredUntilMs = a.ledgerCharged, 0
	case a.deferredUntilMs != 0 && a.deferredUntilMs <= nowMs:
		due, a.deferredUntilMs = a.deferred, 0
	}
	uploaded, downloaded = max(0, a.ledgerAwarded-a.awarded), max(0, due-a.charged)
	a.awarded, a.charged = a.awarded+uploaded, a.charged+downloaded
	if a.deferredUntilMs == 0 && a.charged < a.ledgerCharged {
		a.deferred, a.deferredUntilMs = a.ledgerCharged, nowMs+delayMs
	}
	return uploaded, downloaded
}

// pay adds to the site's totals, and never overwrites them, since the site changes them
// too. A member whose row the site lacks stays due, and is paid if the row appears.
func (b *Bridge) pay(tx *Tx, delayMs int64) {
	type payment struct {
		account
		uploaded, downloaded int64
	}
	var payments []payment
	table, key := b.site.Totals()
	tx.each(fmt.Sprintf(`SELECT t.id, awarded, charged, ledger_awarded, ledger_charged, pending, deferred, deferred_until, %[1]s
		FROM lanternhold_totals t STRAIGHT_JOIN %[2]s site FORCE INDEX (PRIMARY) ON site.%[3]s = t.id
		WHERE settle_at <= %[1]s LIMIT %[4]d`, nowMs, table, key, paidRowsMax),
		func(rows *sql.Rows) error {
			var p payment
			var atMs int64
			err := rows.Scan(&p.id, &p.awarded, &p.charged, &p.ledgerAwarded, &p.ledgerCharged, &p.pending, &p.deferred, &p.deferredUntilMs, &atMs)
			p.uploaded, p.downloaded = p.pay(atMs, delayMs)
			payments = append(payments, p)
			return err
		})
	if len(payments) == 0 {
		return
	}
	Stage(tx, "lanternhold_payments", "id BIGINT UNSIGNED PRIMARY KEY, up BIGINT, down BIGINT, deferred BIGINT, deferred_until BIGINT", payments,
		func(p *payment) []any { return []any{p.id, p.uploaded, p.downloaded, p.deferred, p.deferredUntilMs} })
	tx.Exec(fmt.Sprintf(`UPDATE lanternhold_payments p STRAIGHT_JOIN %s site FORCE INDEX (PRIMARY) ON site.%s = p.id
		SET uploaded = %s, downloaded = %s WHERE p.up > 0 OR p.down > 0`, table, key, Sum("uploaded", "p.up"), Sum("downloaded", "p.down")))
	tx.Exec(`UPDATE lanternhold_payments p STRAIGHT_JOIN lanternhold_totals t FORCE INDEX (PRIMARY) ON t.id = p.id
		SET awarded = awarded + p.up, charged = charged + p.down,
		t.deferred = p.deferred, t.deferred_until = p.deferred_until, settle_at = NULLIF(p.deferred_until, 0)`)
}

// Sum returns an expression that adds two others and stays within a signed BIGINT. One
// member's absurd counter must not fail the page of all the others.
func Sum(column, more string) string {
	return fmt.Sprintf("LEAST(GREATEST(CAST(%s AS DECIMAL(30)) + %s, -9223372036854775807), 9223372036854775807)", column, more)
}
