//go:build debian

package endtoend_test

import (
	_ "embed"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
)

//go:embed testdata/nexusphp.sql
var nexusphpSchema string

var nexusphpSite = family{
	name: "nexusphp", fileOf: func(id uint64) string { return fmt.Sprint(id, ".torrent") }, totals: "SELECT id, uploaded, downloaded FROM users",
	addMember:  "INSERT INTO users (id, username, passkey) VALUES (%[1]d, 'user%[1]d', '%[2]s');",
	addTorrent: "INSERT INTO torrents (id, info_hash, size, name) VALUES (%[1]d, x'%[2]s', %[3]d, 'Torrent %[1]d');",
	schema:     nexusphpSchema,
}

const (
	bonusBatch, timesBatch, countsBatch = "user_seed_bonus", "user_seeding_leeching_time", "torrent_seeders_etc"
	// inChina is the present as the site writes it.
	inChina = "(UTC_TIMESTAMP() + INTERVAL 8 HOUR)"
)

// startRedis starts a server that keeps nothing across a kill, and names it in the site's file .env.
func (b *bridged) startRedis(socket string) {
	b.redisServer = startProcess(b.t, "redis-server", "--port", "0", "--unixsocket", socket, "--save", "", "--dir", b.t.TempDir(), "--requirepass", "secret")
	b.redis = redis.NewClient(&redis.Options{Network: "unix", Addr: socket, Password: "secret", DB: 2})
	b.t.Cleanup(func() { b.redis.Close() })
	eventually(b.t, func() error { return b.redis.Ping(b.t.Context()).Err() })
	b.writeSiteFile(".env", "REDIS_HOST="+socket+"\nREDIS_PASSWORD=\"secret\"\nREDIS_DB=2\nTIMEZONE=PRC\nCHANNEL_NAME_SETTING=settings\nCHANNEL_NAME_MODEL_EVENT=events\n")
}

