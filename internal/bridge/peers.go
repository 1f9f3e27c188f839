package bridge

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"math"
	"slices"
)

// After a gap in the peer changes, the site may show peers that have ended without a row. The
// exporter then reads every live peer again and lists them in lanternhold_scanned. At the end of
// that scan it ends the site's other peers, and zeroes the counts of its other torrents.

const (
	// peerScans is the mark that counts the scans to finish: the one under way, and one more if it met a gap.
	peerScans = "peer_scans"
	// firstScan is the mark that is set during the move's scan. That only zeroes counts, since the other rows are the old tracker's.
	firstScan = "first_scan"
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
		b.mendPeerIDs(tx, &page)
		scans := tx.mark(peerScans, "")
		ghosts, ended := b.followScan(tx, scans, &page)
		// An imported peer's row is the old tracker's, and stays as it is until the peer ends. Once the site is leaving, that tracker will end it.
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
		b.writePeers(tx, append(changed, ghosts.Peers...), latestCounts(append(page.Torrents, ghosts.Torrents...)), phase)
		left := scans
		if page.Gap {
			left = min(left+1, 2)
		} else if ended {
			tx.setMark(firstScan, 0)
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

func (b *Bridge) writePeers(tx *Tx, peers []PeerChange, swarms []SwarmChange, phase Phase) {
	dueMs := tx.nowMs
	if phase == Closing { // members wait for the refused rows
		dueMs = math.MaxInt64
	}
	write := func(tx *Tx, peers []PeerChange) {
		b.site.WritePeers(tx, peers)
		b.noteStops(tx, peers)
	}
	ofPeers := rowKind[PeerChange]{"peer", func(p *PeerChange) string { return fmt.Sprintf("%d %d %x", p.SiteID, p.Member, p.PeerID[:]) }, write, nil}.batch(tx, peers, dueMs)
	ofCounts := rowKind[SwarmChange]{"counts", func(s *SwarmChange) string { return fmt.Sprint(s.SiteID) }, b.site.WriteCounts, nil}.batch(tx, swarms, dueMs)
	b.lockRows(tx, false, slices.Concat(
		ofPeers.touched(func(p *PeerChange) touched { return touched{p.Member, p.SiteID, p.PeerID[:]} }),
		ofCounts.touched(func(s *SwarmChange) touched { return touched{torrent: s.SiteID} })))
	writeRows(b, tx, ofPeers)
	writeRows(b, tx, ofCounts)
}

// followScan notes a page of the scan that is under way, if any. After its last it returns some ghosts to end, until there are none.
func (b *Bridge) followScan(tx *Tx, scans int64, page *peerPage) (ghosts peerPage, ended bool) {
	if scans == 0 {
		return ghosts, false
	}
	withPeers := tx.mark(firstScan, "") == 0
	if withPeers {
		noteScanned(tx, page.Peers, page.Torrents)
	} else {
		noteScanned(tx, nil, page.Torrents)
	}
	if page.Gap || page.More || page.Delayed {
		return ghosts, false
	}
	ghosts = b.findGhosts(tx, withPeers)
	return ghosts, len(ghosts.Peers)+len(ghosts.Torrents) == 0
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

// findGhosts returns the ends of some of what the site shows and the scan has not met.
func (b *Bridge) findGhosts(tx *Tx, withPeers bool) (ghosts peerPage) {
	const scanned = "EXISTS (SELECT 1 FROM lanternhold_scanned s FORCE INDEX (PRIMARY) WHERE s.torrent = shown.torrent AND s.member_id = "
	activePeers, countedTorrents := b.site.Shown()
	if withPeers {
		tx.each(fmt.Sprintf("SELECT shown.*, %[1]sshown.member_id AND s.live) FROM (%[2]s) shown WHERE NOT %[1]sshown.member_id AND s.peer = shown.peer) LIMIT %[3]d",
			scanned, activePeers, ghostsMax), func(rows *sql.Rows) error {
			var p PeerChange
			err := rows.Scan(&p.SiteID, &p.Member, Binary(p.PeerID[:]), &p.MemberActive)
			if err == nil {
				ghosts.Peers = append(ghosts.Peers, p)
			}
			return err
		})
	}
	tx.each(fmt.Sprintf("SELECT torrent FROM (%s) shown WHERE NOT %s0) LIMIT %d", countedTorrents, scanned, ghostsMax), func(rows *sql.Rows) error {
		ghosts.Torrents = append(ghosts.Torrents, SwarmChange{})
		return rows.Scan(&ghosts.Torrents[len(ghosts.Torrents)-1].SiteID)
	})
	noteScanned(tx, ghosts.Peers, ghosts.Torrents)
	b.noteGhosts(tx, ghosts.Peers)
	return ghosts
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
