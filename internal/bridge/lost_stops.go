package bridge

import (
	"context"
	"database/sql"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// endedPeersMax keeps a request inside the API's limit.
const endedPeersMax = 10_000

// ghostsTable has the Unix second at which a bridge ended a peer only because a cluster lacked it. That was
// no stop, which matters if a newer backup is restored next.
const ghostsTable = `CREATE TABLE IF NOT EXISTS lanternhold_ghosts (torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), at BIGINT NOT NULL,
	PRIMARY KEY (torrent, member_id, peer), KEY (at)) ENGINE=InnoDB`

// endKeptSec is chosen, far beyond the age of a backup whose peers are still listed.
const endKeptSec = 7 * 24 * 3600

func (b *Bridge) noteGhosts(tx *Tx, peers []PeerChange) {
	now := b.API.Now().Unix()
	tx.Exec("DELETE FROM lanternhold_ghosts WHERE at < ?", now-endKeptSec)
	insert(tx, "REPLACE INTO lanternhold_ghosts", len(peers), func(i int) []any {
		return []any{peers[i].SiteID, peers[i].Member, peers[i].PeerID[:], now}
	})
}

// passOnLostStops tells a restored cluster which peers of its backup the site has seen end since.
// It turns their rows into ends that leave the site's later counters alone.
func (b *Bridge) passOnLostStops(ctx context.Context, peers []PeerChange) error {
	type endedPeer struct {
		Member   uint64         `json:"member"`
		InfoHash model.InfoHash `json:"info_hash"`
		PeerID   model.PeerID   `json:"peer_id"`
	}
	ended, err := b.endedSinceBackup(ctx, peers)
	if err != nil {
		return err
	}
	var listed []endedPeer
	for _, p := range ended {
		if p.Active {
			listed = append(listed, endedPeer{p.Member, p.InfoHash, p.PeerID})
		}
		p.Active, p.Refused, p.Announces = false, false, 0
	}
	for chunk := range slices.Chunk(listed, endedPeersMax) {
		if err := b.API.JSON(ctx, http.MethodPost, "/v1/ended-peers", map[string]any{"peers": chunk}, nil); err != nil {
			return err
		}
	}
	return nil
}

// endedSinceBackup may name a peer twice. It finds none in a table that cannot be read, so that the page is still written.
func (b *Bridge) endedSinceBackup(ctx context.Context, peers []PeerChange) (ended []*PeerChange, _ error) {
	var restored []*PeerChange
	for i := range peers {
		if peers[i].FromBackup {
			restored = append(restored, &peers[i])
		}
	}
	if len(restored) == 0 {
		return nil, nil
	}
	err := b.transact(ctx, func(tx *Tx) {
		Stage(tx, "lanternhold_restored", "torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), at BIGINT", restored,
			func(p **PeerChange) []any {
				return []any{(*p).SiteID, (*p).Member, (*p).PeerID[:], (*p).LastAtMs / 1000}
			})
		tx.Exec(`UPDATE lanternhold_restored x STRAIGHT_JOIN lanternhold_ghosts g FORCE INDEX (PRIMARY)
			ON g.torrent = x.torrent AND g.member_id = x.member_id AND g.peer = x.peer SET x.at = GREATEST(x.at, g.at + 1)`)
		// The site's rows also have the ends that were written before the bridge kept them.
		for _, ends := range []string{stoppedSince, b.site.EndedSince()} {
			if ends == "" {
				continue
			}
			b.Warn(ctx, "the site's peers could not be compared with the restored ones", tx.attempt(refusesAll, func(tx *Tx) {
				tx.each("SELECT x.n FROM lanternhold_restored x STRAIGHT_JOIN "+ends, func(rows *sql.Rows) error {
					var n int
					err := rows.Scan(&n)
					ended = append(ended, restored[n])
					return err
				})
			}))
		}
	})
	return ended, err
}
