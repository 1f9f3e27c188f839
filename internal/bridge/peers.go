package bridge

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
)

// After a gap in the peer changes, the site may show peers that have ended without a row. The
// exporter then reads every live peer again and lists them in lanternhold_scanned. At the end of
// that scan it ends the site's other peers, and zeroes the counts of its other torrents.

const (
	// peerScans is the mark that counts the scans to finish: the one under way, and one more if it met a gap.
	peerScans = "peer_scans"
	// ghostsMax bounds what one transaction ends.
	ghostsMax = 20_000
)

type peerPage struct {
	Peers    []PeerChange  `json:"peers"`
	Torrents []SwarmChange `json:"torrents"`
	Next     string        `json:"next"`
	More     bool          `json:"more"`
	Gap      bool          `json:"gap"`
	Delayed  bool          `json:"delayed"`
}

// exportPeers writes one page of peer changes.
func (b *Bridge) exportPeers(ctx context.Context) (more bool, _ error) {
	var page peerPage
	closed := b.isClosed()
	fetch := func(after string) error {
		if err := b.Get(ctx, "/v1/peer-changes"+afterCursor(after), &page); err != nil {
			return err
		}
		return b.passOnLostStops(ctx, page.Peers)
	}
	err := b.exportPage(ctx, "peers", &page.Next, fetch, func(tx *Tx) {
		phase := Phase(tx.mark(leavingMark, ""))
		if phase >= HandedBack { // the table is the old tracker's again
			page.More = false
			return
		}
		scans := tx.mark(peerScans, "")
		if scans > 0 {
			noteScanned(tx, page.Peers, page.Torrents)
		}
		// An imported peer's row is the old tracker's, and stays as it is until the peer ends. The closing of the cluster ends it only there.
		changed := slices.DeleteFunc(page.Peers, func(p PeerChange) bool { return p.SiteID == 0 || p.Announces == 0 && (p.Active || phase == Closing) })
		for i := range changed {
			if changed[i].Refused {
				changed[i].Announces = 0 // its row keeps its times, which the site's jobs take for activity
			}
		}
		slices.SortStableFunc(changed, func(a, b PeerChange) int { return cmp.Compare(a.LastAtMs, b.LastAtMs) })
		if len(changed) > 0 {
			b.Announces.add(len(changed))
		}
		b.writePeers(tx, changed, latestCounts(page.Torrents))
		left := scans
		if page.Gap {
			left = min(left+1, 2)
		} else if scans > 0 && !page.More && !page.Delayed && !b.endGhosts(tx) {
			tx.Exec("DELETE FROM lanternhold_scanned")
			left--
		}
		if left != scans {
			tx.setMark(peerScans, left)
		}
		if left == 1 && scans != 1 {
			page.Next = ""
		}
		if page.More = (page.More || left > 0) && !page.Delayed; closed && !page.More && !page.Delayed {
			handBack(tx)
		}
	})
	return page.More, err
}

func (b *Bridge) writePeers(tx *Tx, peers []PeerChange, swarms []SwarmChange) {
	write := func(tx *Tx, peers []PeerChange) {
		b.site.WritePeers(tx, peers)
		b.noteStops(tx, peers)
	}
	writeRows(b, tx, rowKind[PeerChange]{"peer", func(p *PeerChange) string { return fmt.Sprintf("%d %d %x", p.SiteID, p.Member, p.PeerID[:]) }, write, nil}, peers)
	writeRows(b, tx, rowKind[SwarmChange]{"counts", func(s *SwarmChange) string { return fmt.Sprint(s.SiteID) }, b.site.WriteCounts, nil}, swarms)
}

// noteScanned lists a torrent's counts as a peer of member 0.
func noteScanned(tx *Tx, peers []PeerChange, swarms []SwarmChange) {
	rows := slices.Clone(peers)
	for _, s := range swarms {
		rows = append(rows, PeerChange{SiteID: s.SiteID})
	}
	Stage(tx, "lanternhold_seen", "torrent BIGINT UNSIGNED, member_id BIGINT UNSIGNED, peer BINARY(20), live BOOL", rows,
		func(p *PeerChange) []any { return []any{p.SiteID, p.Member, p.PeerID[:], p.Active} })
	tx.Exec("REPLACE INTO lanternhold_scanned SELECT torrent, member_id, peer, live FROM lanternhold_seen ORDER BY n")
}

// endGhosts ends some of what the site shows and the scan has not met, and reports whether there was any.
func (b *Bridge) endGhosts(tx *Tx) (found bool) {
	const scanned = "EXISTS (SELECT 1 FROM lanternhold_scanned s FORCE INDEX (PRIMARY) WHERE s.torrent = shown.torrent AND s.member_id = "
	activePeers, countedTorrents := b.site.Shown()
	var peers []PeerChange
	var swarms []SwarmChange
	tx.each(fmt.Sprintf("SELECT shown.*, %[1]sshown.member_id AND s.live) FROM (%[2]s) shown WHERE NOT %[1]sshown.member_id AND s.peer = shown.peer) LIMIT %[3]d",
		scanned, activePeers, ghostsMax), func(rows *sql.Rows) error {
		var p PeerChange
		err := rows.Scan(&p.SiteID, &p.Member, Binary(p.PeerID[:]), &p.MemberActive)
		if err == nil {
			peers = append(peers, p)
		}
		return err
	})
	tx.each(fmt.Sprintf("SELECT torrent FROM (%s) shown WHERE NOT %s0) LIMIT %d", countedTorrents, scanned, ghostsMax), func(rows *sql.Rows) error {
		swarms = append(swarms, SwarmChange{})
		return rows.Scan(&swarms[len(swarms)-1].SiteID)
	})
	noteScanned(tx, peers, swarms)
	b.noteGhosts(tx, peers)
	b.writePeers(tx, peers, swarms)
	return len(peers)+len(swarms) > 0
}

// latestCounts keeps the last row of each torrent of the site.
func latestCounts(swarms []SwarmChange) []SwarmChange {
	slices.Reverse(swarms)
	slices.SortStableFunc(swarms, func(a, b SwarmChange) int { return cmp.Compare(a.SiteID, b.SiteID) })
	return slices.CompactFunc(swarms, func(a, b SwarmChange) bool { return a.SiteID == b.SiteID })
}

// StageCounts fills the table lanternhold_counts.
func StageCounts(tx *Tx, swarms []SwarmChange) {
	Stage(tx, "lanternhold_counts", "torrent BIGINT UNSIGNED, seeders INT, leechers INT", swarms,
		func(s *SwarmChange) []any { return []any{s.SiteID, s.Seeders, s.Leechers} })
}
