package torrent_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// This file generates the announces of a Transmission with several tiers of URLs. Each tier has its
// own counters and queue of events, and zeroes the counters when its stopped is acknowledged.

type urlTier struct {
	up, down      int64
	queue         []model.Event
	dueAtMs       int64
	failures      int
	downUntilMs   int64
	hasOldPasskey bool
	// url counts on at each failure. Each of a tier's URLs has a tracker id of its own.
	firstURL, url int
	// Its requests take delayMs to arrive, and it sends none before busyUntilMs.
	delayMs, busyUntilMs int64
}

func (k *urlTier) push(event model.Event, atMs int64) {
	if event == model.EventStopped {
		k.queue = slices.DeleteFunc(k.queue, func(e model.Event) bool { return e != model.EventCompleted })
	}
	for len(k.queue) > 0 && (k.queue[len(k.queue)-1] == model.EventNone || k.queue[len(k.queue)-1] == event) {
		k.queue = k.queue[:len(k.queue)-1]
	}
	k.queue, k.dueAtMs = append(k.queue, event), max(atMs, k.busyUntilMs)
}

// tierHabits is what the member does to the URLs, and what happens to them.
type tierHabits struct {
	name, prefix                   string
	tiers                          int
	adds, edits, fails, newPasskey bool
	verifiesWhenDone               bool
	echoes                         bool
	// backups is how many further URLs a tier has, and trouble the percentage of requests or replies that are lost.
	backups, trouble int
	// failsOver says that the URL in use is down now and then, and oneName that all have the same Host and path.
	failsOver, oneName bool
	// editsBack makes each edit return to the URL before the last, and togglesSecond adds and removes a second tier.
	// Both also happen in pauses.
	editsBack, togglesSecond bool
	// rearranges adds, edits and removes any of up to three tiers, at any time. If slow, some take seconds to reach.
	rearranges, slow bool
	// readds removes the running torrent and adds it again at once, half of the time with other URLs.
	readds bool
}

type tieredClient struct {
	tierHabits
	random                   *rand.Rand
	sent                     []request // whose up and down are the truth since the launch
	tiers                    []*urlTier
	id                       model.PeerID
	running                  bool
	urls, edition            int
	nowMs, servesAtMs        int64
	up, down, left           int64
	upPerMs, downPerMs, runs int64
}

func (c *tieredClient) tell(event model.Event) {
	for _, k := range c.tiers {
		k.push(event, c.nowMs)
	}
}

func (c *tieredClient) drawID() {
	copy(c.id[:], c.prefix)
	binary.BigEndian.PutUint64(c.id[12:], c.random.Uint64())
}

func (c *tieredClient) start() {
	if c.runs++; c.runs == 1 || c.prefix < "-TR4" {
		c.drawID()
	}
	c.running, c.servesAtMs = true, c.nowMs+10_000
	c.upPerMs, c.downPerMs = c.random.Int64N(4)*c.random.Int64N(1000), 100+c.random.Int64N(1000)
	c.tell(model.EventStarted)
}

func (c *tieredClient) stop() {
	c.running = false
	c.tell(model.EventStopped)
}

// moveTo transfers until atMs.
func (c *tieredClient) moveTo(atMs int64) {
	ms := max(0, atMs-max(c.nowMs, c.servesAtMs))
	if c.nowMs = max(c.nowMs, atMs); !c.running {
		return
	}
	up, down := ms*c.upPerMs, min(c.left, ms*c.downPerMs)
	c.up, c.down, c.left = c.up+up, c.down+down, c.left-down
	for _, k := range c.tiers {
		k.up, k.down = k.up+up, k.down+down
	}
	if down > 0 && c.left == 0 {
		c.tell(model.EventCompleted)
		if c.verifiesWhenDone {
			c.stop()
			c.start()
		}
	}
}

// wait lets the tiers announce for so long.
func (c *tieredClient) wait(ms int64) {
	for untilMs := c.nowMs + ms; c.nowMs < untilMs; {
		atMs := min(untilMs, c.nowMs+60_000)
		for _, k := range c.tiers {
			if len(k.queue) > 0 {
				atMs = min(atMs, k.dueAtMs)
			}
		}
		c.moveTo(atMs + 1)
		for _, i := range c.random.Perm(len(c.tiers)) {
			if k := c.tiers[i]; len(k.queue) > 0 && k.dueAtMs <= c.nowMs {
				c.announce(k)
			}
		}
	}
}

