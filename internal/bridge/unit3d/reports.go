package unit3d

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

type fields = map[string]any

// float always has a decimal point. The site discards a reply in which PHP reads a float as an integer.
func float(value float64) json.Number { return json.Number(strconv.FormatFloat(value, 'f', 3, 64)) }

func unixSeconds(t time.Time) json.Number { return float(float64(t.UnixMilli()) / 1000) }

func (c *call) report(resource string) (bridge.Reply, error) {
	kind, idText, _ := strings.Cut(resource, "/")
	id, _ := strconv.ParseUint(idText, 10, 64) // zero is nobody's
	var report fields
	var err error
	switch {
	case kind == "stats":
		report = c.stats()
	case kind == "users" && id != 0:
		report, err = c.userReport(id)
	case kind == "torrents" && id != 0:
		report, err = c.torrentReport(id)
	default:
		err = bridge.ErrNotFound
	}
	body, _ := json.Marshal(report) // numbers and text never fail
	return bridge.Reply{Status: http.StatusOK, Body: body}, err
}

// stats gives the rate at which this bridge sees peers change, for requests and responses alike.
func (c *call) stats() fields {
	perSec, last := c.Announces.PerSec()
	stats := fields{"created_at": unixSeconds(c.Announces.Since), "last_request_at": unixSeconds(last), "last_announce_response_at": unixSeconds(last)}
	for i, seconds := range bridge.RateWindows {
		for _, name := range []string{"requests", "announce_responses"} {
			stats[fmt.Sprintf("%s_per_%ds", name, seconds)] = float(perSec[i] * float64(seconds))
		}
	}
	return stats
}

func (c *call) userReport(id uint64) (fields, error) {
	users, err := c.users(c.ctx, id)
	if err != nil || len(users) == 0 {
		return nil, errors.Join(err, bridge.ErrNotFound)
	}
	var m bridge.Member
	var peers bridge.PeerList
	err = errors.Join(c.Get(c.ctx, bridge.MemberPath(id), &m), c.Get(c.ctx, bridge.MemberPath(id)+"/peers", &peers))
	u, noRates := &users[0], fields{"rates": []any{}} // the tracker's limit on peer lists keeps no such counters
	return fields{
		"id": id, "group_id": u.GroupID, "passkey": u.Passkey, "can_download": m.CanLeech, "is_donor": u.IsDonor, "is_lifetime": u.IsLifetime,
		"num_seeding": peers.Seeding, "num_leeching": peers.Leeching, "receive_seed_list_rates": noRates, "receive_leech_list_rates": noRates,
	}, err
}

func (c *call) torrentReport(id uint64) (fields, error) {
	row, err := c.torrentByID(id)
	if err != nil {
		return nil, err
	}
	var t struct {
		bridge.Torrent
		Deleted bool `json:"deleted"`
	}
	var list bridge.PeerList
	path := bridge.TorrentPath(row.InfoHash)
	err = errors.Join(c.Get(c.ctx, path, &t), c.Get(c.ctx, path+"/peers", &list))
	peers := fields{}
	for _, p := range list.Peers {
		ip := ""
		if len(p.Addrs) > 0 {
			ip = p.Addr().Addr().String()
		}
		peers[fmt.Sprintf("%d-%x", p.Member, p.PeerID[:])] = fields{
			"ip_address": ip, "port": p.Addr().Port(), "is_seeder": p.Left == 0, "is_active": true, "is_visible": p.Addr().Port() != 0,
			"updated_at": p.LastAtMs / 1000, "uploaded": p.Uploaded, "downloaded": p.Downloaded,
		}
	}
	if t.Status == "" {
		t.Status = bridge.Approved
	}
	return fields{
		"id": id, "status": strings.ToUpper(t.Status[:1]) + t.Status[1:], "is_deleted": t.Deleted, "peers": peers, "seeders": list.Seeding,
		"leechers": list.Leeching, "times_completed": t.Snatches, "download_factor": t.DownPercent, "upload_factor": t.UpPercent,
	}, err
}
