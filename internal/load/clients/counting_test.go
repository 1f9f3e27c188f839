//go:build debian && linux

package clients

import (
	"flag"
	"regexp"
	"sync"
	"testing"
	"time"
)

var (
	countingScripts = flag.String("counting-scripts", `-leecher-pauses$`, "a pattern for the cases that are counted")
	countingScanIn  = flag.Duration("counting-scan-in", 0, "how long the scanner waits before it replays everything")
)

var (
	// faultless are the scripts in which no start or stop fails.
	faultless = regexp.MustCompile(`-(pauses|recheck|restart|(added|edited|removed)-url|(new|added)-passkey|new-torrent-file|reconnect|two-addresses|backup-url)$|^[^a].*-two-tiers$`)
	// In these the client may never report some bytes, or only in a request that another history has too.
	mayLose = regexp.MustCompile(`(rtorrent-leecher-restart|rtorrent-seeder-added-passkey|transmission-\w+-(restart|edited-url|removed-url|new-passkey))$`)
	// Without tracker ids a restart needs a grace or a patience to show, and the scripts' take seconds.
	tooQuick = regexp.MustCompile(`without-ids-30m`)
)

func TestRealClientsAreCountedExactly(t *testing.T) {
	wanted := regexp.MustCompile(*countingScripts)
	chosen := func(name string) bool { return faultless.MatchString(name) && wanted.MatchString(name) }
	for name, setUp := range map[string]func(s *site) *passage{
		"direct":            func(*site) *passage { return new(passage) },
		"scanned":           func(s *site) *passage { return &passage{scanner: newHost(s.t)} },
		"nginx":             func(s *site) *passage { return &passage{proxies: s.startNginx(false)} },
		"nginx-without-ids": func(s *site) *passage { return &passage{proxies: s.startNginx(true)} },
	} {
		for _, interval := range []time.Duration{recordedInterval, 30 * time.Minute} {
			t.Run(name+"-"+interval.String(), func(t *testing.T) {
				s := newSite(t, interval, 0)
				through, enrolling := setUp(s), new(sync.Mutex)
				eachScript(t, chosen, func(t *testing.T, _ string, client steering, leeches bool, steps string) {
					r := s.newRecording(t, enrolling, client, leeches, through)
					r.play(steps)
					r.expectExact()
				})
			})
		}
	}
}

func (r *recording) counted() transfer {
	totals := r.member.site.totals(r.member.id)
	return transfer{totals.Claimed, totals.Downloaded}
}

func (r *recording) expectExact() {
	counted, name := r.counted(), r.t.Name()
	if r.passage.scanner.IsValid() {
		time.Sleep(*countingScanIn)
		r.scan(r.sent...)
		time.Sleep(recordedInterval)
		if scanned := r.counted(); scanned != counted {
			r.t.Errorf("the scanner has changed %v to %v", counted, scanned)
		}
	}
	r.t.Logf("%s: counted %v of %v, with %d redirects for %d announces", name, counted, r.moved, r.redirects, r.requests)
	switch {
	case counted == r.moved:
	case counted.up <= r.moved.up && counted.down <= r.moved.down && (mayLose.MatchString(name) || tooQuick.MatchString(name)):
		r.t.Log(r.text.String())
	default:
		r.t.Error(r.text.String())
	}
}
