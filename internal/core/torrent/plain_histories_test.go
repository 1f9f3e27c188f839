package torrent_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// In a plain history no request is lost or late. A deaf client announces, and now and then
// pauses, exits, crashes or downloads again. The campaign behind journal/plain-histories.md is
//
//	go test ./internal/core/torrent -run PlainHistories -v -plain-histories 10000 -history-seed 1000000
//
// About one of its histories in 1,400 fails, as that entry describes.

var plainHistories = flag.Int("plain-histories", 400, "how many plain histories are heard in each way")

// earshot is a way in which the tracker hears a deaf client.
type earshot struct {
	name            string
	intervalMs      int64
	unread, follows bool
}

var earshots = []earshot{
	{name: "in a log", intervalMs: usualIntervalMs, unread: true},
	{name: "it follows redirects", intervalMs: usualIntervalMs, follows: true},
	{name: "it follows none", intervalMs: usualIntervalMs},
	{name: "at a short interval", intervalMs: 60_000},
}

// plainStep is an announce, and the copies that go with it by other ways.
type plainStep struct {
	model.Announce
	// after is the time since the last step, in thousandths of the interval that the client was told.
	after int64
	// resent says that the request arrives again soon, which moves no timer.
	resent bool
	// swapped says that the second way is the quicker.
	swapped bool
}

// plainClient draws a plain history.
type plainClient struct {
	random *rand.Rand
	prefix string
	// idKept says that its peer id outlasts a launch, and keyKept that its key does.
	idKept, keyKept, keyPerRun bool
	// twoAddresses and twoURLs give it a second way, which has a key of its own if twoKeys is set.
	twoAddresses, twoURLs, twoKeys bool
	// round says that its amounts are small multiples of one unit, so that different runs often have the same.
	round bool
	// period is the thousandths of the interval that it waits, or zero if its user announces by hand.
	period int64

	id             byte
	key            uint64
	up, down, left int64
	steps          []plainStep
	moved          totals
	story          []string
	// ran is how many steps the runs before this one have.
	ran int
	// hasTwin says that a late request or a copy could have sent the same, with a lower total.
	hasTwin bool
}

func (c *plainClient) oneIn(n int) bool { return c.random.IntN(n) == 0 }

func drawPlainHistory(seed uint64) *plainClient {
	c := &plainClient{random: rand.New(rand.NewPCG(seed, 61)), id: 1, key: 1}
	c.prefix = []string{"-UT3550-", "-UT3550-", libtorrent, transmission, transmission4}[c.random.IntN(5)]
	if c.round = c.oneIn(3); c.prefix == "-UT3550-" {
		c.idKept, c.keyKept, c.keyPerRun = c.oneIn(2), c.oneIn(3), c.oneIn(4)
	}
	if c.prefix != transmission {
		c.twoAddresses = c.oneIn(3)
	}
	if !strings.HasPrefix(c.prefix, "-TR") {
		c.twoURLs, c.twoKeys = !c.twoAddresses && c.oneIn(4), c.oneIn(2)
	}
	c.period = []int64{1000, 1000, 1000, 1000, 333, 0}[c.random.IntN(6)]
	c.left = terms.Size * c.random.Int64N(2)
	if c.oneIn(4) { // it is first heard in mid-run
		c.transfer()
		c.say(0, periodic)
		c.moved = totals{}
	} else {
		c.say(0, start)
	}
	for runs := 2 + c.random.IntN(3); runs > 1; runs-- {
		c.run(c.random.IntN(4))
		c.restart()
	}
	if c.run(1 + c.random.IntN(4)); c.oneIn(2) {
		c.stop()
	}
	return c
}

