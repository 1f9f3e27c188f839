package nexusphp

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// layout is what differs between sites, and within one as it is upgraded.
type layout struct {
	// These join a staged table x to the rows p of peers, h of snatched and r of hit_and_runs. Each follows the kind of join.
	peers, snatched, hitAndRuns string
	// swarms joins it to all the rows p of its torrent.
	swarms string
	// columns has those, as table.column, that releases of 1.9 have added.
	columns []string
	clients recognizer
}

const (
	lastAnnounceColumn = "users.last_announce_at"
	hitAndRunColumn    = "snatched.hit_and_run_id"
	noSeederColumn     = "snatched.leech_time_no_seeder"
)

// ifHas returns part of a statement, or nothing if the site lacks a column.
func (l *layout) ifHas(column, part string) string {
	if slices.Contains(l.columns, column) {
		return part
	}
	return ""
}

// isEarlyRelease reports whether the site is of 1.9.0 to 1.9.6, whose rule for hit-and-runs differs.
func (l *layout) isEarlyRelease() bool { return !slices.Contains(l.columns, noSeederColumn) }

func readLayout(ctx context.Context, db bridge.Querier) (*layout, error) {
	// The keys' names depend on the release with which the site began.
	type key struct{ name, columns string }
	keys, err := bridge.All(ctx, db, `SELECT index_name, CONCAT(table_name, ' ', GROUP_CONCAT(column_name ORDER BY column_name)) FROM information_schema.statistics
		WHERE table_schema = DATABASE() AND table_name IN ('peers', 'snatched', 'hit_and_runs') AND column_name IS NOT NULL GROUP BY table_name, index_name ORDER BY 1`,
		func(k *key) []any { return []any{&k.name, &k.columns} })
	if err != nil {
		return nil, err
	}
	join := func(table, alias, columns, on string) string {
		if i := slices.IndexFunc(keys, func(k key) bool { return k.columns == table+" "+columns }); i >= 0 {
			alias += " FORCE INDEX (`" + strings.ReplaceAll(keys[i].name, "`", "``") + "`)"
		}
		return fmt.Sprintf(" %s %s ON %s", table, alias, on)
	}
	l := &layout{
		peers:      join("peers", "p", "peer_id,torrent,userid", "p.torrent = x.torrent AND p.peer_id = x.peer AND p.userid = x.member_id"),
		swarms:     join("peers", "p", "peer_id,torrent,userid", "p.torrent = x.torrent"),
		snatched:   join("snatched", "h", "torrentid,userid", "h.torrentid = x.torrent AND h.userid = x.member_id"),
		hitAndRuns: join("hit_and_runs", "r", "torrent_id,uid", "r.uid = x.member_id AND r.torrent_id = x.torrent"),
	}
	l.columns, err = bridge.Strings(ctx, db, `SELECT CONCAT(table_name, '.', column_name) FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name IN ('users', 'snatched')`)
	if err != nil {
		return nil, err
	}
	families, err := readFamilies(ctx, db)
	l.clients = newRecognizer(families)
	return l, err
}

// layoutCache spares each page the reading of the layout.
type layoutCache struct {
	mu     sync.Mutex
	layout *layout
	readAt time.Time
}

// writer is the writing of one page.
type writer struct {
	*bridge.Tx
	*layout
	settings settings
}

// beginWriting gives a writer whose statements do nothing if the transaction has failed.
func (s *Site) beginWriting(tx *bridge.Tx) *writer {
	w := &writer{Tx: tx, layout: new(layout)}
	tx.Do(func(ctx context.Context, db *sql.Tx) (err error) {
		s.cache.mu.Lock()
		defer s.cache.mu.Unlock()
		if time.Since(s.cache.readAt) > s.ReconcileEvery {
			read, err := readLayout(ctx, db)
			if err != nil {
				return err
			}
			s.cache.layout, s.cache.readAt = read, time.Now()
		}
		w.layout = s.cache.layout
		w.settings, err = readSettings(ctx, db)
		return err
	})
	return w
}

// known joins a staged table x to its rows u and t, and so leaves out those whose member or torrent is gone.
const known = usersOf + torrentsOf

const (
	usersOf    = " STRAIGHT_JOIN users u FORCE INDEX (PRIMARY) ON u.id = x.member_id"
	torrentsOf = " STRAIGHT_JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = x.torrent"
	inner      = " STRAIGHT_JOIN"
	outer      = " LEFT JOIN"
)

// Lock implements bridge.Site.
func (s *Site) Lock(locks bridge.Locks) {
	w := s.beginWriting(locks.Tx)
	locks.Write("users", "u", usersOf)
	locks.Write("torrents", "t", torrentsOf)
	locks.Write("snatched", "h", inner+w.snatched)
	locks.Write("hit_and_runs", "r", inner+w.hitAndRuns)
	if !locks.ForCredit {
		locks.Write("peers", "p", inner+w.peers)
	}
}
