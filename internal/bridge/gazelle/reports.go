package gazelle

import (
	"database/sql"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// report answers with JSON and a newline, up to which the site reads. The site gets
// nothing for a member or torrent that is unknown.
func (c *call) report() (bridge.Reply, error) {
	var report fields
	var err error
	switch c.Get("get") {
	case "stats":
		report, err = c.stats()
	case "user":
		report, err = c.user()
	case "torrent":
		report, err = c.torrent()
	case "jemalloc", "prom_stats":
		return bridge.Reply{Status: http.StatusOK, Body: []byte("Each node of the tracker serves its metrics at /metrics.\n")}, nil
	default:
		err = bridge.BadCall("get: %.40q is unknown", c.Get("get"))
	}
	if bridge.HasStatus(err, http.StatusNotFound) {
		return bridge.Reply{Status: http.StatusOK, Body: []byte("{}\n")}, nil
	}
	body, _ := json.Marshal(report) // numbers and text never fail
	return bridge.Reply{Status: http.StatusOK, Body: append(body, '\n')}, err
}

func (c *call) stats() (fields, error) {
	var seeders, leechers int64
	uncounted := c.DB.QueryRowContext(c.ctx, "SELECT COALESCE(SUM(Seeders), 0), COALESCE(SUM(Leechers), 0) FROM torrents_leech_stats").Scan(&seeders, &leechers)
	rules, err := c.Rules(c.ctx)
	intervalSec := rules.AnnounceIntervalMs / 1000
	figure := func(kind string, value int64) fields { return fields{"type": kind, "value": value} }
	return fields{
		"uptime": figure("elapsed", int64(time.Since(c.Announces.Since).Seconds())), "seeders tracked": figure("number", seeders),
		"leechers tracked": figure("number", leechers), "announce interval": figure("number", intervalSec), "announce jitter": figure("number", intervalSec/10),
	}, errors.Join(uncounted, err)
}

func flag(set bool) int {
	if set {
		return 1
	}
	return 0
}

func (c *call) user() (fields, error) {
	m, err := c.memberOf(c.Get("key"))
	if err != nil {
		return nil, err
	}
	var peers bridge.PeerList
	var traced struct {
		Traced bool `json:"traced"`
	}
	err = errors.Join(c.Site.Get(c.ctx, bridge.MemberPath(m.ID)+"/peers", &peers), c.Site.Get(c.ctx, bridge.MemberPath(m.ID), &traced))
	return fields{
		"id": m.ID, "leeching": peers.Leeching, "seeding": peers.Seeding, "deleted": flag(m.Disabled), "protected": flag(m.HideAddress),
		"can_leech": flag(m.CanLeech), "traced": flag(traced.Traced),
	}, err
}

func (c *call) torrent() (fields, error) {
	hash, err := c.hash()
	if err != nil {
		return nil, err
	}
	var t bridge.Torrent
	var peers bridge.PeerList
	if err := errors.Join(c.Site.Get(c.ctx, bridge.TorrentPath(hash), &t), c.Site.Get(c.ctx, bridge.TorrentPath(hash)+"/peers", &peers)); err != nil {
		return nil, err
	}
	seeders, leechers, holders, lastAtMs := []uint64{}, []uint64{}, []uint64{}, int64(0)
	for _, p := range peers.Peers {
		lastAtMs = max(lastAtMs, p.LastAtMs)
		if p.Left == 0 {
			seeders = append(seeders, p.Member)
		} else {
			leechers = append(leechers, p.Member)
		}
	}
	tokens, err := c.TrackerTokens(c.ctx)
	for _, token := range tokens {
		if token.InfoHash == hash {
			holders = append(holders, token.Member)
		}
	}
	var balance int64
	if unread := c.DB.QueryRowContext(c.ctx, "SELECT Balance FROM torrents_leech_stats WHERE TorrentID = ?", t.SiteID).Scan(&balance); !errors.Is(unread, sql.ErrNoRows) {
		err = errors.Join(err, unread)
	}
	return fields{
		"id": t.SiteID, "completed": t.Snatches, "balance": balance, "last_flushed": lastAtMs / 1000, "last_selected_seeder": "",
		"fltoken_list": holders, "leecher_list": leechers, "seeder_list": seeders,
	}, err
}
