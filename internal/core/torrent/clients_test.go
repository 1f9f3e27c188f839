package torrent_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file generates the announces of one honest member on one torrent. It shares no
// code with the counter, and knows each announce's run.

const (
	usualIntervalMs = 1800_000
	usualGraceMs    = usualIntervalMs / 6
)

// habits is how a client program announces.
type habits struct {
	name, prefix string

	idPerRun, idKept         bool // by default the peer id lasts from launch to exit
	keyPerRun, keyKept       bool // and so does the key
	noKey, rotatesKey        bool
	silentExit               bool // it sends no stopped when it exits
	dropsStopped             bool // it sometimes sends none on a pause either
	stopsUnderNewID          bool // on a recheck
	addresses                int  // besides the first
	keyPerAddress, keyPerURL bool
	startsLate               bool // its first started after a pause can fail, or wait for its stopped
	announcesMoves           bool // it says started with its totals from a new address and port
	dips                     bool // downloaded falls a little now and then
	partial                  bool // it says paused, and never started
	resumesAsStopped         bool
	alwaysStarted            bool
	reportsDisk              bool // as downloaded
	zerosBetweenEvents       bool
	keepsTotals              bool // over a pause
	numbers                  bool
	copies                   int // further machines that run a copy of its session
	copiesID                 bool
	forgetsTrackerID         bool // at a pause too
	serial                   bool // it gives up a request before it sends the next
	twoURLs                  bool // its further address is a URL, under the same key
	backupURL                bool // some announces go there, and a stopped goes to both
	reconnects               bool // it says started with its totals when its interface returns
	echo                     echoing
}

var clients = []habits{
	{name: "libtorrent", dropsStopped: true, addresses: 2, announcesMoves: true, dips: true},
	{name: "libtorrent, a key for each address", dropsStopped: true, addresses: 1, keyPerAddress: true},
	{name: "libtorrent, partial seed", dropsStopped: true, partial: true},
	{name: "KTorrent", addresses: 1, keyPerURL: true},
	{name: "Transmission 3", prefix: "-TR3000-", idPerRun: true, silentExit: true, stopsUnderNewID: true},
	{name: "Transmission 3, partial seed", prefix: "-TR3000-", idPerRun: true, silentExit: true, stopsUnderNewID: true, partial: true},
	{name: "Transmission 4", prefix: "-TR4000-", silentExit: true, addresses: 1},
	{name: "rTorrent", keyKept: true},
	{name: "aria2", forgetsTrackerID: true},
	{name: "a key that rotates", rotatesKey: true},
	{name: "one id, a key for each run", idKept: true, keyPerRun: true},
	{name: "one id, three keys for each run", idKept: true, keyPerRun: true, addresses: 2, keyPerURL: true},
	{name: "WebTorrent", prefix: "-WW0200-", noKey: true, reportsDisk: true},
	{name: "another that reports its disk", reportsDisk: true},
	{name: "resumes with stopped", resumesAsStopped: true},
	{name: "always started", alwaysStarted: true},
	{name: "zeros between events", zerosBetweenEvents: true},
	{name: "totals kept over a pause", keepsTotals: true},
	{name: "seq", numbers: true, dropsStopped: true},
	{name: "seq, partial seed", numbers: true, partial: true},
	{name: "seq, downloaded from disk", numbers: true, reportsDisk: true},
	{name: "two machines, one key", keyKept: true, copies: 1},
	{name: "two machines, one peer id", idKept: true, keyKept: true, copies: 1, copiesID: true},
}

// furtherClients are apart from clients, since a seed picks from those by their number.
var furtherClients = []habits{
	{name: "libtorrent, late starts", prefix: libtorrent, startsLate: true, announcesMoves: true, dips: true},
	{name: "libtorrent, late starts from two addresses", prefix: libtorrent, startsLate: true, addresses: 1},
	{name: "seq, late starts", prefix: libtorrent, startsLate: true, numbers: true, announcesMoves: true},
}

