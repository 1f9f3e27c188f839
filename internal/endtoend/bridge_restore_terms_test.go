//go:build debian

package endtoend_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// A backup in one file lacks the freeleech, and no table remembers it.
func TestAFreeleechThatEndsBeforeARestoreStaysFree(t *testing.T) {
	t.Parallel()
	const free, paid = 5000, 7
	ofTorrent := func(b *bridged, percent int) { b.exec("UPDATE torrents SET free = %d WHERE id = 1", 100-percent) }
	sitewide := func(b *bridged, percent int) { b.command("policy", "site", "--down-percent", strconv.Itoa(percent)) }
	for name, c := range map[string]struct {
		continuous bool
		charge     func(b *bridged, percent int)
	}{"continuous": {true, ofTorrent}, "file": {false, ofTorrent}, "file, sitewide": {false, sitewide}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 2)
			bridge := b.moveIn()
			b.download(1, 1, 0)
			file, f := b.backUp(), b.follow(t.TempDir())
			c.charge(b, 0)
			b.awaitPass()
			b.download(1, 1, free)
			b.await("SELECT downloaded, actual_downloaded FROM history WHERE torrent_id = 1", fmt.Sprint(0, free))
			c.charge(b, 100)
			b.awaitPass()
			if must(t, f.stop()); c.continuous {
				b.restore(f.dest, bridge, "--identity", f.identity)
			} else {
				b.restore(file, bridge)
			}
			b.awaitAPI("/v1/policy", `"moving_in":false`)
			b.download(1, 1, free)
			b.download(1, 1, free+paid)
			b.await("SELECT downloaded % 10 FROM users WHERE id = 1", strconv.Itoa(paid))
			b.awaitPass()
			b.await("SELECT downloaded FROM users WHERE id = 1", strconv.Itoa(paid))
		})
	}
}

// requestsOnMultipliers holds each of the next bridges' requests that names a sitewide multiplier, until see has had its body.
func (b *bridged) requestsOnMultipliers(see func(body string)) {
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/settings" {
			body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
			if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("percent")) {
				see(string(body))
			}
		}
		return false
	})
}

// Staff's write comes after the bridge has read the multiplier, and before it repeats the lost one.
func TestABridgeLeavesAMultiplierThatStaffSetDuringItsRepetition(t *testing.T) {
	t.Parallel()
	for name, staffs := range map[string]string{"another multiplier": "50", "the backup's": "100"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 1)
			bridge := b.moveIn()
			file := b.backUp()
			b.command("policy", "site", "--down-percent", "0")
			b.awaitPass()
			bridge.kill()
			b.restoreCluster(file)
			repeats, staffAreDone := context.WithCancel(t.Context())
			var began atomic.Bool
			b.requestsOnMultipliers(func(body string) {
				if strings.Contains(body, `percent":0`) {
					began.Store(true)
					<-repeats.Done()
				}
			})
			b.startBridge()
			eventually(t, func() error {
				if !began.Load() {
					return errors.New("the bridge has not repeated the freeleech")
				}
				return nil
			})
			b.command("policy", "site", "--down-percent", staffs)
			staffAreDone()
			b.awaitMoveIn()
			b.requireAPI("/v1/policy", `"down_percent":`+staffs+",")
		})
	}
}

// The site has been paid for trade after the moment, which the clients then report again.
func TestABridgePaysNothingTwiceAfterARestoreToAnEarlierMoment(t *testing.T) {
	totals := map[string]string{
		"gazelle": "SELECT SUM(Uploaded), SUM(Downloaded) FROM users_leech_stats", "unit3d": "SELECT SUM(uploaded), SUM(downloaded) FROM users",
	}
	forBothSites(t, func(t *testing.T, site family) {
		const step = 1 << 20
		b := newSmallSite(t, site, 2)
		bridge := b.moveIn()
		f := b.follow(t.TempDir())
		b.trade(0, "started")
		b.trade(step, "")
		moment := time.Now()
		b.awaitBackedUp()
		b.trade(3*step, "")
		b.await(totals[site.name], fmt.Sprint(3*step, 3*step))
		must(t, f.stop())

		b.restore(f.dest, bridge, "--identity", f.identity, "--until", moment.Format(time.RFC3339Nano))
		b.awaitAPI("/v1/members/1", fmt.Sprintf(`"claimed":%d,`, step))
		b.trade(3*step, "") // which is free this time
		b.trade(7*step, "stopped")
		b.awaitAPI("/v1/members/1", fmt.Sprintf(`"credited":%d,`, 7*step))
		b.awaitPass()
		b.await(totals[site.name], fmt.Sprint(7*step, 5*step))
	})
}

func TestABridgeRepeatsASitewideFreeleechThatARestoreLacks(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	file := b.backUp()
	b.command("policy", "site", "--down-percent", "0", "--up-percent", "200")
	b.download(1, 1, 5000)
	b.await("SELECT downloaded, actual_downloaded FROM history WHERE torrent_id = 1", "0 5000")
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'down_percent'", "0")
	bridge.kill()
	b.restoreCluster(file)
	b.command("policy", "site", "--up-percent", "150")
	b.download(1, 1, 5000)
	b.moveIn()
	b.awaitAPI("/v1/policy", `"moving_in":false`)
	b.requireAPI("/v1/policy", `"up_percent":150,"down_percent":0`)
	b.download(1, 1, 5007)
	b.await("SELECT downloaded, actual_downloaded FROM history WHERE torrent_id = 1", "0 5007")
}

func TestABridgeThatWasAwayLeavesABackupsNewerMultipliers(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'down_percent'", "100")
	bridge.kill()
	b.exec("UPDATE lanternhold_marks SET value = value - 60000 WHERE name LIKE '%%_seen'") // it has been away for a minute
	b.command("policy", "site", "--down-percent", "0", "--up-percent", "200")
	b.restore(b.backUp(), bridge)
	b.requireAPI("/v1/policy", `"up_percent":200,"down_percent":0`)
}