func (c *tieredClient) announce(k *urlTier) {
	event, reached := k.queue[0], c.nowMs >= k.downUntilMs
	k.queue = k.queue[1:]
	troubled := c.trouble > 0 && c.random.IntN(100) < c.trouble && len(c.sent) > 0
	reached = reached && (!troubled || c.random.IntN(2) == 0)
	url, line := k.firstURL+k.url%(1+c.backups), 0
	if c.echoes {
		line = 1000*c.edition + url
	}
	if c.oneName {
		url = 1
	}
	// Its left is less by the blocks of unfinished pieces, which downloaded lacks.
	left := c.left
	if c.running && c.nowMs > c.servesAtMs && left > 1<<20 {
		left -= c.random.Int64N(1 << 20)
	}
	if reached {
		c.sent = append(c.sent, request{atMs: c.nowMs + k.delayMs, sentAtMs: c.nowMs, serial: len(c.sent), line: line, replyLost: troubled, up: c.up, down: c.down, Announce: model.Announce{
			Member: 1, InfoHash: hashOf(1), PeerID: c.id, Key: 1, Addr: netip.MustParseAddrPort("198.50.0.1:51413"), Event: event,
			Uploaded: k.up, Downloaded: k.down, Left: left, Terms: terms, CountOnly: k.hasOldPasskey, OldPasskey: k.hasOldPasskey, URL: uint32(url),
		}})
	}
	k.busyUntilMs = c.nowMs + k.delayMs
	if !reached || troubled || k.hasOldPasskey {
		retryMs := []int64{20_000, 330_000, 930_000, 1_830_000, 3_630_000, 7_230_000}
		if c.backups > 0 {
			retryMs[0] = 500 // the backup has not failed yet
		}
		k.push(event, c.nowMs+retryMs[min(k.failures, len(retryMs)-1)])
		k.failures, k.url = k.failures+1, k.url+1
		return
	}
	k.failures, k.dueAtMs = 0, k.busyUntilMs+500
	if event == model.EventStopped {
		k.up, k.down = 0, 0
	} else if len(k.queue) == 0 {
		k.push(model.EventNone, c.nowMs+usualIntervalMs*9/10+c.random.Int64N(usualIntervalMs/5))
	}
}

// edit drops the only tier. What it has moved since its last request is never reported.
func (c *tieredClient) edit() {
	last := c.sent[len(c.sent)-1]
	c.tiers, c.up, c.down = nil, last.up, last.down
}

func (c *tieredClient) addTier() {
	c.urls += 1 + c.backups
	c.edition++ // any change of the URLs loses all tracker ids
	k := &urlTier{firstURL: c.urls, queue: []model.Event{model.EventStarted}, dueAtMs: c.nowMs}
	if c.slow {
		k.delayMs = []int64{0, 100, 3000, 8000}[c.random.IntN(4)]
	}
	c.tiers = append(c.tiers, k)
}

// readd has each tier send one stopped, which the start of the tier in its place may overtake.
func (c *tieredClient) readd() {
	removed, sameURLs := c.tiers, c.random.IntN(2) == 0
	for _, k := range removed {
		k.queue, k.delayMs = []model.Event{model.EventStopped}, k.delayMs+c.random.Int64N(1500)
		c.announce(k)
	}
	c.tiers, c.running = nil, false
	c.wait(50 + c.random.Int64N(500))
	for i, k := range removed {
		if c.addTier(); sameURLs {
			c.tiers[i].firstURL = k.firstURL
		}
	}
	c.drawID()
	c.start()
}

// rearrange may change one tier, or take the URL that it uses down for its next request.
func (c *tieredClient) rearrange() {
	const add, edit, remove, failOver = 0, 1, 2, 3
	i := c.random.IntN(len(c.tiers))
	switch change := c.random.IntN(6); {
	case change == failOver:
		c.tiers[i].url++
	case change == remove && len(c.tiers) > 1:
		c.tiers, c.edition = slices.Delete(c.tiers, i, i+1), c.edition+1
	case change == edit:
		c.tiers = slices.Delete(c.tiers, i, i+1)
		fallthrough
	case change == add && len(c.tiers) < 3:
		if c.addTier(); !c.running {
			c.tiers[len(c.tiers)-1].queue = nil
		}
	}
}

// meddle may change the URLs, or take the one in use down for its next request.
func (c *tieredClient) meddle() {
	if c.rearranges {
		c.rearrange()
	}
	if !c.failsOver && !c.editsBack && !c.togglesSecond || c.random.IntN(2) == 0 {
		return
	}
	const otherURL = 77
	first := c.tiers[0]
	switch {
	case c.failsOver:
		first.url++
		return
	case c.togglesSecond && len(c.tiers) > 1:
		c.tiers, c.edition = c.tiers[:1], c.edition+1
		return
	case c.editsBack:
		c.edit()
	}
	c.addTier()
	added := c.tiers[len(c.tiers)-1]
	if added.firstURL = otherURL; first.firstURL == otherURL {
		added.firstURL = 1
	}
	if !c.running {
		added.queue = nil
	}
}

