package bridge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// seedingTable has what storage audits have found of each member that has seeded. Neither site has a column for verified time.
const seedingTable = `CREATE TABLE IF NOT EXISTS lanternhold_seeding (id BIGINT UNSIGNED PRIMARY KEY, seeded_ms BIGINT NOT NULL,
	verified_seeded_ms BIGINT NOT NULL, storage VARCHAR(16) NOT NULL, connectable BOOL, closed_ports VARBINARY(32) NOT NULL) ENGINE=InnoDB`

// storageTotals is a member's part of the feed for that table.
type storageTotals struct {
	SeededMs         int64          `json:"seeded_ms"`
	VerifiedSeededMs int64          `json:"verified_seeded_ms"`
	Storage          string         `json:"storage"`
	Connectable      *bool          `json:"connectable"`
	Ports            []storage.Port `json:"ports"`
}

func (t *storageTotals) closedPorts() string {
	var closed []string
	for _, port := range t.Ports {
		if !port.Connectable {
			closed = append(closed, strconv.Itoa(int(port.Port)))
		}
	}
	return strings.Join(closed, ",")
}

// noteSeeding keeps the highest times seen, like noteTotals, so that a site which pays for each rise pays nothing twice after a restore.
func noteSeeding(tx *Tx, members []memberTotals) {
	members = slices.DeleteFunc(slices.Clone(members), func(m memberTotals) bool { return m.SeededMs == 0 || m.Storage == "" })
	if len(members) == 0 {
		return
	}
	Stage(tx, "lanternhold_audited", "id BIGINT UNSIGNED, seeded BIGINT, verified BIGINT, status VARCHAR(16), answers BOOL, closed VARBINARY(32)", members,
		func(m *memberTotals) []any {
			return []any{m.Member, m.SeededMs, m.VerifiedSeededMs, m.Storage, m.Connectable, m.closedPorts()}
		})
	tx.Exec(`INSERT INTO lanternhold_seeding SELECT f.id, f.seeded, f.verified, f.status, f.answers, f.closed FROM lanternhold_audited f ORDER BY n
		ON DUPLICATE KEY UPDATE seeded_ms = GREATEST(seeded_ms, f.seeded), verified_seeded_ms = GREATEST(verified_seeded_ms, f.verified),
			storage = f.status, connectable = f.answers, closed_ports = f.closed`)
}

// WriteConnectable sets the column connectable, if a table of peers has one, for the peers x in lanternhold_peers.
// on joins them to the table's rows p. A port that has not been dialled is taken to be like its member's others.
func WriteConnectable(tx *Tx, table, on string) {
	if hasRows(tx, "SELECT 1 FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = '"+table+"' AND column_name = 'connectable'") {
		tx.Exec(fmt.Sprintf(`UPDATE lanternhold_peers x STRAIGHT_JOIN lanternhold_seeding s FORCE INDEX (PRIMARY) ON s.id = x.member_id
			STRAIGHT_JOIN %s p FORCE INDEX (PRIMARY) ON %s
			SET p.connectable = s.connectable AND NOT FIND_IN_SET(x.listens, s.closed_ports) WHERE x.live AND s.connectable IS NOT NULL`, table, on))
	}
}
