package main

import (
	"context"
	"database/sql"
	"errors"
	"log"
)

// page is the part of a feed page that this site uses.
type page struct {
	Members []struct {
		Member   uint64 `json:"member"`
		Standing string `json:"standing"`
		Awarded  int64  `json:"awarded"`
		Charged  int64  `json:"charged"`
		Held     int64  `json:"held"`
		Banned   bool   `json:"banned"`
	} `json:"members"`
	Activity []struct {
		Member         uint64 `json:"member"`
		InfoHash       string `json:"info_hash"`
		Snatched       bool   `json:"snatched"`
		SeededMs       int64  `json:"seeded_ms"`
		MemberSeededMs int64  `json:"member_seeded_ms"`
	} `json:"activity"`
	Outages []struct {
		From int64 `json:"from"`
		To   int64 `json:"to"`
	} `json:"outages"`
	Next string `json:"next"`
	More bool   `json:"more"`
	Gap  bool   `json:"gap"`
}

// totalsTable is where the site keeps the columns uploaded and downloaded.
type totalsTable struct{ name, id string }

// findTotals knows today's Gazelle, older Gazelle and UNIT3D. Add your site's table here.
func findTotals(ctx context.Context, tx *sql.Tx) (totalsTable, error) {
	for _, table := range []totalsTable{{"users_leech_stats", "UserID"}, {"users_main", "ID"}, {"users", "id"}} {
		var found bool
		err := tx.QueryRowContext(ctx, `SELECT COUNT(*) FROM information_schema.columns
			WHERE table_schema = DATABASE() AND table_name = ? AND column_name = 'uploaded'`, table.name).Scan(&found)
		if found || err != nil {
			return table, err
		}
	}
	return totalsTable{}, errors.New("the database has no known table with members' upload")
}

// apply pays only the rise above the highest total that it has seen. A tracker
// restored from a backup falls back and then counts the same bytes again from
// its peers' counters, and this is what keeps those from being paid twice.
func apply(ctx context.Context, tx *sql.Tx, p *page) (err error) {
	totals, err := findTotals(ctx, tx)
	prepared := map[string]*sql.Stmt{} // the transaction closes them
	exec := func(statement string, values ...any) {
		if err == nil && prepared[statement] == nil {
			prepared[statement], err = tx.PrepareContext(ctx, statement)
		}
		if err == nil {
			_, err = prepared[statement].ExecContext(ctx, values...)
		}
	}
	for _, m := range p.Members {
		exec(`INSERT IGNORE INTO lanternhold_members (id) VALUES (?)`, m.Member)
		var found bool
		if err == nil {
			err = tx.QueryRowContext(ctx, `SELECT COUNT(*) FROM `+totals.name+` WHERE `+totals.id+` = ? FOR UPDATE`, m.Member).Scan(&found)
		}
		if err == nil && !found {
			// Its highest totals stay as they are, so the first change after it has a row pays it all.
			log.Printf("NOT PAID: member %d has no row in %s", m.Member, totals.name)
			continue
		}
		exec(`UPDATE `+totals.name+` site JOIN lanternhold_members seen ON seen.id = site.`+totals.id+`
			SET uploaded = uploaded + GREATEST(? - seen.awarded, 0), downloaded = downloaded + GREATEST(? - seen.charged, 0)
			WHERE seen.id = ?`, m.Awarded, m.Charged, m.Member)
		exec(`UPDATE lanternhold_members SET awarded = GREATEST(awarded, ?), charged = GREATEST(charged, ?), held = ?, standing = ?, banned = ?
			WHERE id = ?`, m.Awarded, m.Charged, m.Held, m.Standing, m.Banned, m.Member)
	}
	for _, a := range p.Activity {
		exec(`INSERT IGNORE INTO lanternhold_members (id) VALUES (?)`, a.Member)
		exec(`INSERT INTO lanternhold_activity
			SELECT id, ?, ?, LEAST(?, GREATEST(? - seen.seeded_ms, 0)) FROM lanternhold_members seen WHERE id = ?
			ON DUPLICATE KEY UPDATE snatched = snatched OR VALUES(snatched),
				lanternhold_activity.seeded_ms = lanternhold_activity.seeded_ms + VALUES(seeded_ms)`,
			a.InfoHash, a.Snatched, a.SeededMs, a.MemberSeededMs, a.Member)
		exec(`UPDATE lanternhold_members SET seeded_ms = GREATEST(seeded_ms, ?) WHERE id = ?`, a.MemberSeededMs, a.Member)
	}
	for _, o := range p.Outages {
		exec(`INSERT IGNORE INTO lanternhold_outages VALUES (?, ?)`, o.From, o.To)
	}
	exec(`UPDATE lanternhold_cursor SET next = ?`, p.Next)
	return err
}