// recordedClients do what testdata/recordings shows, under their own peer ids.
var recordedClients = []habits{
	{name: "libtorrent, two URLs", prefix: libtorrent, addresses: 1, twoURLs: true, startsLate: true},
	{name: "libtorrent, reconnects", prefix: libtorrent, reconnects: true, startsLate: true, dips: true},
	{name: "rTorrent", prefix: "-lt0D80-"},
	{name: "rTorrent, a backup URL", prefix: "-lt0D80-", backupURL: true},
	{name: "aria2, late starts", prefix: "A2-1-36-", forgetsTrackerID: true, startsLate: true, serial: true},
}

// request is an announce, and the truth about it.
type request struct {
	model.Announce
	atMs     int64
	sentAtMs int64
	serial   int  // in order of sending
	again    bool // it has arrived before
	run      int
	up, down int64 // moved in the run so far, as far as the announce reports it
	// line is shared by the requests that echo the same tracker ids, and is zero if none is echoed.
	line      int
	replyLost bool
	// followUpLost says that the request which follows a redirect is lost, and lastReplyLost that its reply is.
	followUpLost, lastReplyLost bool
	// scanned says that it is replayed by somebody else, who follows redirects.
	scanned bool
}

func (r *request) moved() totals { return totals{uploaded: r.up, downloaded: r.down} }

// client is one running program.
type client struct {
	habits
	random *rand.Rand
	sent   []request
	// ambiguous is set once it has sent something that a replay could imitate.
	ambiguous bool
	// plain keeps it from doing so.
	plain bool

	nowMs, periodMs      int64
	id                   model.PeerID
	key, seq             uint64
	keyAtMs              int64
	addr                 netip.AddrPort
	run, launch          int
	up, down, dip, left  int64
	wantsLeft            int64
	secondKnown, resumed bool
	roseAtMs, pausedAtMs int64
}

func (c *client) oneIn(n int) bool { return c.random.IntN(n) == 0 }

func (c *client) drawID() {
	copy(c.id[:], cmp.Or(c.prefix, "-XX1000-"))
	binary.BigEndian.PutUint64(c.id[12:], c.random.Uint64())
	c.seq = 0
}

func (c *client) drawKey() { c.key, c.keyAtMs = c.random.Uint64()|1, c.nowMs }

func (c *client) send(event model.Event) {
	if c.rotatesKey && c.nowMs-c.keyAtMs > 600_000 {
		c.drawKey()
	}
	r := request{atMs: c.nowMs, sentAtMs: c.nowMs, run: c.run, up: c.up, down: c.down - c.dip}
	if c.echo != never {
		r.line = 10 * c.launch
	}
	switch {
	case event == model.EventStopped:
	case c.partial:
		event = model.EventPaused
	case c.alwaysStarted:
		event = model.EventStarted
	case c.zerosBetweenEvents && event == model.EventNone:
		r.up, r.down = 0, 0
	}
	c.seq++
	r.Announce = model.Announce{
		Member: 1, InfoHash: hashOf(1), PeerID: c.id, Key: c.key, Addr: c.addr, Event: event,
		Uploaded: r.up, Downloaded: r.down, Left: c.left, Terms: terms, URL: 1,
	}
	if c.reportsDisk {
		r.Downloaded = terms.Size - c.left
	}
	if c.noKey {
		r.Key = 0
	}
	if c.numbers {
		r.Seq = c.seq
	}
	if last := len(c.sent) - 1; last >= 0 && r.up > c.sent[last].up {
		c.roseAtMs = c.nowMs
	}
	if c.backupURL && event == model.EventStopped {
		c.sent = append(c.sent, r)
	}
	if c.backupURL && (event == model.EventStopped || c.oneIn(4)) {
		r.toNextURL()
	}
	c.sent = append(c.sent, r)
	c.sendCopies(r)
}

func (r *request) toNextURL() { r.URL, r.line = r.URL+1, r.line+min(1, r.line) }

// sendCopies repeats r from the client's other addresses or for its other URL. Those may come up late.
func (c *client) sendCopies(r request) {
	if c.addresses == 0 || !c.secondKnown && (r.Event == model.EventStopped || c.oneIn(2)) {
		return
	}
	if !c.secondKnown && !c.partial {
		r.Event = model.EventStarted
	}
	c.secondKnown = true
	for i := range c.addresses {
		if c.keyPerAddress || c.keyPerURL {
			r.Key += 2
		}
		r.atMs += c.random.Int64N(60)
		switch {
		case c.keyPerURL || c.twoURLs:
			r.toNextURL()
		case i == 0:
			r.Addr = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 15: 1}), c.addr.Port())
		default:
			r.Addr = netip.AddrPortFrom(c.addr.Addr().Next(), c.addr.Port())
		}
		c.sent = append(c.sent, r)
	}
}

