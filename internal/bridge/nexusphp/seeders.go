package nexusphp

import (
	"context"
	"database/sql"
	"slices"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// The site pays bonus points for each seeding row of peers, and divides them by the torrent's seeders. It relies on its tracker to
// give a member only one such row for each address, and three on a torrent. The earliest rows stay, as under that tracker.
// Further peers are served and credited, but wait in lanternhold_surplus, and are left out of the torrent's count. Each is
// looked at again when it announces.

const seedingRowsMax = 3

// seedingRow is one of peers.
type seedingRow struct {
	pair
	peer []byte
	ip   string
}

// surplusOf takes rows that are sorted by their pair, and then by their id.
func surplusOf(rows []seedingRow) (surplus []seedingRow) {
	var kept []string
	for i, row := range rows {
		if i > 0 && row.pair != rows[i-1].pair {
			kept = kept[:0]
		}
		if len(kept) == seedingRowsMax || slices.Contains(kept, row.ip) {
			surplus = append(surplus, row)
		} else {
			kept = append(kept, row.ip)
		}
	}
	return surplus
}

// readSurplus takes a FROM clause that yields rows p of peers, with all the others of their pairs.
func readSurplus(ctx context.Context, db bridge.Querier, from string) ([]seedingRow, error) {
	rows, err := bridge.All(ctx, db, "SELECT p.userid, p.torrent, p.peer_id, p.ip FROM "+from+" AND p.seeder = 'yes' ORDER BY p.userid, p.torrent, p.id",
		func(r *seedingRow) []any { return []any{&r.member, &r.torrent, &r.peer, &r.ip} })
	return surplusOf(rows), err
}

// limitSeeders follows writePeerRows. It looks only at the pairs in which a peer has begun to seed, or has moved.
func (w *writer) limitSeeders() {
	w.Exec("DELETE s FROM lanternhold_peers x STRAIGHT_JOIN lanternhold_surplus s FORCE INDEX (PRIMARY) ON s.torrent = x.torrent AND s.member_id = x.member_id AND s.peer = x.peer")
	w.Exec("CREATE TEMPORARY TABLE IF NOT EXISTS lanternhold_seeding_pairs (torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, PRIMARY KEY (torrent, member_id)) ENGINE=InnoDB")
	w.Exec("DELETE FROM lanternhold_seeding_pairs")
	const begins = " FROM lanternhold_peers WHERE is_final AND live AND lacking = 0 AND NOT seeded_here"
	w.Exec("INSERT INTO lanternhold_seeding_pairs SELECT DISTINCT torrent, member_id" + begins)
	var surplus []seedingRow
	w.Do(func(ctx context.Context, db *sql.Tx) (err error) {
		// No key has both columns, so each swarm is read once.
		surplus, err = readSurplus(ctx, db, "(SELECT DISTINCT torrent"+begins+") x"+inner+w.swarms+
			" WHERE (SELECT 1 FROM lanternhold_seeding_pairs b WHERE b.torrent = p.torrent AND b.member_id = p.userid)")
		return err
	})
	w.setAside(surplus)
}

func (w *writer) setAside(surplus []seedingRow) {
	if len(surplus) == 0 {
		return
	}
	bridge.Stage(w.Tx, "lanternhold_dropped", "torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20)", surplus,
		func(r *seedingRow) []any { return []any{r.torrent, r.member, r.peer} })
	w.Exec("INSERT IGNORE INTO lanternhold_surplus SELECT torrent, member_id, peer FROM lanternhold_dropped")
	w.Exec("DELETE p FROM lanternhold_dropped x" + inner + w.peers)
}

// limitEarlierSeeders sees once to the rows that no page has looked at: the old tracker's, and an earlier release's.
func (s *Site) limitEarlierSeeders(ctx context.Context) error {
	surplus, err := readSurplus(ctx, s.DB, `(SELECT torrent, userid FROM peers GROUP BY torrent, userid HAVING COUNT(*) > 1) x
		JOIN peers p ON p.torrent = x.torrent WHERE p.userid = x.userid`)
	for i := 0; i < len(surplus) && err == nil; i++ {
		err = s.WhileStaying(ctx, func(tx *bridge.Tx) { s.beginWriting(tx).setAside(surplus[i : i+1]) }) // one lock cannot be out of order
	}
	return err
}