// history ends with a start. Unless it is edited or refused, the first tier reports every byte.
func (h tierHabits) history(random *rand.Rand) *tieredClient {
	c := &tieredClient{tierHabits: h, random: random, left: terms.Size / 2 * random.Int64N(2)}
	for range h.tiers {
		c.addTier()
	}
	span := func() int64 {
		return 20_000 + random.Int64N([]int64{60_000, usualIntervalMs, 4 * usualIntervalMs}[random.IntN(3)])
	}
	for run := range 1 + random.IntN(5) {
		c.start()
		c.wait(span())
		switch {
		case h.newPasskey && run == 0:
			c.tiers[0].hasOldPasskey = true
			c.addTier()
		case h.adds && len(c.tiers) < 3 && random.IntN(2) == 0:
			c.addTier()
		case h.edits && random.IntN(2) == 0:
			c.edit()
			c.addTier()
		}
		for h.readds && random.IntN(2) == 0 {
			c.readd()
			c.wait(span())
		}
		c.meddle()
		c.wait(span())
		if last := c.tiers[len(c.tiers)-1]; h.fails && len(c.tiers) > 1 && len(last.queue) > 0 && last.failures == 0 && random.IntN(2) == 0 {
			last.downUntilMs = c.nowMs + 1 + random.Int64N([]int64{3000, 60_000, 600_000}[random.IntN(3)])
		}
		c.stop()
		if recheck := random.IntN(3) == 0; !recheck {
			c.wait(2000 + random.Int64N([]int64{3000, usualIntervalMs}[random.IntN(2)]))
			c.meddle()
		}
	}
	c.start()
	c.wait(5000)
	if h.slow {
		c.wait(20_000)
	}
	if h.trouble > 0 {
		c.trouble = 0
		c.wait(4 * 7_230_000)
	}
	slices.SortStableFunc(c.sent, byTime)
	return c
}

const third, fourth = "-TR3000-", "-TR4000-"

var tieredClients = []tierHabits{
	{name: "one URL, verified when done", prefix: third, tiers: 1, verifiesWhenDone: true},
	{name: "two URLs", prefix: third, tiers: 2},
	{name: "two URLs, verified when done", prefix: third, tiers: 2, verifiesWhenDone: true},
	{name: "one of two URLs fails", prefix: third, tiers: 2, fails: true},
	{name: "URLs are added", prefix: third, tiers: 1, adds: true},
	{name: "the URL is edited", prefix: third, tiers: 1, edits: true},
	{name: "the old passkey is kept", prefix: third, tiers: 1, newPasskey: true},
	{name: "version 4, two URLs", prefix: fourth, tiers: 2},
	{name: "version 4, URLs are added", prefix: fourth, tiers: 1, adds: true},
	{name: "version 4, the URL is edited", prefix: fourth, tiers: 1, edits: true},
	{name: "version 4, the old passkey is kept", prefix: fourth, tiers: 1, newPasskey: true},
}

func TestGeneratedHistoriesOfTiers(t *testing.T) { checkTieredHistories(t, tieredClients) }

var addsInTrouble = tierHabits{prefix: third, tiers: 1, adds: true, trouble: 20, echoes: true}

// play returns what a seed's client has reported, and what was counted.
func (h tierHabits) play(t *testing.T, seed uint64) (c *tieredClient, want, got totals) {
	random := rand.New(rand.NewPCG(seed, 27))
	c = h.history(random)
	return c, told(c.sent), newHistoryRig(t).play(c.sent, random.IntN(len(c.sent)))
}

// In each of these the first URL's stopped fails after a second was added, and has lost its tracker id.
func TestATierThatHasLostItsTrackerIDGoesOnFromItsLastAnnounce(t *testing.T) {
	for _, seed := range []uint64{55, 106, 119, 237, 437, 750} {
		if _, want, got := addsInTrouble.play(t, seed); got.exceeds(want) {
			t.Errorf("seed %d: counted %v, want %v", seed, got, want)
		}
	}
}

// requireExact requires the bytes of each seed's history with tracker ids, and a snatch if it has finished a download.
func (h tierHabits) requireExact(t *testing.T, seeds ...uint64) {
	t.Helper()
	h.echoes = true
	for _, seed := range seeds {
		c, want, got := h.play(t, seed)
		if c.left == 0 && c.down > 0 {
			want.snatches = 1
		}
		if got != want {
			t.Errorf("seed %d: counted %v, want %v", seed, got, want)
		}
	}
}

// One tier's announces have only repeated the other's, or it gets its first id for a retried stopped.
func TestATierThatHasReadNoTrackerIDHasALineOfItsOwn(t *testing.T) {
	tierHabits{prefix: third, tiers: 2, trouble: 20}.requireExact(t, 340002906, 360017173)
	tierHabits{prefix: fourth, tiers: 2, trouble: 20}.requireExact(t, 340003503, 340003702)
}