// transfer lets time pass, and reports whether the download finished in it.
func (c *client) transfer(ms int64, idle bool) (finished bool) {
	c.nowMs += 200 + ms
	if idle {
		return false
	}
	c.up += c.random.Int64N(1<<(20+c.random.IntN(12))) + 1<<16
	got := min(c.left-c.wantsLeft, 1<<20+c.random.Int64N(terms.Size/8))
	c.dip = 0
	if c.dips && got == 0 && c.down > 1<<24 && c.oneIn(4) {
		c.dip = 65536
	}
	c.down, c.left = c.down+got, c.left-got
	return got > 0 && c.left == 0
}

// live plays one run, with up to so many announces.
func (c *client) live(announces int) {
	if c.startsLate && c.resumed && c.oneIn(2) {
		ms := c.random.Int64N(c.periodMs)
		if c.plain {
			ms += usualGraceMs
		}
		c.transfer(ms, false)
		// Within the grace it may be a straggler from an address that came up just before the pause.
		c.ambiguous = c.ambiguous || c.nowMs <= c.pausedAtMs+usualGraceMs
	}
	if c.resumesAsStopped && c.run%1000_000 > 1 {
		c.send(model.EventStopped)
	} else {
		c.send(model.EventStarted)
	}
	idleness := []int{1, 2, 1000, 1000}[c.random.IntN(4)]
	for range c.random.IntN(announces) {
		event, ms := model.EventNone, c.periodMs*9/10+c.random.Int64N(c.periodMs/5)
		if c.oneIn(10) && !c.plain {
			ms = c.random.Int64N(ms) // a forced announce, or a retry with fresh counters
		}
		switch {
		case c.transfer(ms, c.oneIn(idleness)):
			event = model.EventCompleted
		case c.oneIn(40) && !c.copiesID: // two copies that move cannot be told apart
			event = c.move()
		case c.reconnects && c.oneIn(10):
			event = model.EventStarted
		}
		c.send(event)
	}
	c.transfer(c.random.Int64N(c.periodMs), c.oneIn(idleness))
}

// move changes the client's address, and returns the event with which it says so.
func (c *client) move() model.Event {
	// A new key from a new address, so soon after bytes, may be that address's own key.
	c.ambiguous = c.ambiguous || c.keyPerRun && c.periodMs < usualGraceMs
	ip := c.addr.Addr().As4()
	binary.BigEndian.PutUint16(ip[2:], uint16(c.random.Uint32()))
	c.addr = netip.AddrPortFrom(netip.AddrFrom4(ip), c.addr.Port())
	if !c.announcesMoves {
		return model.EventNone
	}
	c.addr = netip.AddrPortFrom(c.addr.Addr(), uint16(1024+c.random.IntN(60000)))
	return model.EventStarted
}

// end pauses, rechecks, exits or kills the client, and prepares its next run.
func (c *client) end() {
	const pause, recheck, exit, kill = 0, 1, 2, 3
	how := c.random.IntN(4)
	stops := how != kill && (how != exit || !c.silentExit) && (how != pause || !c.dropsStopped || !c.oneIn(3))
	sameName := !c.idPerRun && !c.keyPerRun && (how < exit || c.idKept && c.keyKept)
	if !stops && sameName && !c.numbers {
		stops, c.ambiguous = c.plain, c.ambiguous || !c.plain
	}
	// Soon after a pause, all that a run has reported may be overtaken requests of the one before.
	if !stops && c.resumed && c.roseAtMs <= c.pausedAtMs+usualGraceMs && !c.numbers {
		stops, c.ambiguous = c.plain, c.ambiguous || !c.plain
	}
	c.resumed, c.pausedAtMs = sameName, c.nowMs
	c.secondKnown = c.secondKnown && !c.keyPerRun
	if how == recheck && c.stopsUnderNewID {
		c.drawID()
	}
	if stops {
		c.send(model.EventStopped)
	}
	if how >= exit && !c.idKept || c.idPerRun && how != recheck {
		c.drawID()
	}
	if how >= exit && !c.keyKept || c.keyPerRun {
		c.drawKey()
	}
	if how >= exit || c.forgetsTrackerID {
		c.launch++
	}
	c.nowMs += 200 + c.random.Int64N(2000)
	if how != recheck {
		c.nowMs += c.random.Int64N(2 * c.periodMs)
	}
	if !c.keepsTotals || how >= exit {
		c.run, c.up, c.down, c.dip = c.run+1, 0, 0, 0
	}
}