func (c *plainClient) say(after int64, event model.Event) {
	a := said{0, c.id, event, c.up, c.down, c.left}.request(c.prefix).Announce
	a.Key, a.URL = c.key, 1
	c.hasTwin = c.hasTwin || event != start && c.up+c.down > 0 && slices.ContainsFunc(c.steps[:c.ran], func(s plainStep) bool {
		return s.Event == event && s.Uploaded == c.up && s.Downloaded == c.down
	})
	c.steps = append(c.steps, plainStep{Announce: a, after: after, resent: event == start && c.oneIn(12), swapped: c.oneIn(4)})
}

// transfer reports whether the download has finished.
func (c *plainClient) transfer() bool {
	up, down := 1+c.random.Int64N(1<<(24+c.random.IntN(8))), 1+c.random.Int64N(terms.Size/2)
	if c.round {
		up, down = (1+c.random.Int64N(3))<<28, terms.Size/4*(1+c.random.Int64N(4))
	}
	if down = min(down, c.left); c.oneIn(5) {
		up = 0
	}
	c.up, c.down, c.left = c.up+up, c.down+down, c.left-down
	c.moved = c.moved.plus(totals{uploaded: up, downloaded: down})
	return down > 0 && c.left == 0
}

func (c *plainClient) partOfAnInterval() int64 {
	return cmp.Or(c.period, 1000) * (20 + c.random.Int64N(960)) / 1000
}

func (c *plainClient) run(announces int) {
	for range announces {
		if c.transfer() {
			c.say(c.partOfAnInterval(), completed)
		} else {
			c.say(cmp.Or(c.period, 200+c.random.Int64N(800)), periodic)
		}
	}
}

func (c *plainClient) stop() {
	if !c.oneIn(3) {
		c.transfer()
	}
	c.say(c.partOfAnInterval(), stop)
}

// restart ends a run, and starts the next.
func (c *plainClient) restart() {
	how := []string{"pauses", "pauses", "exits", "crashes", "crashes", "downloads again"}[c.random.IntN(6)]
	if c.story = append(c.story, how); how != "crashes" {
		c.stop()
	}
	launches := how == "exits" || how == "crashes"
	if launches && !c.idKept || c.prefix == transmission {
		c.id++
	}
	if launches && !c.keyKept || c.keyPerRun {
		c.key += 2
	}
	last := &c.steps[len(c.steps)-1]
	c.ran, c.hasTwin = len(c.steps), c.hasTwin || how == "crashes" && last.PeerID[19] == c.id && last.Key == c.key
	if c.up, c.down = 0, 0; how == "downloads again" {
		c.left = terms.Size
	}
	c.say(20+c.random.Int64N([]int64{1000, 4000}[c.random.IntN(2)]), start)
}

// ways returns the requests of a step.
func (c *plainClient) ways(s *plainStep) []model.Announce {
	second := s.Announce
	switch {
	case c.twoAddresses:
		second.Addr = netip.MustParseAddrPort("[2001:db8::7]:6881")
	case c.twoURLs:
		second.URL++
	default:
		return []model.Announce{s.Announce}
	}
	if c.twoKeys {
		second.Key++
	}
	if s.swapped {
		return []model.Announce{second, s.Announce}
	}
	return []model.Announce{s.Announce, second}
}

// count plays the history at a feature level.
func (c *plainClient) count(t *testing.T, e earshot, level model.Level, shown bool) (sum totals) {
	r := newRigAt(t, level, e.intervalMs)
	send := func(a model.Announce) model.AnnounceReply {
		a.Unread = e.unread
		reply := r.mustAnnounce(&a)
		redirected := !reply.Ticket.Empty()
		if a.Ticket = reply.Ticket; redirected && e.follows {
			reply = r.mustAnnounce(&a)
		}
		if sum = sum.plus(r.totals()); shown {
			fmt.Printf("%7.1f s id %d key %d %.4s URL %d %-9v %5d %5d %5d MiB, redirected %t: counted %d and %d\n", float64(r.nowMs-epochMs)/1000,
				a.PeerID[19], a.Key, a.Addr, a.URL, a.Event, a.Uploaded>>20, a.Downloaded>>20, a.Left>>20, redirected, sum.uploaded>>20, sum.downloaded>>20)
		}
		return reply
	}
	timerMs, toldMs := r.nowMs, e.intervalMs
	for i := range c.steps {
		s := &c.steps[i]
		r.pass(timerMs + toldMs*s.after/1000 - r.nowMs)
		timerMs = r.nowMs
		for _, a := range c.ways(s) {
			if reply := send(a); !e.unread {
				toldMs = 1000 * reply.IntervalSec
			}
			r.nowMs += 40
		}
		if s.resent {
			r.pass(e.intervalMs / 90)
			send(s.Announce)
		}
		if i == len(c.steps)/2 {
			r.restart()
		}
	}
	r.pass(2 * e.intervalMs)
	return sum.plus(r.totals())
}

