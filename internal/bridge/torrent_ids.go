package bridge

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The tracker names a torrent by the site's id that it last heard of, and that may be out of date in two ways. The row may
// have been deleted and the torrent uploaded again, so that what came since belongs to the new row. Or the site's database
// was put back from a dump and has given the id to another torrent, which must get nothing. So each id is checked against its info hash.

// Uploads describes the site's table torrents, as t.
type Uploads struct {
	// Exists is a condition that a deleted row fails.
	Exists string
	// AddedSec is an expression for the Unix second of a row's upload. It needs the column Added.
	Added, AddedSec string
}

// followedTable lists the members whose claims have followed a torrent from a former id. Their verdicts come later, and follow too.
const followedTable = `CREATE TABLE IF NOT EXISTS lanternhold_followed (member_id BIGINT UNSIGNED, torrent BIGINT UNSIGNED, PRIMARY KEY (member_id, torrent)) ENGINE=InnoDB`

// torrentRef is a torrent as the tracker names it.
type torrentRef struct {
	id   uint64
	hash model.InfoHash
}

// outdatedID is what has become of a torrentRef that fits no row.
type outdatedID struct {
	// kept is for what does not follow: the id, or zero if another torrent has it.
	kept uint64
	// successor is the later row with the same info hash, or zero. addedMs is when that was uploaded, or zero if the site does not say.
	successor uint64
	addedMs   int64
}

func (o *outdatedID) uploadedBy(atMs int64) bool {
	return o.successor != 0 && o.addedMs != 0 && atMs >= o.addedMs
}

// findOutdated finds none in a table that cannot be read.
func (b *Bridge) findOutdated(tx *Tx, refs []torrentRef) map[torrentRef]*outdatedID {
	seen, outdated := map[torrentRef]bool{}, map[torrentRef]*outdatedID{}
	refs = slices.DeleteFunc(refs, func(ref torrentRef) bool {
		repeats := seen[ref]
		seen[ref] = true
		return repeats || ref.id == 0 || ref.hash == model.InfoHash{}
	})
	if len(refs) == 0 {
		return nil
	}
	Stage(tx, "lanternhold_named", "torrent BIGINT UNSIGNED, hash BINARY(20)", refs, func(ref *torrentRef) []any { return []any{ref.id, ref.hash[:]} })
	_ = tx.attempt(refusesAll, func(tx *Tx) {
		tx.each(`SELECT x.n, IF(t.info_hash <> x.hash, 0, x.torrent) FROM lanternhold_named x LEFT JOIN torrents t FORCE INDEX (PRIMARY) ON t.id = x.torrent
			WHERE (t.info_hash = x.hash AND `+b.site.Uploads().Exists+") IS NOT TRUE", func(rows *sql.Rows) error {
			var n int
			var o outdatedID
			err := rows.Scan(&n, &o.kept)
			outdated[refs[n]] = &o
			return err
		})
		if len(outdated) > 0 {
			tx.Do(func(ctx context.Context, db *sql.Tx) error { return b.findSuccessors(ctx, db, outdated) })
		}
	})
	return outdated
}

func (b *Bridge) findSuccessors(ctx context.Context, db Querier, outdated map[torrentRef]*outdatedID) error {
	uploads := b.site.Uploads()
	if dated, err := b.HasColumn(ctx, "torrents", uploads.Added); err != nil {
		return err
	} else if !dated {
		uploads.AddedSec = "0"
	}
	var hashes []any
	byHash := map[model.InfoHash][]torrentRef{}
	for ref := range outdated {
		hashes, byHash[ref.hash] = append(hashes, ref.hash[:]), append(byHash[ref.hash], ref)
	}
	query := fmt.Sprintf("SELECT t.id, t.info_hash, COALESCE(%s, 0) FROM torrents t WHERE %s AND t.info_hash IN (?%s) ORDER BY t.id",
		uploads.AddedSec, uploads.Exists, strings.Repeat(",?", len(hashes)-1))
	return Each(ctx, db, query, func(rows *sql.Rows) error {
		var row torrentRef
		var addedSec int64
		err := rows.Scan(&row.id, Binary(row.hash[:]), &addedSec)
		for _, ref := range byHash[row.hash] {
			if o := outdated[ref]; o.successor == 0 && row.id > ref.id {
				o.successor, o.addedMs = row.id, 1000*addedSec
			}
		}
		return err
	}, hashes...)
}

// mendPeerIDs gives the new row a swarm's counts and its live peers.
func (b *Bridge) mendPeerIDs(tx *Tx, page *peerPage) {
	var refs []torrentRef
	for i := range page.Peers {
		refs = append(refs, torrentRef{page.Peers[i].SiteID, page.Peers[i].InfoHash})
	}
	for _, s := range page.Torrents {
		refs = append(refs, torrentRef{s.SiteID, s.InfoHash})
	}
	outdated := b.findOutdated(tx, refs)
	for i := range len(page.Peers) {
		p := &page.Peers[i]
		switch o := outdated[torrentRef{p.SiteID, p.InfoHash}]; {
		case o == nil:
		case o.successor == 0:
			p.SiteID = o.kept
		case p.Active || o.uploadedBy(p.LastAtMs):
			p.SiteID = o.successor
		default: // it may have followed while it was live
			end := *p
			p.SiteID, end.SiteID, end.Announces, end.Refused = o.kept, o.successor, 0, false
			page.Peers = append(page.Peers, end)
		}
	}
	for _, s := range page.Torrents {
		if o := outdated[torrentRef{s.SiteID, s.InfoHash}]; o != nil && o.successor != 0 {
			page.Torrents = append(page.Torrents, SwarmChange{o.successor, s.InfoHash, s.Counts})
		}
	}
	page.Torrents = slices.DeleteFunc(page.Torrents, func(s SwarmChange) bool {
		o := outdated[torrentRef{s.SiteID, s.InfoHash}]
		return o != nil && o.kept == 0
	})
}

// mendTransferIDs gives the new row what was announced since its upload. A transfer that is left with no id is for no row.
func (b *Bridge) mendTransferIDs(tx *Tx, transfers []Transfer) {
	refs := make([]torrentRef, len(transfers))
	for i := range transfers {
		refs[i] = torrentRef{transfers[i].SiteID, transfers[i].InfoHash}
	}
	outdated := b.findOutdated(tx, refs)
	for i := range transfers {
		t := &transfers[i]
		o := outdated[torrentRef{t.SiteID, t.InfoHash}]
		if o == nil {
			continue
		}
		follows, announced := o.uploadedBy(t.AtMs), t.Claimed > 0 || t.Downloaded > 0 || t.Snatched
		if follows && announced {
			tx.Exec("INSERT IGNORE INTO lanternhold_followed VALUES (?, ?)", t.Member, t.SiteID)
		} else if follows {
			follows = hasRows(tx, fmt.Sprintf("SELECT 1 FROM lanternhold_followed WHERE member_id = %d AND torrent = %d", t.Member, t.SiteID))
		}
		if t.SiteID = o.kept; follows {
			t.SiteID = o.successor
		}
	}
}