// history returns about so many announces in order of sending, a period apart. A plain
// history has nothing in it that a replay could imitate, and the result says if another has.
func (h habits) history(random *rand.Rand, announces int, periodMs int64, plain bool) (sent []request, ambiguous bool) {
	var first *client
	for host := range 1 + h.copies {
		c := &client{habits: h, random: random, plain: plain, periodMs: periodMs, run: host*1000_000 + 1, launch: host*1000_000 + 1}
		c.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, byte(50 + host), 0, 1}), uint16(6881+host*random.IntN(2)))
		c.drawID()
		c.drawKey()
		first = cmp.Or(first, c)
		if host > 0 {
			c.nowMs, c.key = random.Int64N(3*periodMs), first.key
			if h.copiesID {
				c.id, c.ambiguous = first.id, true
			}
		}
		c.left = terms.Size * random.Int64N(2)
		if h.partial {
			c.left, c.wantsLeft = max(c.left, terms.Size/2), terms.Size/2
		}
		longest := 1 + []int{2, 6, 20, announces}[random.IntN(4)]
		for len(c.sent) < announces/(1+h.copies) {
			c.live(min(longest, (announces-len(c.sent))/(1+h.addresses)+1))
			c.end()
		}
		sent, ambiguous = append(sent, c.sent...), ambiguous || c.ambiguous
	}
	slices.SortStableFunc(sent, byTime)
	return sent, ambiguous
}

func byTime(a, b request) int { return cmp.Compare(a.atMs, b.atMs) }

// network is what happens to requests on their way, in percent.
type network struct {
	name                            string
	copied, replayed, delayed, lost int
}

var networks = []network{
	{name: "perfect"},
	{name: "replays", copied: 20, replayed: 30},
	{name: "delays", copied: 20, replayed: 30, delayed: 20},
	{name: "losses", copied: 20, replayed: 30, delayed: 20, lost: 10},
}

// orderly reports whether every request first arrives at once.
func (n network) orderly() bool { return n.delayed+n.lost == 0 }

func (n network) deliver(random *rand.Rand, sent []request, periodMs int64) (arrived []request) {
	for i, r := range sent {
		r.serial, r.sentAtMs = i, r.atMs
		if random.IntN(100) < n.lost {
			continue
		}
		if random.IntN(100) < n.delayed {
			r.atMs += random.Int64N(usualGraceMs)
		}
		arrived = append(arrived, r)
		if again := r; random.IntN(100) < n.copied {
			again.atMs, again.again = again.atMs+random.Int64N(900), true
			arrived = append(arrived, again)
		}
		if again := r; random.IntN(100) < n.replayed {
			again.atMs += random.Int64N([]int64{periodMs, 12 * periodMs, 140 * periodMs}[random.IntN(3)])
			again.again = true
			arrived = append(arrived, again)
		}
	}
	slices.SortStableFunc(arrived, byTime)
	return arrived
}

func (t totals) higher(o totals) totals {
	return totals{uploaded: max(t.uploaded, o.uploaded), downloaded: max(t.downloaded, o.downloaded)}
}

func (t totals) lower(o totals) totals {
	return totals{uploaded: min(t.uploaded, o.uploaded), downloaded: min(t.downloaded, o.downloaded)}
}

// reportedByRun returns each run's highest counters among the requests.
func reportedByRun(requests []request) map[int]totals {
	runs := map[int]totals{}
	for i := range requests {
		runs[requests[i].run] = runs[requests[i].run].higher(requests[i].moved())
	}
	return runs
}

func reported(requests []request) (sum totals) {
	for _, run := range reportedByRun(requests) {
		sum = sum.plus(run)
	}
	return sum
}