// mayLose reports whether the history is one that the counter may take for its lower twin.
func (c *plainClient) mayLose(e earshot) bool {
	resent := slices.ContainsFunc(c.steps, func(s plainStep) bool { return s.resent })
	// A Transmission that starts twice may have two tiers, and only a ticket could show its runs to a tracker that redirects it.
	mayHaveTiers := resent && e.follows && strings.HasPrefix(c.prefix, "-TR")
	return c.hasTwin || c.period != 1000 || mayHaveTiers
}

func TestPlainHistories(t *testing.T) {
	for _, e := range earshots {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			var third, today outcomes
			for seed := *historyFirst; seed < *historyFirst+uint64(*plainHistories); seed++ {
				c := drawPlainHistory(seed)
				got := c.count(t, e, model.Level(*historyLevel), *historyShown)
				if got.exceeds(c.moved) || c.moved.exceeds(got) && !c.mayLose(e) {
					t.Errorf("seed %d, in which %s %v: counted %v of %v", seed, c.prefix, c.story, got, c.moved)
				}
				today.add(c.moved, got)
				third.add(c.moved, c.count(t, e, model.Level3, false))
			}
			if t.Logf("level 3: %v; today: %v", &third, &today); today.low > third.low {
				t.Errorf("%d histories are too low, and %d were at level 3", today.low, third.low)
			}
		})
	}
}

func TestAStartThatCameTwiceCostsATransmissionNoLaterStopped(t *testing.T) {
	for first, want := range map[int64]int64{500: 1550, 30: 1080} {
		requests := after(requestsOf(transmission4, said{0, 1, start, 0, 0, 0}, said{40, 1, start, 0, 0, 0}, said{1800, 1, periodic, 10, 0, 0},
			said{2500, 1, stop, first, 0, 0}, said{7800, 1, start, 0, 0, 0}, said{9600, 1, periodic, 620, 0, 0}, said{9900, 1, stop, 900, 0, 0},
			said{15600, 1, start, 0, 0, 0}, said{17400, 1, periodic, 70, 0, 0}, said{19200, 1, periodic, 150, 0, 0}), fromALog)
		requireCount(t, want, requests)
	}
}

// The second tier has missed the pause. Its stopped holds both runs, and it then starts while the first goes on.
func TestTheLateStoppedOfATierThatHasStartedHoldsNoRunTwice(t *testing.T) {
	for _, rest := range []string{"2901 1, move 20, 4500 0, 4700 1", "move 20, 4500 0", "pause, 2960 0"} {
		two := scriptedTransmission{prefix: transmission4, tiers: make([]urlTier, 2)}
		two.play(t, "resume, 0 0, 1 1, move 100, pause, 800 0, resume, 900 0, move 50, 2700 0, move 10, 2900 1, "+rest)
		if got := newRig(t, usualIntervalMs).playToTheEnd(after(two.sent, fromALog), 5).uploaded; got != two.moved {
			t.Errorf("then %s: counted %d of %d", rest, got, two.moved)
		}
	}
}