func (b *bridged) writeSiteFile(name, text string) {
	path := filepath.Join(b.folder, name)
	must(b.t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(b.t, os.WriteFile(path, []byte(text), 0o600))
}

func (b *bridged) set(name, value string) {
	b.exec("REPLACE INTO settings VALUES ('%s', '%s')", name, value)
}

// publishEvent waits for a subscriber.
func (b *bridged) publishEvent(channel, event string, id int) {
	b.t.Helper()
	eventually(b.t, func() error {
		if heard, err := b.redis.Publish(b.t.Context(), channel, fmt.Sprintf(`{"event":%q,"id":%d,"json":""}`, event, id)).Result(); heard == 0 {
			return fmt.Errorf("nobody heard %s: %v", event, err) //nolint:errorlint // it may be nil
		}
		return nil
	})
}

// awaitBatch waits until a job of the site would visit exactly the ids from 1 to count, each for a recent announce.
func (b *bridged) awaitBatch(name string, count int) {
	b.t.Helper()
	eventually(b.t, func() error {
		hash := b.redis.Get(b.t.Context(), "batch_key:"+name).Val()
		stamps := b.redis.HGetAll(b.t.Context(), hash).Val()
		for id := 1; id <= count; id++ {
			if at, _ := strconv.ParseInt(stamps[fmt.Sprint(id)], 10, 64); len(stamps) != count || time.Since(time.Unix(at, 0)).Abs() > time.Hour {
				return fmt.Errorf("%s names %q, which has %v", name, hash, stamps)
			}
		}
		if lasts := b.redis.TTL(b.t.Context(), hash).Val(); (lasts > 26*time.Hour) == (name == bonusBatch) {
			return fmt.Errorf("%s lasts %v", hash, lasts)
		}
		return nil
	})
}

func TestNexusPHPIsPricedAndWrittenAsByItsOwnTracker(t *testing.T) {
	t.Parallel()
	const mib, owner, seeder, leecher, vip, donor = 1 << 20, 1, 2, 3, 4, 5
	b := newBridged(t, nexusphpSite, local.Options{Cluster: quick, Nodes: 1})
	b.addMembers(5)
	for id := 1; id <= 7; id++ {
		b.exec(b.addTorrent, id, fmt.Sprintf("%x", id20(id)), 30*mib)
	}
	b.exec("UPDATE torrents SET sp_state = id, hr = id < 7; UPDATE users SET class = 10 WHERE id = %d; UPDATE users SET donor = 'yes' WHERE id = %d", vip, donor)
	b.exec("INSERT INTO agent_allowed_family (id, family, peer_id_pattern) VALUES (9, 'Zeros', '/^000([0-9])/')")
	b.set("torrent.uploaderdouble", "1.5")
	b.set("hr.mode", "manual")
	b.set("hr.include_rate", "0.5")
	b.moveIn()
	enforce := func(stage string) {
		run(t, "policy", "set", "--enforcement", stage, "--api", b.Nodes[0].APIURL, "--token", b.Token)
	}
	enforce("observe") // so that a trade is paid however late its leecher announces

	// Each trade has 10 MiB, and is paid before the next begins.
	moved, got, want := map[int]int64{}, map[[2]int]int64{}, map[int][2]int64{}
	trade := func(from, to int, upPercents, downPercents map[int]int64) {
		t.Helper()
		for _, step := range []int64{0, 10 * mib} {
			for _, id := range slices.Sorted(maps.Keys(upPercents)) {
				got[[2]int{to, id}] += step
				event, left := map[bool]string{true: "stopped", false: "started"}[step > 0], 30*mib-got[[2]int{to, id}]
				b.announce(peer{member: from, hash: id20(id), uploaded: step, event: event, run: int(moved[from] / mib)})
				b.announce(peer{member: to, hash: id20(id), downloaded: step, left: left, event: event, run: int(moved[to] / mib)})
				want[from], want[to] = [2]int64{want[from][0] + step*upPercents[id]/100}, [2]int64{0, want[to][1] + step*downPercents[id]/100}
			}
		}
		for _, member := range []int{from, to} {
			moved[member] += int64(len(upPercents)) * 10 * mib
			b.awaitLevel(member, moved[member])
			b.await(fmt.Sprint("SELECT uploaded, downloaded FROM users WHERE id = ", member), fmt.Sprint(want[member][0], want[member][1]))
		}
	}
	ups, downs := map[int]int64{1: 100, 2: 100, 3: 200, 4: 200, 5: 100, 6: 200, 7: 100}, map[int]int64{1: 100, 3: 100, 5: 50, 6: 50, 7: 30}
	trade(seeder, leecher, ups, downs)
	trade(owner, vip, map[int]int64{1: 150, 3: 200}, nil)

	// Of three sitewide promotions, one has ended and one has not begun, both by the site's clock.
	b.exec("INSERT INTO torrents_state (global_sp_state, `begin`, deadline) VALUES (2, NULL, %[1]s - INTERVAL 1 HOUR), (4, %[1]s + INTERVAL 1 HOUR, NULL), "+
		"(5, %[1]s - INTERVAL 1 HOUR, %[1]s + INTERVAL 1 HOUR)", inChina)
	b.awaitAPI("/v1/policy", `"down_percent":50`)
	trade(seeder, leecher, map[int]int64{4: 100, 7: 100}, map[int]int64{4: 50, 7: 50})
	trade(owner, donor, map[int]int64{4: 150}, map[int]int64{4: 50})
	trade(owner, donor, map[int]int64{4: 150}, map[int]int64{4: 50})
	// The leecher has two thirds of torrents 4 and 7, but had less than half before its last announce.
	b.await("SELECT COUNT(*), (SELECT COUNT(*) FROM peers), (SELECT SUM(seeders + leechers) FROM torrents) FROM hit_and_runs", "0 0 0")

	for _, p := range []peer{{member: donor, hash: id20(4)}, {member: leecher, hash: id20(7)}, {member: leecher, hash: id20(4)}} {
		p.run, p.left, p.event = 999, 10*mib, "started"
		b.announce(p)
	}
	b.await("SELECT uid, torrent_id, h.userid, h.torrentid FROM hit_and_runs r JOIN snatched h ON h.id = r.snatched_id AND h.hit_and_run_id = r.id", "3 4 3 4")
	b.announce(peer{member: leecher, hash: id20(4), run: 999, downloaded: 10 * mib, event: "completed"})
	b.await("SELECT downloaded, to_go, finished, ip, port FROM snatched WHERE userid = 3 AND torrentid = 4", fmt.Sprint(30*mib, " 0 yes 127.0.0.1 1003"))
	b.await("SELECT times_completed, visible FROM torrents WHERE id = 4", "1 yes")
	b.await("SELECT DISTINCT clientselect FROM users", "9")
	for _, stamps := range []string{
		"last_announce_at AS t FROM users", "last_action AS t FROM torrents", "created_at AS t FROM hit_and_runs",
		"startdat AS t FROM snatched", "last_action AS t FROM snatched", "MAX(completedat) AS t FROM snatched",
	} {
		b.await("SELECT DISTINCT ABS(TIMESTAMPDIFF(MINUTE, t, "+inChina+")) < 30 FROM (SELECT "+stamps+") s", "1")
	}
	b.await("SELECT MAX(id) <= 2 * COUNT(*), (SELECT COUNT(*) FROM hit_and_runs) FROM snatched", "1 1")

	// Upload that nobody has received must clear no hit-and-run.
	enforce("hold")
	b.announce(peer{member: seeder, hash: id20(2), run: 999, event: "started"})
	b.announce(peer{member: seeder, hash: id20(2), run: 999, uploaded: 1 << 40, event: "stopped"})
	var ledger api.Member
	b.awaitMember(seeder, func(m api.Member) bool { ledger = m; return m.Held > 1<<39 && m.Pending == 0 })
	b.await("SELECT held, (SELECT SUM(uploaded) FROM snatched WHERE userid = t.id) FROM lanternhold_totals t WHERE id = 2", fmt.Sprint(ledger.Held, ledger.Credited))
	b.awaitBatch(bonusBatch, 5)
	b.awaitBatch(timesBatch, 5)
	b.awaitBatch(countsBatch, 7)
	b.requireBatchesNeverGoBack()
}

// requireBatchesNeverGoBack has a job put a new hash in place, and gives the bonus hash a later time than the bridge knows.
func (b *bridged) requireBatchesNeverGoBack() {
	t := b.t
	bonus, later := b.redis.Get(t.Context(), "batch_key:"+bonusBatch).Val(), fmt.Sprint(time.Now().Unix()+600)
	must(t, b.redis.HSet(t.Context(), bonus, "1", later).Err())
	must(t, b.redis.Set(t.Context(), "batch_key:"+timesBatch, "next", 0).Err())
	b.announce(peer{member: 1, hash: id20(1), run: 999, event: "started"})
	eventually(t, func() error { return b.redis.HGet(t.Context(), "next", "1").Err() })
	if stamp := b.redis.HGet(t.Context(), bonus, "1").Val(); stamp != later {
		t.Errorf("the time %s went back to %s", later, stamp)
	}
}

func TestNexusPHPsPeersKeepTheirTimesAndCountOnFromTheOldTrackersRows(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	options := local.Options{Cluster: quick, Nodes: 1}
	options.Interval *= 900 // so that no peer lapses
	b := newBridged(t, nexusphpSite, options)
	// The bridge's tables get the database's collation, which need not be that of the site's.
	b.exec("ALTER DATABASE test COLLATE utf8mb4_general_ci")
	for _, table := range []string{"users", "torrents", "peers", "snatched", "settings"} {
		b.exec("ALTER TABLE %s CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci", table)
	}
	b.addMembers(2)
	b.exec(b.addTorrent, 1, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
	// The old tracker heard this leecher ten minutes ago.
	b.exec(`INSERT INTO peers (torrent, userid, peer_id, ip, port, downloaded, to_go, started, last_action) VALUES (1, 2, '%[1]s', '127.0.0.1', 1002, %[2]d, %[3]d, %[4]s, %[4]s);
		INSERT INTO snatched (torrentid, userid, ip, port, downloaded, leechtime, last_action) VALUES (1, 2, '127.0.0.1', 1002, %[2]d, 1000, %[4]s)`, id20(2), mib, torrentBytes-mib, inChina+" - INTERVAL 10 MINUTE")
	run(t, "policy", "site", "--moving-in", "--loading", "--api", b.Nodes[0].APIURL, "--token", b.Token) // as the manual says
	b.moveIn()
	b.await("SELECT seeders, leechers FROM torrents", "0 1")
	b.download(2, 1, 3*mib)
	b.await("SELECT u.downloaded, h.downloaded, leechtime - 1000 = TIMESTAMPDIFF(SECOND, prev_action, p.last_action), leechtime >= 1600, leechtime - leech_time_no_seeder "+
		"FROM snatched h JOIN peers p USING (userid) JOIN users u ON u.id = userid", fmt.Sprint(2*mib, 3*mib, " 1 1 1000"))

	b.announce(peer{member: 1, hash: id20(1), event: "started"})
	b.await("SELECT ip, ipv4, ipv6, port, seeder, passkey, to_go FROM peers WHERE userid = 1", "127.0.0.1 127.0.0.1  1001 yes "+passkey(1)+" 0")
	b.await("SELECT TIMESTAMPDIFF(SECOND, last_action, "+inChina+") >= 3 FROM peers WHERE userid = 1", "1")
	b.announce(peer{member: 1, hash: id20(1), uploaded: mib})
	b.await("SELECT seedtime >= 2, seedtime = TIMESTAMPDIFF(SECOND, startdat, last_action) - 1 FROM snatched WHERE userid = 1", "1 1")
	b.announce(peer{member: 1, hash: id20(1), uploaded: mib, event: "stopped"})
	var ledger api.Member
	b.awaitMember(1, func(m api.Member) bool { ledger = m; return m.SeededMs > 0 })
	b.await("SELECT through > 0 FROM lanternhold_seeded WHERE member_id = 1", "1")
	b.await("SELECT seedtime, (SELECT COUNT(*) FROM peers) FROM snatched WHERE userid = 1", fmt.Sprint(ledger.SeededMs/1000, " 1"))
}

func TestNexusPHPsEventsAndNewestRowsNeedNoPass(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, nexusphpSite, 2)
	// Release 1.9.0 lacks these, and torrents 1 and 2 are too old to be among the newest.
	b.exec("ALTER TABLE snatched DROP hit_and_run_id, DROP leech_time_no_seeder; ALTER TABLE users DROP last_announce_at")
	b.exec(b.addTorrent, 9000, fmt.Sprintf("%x", id20(9000)), int64(torrentBytes))
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	b.snatch(1, 1)
	b.await("SELECT finished, (SELECT COUNT(*) FROM hit_and_runs) FROM snatched", "yes 1")
	torrent := func(id int) string { return fmt.Sprintf("/v1/torrents/%x", id20(id)) }

	hash := b.publish(9001, &swarm.Content{Seed: 1, Size: 1 << 20})
	b.awaitAPI(fmt.Sprintf("/v1/torrents/%x", hash), `"has_file":true`)
	b.exec("UPDATE torrents SET sp_state = 7, owner = 0 WHERE id IN (1, 9000); INSERT INTO torrents_state (global_sp_state) VALUES (3)")
	b.awaitAPI(torrent(9000), `"up_percent":100,"down_percent":30`)
	b.awaitAPI("/v1/policy", `"up_percent":200`)
	b.publishEvent("events", "torrent_updated", 1)
	b.awaitAPI(torrent(1), `"down_percent":30`)
	if b.shows(torrent(1), `"owner"`) == nil {
		t.Error("the torrent has kept its owner")
	}

	// A Redis that has lost everything is subscribed to and filled again.
	b.redisServer.kill()
	eventually(t, func() error {
		if status, _ := b.call(http.MethodGet, "/healthz", ""); status == http.StatusOK {
			return fmt.Errorf("/healthz gives %d", status)
		}
		return nil
	})
	b.redisServer.start()
	b.awaitBatch(bonusBatch, 1)
	must(t, b.redis.FlushDB(t.Context()).Err())
	b.awaitBatch(bonusBatch, 1)
	b.exec(b.addMember+"UPDATE users SET parked = 'yes' WHERE id = 2", 3, passkey(3))
	b.publishEvent("events", "user_created", 3)
	b.publishEvent("events", "user_updated", 2)
	b.awaitAPI("/v1/passkeys/"+passkey(3), `"id":3`)
	b.awaitAPI("/v1/members/2", `"disabled":true`)

	// An event deletes only a torrent whose row is gone, and outranks no later row.
	b.exec("DELETE FROM torrents WHERE id = 2; UPDATE torrents SET sp_state = 1 WHERE id = 1; UPDATE users SET parked = 'no'")
	b.publishEvent("events", "torrent_deleted", 1)
	b.publishEvent("events", "torrent_deleted", 2)
	b.awaitAPI(torrent(2), `"deleted":true`)
	b.awaitAPI(torrent(1), `"down_percent":100,"freeleech":false,"neutral":false,"deleted":false`)
	b.awaitAPI("/v1/members/2", `"disabled":false`)

	b.exec("UPDATE torrents SET price = 5 WHERE id = 1")
	b.set("torrent.paid_torrent_enabled", "yes")
	b.publishEvent("settings", "", 0)
	b.awaitAPI(torrent(1), `"status":"pending"`)
	b.awaitStatus("Paid torrents: 1.", true)
}

func TestTheDryRunNamesWhatABridgeCannotHonour(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, nexusphpSite, 2)
	dryRun := append(b.bridgeArgs(), "--dry-run")
	if report := run(t, dryRun...); !strings.Contains(report, "members to add or change: 2\n") {
		t.Errorf("the dry run printed:\n%s", report)
	}
	b.exec("UPDATE torrents SET price = 5")
	b.set("torrent.paid_torrent_enabled", "yes")
	b.set("seed_box.enabled", "yes")
	b.writeSiteFile("bootstrap/cache/packages.php", "<?php return array (\n  'some/sticky' => \n  array (\n    'providers' => \n    array (\n      0 => 'NexusPlugin\\\\Sticky\\\\P',\n")
	b.writeSiteFile("vendor/some/sticky/StickyRepository.php", "<?php function boot() { add_filter('torrent_promotion', 'f'); }")
	for _, named := range []string{"Paid torrents: 2.", "The seedbox rule is on", "The plugin some/sticky hooks announces (torrent_promotion)"} {
		failsWith(t, named, dryRun...)
	}
	failsWith(t, "The seedbox rule is on", b.bridgeArgs()...)
	b.requireAPI("/v1/members", `"members":[]`)
	b.requireAPI("/v1/policy", `"moving_in":false`)
	b.set("torrent.paid_torrent_enabled", "no")
	b.set("seed_box.enabled", "no")
	run(t, append(dryRun, "--ignore-plugin", "some/sticky")...)

	b.family = gazelleSite
	b.exec("CREATE TABLE users_main (ID INT, Uploaded BIGINT)")
	failsWith(t, "the original Gazelle's schema", append(b.bridgeArgs(), "--dry-run")...)
	b.exec("ALTER TABLE users_main ADD BonusUploaded BIGINT")
	failsWith(t, "GazellePW's schema", append(b.bridgeArgs(), "--dry-run")...)
}
