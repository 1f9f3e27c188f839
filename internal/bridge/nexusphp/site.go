// Package nexusphp is the bridge's part for a site of NexusPHP 1.9 or 1.10, in place of its announce.php.
//
// The site makes no calls. It publishes events in Redis, which are taken as hints (events.go), and its periodic jobs visit
// only the ids that announces have left there (batches.go). Its times are wall times of the zone in its file .env.
package nexusphp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // the site's default, PRC, is an old name that some systems leave out

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Site implements bridge.Site.
type Site struct {
	*bridge.Bridge
	folder         string
	ignoredPlugins []string
	zone           *time.Location
	redis          *redis.Client
	// These channels are empty if the site publishes nothing.
	eventChannel, settingChannel string
	cache                        layoutCache
}

// Open reads the file .env in the site's folder. redisURL, unless it is empty, takes the place of the server that is named there.
func Open(folder, redisURL string, ignoredPlugins []string) (*Site, error) {
	text, err := os.ReadFile(filepath.Join(folder, ".env"))
	if err != nil {
		return nil, fmt.Errorf("site: %w", err)
	}
	env := parseEnv(string(text))
	s := &Site{folder: folder, ignoredPlugins: ignoredPlugins, eventChannel: env["CHANNEL_NAME_MODEL_EVENT"], settingChannel: env["CHANNEL_NAME_SETTING"]}
	if s.zone, err = time.LoadLocation(cmp.Or(env["TIMEZONE"], "PRC")); err != nil {
		return nil, fmt.Errorf("TIMEZONE in the site's .env: %w", err)
	}
	options, err := redisOptions(env, redisURL)
	if err != nil {
		return nil, err
	}
	logging.Disable() // every failure is also returned
	s.redis = redis.NewClient(options)
	return s, nil
}

// Close ends the connections to Redis.
func (s *Site) Close() error { return s.redis.Close() }

// parseEnv reads the file as the site's tracker does, which knows no escapes and no comments after a value.
func parseEnv(text string) map[string]string {
	env := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, "=")
		value = strings.TrimSpace(value)
		if strings.IndexAny(value, `'"`) == 0 {
			value = value[1:]
		}
		if end := len(value) - 1; end >= 0 && strings.LastIndexAny(value, `'"`) == end {
			value = value[:end]
		}
		if !strings.EqualFold(value, "null") {
			env[strings.TrimSpace(name)] = value
		}
	}
	return env
}

func redisOptions(env map[string]string, url string) (*redis.Options, error) {
	if url != "" {
		options, err := redis.ParseURL(url)
		if err != nil { // which would show the password
			return nil, errRedisURL
		}
		return options, nil
	}
	database, err := strconv.Atoi(cmp.Or(env["REDIS_DB"], "0"))
	if err != nil {
		return nil, fmt.Errorf("REDIS_DB in the site's .env: %w", err)
	}
	host := cmp.Or(env["REDIS_HOST"], "127.0.0.1")
	options := &redis.Options{Addr: net.JoinHostPort(host, cmp.Or(env["REDIS_PORT"], "6379")), Password: env["REDIS_PASSWORD"], DB: database}
	if strings.HasPrefix(host, "/") {
		options.Network, options.Addr = "unix", host
	}
	return options, nil
}

var errRedisURL = errors.New("redis: must be written as redis://:password@host:6379/0 or unix:///path?db=0")

// wall spells a time as the site stores it.
func (s *Site) wall(atMs int64) string { return time.UnixMilli(atMs).In(s.zone).Format(time.DateTime) }

// lastChangeOfClocks returns how long before a time the site's clocks were last set, as for summer time, and how far ahead.
func (s *Site) lastChangeOfClocks(atMs int64) (agoSec int64, shiftSec int) {
	at := time.UnixMilli(atMs).In(s.zone)
	changed, _ := at.ZoneBounds()
	if changed.IsZero() || at.Sub(changed) > bridge.GapSecMax*time.Second {
		return 0, 0
	}
	_, now := at.Zone()
	_, before := changed.Add(-time.Second).Zone()
	return at.Unix() - changed.Unix(), now - before
}

// LearnZone implements bridge.Site. The zone is known from the start.
func (*Site) LearnZone(context.Context) error { return nil }

// Work implements bridge.Site.
func (s *Site) Work(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { s.FollowNewest(ctx) })
	jobs.Go(func() { s.followEvents(ctx) })
	jobs.Go(func() {
		for err := s.limitEarlierSeeders(ctx); err != nil && ctx.Err() == nil; err = s.limitEarlierSeeders(ctx) {
			s.Warn(ctx, "the site's seeders could not be checked against its limits; trying again", err)
			sleep.For(ctx, s.ReconcileEvery)
		}
	})
	s.fillBatches(ctx)
}
