package nexusphp

import (
	"context"
	"database/sql"
	"math"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// settings holds those rows of the table settings that concern announces.
type settings map[string]string

const (
	ownerUpload    = "torrent.uploaderdouble"
	showUnapproved = "torrent.approval_status_none_visible"
	paidTorrents   = "torrent.paid_torrent_enabled"
	seedboxRule    = "seed_box.enabled"
	requiredSeeds  = "require_seed_section.enabled"
	waitingTimes   = "main.waitsystem"
	slotsByRatio   = "main.maxdlsystem"
	longestSec     = "main.anninterthree"
	hitAndRunMode  = "hr.mode"
	hitAndRunShare = "hr.include_rate"
	// cleanupSec is followed by a number's name.
	cleanupSec = "main.autoclean_interval_"
)

func readSettings(ctx context.Context, db bridge.Querier) (settings, error) {
	names := []any{
		ownerUpload, showUnapproved, paidTorrents, seedboxRule, requiredSeeds, waitingTimes, slotsByRatio, longestSec, hitAndRunMode, hitAndRunShare,
		cleanupSec + "one", cleanupSec + "three", cleanupSec + "four",
	}
	all := settings{}
	return all, bridge.Each(ctx, db, "SELECT name, COALESCE(value, '') FROM settings WHERE name IN (?"+strings.Repeat(", ?", len(names)-1)+")", func(rows *sql.Rows) error {
		var name, value string
		err := rows.Scan(&name, &value)
		all[name] = value
		return err
	}, names...)
}

func (s settings) on(name string) bool { return s[name] == "yes" }

// number gives zero for other text, as PHP's cast does.
func (s settings) number(name string) float64 {
	value, err := strconv.ParseFloat(strings.TrimSpace(s[name]), 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return 0
	}
	return value
}

// promotions is by the column sp_state.
var promotions = map[int]bridge.Percentages{
	2: {UpPercent: 100, DownPercent: 0},
	3: {UpPercent: 200, DownPercent: 100},
	4: {UpPercent: 200, DownPercent: 0},
	5: {UpPercent: 100, DownPercent: 50},
	6: {UpPercent: 200, DownPercent: 50},
	7: {UpPercent: 100, DownPercent: 30},
}

func pricesOf(state int) bridge.Percentages {
	if prices, promoted := promotions[state]; promoted {
		return prices
	}
	return bridge.Plain
}

// Settings implements bridge.Site. Of the sitewide promotions that have begun and not ended, the earliest applies.
func (s *Site) Settings(ctx context.Context) (bridge.Settings, error) {
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return bridge.Settings{}, err
	}
	now := s.wall(s.API.Now().UnixMilli())
	states, err := bridge.All(ctx, s.DB, "SELECT global_sp_state FROM torrents_state WHERE global_sp_state <> 1 AND (`begin` IS NULL OR `begin` <= ?) "+
		"AND (deadline IS NULL OR deadline >= ?) ORDER BY `begin` IS NULL, `begin`, id LIMIT 1", func(state *int) []any { return []any{state} }, now, now)
	if err != nil {
		return bridge.Settings{}, err
	}
	prices := bridge.SitePrices{Percentages: pricesOf(append(states, 1)[0]), OwnerUpPercent: int(min(max(0, set.ownerPercent()), directory.PercentMax))}
	families, err := readFamilies(ctx, s.DB)
	allowed, _ := prefixesOf(families)
	return bridge.Settings{Clients: allowed, DeniedClients: []string{}, Multipliers: "replace", SitePrices: &prices}, err
}

func (s settings) ownerPercent() float64 { return math.Round(100 * s.number(ownerUpload)) }
