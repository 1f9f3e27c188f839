package bridge

import (
	"database/sql"
	"fmt"
	"slices"
)

// corrected is the sums of a member's corrections in the feed.
type corrected struct {
	UploadAdded     int64 `json:"upload_added"`
	UploadRemoved   int64 `json:"upload_removed"`
	DownloadAdded   int64 `json:"download_added"`
	DownloadRemoved int64 `json:"download_removed"`
}

// correctionsTable has the latest sums, and the net amounts that the site has been given.
const correctionsTable = `CREATE TABLE IF NOT EXISTS lanternhold_corrections (id BIGINT UNSIGNED PRIMARY KEY,
	upload_added BIGINT NOT NULL, upload_removed BIGINT NOT NULL, download_added BIGINT NOT NULL, download_removed BIGINT NOT NULL,
	upload_given BIGINT NOT NULL, download_given BIGINT NOT NULL) ENGINE=InnoDB`

// What a row c of correctionsTable has yet to give.
const (
	uploadDue     = "(c.upload_added - c.upload_removed - c.upload_given)"
	downloadDue   = "(c.download_added - c.download_removed - c.download_given)"
	correctionDue = "(" + uploadDue + " <> 0 OR " + downloadDue + " <> 0) IS TRUE"
)

// noteCorrections follows the members in lanternhold_feed. Unlike credit, a correction that a restore has lost
// does not come again by itself. So the sums may fall, and the site then loses it too.
func noteCorrections(tx *Tx, members []memberTotals) {
	tx.Exec(`UPDATE lanternhold_feed f STRAIGHT_JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = f.id
		SET upload_added = 0, upload_removed = 0, download_added = 0, download_removed = 0`)
	tx.Exec("DELETE u FROM lanternhold_feed f STRAIGHT_JOIN lanternhold_unconfirmed u FORCE INDEX (PRIMARY) ON u.id = f.id")
	members = slices.DeleteFunc(slices.Clone(members), func(m memberTotals) bool { return m.corrected == corrected{} })
	if len(members) == 0 {
		return
	}
	Stage(tx, "lanternhold_corrected", "id BIGINT UNSIGNED, ua BIGINT, ur BIGINT, da BIGINT, dr BIGINT", members, func(m *memberTotals) []any {
		return []any{m.Member, m.UploadAdded, m.UploadRemoved, m.DownloadAdded, m.DownloadRemoved}
	})
	tx.Exec(`INSERT INTO lanternhold_corrections SELECT f.id, f.ua, f.ur, f.da, f.dr, 0, 0 FROM lanternhold_corrected f ORDER BY n
		ON DUPLICATE KEY UPDATE upload_added = f.ua, upload_removed = f.ur, download_added = f.da, download_removed = f.dr`)
}

// writeCorrections follows the payments in lanternhold_payments. It takes no figure below zero, and what
// it cannot take yet comes out of the member's next payments.
func (b *Bridge) writeCorrections(tx *Tx) {
	type correction struct {
		id       uint64
		up, down int64
	}
	var corrections []correction
	table, key := b.site.Totals()
	tx.each(fmt.Sprintf(`SELECT p.id, GREATEST(%s, -GREATEST(0, %s)), GREATEST(%s, -GREATEST(0, %s)) FROM lanternhold_payments p
		STRAIGHT_JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = p.id STRAIGHT_JOIN %s site FORCE INDEX (PRIMARY) ON site.%s = p.id
		WHERE %s FOR UPDATE`, uploadDue, Sum("site.uploaded", "0"), downloadDue, Sum("site.downloaded", "0"), table, key, correctionDue),
		func(rows *sql.Rows) error {
			var c correction
			err := rows.Scan(&c.id, &c.up, &c.down)
			corrections = append(corrections, c)
			return err
		})
	Stage(tx, "lanternhold_correcting", "id BIGINT UNSIGNED, up BIGINT, down BIGINT", corrections, func(c *correction) []any { return []any{c.id, c.up, c.down} })
	tx.Exec(fmt.Sprintf(`UPDATE lanternhold_correcting p STRAIGHT_JOIN %s site FORCE INDEX (PRIMARY) ON site.%s = p.id
		SET uploaded = %s, downloaded = %s`, table, key, Sum("uploaded", "p.up"), Sum("downloaded", "p.down")))
	tx.Exec(`UPDATE lanternhold_correcting p STRAIGHT_JOIN lanternhold_corrections c FORCE INDEX (PRIMARY) ON c.id = p.id
		SET upload_given = upload_given + p.up, download_given = download_given + p.down`)
}