// The backup URL has no id yet, and the reply to its stopped is lost. The client resumes, so its next request has more bytes.
func TestARetriedStoppedAtABackupURLCountsOnce(t *testing.T) {
	tierHabits{prefix: fourth, tiers: 1, backups: 1, trouble: 20}.requireExact(t, 360001946)
}

// A stopped that fails takes the resume's start out of the queue, so the completed is the first that is heard of its run.
func TestACompletedWithoutItsStartIsASnatch(t *testing.T) {
	tierHabits{prefix: third, tiers: 1, trouble: 20}.requireExact(t, 340003042, 360003299, 360009139, 360019949)
	tierHabits{prefix: third, tiers: 2, trouble: 20}.requireExact(t, 360003572, 360008465, 360012625, 360014847, 360017996)
}

func TestGeneratedHistoriesOfTiersWithTrackerIDs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	clients := append(slices.Clone(tieredClients),
		tierHabits{name: "version 4, one of two URLs fails", prefix: fourth, tiers: 2, fails: true},
		tierHabits{name: "one URL in trouble", prefix: third, tiers: 1, trouble: 20},
		tierHabits{name: "two URLs in trouble", prefix: third, tiers: 2, trouble: 20},
		tierHabits{name: "a URL and its backup in trouble", prefix: third, tiers: 1, backups: 1, trouble: 20},
		tierHabits{name: "version 4, two URLs in trouble", prefix: fourth, tiers: 2, trouble: 20},
		tierHabits{name: "version 4, a URL and its backup in trouble", prefix: fourth, tiers: 1, backups: 1, trouble: 20},
	)
	for _, prefix := range []string{third, fourth} {
		clients = append(clients,
			tierHabits{name: prefix + " fails over", prefix: prefix, tiers: 1, backups: 1, failsOver: true},
			tierHabits{name: prefix + " fails over under one name", prefix: prefix, tiers: 1, backups: 1, failsOver: true, oneName: true},
			tierHabits{name: prefix + " is edited back", prefix: prefix, tiers: 1, editsBack: true},
			tierHabits{name: prefix + " has a second URL now and then", prefix: prefix, tiers: 1, togglesSecond: true},
			tierHabits{name: prefix + " is rearranged", prefix: prefix, tiers: 1, rearranges: true},
			tierHabits{name: prefix + " has a slow URL", prefix: prefix, tiers: 2, slow: true},
		)
	}
	for i := range clients {
		clients[i].echoes = true
	}
	checkTieredHistories(t, clients)
}

func checkTieredHistories(t *testing.T, clients []tierHabits) {
	for _, h := range clients {
		t.Run(h.name, func(t *testing.T) {
			t.Parallel()
			var all outcomes
			for seed := *historyFirst; seed < *historyFirst+uint64(*histories/10); seed++ {
				c, want, got := h.play(t, seed)
				all.add(want, got)
				requireWithinBound(t, seed, got, want)
				if *searchesTwins && want.exceeds(got) {
					requireListedIfTwin(t, seed, c.hasTwin(t))
				}
				const wrong = "%s seed %d, %d requests: counted %v, want %v"
				switch finished := c.left == 0 && c.down > 0; {
				case got.exceeds(want) || got.snatches > 1:
					t.Errorf(wrong, "HIGH", seed, len(c.sent), got, want)
				case h.keepsItsIDs() && (want.exceeds(got) || finished && got.snatches == 0):
					t.Errorf(wrong, "LOW", seed, len(c.sent), got, want)
				}
			}
			const lostPercentMax = 4
			if t.Log(&all); 100*all.lostBytes > lostPercentMax*all.bytes {
				t.Errorf("over %d%% is lost", lostPercentMax)
			}
		})
	}
}

// keepsItsIDs reports whether each tier stays at one URL, and keeps its tracker id. Such a client must be exact.
// The others are TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs.
func (h tierHabits) keepsItsIDs() bool {
	edited := h.adds || h.edits || h.newPasskey || h.editsBack
	rearranged := h.togglesSecond || h.rearranges || h.readds
	return h.echoes && !edited && !rearranged && h.backups == 0
}

// told returns the bytes that lie on the counters of some request. What a tier has moved since its last is lost with it.
func told(requests []request) totals {
	covered := func(span func(q *request) (end, length int64)) (sum int64) {
		var spans [][2]int64
		for i := range requests {
			end, length := span(&requests[i])
			spans = append(spans, [2]int64{end - length, end})
		}
		slices.SortFunc(spans, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
		var reached int64
		for _, s := range spans {
			sum, reached = sum+max(0, s[1]-max(s[0], reached)), max(reached, s[1])
		}
		return sum
	}
	return totals{
		uploaded:   covered(func(q *request) (int64, int64) { return q.up, q.Uploaded }),
		downloaded: covered(func(q *request) (int64, int64) { return q.down, q.Downloaded }),
	}
}
