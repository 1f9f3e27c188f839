package nexusphp

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The site's jobs pay bonus points to, and count for, only the ids in three hashes of Redis, which map each to the Unix
// second of an announce. Redis takes no part in a transaction. So each page notes its ids in lanternhold_announced,
// under a number above all earlier ones, and the holder of the lease copies what lies past the last number that it has seen.
// Copying an id twice only has a job compute the same again. So a new holder starts from nothing, and so does one that finds that
// Redis has failed or has lost a write. It may be back from a snapshot before any request fails, so each write also leaves a new receipt there.

// batch is a key whose value names the present hash. The site's jobs put a new hash in the place of each that expires.
type batch struct {
	key                 string
	ofTorrents, expires bool
}

const bonusKey, receiptKey = "batch_key:user_seed_bonus", "lanternhold:receipt"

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

// addToBatch takes a batch's key and receiptKey, and then a name for a new hash, the seconds that a new one lasts or 0, a new
// receipt, and ids with their times. It returns the receipt that it has replaced.
// It is one step, or the ids could go to a hash that a job has just finished with. No time goes back, since
// the site's own tracker writes later ones while the site leaves, and a member with an old one gets no bonus.
var addToBatch = redis.NewScript(`
local isNew = redis.call('SET', KEYS[1], ARGV[1], 'NX')
local hash = redis.call('GET', KEYS[1])
for i = 4, #ARGV, 2 do
	if tonumber(ARGV[i + 1]) > (tonumber(redis.call('HGET', hash, ARGV[i])) or -1) then
		redis.call('HSET', hash, ARGV[i], ARGV[i + 1])
	end
end
if isNew and ARGV[2] ~= '0' then
	redis.call('EXPIRE', KEYS[1], ARGV[2])
	redis.call('EXPIRE', hash, ARGV[2])
end
return redis.call('GETSET', KEYS[2], ARGV[3]) or ''`)

// noteAnnounced takes a query of members or of torrents, with the columns id and at.
func (w *writer) noteAnnounced(ofTorrents bool, ids string) {
	var page int64
	w.Do(func(ctx context.Context, db *sql.Tx) error {
		return db.QueryRowContext(ctx, "SELECT COALESCE(MAX(page), 0) + 1 FROM lanternhold_announced").Scan(&page)
	})
	w.Exec("INSERT INTO lanternhold_announced SELECT ?, x.id, x.at, ? FROM ("+ids+") x "+
		"ON DUPLICATE KEY UPDATE lanternhold_announced.at = GREATEST(lanternhold_announced.at, x.at), page = ?", ofTorrents, page, page)
}

// copied is how far the holder has come. The zero value is the start.
type copied struct {
	page    int64
	receipt string
}

func (s *Site) fillBatches(ctx context.Context) {
	var done copied
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		err := s.copyAnnounced(ctx, &done)
		if errors.Is(err, errLostWrites) {
			s.ReconcileSoon() // events may be lost too
			done, err = copied{}, nil
		}
		if err == nil {
			pause = copyEvery
		} else {
			done, pause = copied{}, min(max(copyEvery, 2*pause), retryEveryMax)
			s.Warn(ctx, "announces did not reach the site's Redis, without which it pays no bonus points; trying again", err)
		}
		s.SetTrouble(err)
	}
}

var errLostWrites = errors.New("the site's Redis has lost writes")

// copyAnnounced copies the pages that are not done.
func (s *Site) copyAnnounced(ctx context.Context, done *copied) error {
	set, err := readSettings(ctx, s.DB)
	if err != nil {
		return err
	}
	kept, err := s.redis.MGet(ctx, receiptKey, bonusKey).Result()
	if err != nil {
		return err
	}
	if done.receipt != "" && kept[0] != done.receipt {
		return errLostWrites
	}
	if kept[1] == nil {
		done.page = 0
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
			receipt := rand.Text()
			args := []any{b.key + ":" + now.In(s.zone).Format("20060102_150405"), 0, receipt}
			if b.expires {
				args[1] = lifeSec
			}
			replaced, err := addToBatch.Run(ctx, s.redis, []string{b.key, receiptKey}, append(args, ids...)...).Text()
			if err != nil {
				return err
			}
			if done.receipt != "" && replaced != done.receipt {
				return errLostWrites
			}
			done.receipt = receipt
		}
		return nil
	}
	after := done.page
	err = bridge.Each(ctx, s.DB, "SELECT is_torrent, id, at, page FROM lanternhold_announced WHERE page > ?", func(rows *sql.Rows) error {
		var ofTorrents bool
		var id, atSec, page int64
		if err := rows.Scan(&ofTorrents, &id, &atSec, &page); err != nil {
			return err
		}
		if done.page = max(done.page, page); after > 0 || atSec > now.Unix()-lifeSec {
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
	return err
}
