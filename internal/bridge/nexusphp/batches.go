package nexusphp

import (
	"cmp"
	"context"
	"database/sql"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The site's jobs pay bonus points to, and count for, only the ids in three hashes of Redis, which map each to the Unix
// second of an announce. Redis takes no part in a transaction. So each page notes its ids in lanternhold_announced,
// under a number above all earlier ones, and the holder of the lease copies what lies past the last number that it has seen.
// Copying an id twice only has a job compute the same again. So a new holder, or one that finds Redis failed or empty, starts from nothing.

// batch is a key whose value names the present hash. The site's jobs put a new hash in the place of each that expires.
type batch struct {
	key                 string
	ofTorrents, expires bool
}

const bonusKey = "batch_key:user_seed_bonus"

var batches = []batch{
	{key: bonusKey},
	{key: "batch_key:user_seeding_leeching_time", expires: true},
	{key: "batch_key:torrent_seeders_etc", ofTorrents: true, expires: true},
}

const (
	copyEvery, retryEveryMax = time.Second, 10 * time.Second
	// idsAtOnce holds Redis up for a few milliseconds.
	idsAtOnce = 1000
)

// addToBatch takes a batch's key, and then a name for a new hash, the seconds that a new one lasts or 0, and ids with their times.
// It is one step, or the ids could go to a hash that a job has just finished with. No time goes back, since
// the site's own tracker writes later ones while the site leaves, and a member with an old one gets no bonus.
var addToBatch = redis.NewScript(`
local isNew = redis.call('SET', KEYS[1], ARGV[1], 'NX')
local hash = redis.call('GET', KEYS[1])
for i = 3, #ARGV, 2 do
	if tonumber(ARGV[i + 1]) > (tonumber(redis.call('HGET', hash, ARGV[i])) or -1) then
		redis.call('HSET', hash, ARGV[i], ARGV[i + 1])
	end
end
if isNew and ARGV[2] ~= '0' then
	redis.call('EXPIRE', KEYS[1], ARGV[2])
	redis.call('EXPIRE', hash, ARGV[2])
end
return 0`)

// noteAnnounced takes a query of members or of torrents, with the columns id and at.
func (w *writer) noteAnnounced(ofTorrents bool, ids string) {
	var page int64
	w.Do(func(ctx context.Context, db *sql.Tx) error {
		return db.QueryRowContext(ctx, "SELECT COALESCE(MAX(page), 0) + 1 FROM lanternhold_announced").Scan(&page)
	})
	w.Exec("INSERT INTO lanternhold_announced SELECT ?, x.id, x.at, ? FROM ("+ids+") x "+
		"ON DUPLICATE KEY UPDATE lanternhold_announced.at = GREATEST(lanternhold_announced.at, x.at), page = ?", ofTorrents, page, page)
}

func (s *Site) fillBatches(ctx context.Context) {
	var copied int64
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		var err error
		if copied, err = s.copyAnnounced(ctx, copied); err == nil {
			pause = copyEvery
		} else {
			copied, pause = 0, min(max(copyEvery, 2*pause), retryEveryMax)
			s.Warn(ctx, "announces did not reach the site's Redis, without which it pays no bonus points; trying again", err)
		}
		s.SetTrouble(err)
	}
}

// copyAnnounced copies the pages after one, and returns the number of the last.
func (s *Site) copyAnnounced(ctx context.Context, after int64) (last int64, _ error) {
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return 0, err
	}
	kept, err := s.redis.Exists(ctx, bonusKey).Result()
	if err != nil {
		return 0, err
	} else if kept == 0 {
		after = 0
	}
	// The site's own tracker gives a hash this long, which outlasts the slowest of those jobs.
	lifeSec := max(1, int64(set.number(cleanupSec+"one")+set.number(cleanupSec+"three")+set.number(cleanupSec+"four")))
	now, waiting := s.API.Now(), map[bool][]any{}
	send := func(ofTorrents bool) error {
		ids := waiting[ofTorrents]
		waiting[ofTorrents] = nil
		for _, b := range batches {
			if b.ofTorrents != ofTorrents || len(ids) == 0 {
				continue
			}
			args := []any{b.key + ":" + now.In(s.zone).Format("20060102_150405"), 0}
			if b.expires {
				args[1] = lifeSec
			}
			if err := addToBatch.Run(ctx, s.redis, []string{b.key}, append(args, ids...)...).Err(); err != nil {
				return err
			}
		}
		return nil
	}
	last = after
	err = bridge.Each(ctx, s.DB, "SELECT is_torrent, id, at, page FROM lanternhold_announced WHERE page > ?", func(rows *sql.Rows) error {
		var ofTorrents bool
		var id, atSec, page int64
		if err := rows.Scan(&ofTorrents, &id, &atSec, &page); err != nil {
			return err
		}
		if last = max(last, page); after > 0 || atSec > now.Unix()-lifeSec {
			waiting[ofTorrents] = append(waiting[ofTorrents], id, atSec)
		}
		if len(waiting[ofTorrents]) < 2*idsAtOnce {
			return nil
		}
		return send(ofTorrents)
	}, after)
	if err == nil {
		err = cmp.Or(send(false), send(true))
	}
	return last, err
}
