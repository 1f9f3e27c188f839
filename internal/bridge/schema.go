package bridge

import (
	"context"
	"fmt"
	"time"
)

const schemaVersion = 3

// hasLaterTables is the mark that goes back with a dump which lacks laterTables. Loading that leaves them ahead of all others.
const hasLaterTables = "has later tables"

// laterTables are those that 0.7.0 does not make.
var laterTables = []string{"lanternhold_awards", "lanternhold_behind", "lanternhold_followed", "lanternhold_strays", "lanternhold_surplus"}

// stateTable had the cursors in version 1.
const stateTable = `CREATE TABLE IF NOT EXISTS lanternhold_state (
	id TINYINT PRIMARY KEY, version INT NOT NULL, moved_in BOOL NOT NULL DEFAULT 0, feed TEXT, peers TEXT) ENGINE=InnoDB`

// schema is the bridge's own tables, which lie beside the site's so that one transaction covers both.
var schema = []string{
	// awarded and charged are what the site has been given, and the ledger's are the highest seen.
	`CREATE TABLE IF NOT EXISTS lanternhold_totals (
		id BIGINT UNSIGNED PRIMARY KEY, standing VARCHAR(16) NOT NULL DEFAULT 'good', banned BOOL NOT NULL DEFAULT 0,
		held BIGINT NOT NULL DEFAULT 0, pending BIGINT NOT NULL DEFAULT 0, awarded BIGINT NOT NULL DEFAULT 0, charged BIGINT NOT NULL DEFAULT 0,
		ledger_awarded BIGINT NOT NULL DEFAULT 0, ledger_charged BIGINT NOT NULL DEFAULT 0,
		deferred BIGINT NOT NULL DEFAULT 0, deferred_until BIGINT NOT NULL DEFAULT 0, settle_at BIGINT, KEY (settle_at)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_cursors (id TINYINT PRIMARY KEY, feed TEXT, peers TEXT) ENGINE=InnoDB`,
	// later is the deferrals after the first, which lanternhold_totals has.
	`CREATE TABLE IF NOT EXISTS lanternhold_deferred (id BIGINT UNSIGNED PRIMARY KEY, later VARBINARY(1000) NOT NULL) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_doubted (
		member_id BIGINT UNSIGNED, torrent_id BIGINT UNSIGNED, bytes BIGINT NOT NULL, PRIMARY KEY (member_id, torrent_id)) ENGINE=InnoDB`,
	correctionsTable, unconfirmedTable,
	// See notes.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_notes (subject VARBINARY(100), field VARBINARY(20), said MEDIUMBLOB NOT NULL, was BLOB, at BIGINT NOT NULL,
		PRIMARY KEY (subject, field), KEY (at)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_marks (name VARBINARY(20) PRIMARY KEY, value BIGINT NOT NULL) ENGINE=InnoDB`,
	`INSERT IGNORE INTO lanternhold_marks VALUES ('` + leaseTerm + `', 0), ('` + peerScans + `', 0), ('` + upgradedAt + `', 0), ('` + restores + `', 0),
		('` + settledPasses + `', 0), ('` + clockOffset + `', 0), ('` + upPercent + `', 0), ('` + downPercent + `', 0),
		('` + upPercent + seenAt + `', 0), ('` + downPercent + seenAt + `', 0), ('` + siteOffset + `', 0), ('` + leavingMark + `', 0),
		('` + firstScan + `', 0), ('` + issuedID + `', 0), ('` + snatchesDue + `', 0), ('` + lineage + `', 0), ('` + feedGap + `', 0),
		('` + hasLaterTables + `', 0), ('` + lastRelease + `', 0)`,
	`CREATE TABLE IF NOT EXISTS lanternhold_seeded (member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, estimated BIGINT NOT NULL, rest_ms BIGINT NOT NULL,
		through BIGINT NOT NULL, PRIMARY KEY (member_id, torrent)) ENGINE=InnoDB`,
	// See given.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_given (member_id BIGINT UNSIGNED, info_hash BINARY(20), since BIGINT NOT NULL, totals VARBINARY(160) NOT NULL,
		PRIMARY KEY (member_id, info_hash)) ENGINE=InnoDB`,
	// See approvals.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_approvals (kind VARBINARY(20) PRIMARY KEY, number BIGINT NOT NULL, what BLOB NOT NULL, approved BIGINT) ENGINE=InnoDB`,
	// See repeats_level3.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_transferred (
		id BIGINT UNSIGNED PRIMARY KEY, claimed BIGINT NOT NULL, downloaded BIGINT NOT NULL, awarded BIGINT NOT NULL, charged BIGINT NOT NULL) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_written (n BIGINT AUTO_INCREMENT PRIMARY KEY, member_id BIGINT UNSIGNED NOT NULL, at BIGINT NOT NULL,
		reached BIGINT NOT NULL, torrent BIGINT UNSIGNED NOT NULL, ` + riseTypes + `, KEY (member_id), KEY (at)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_advanced (member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, ` + riseTypes + `,
		PRIMARY KEY (member_id, torrent)) ENGINE=InnoDB`,
	`CREATE TABLE IF NOT EXISTS lanternhold_rewinding (id BIGINT UNSIGNED PRIMARY KEY) ENGINE=InnoDB`,
	// See refused.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_refused (kind VARBINARY(10), id VARBINARY(100), content BLOB NOT NULL, error BLOB NOT NULL, retry_at BIGINT NOT NULL,
		PRIMARY KEY (kind, id), KEY (retry_at)) ENGINE=InnoDB`,
	// See forward.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_calls (id VARBINARY(32) PRIMARY KEY, content MEDIUMBLOB NOT NULL, taken BOOL NOT NULL DEFAULT 0,
		status INT NOT NULL DEFAULT 0, reply BLOB) ENGINE=InnoDB`,
	seedingTable, ghostsTable, stopsTable, openingsTable, straysTable, followedTable, behindTable, awardsTable,
	// See nexusphp/seeders.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_surplus (torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), PRIMARY KEY (torrent, member_id, peer)) ENGINE=InnoDB`,
	// See gazelle/token_cache.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_uncached (n BIGINT AUTO_INCREMENT PRIMARY KEY, member_id BIGINT UNSIGNED NOT NULL) ENGINE=InnoDB`,
	// See nexusphp/batches.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_announced (is_torrent BOOL, id BIGINT UNSIGNED, at BIGINT NOT NULL, page BIGINT NOT NULL,
		PRIMARY KEY (is_torrent, id), KEY (page)) ENGINE=InnoDB`,
	// See peers.go.
	`CREATE TABLE IF NOT EXISTS lanternhold_scanned (torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), live BOOL NOT NULL,
		PRIMARY KEY (torrent, member_id, peer)) ENGINE=InnoDB`,
}

// state reads lanternhold_state, and refuses tables that are too new.
func (b *Bridge) state(ctx context.Context) (version int, movedIn bool, err error) {
	err = b.DB.QueryRowContext(ctx, "SELECT version, moved_in FROM lanternhold_state").Scan(&version, &movedIn)
	if version > schemaVersion {
		err = fmt.Errorf("the bridge's tables have version %d, and this build reads up to %d", version, schemaVersion)
	}
	return version, movedIn, err
}

// makeTables returns the version that it found. It only adds tables, so the account needs no right to drop or alter one.
func (b *Bridge) makeTables(ctx context.Context) (version int, err error) {
	if err = b.execAll(ctx, stateTable, "INSERT IGNORE INTO lanternhold_state (id, version) VALUES (1, 1)"); err == nil {
		version, _, err = b.state(ctx)
	}
	if err == nil {
		err = b.execAll(ctx, schema...)
	}
	return version, err
}

// upgradeTables brings the rows up to this version. An older bridge that still runs then finds no cursor, and so writes no more pages.
func (b *Bridge) upgradeTables(ctx context.Context, version int) error {
	return b.transact(ctx, func(tx *Tx) {
		if tx.mark(hasLaterTables, "FOR UPDATE") == 0 {
			for _, table := range laterTables {
				tx.Exec("DELETE FROM " + table)
			}
			tx.setMark(hasLaterTables, 1)
		}
		if version == schemaVersion {
			return
		}
		if version == 1 {
			tx.Exec("INSERT INTO lanternhold_cursors SELECT id, feed, peers FROM lanternhold_state")
			tx.Exec("UPDATE lanternhold_state SET feed = 'upgrade this bridge', peers = 'upgrade this bridge'")
			tx.Exec("UPDATE lanternhold_marks SET value = (SELECT IF(moved_in, ?, 0) FROM lanternhold_state) WHERE name = ?", time.Now().UnixMilli(), upgradedAt)
		}
		tx.Exec("UPDATE lanternhold_cursors SET id = ?", schemaVersion)
		tx.Exec("UPDATE lanternhold_state SET version = ?", schemaVersion)
	})
}

func (b *Bridge) execAll(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := b.DB.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
