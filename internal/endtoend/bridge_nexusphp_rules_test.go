//go:build debian

package endtoend_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestHitAndRunsFollowTheRuleOfTheSitesRelease(t *testing.T) {
	t.Parallel()
	const finishes, startsOnly, reportsLate, leechesAgain = 1, 2, 3, 4
	for name, c := range map[string]struct {
		early      bool
		rate, want string
	}{
		"1.9.6":               {true, "1", "1, 3, 4"},
		"1.9.6, a blank rate": {true, "", "1, 3, 4"},
		"1.9.7":               {false, "1", "4"},
		"1.9.7, a blank rate": {false, "", "1, 2, 3, 4"},
	} {
		for _, onePage := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", in one page: ", onePage), func(t *testing.T) {
				t.Parallel()
				b := newQuietSite(t, nexusphpSite, 4)
				if b.set("hr.include_rate", c.rate); c.early {
					b.exec("ALTER TABLE snatched DROP leech_time_no_seeder")
				}
				bridge := b.moveIn()
				if onePage {
					bridge.kill()
				}
				b.snatch(finishes, 1)
				b.download(startsOnly, 1, 0)
				b.snatch(reportsLate, 1)
				b.snatch(leechesAgain, 1)
				b.awaitMember(reportsLate, func(m api.Member) bool { return m.Downloaded == torrentBytes })
				if !onePage {
					b.await("SELECT COUNT(*) FROM snatched WHERE finished = 'yes'", "3")
				}
				b.announce(peer{member: reportsLate, hash: id20(1), downloaded: torrentBytes + 16384})
				if onePage {
					bridge.start()
				}
				b.await(fmt.Sprint("SELECT downloaded FROM snatched WHERE userid = ", reportsLate), fmt.Sprint(torrentBytes+16384))
				b.await("SELECT COUNT(*) FROM snatched WHERE finished = 'yes'", "3")
				b.announce(peer{member: leechesAgain, hash: id20(1), run: 1, left: torrentBytes, event: "started"})
				b.await("SELECT uid FROM hit_and_runs ORDER BY uid", c.want)
			})
		}
	}
}

// A claim keeps the seed time at its start, and the site sorts by the unsigned difference.
func TestNexusPHPsSeedTimeNeverFalls(t *testing.T) {
	t.Parallel()
	b := newQuietSite(t, nexusphpSite, 1)
	b.moveIn()
	seed := func(run int, ahead string) {
		b.announce(peer{member: 1, hash: id20(1), run: run, event: "started"})
		b.await("SELECT COUNT(*) FROM peers", "1")
		b.exec("UPDATE peers SET last_action = last_action - INTERVAL %[1]s; UPDATE snatched SET last_action = last_action - INTERVAL %[1]s", ahead)
		b.announce(peer{member: 1, hash: id20(1), run: run, uploaded: 1})
		b.await("SELECT uploaded FROM peers", "1")
	}
	seed(0, "1000 SECOND") // which the estimate counts, and the ledger does not
	claimed, err := b.rows("SELECT seedtime FROM snatched WHERE seedtime >= 999")
	must(t, err)
	b.announce(peer{member: 1, hash: id20(1), uploaded: 1, event: "stopped"})
	b.await("SELECT through BETWEEN 1 AND UNIX_TIMESTAMP() - 1, (SELECT COUNT(*) FROM peers) FROM lanternhold_seeded", "1 0")
	b.await("SELECT seedtime >= "+claimed+" FROM snatched", "1")
	seed(1, "1500 SECOND")
	b.await("SELECT seedtime BETWEEN 1497 AND 1900 FROM snatched", "1")
}

func TestTheDryRunSaysWhatBecomesOfLivePeers(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, nexusphpSite, 2)
	b.exec(`INSERT INTO agent_allowed_family (id, family, peer_id_pattern, peer_id_start, agent_pattern) VALUES (1, 'By agent', '', '-UT355W-', '/^uTorrent|^Other/');
		UPDATE users SET parked = 'yes' WHERE id = 2; INSERT INTO peers (torrent, userid, peer_id, ip, ipv4, ipv6) VALUES
		(1, 1, '-UM1870-000000000001', '192.0.2.1', '192.0.2.1', '2001:db8::1'), (1, 1, '-XX1000-000000000001', '192.0.2.2', '192.0.2.2', ''),
		(2, 1, '-XX2000-000000000001', '192.0.2.2', '192.0.2.2', ''), (1, 2, '-UT3550-000000000001', '192.0.2.3', '192.0.2.3', '')`)
	report := run(t, append(b.bridgeArgs(), "--dry-run")...)
	for _, part := range []string{`peer id: 2 of "-XX".`, "an IPv6 address: 1.", "their torrent is not served: 1."} {
		if !strings.Contains(report, part) {
			t.Errorf("the dry run does not say %q:\n%s", part, report)
		}
	}
}

func TestTwoMembersMaySwapTheirPasskeys(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.moveIn()
	b.exec("UPDATE users SET passkey = IF(id = 1, '%s', '%s')", passkey(2), passkey(1))
	b.awaitAPI("/v1/passkeys/"+passkey(1), `"id":2`)
	b.awaitAPI("/v1/passkeys/"+passkey(2), `"id":1`)
}