func TestACrashUnderAFreshKeyLosesNoRun(t *testing.T) {
	for _, nextSec := range []int64{600, 1800, 2500} {
		for _, second := range []int64{640, 1280} {
			requests := after(requestsOf("", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 640, 0, 0},
				said{2700, 1, start, 0, 0, 0}, said{2700 + nextSec, 1, periodic, second, 0, 0}), fromALog)
			requests[2].Key, requests[3].Key = 2, 2
			requireCount(t, 640+second, requests)
		}
	}
}

func TestAKeyForEachAddressLosesNoResumedRun(t *testing.T) {
	for _, gapSec := range []int64{600, 1800} {
		var requests []request
		for _, q := range after(requestsOf("", said{0, 1, periodic, 5000, 0, 0}, said{1000, 1, stop, 5000, 0, 0}, said{2400, 1, start, 0, 0, 0},
			said{2400 + gapSec, 1, periodic, 1000, 0, 0}, said{2400 + 2*gapSec, 1, periodic, 1000, 0, 0}), fromALog) {
			requests = append(requests, q)
			q.atMs, q.Key, q.Addr = q.atMs+180, 6, netip.MustParseAddrPort("[2001:db8::7]:6881")
			requests = append(requests, q)
		}
		if got := newRig(t, usualIntervalMs).playToTheEnd(requests, 5).uploaded; got != 1000 {
			t.Errorf("with gaps of %d s, counted %d of 1000", gapSec, got)
		}
	}
}

// Its start is retried, so it may have two tiers. The last stopped has one byte more than the announce just before it.
func TestATransmissionThatFollowsRedirectsAndHasStartedTwiceLosesNoLastRise(t *testing.T) {
	for _, prefix := range []string{transmission, transmission4} {
		for _, last := range []int64{401, 900} {
			requests := requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{20, 1, periodic, 60, 0, 0},
				said{140, 1, periodic, 90, 0, 0}, said{141, 1, stop, 100, 0, 0}, said{142, 1, start, 0, 0, 0}, said{160, 1, periodic, 70, 0, 0},
				said{290, 1, periodic, 300, 0, 0}, said{310, 1, periodic, 400, 0, 0}, said{311, 1, stop, last, 0, 0})
			if got := newRig(t, 300_000).playToTheEnd(after(requests, replyLost(0)), 9).uploaded; got != 100+last {
				t.Errorf("%s: counted %d of %d", prefix, got, 100+last)
			}
		}
	}
}

// The copy was held up by an outage, which has delayed the next announce too.
func TestAnAnnounceAnIntervalAfterACopiedStartBeginsNoRun(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 13, 0, 0}, {3600, 1, periodic, 21, 0, 0}, {4200, 1, start, 0, 0, 0}}
	for _, gapSec := range []int64{1800, 1980} {
		for _, mishap := range []mishap{fromALog, followsNoRedirect} {
			rest := []said{{4200 + gapSec, 1, periodic, 42, 0, 0}, {6000 + gapSec, 1, periodic, 68, 0, 0}}
			requireCount(t, 68, after(requestsOf("-lt0D80-", slices.Concat(history, rest)...), copyOf(0, 3), mishap))
		}
	}
}

// Both downloads send the same started and completed.
func TestASecondDownloadWithoutUploadCounts(t *testing.T) {
	for _, prefix := range []string{"", libtorrent} {
		requests := after(requestsOf(prefix, said{0, 1, start, 0, 0, 1000}, said{600, 1, completed, 0, 1000, 0}, said{900, 1, stop, 0, 1000, 0},
			said{5000, 1, start, 0, 0, 1000}, said{5600, 1, completed, 0, 1000, 0}, said{7400, 1, periodic, 0, 1000, 0}), fromALog)
		expectNumber(t, "downloaded", newRig(t, usualIntervalMs).playToTheEnd(requests, 5).downloaded, 2000)
		copied := after(requests[:5], copyOf(0, 3), copyOf(1, 4))
		expectNumber(t, "downloaded with copies", newRig(t, usualIntervalMs).playToTheEnd(copied, 4).downloaded, 1000)
	}
}
