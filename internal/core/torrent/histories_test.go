package torrent_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var (
	histories      = flag.Int("histories", 1100, "how many histories to generate for each kind of network")
	historyLongest = flag.Int("history-announces", 150, "the most announces in one history")
	historyFirst   = flag.Uint64("history-seed", 0, "the seed of the first history")
	historyLevel   = flag.Int("history-level", int(model.LevelMax), "the feature level whose rules count, for comparison")
	historyShown   = flag.Bool("history-show", false, "print each announce and what it counted")
)

// play applies requests at their times, with a restart of the shard before the one at restartAt.
func (r *rig) play(requests []request, restartAt int) (sum totals) {
	heard := replies{keepsFirst: r.keepsFirstTrackerID}
	for i := range requests {
		if q := &requests[i]; epochMs+q.atMs-r.nowMs > torrent.OutageGapMs {
			r.pass(epochMs + q.atMs - r.nowMs)
		}
		r.nowMs = epochMs + requests[i].atMs
		if i == restartAt {
			r.restart()
		}
		redirected := heard.exchange(r, &requests[i])
		if q := &requests[i]; *historyShown {
			sum = sum.plus(r.totals())
			want := reported(requests[:i+1])
			if q.run == 0 {
				want = told(requests[:i+1]) // it is of tiers_test.go
			}
			fmt.Printf("%9.1f s run %d %x key %03x %v URL %d %-9v up %d down %d left %d seq %d, sent %.1f, copy %t, reply lost %t, redirected %t: off by %d and %d, %d snatches\n",
				float64(q.atMs)/1000, q.run, q.PeerID[18:], q.Key%4096, q.Addr, q.URL, q.Event, q.Uploaded, q.Downloaded, q.Left, q.Seq,
				float64(q.sentAtMs)/1000, q.again, q.replyLost, redirected,
				sum.uploaded-want.uploaded, sum.downloaded-want.downloaded, sum.snatches)
		}
	}
	return sum.plus(r.totals())
}

// outcomes counts histories by how they came out.
type outcomes struct {
	exact, low, high int
	bytes, lostBytes float64
}

func (o *outcomes) add(want, got totals) {
	o.bytes, o.lostBytes = o.bytes+float64(want.uploaded), o.lostBytes+float64(max(0, want.uploaded-got.uploaded))
	switch {
	case got.exceeds(want):
		o.high++
	case want.exceeds(got):
		o.low++
	default:
		o.exact++
	}
}

func (o *outcomes) String() string {
	return fmt.Sprintf("%6d exact, %5d low, %d high, %.3f%% of bytes lost", o.exact, o.low, o.high, 100*o.lostBytes/max(1, o.bytes))
}

func (t totals) exceeds(o totals) bool { return t.uploaded > o.uploaded || t.downloaded > o.downloaded }

// No total may be too high. When nothing is lost or delayed, a stock client that echoes must be exact.
// Another may lack only its crossedBytes, unless it has a restart that a replay could imitate. The full campaign is
//
//	go test ./internal/core/torrent -run GeneratedHistories -v -timeout 0 -histories 110000 -history-announces 5000
func TestGeneratedHistories(t *testing.T) { checkHistories(t, clients, *histories) }

func TestGeneratedHistoriesOfFurtherClients(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkHistories(t, furtherClients, *histories/4)
}

func checkHistories(t *testing.T, clients []habits, count int) {
	for _, n := range networks {
		t.Run(n.name, func(t *testing.T) {
			t.Parallel()
			var all, patient outcomes
			byClient := make([]outcomes, len(clients))
			for seed := *historyFirst; seed < *historyFirst+uint64(count); seed++ {
				i := seed % uint64(len(clients))
				want, got, periodMs := checkHistory(t, clients[i], n, seed, *historyLongest)
				if n.orderly() {
					requireWithinBound(t, seed, got, want)
				}
				all.add(want, got)
				byClient[i].add(want, got)
				if periodMs == usualIntervalMs {
					patient.add(want, got)
				}
			}
			for i := range byClient {
				t.Logf("%-36s %v", clients[i].name, &byClient[i])
			}
			t.Logf("%-36s %v", "those that keep the interval", &patient)
			t.Logf("%-36s %v", "all", &all)
		})
	}
}

// Each of these once counted wrongly, and is too rare for the plain run to meet.
func TestRareHistories(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const replays, delays, losses = 1, 2, 3
	for _, rare := range []struct {
		network, longest int
		seeds            []uint64
	}{
		{replays, 5000, []uint64{5027455, 5079803, 5020555, 5021963, 5023545, 5056628, 9000939, 10075160, 10099472, 11022681, 11070444, 12030483}},
		{replays, 150, []uint64{60019195}},
		{delays, 100, []uint64{70009798, 70035707, 70065584, 80002447, 80058429, 90021546}},
		{losses, 100, []uint64{70013006, 80002447, 80032922, 80036549, 80058429, 90074353, 90097538}},
		{delays, 150, []uint64{60014283, 60021841}},
		{delays, 80, []uint64{50000464, 50015116, 50021233}},
		{losses, 80, []uint64{50006236, 50008630, 50008836, 50021325}},
		{replays, 120, []uint64{148746, 150862, 223311}},
		{delays, 100, []uint64{97, 510, 2597, 7205, 12010, 12700, 15690, 25046, 27565, 42002}},
		{delays, 120, []uint64{1014897, 107712, 149367, 155652, 158610, 171618, 185568, 194602, 277597, 350911, 364507, 388464}},
		{delays, 5000, []uint64{9081988, 10006684, 10027899}},
		{delays, 120, []uint64{13025616, 13336620}},
		{losses, 120, []uint64{13076893, 13179373, 13373924, 13374961, 13383980}},
		{losses, 5000, []uint64{11045732, 12091113}},
		{losses, 100, []uint64{597, 3548, 7626, 14523, 28370, 30114, 32245, 45447}},
		{losses, 120, []uint64{1024354, 1118595, 1138618, 668084, 675647, 886200, 116972, 134094, 152144, 210110, 348510, 359770}},
	} {
		for _, seed := range rare.seeds {
			checkFromLevel2(t, clients[seed%uint64(len(clients))], networks[rare.network], seed, rare.longest)
		}
	}
}

// These counted too much on networks that delay and lose twice as many requests.
func TestRareHistoriesOnWorseNetworks(t *testing.T) {
	for n, seeds := range map[network][]uint64{
		worseNetworks[0]: {
			20041267, 20132649, 20207357, 20576663, 20589065, 20723804, 20842682, 20906083, 21529084, 22315179, 22946197, 23152102, 23345598, 23967526,
			24765957, 26600292, 26760464, 26880770, 29292158,
		},
		worseNetworks[1]: {
			20039292, 20209791, 20229548, 20296280, 20432651, 20992067, 21152147, 21180414, 21388610, 21445111, 21489179, 23636503,
			24517060, 24926736, 25250149, 29665915, 34068050,
		},
	} {
		for _, seed := range seeds {
			checkFromLevel2(t, clients[seed%uint64(len(clients))], n, seed, 80)
		}
	}
}

var worseNetworks = []network{{copied: 20, replayed: 30, delayed: 40}, {copied: 20, replayed: 30, delayed: 35, lost: 20}}

// In these a resume with the totals overtakes its stopped.
func TestKeptTotalsOnWorseNetworks(t *testing.T) {
	for _, seed := range []uint64{34930807, 41211348} {
		h := clients[seed%uint64(len(clients))]
		for _, n := range worseNetworks {
			checkHistory(t, h, n, seed, 80)
			checkHistory(t, echoingAs(latest, h)[0], n, seed, 80)
		}
	}
}

// A replay from an old address must not make a run's other keys look like keys that rotate.
func TestAReplayFromElsewhereLeavesTwinKeysTrusted(t *testing.T) {
	threeKeys := habits{idKept: true, keyPerRun: true, addresses: 2, keyPerURL: true}
	checkFromLevel2(t, threeKeys, networks[1], 5055066, 5000)
	checkFromLevel2(t, threeKeys, networks[1], 5065094, 5000)
}

// The replay makes the restart seem to come from elsewhere, so its new key only arms the counter.
func TestANewKeyThatOnlyArmsIsStillCounted(t *testing.T) {
	checkFromLevel2(t, habits{idKept: true, keyPerRun: true}, networks[1], 5093084, 5000)
}

// An idle partial seed's paused is copied just after its stopped, and passed for a second tier's start.
func TestACopyBehindAnEmptyStoppedIsNoFurtherTier(t *testing.T) {
	const replays, seed = 1, 910050780
	checkFromLevel2(t, clients[seed%len(clients)], networks[replays], seed, 150)
}

func TestAQuickRestartUnderANewKeyAndAddress(t *testing.T) {
	c := &client{random: rand.New(rand.NewPCG(1, 1))}
	c.drawID()
	for run, addr := range []string{"198.50.0.1:6881", "198.50.0.1:6881", "198.50.0.2:6881"} {
		c.run, c.up, c.addr = run, 0, netip.MustParseAddrPort(addr)
		c.drawKey()
		c.send(model.EventStarted)
		for range run / 2 * 3 { // the earlier runs are short, so a start may seem to be theirs
			c.transfer(usualIntervalMs, false)
			c.send(model.EventNone)
		}
		c.transfer(usualIntervalMs/2, false)
		c.send(model.EventStopped)
		c.nowMs += 60_000
	}
	if got, want := newRig(t, usualIntervalMs).play(c.sent, 0), reported(c.sent); got.exceeds(want) || want.exceeds(got.plus(crossedBytes(c.sent))) {
		t.Errorf("counted %v, want %v", got, want)
	}
}

func newSecondLevelRig(t *testing.T) *rig { return newRigAt(t, model.Level2, usualIntervalMs) }

func newRigAt(t *testing.T, level model.Level, intervalMs int64) *rig {
	r := newRig(t, intervalMs)
	r.policy.Level = level
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.pass(0)
	return r
}

func newHistoryRig(t *testing.T) *rig {
	switch model.Level(*historyLevel) {
	case model.Level1:
		return newFirstLevelRig(t)
	case model.Level2:
		return newSecondLevelRig(t)
	case model.Level3:
		return newRigAt(t, model.Level3, usualIntervalMs)
	default:
		return newRig(t, usualIntervalMs)
	}
}

// generated is a history as it has arrived.
type generated struct {
	arrived   []request
	ambiguous bool
	periodMs  int64
	restartAt int
	// sent is what the client has reported, want what has arrived of that, and most what the arrivals can show.
	sent, want, most totals
}

func generate(h habits, n network, seed uint64, longest int) generated {
	random := rand.New(rand.NewPCG(seed, 18))
	announces := int(4 * math.Pow(float64(longest)/4, random.Float64()))
	// Some clients are impatient, and so have whole runs within one grace.
	periodMs := []int64{usualIntervalMs, usualIntervalMs, 600_000, 20_000}[random.IntN(4)]
	sent, ambiguous := h.history(random, announces, periodMs, random.IntN(4) > 0)
	arrived := n.deliver(random, sent, periodMs)
	n.loseReplies(seed, arrived)
	for i, q := range arrived {
		if next := q.serial + 1; h.serial && next < len(sent) && sent[next].atMs < q.atMs {
			arrived[i].replyLost = true
		}
	}
	g := generated{arrived, ambiguous, periodMs, random.IntN(len(sent)), reported(sent), reported(arrived), reported(arrived)}
	if h.reportsDisk && !n.orderly() {
		g.most.downloaded = g.sent.downloaded // a later run tells of the download that a lost announce had
	}
	return g
}

// played is a generated history, and what it counted.
type played struct {
	generated
	got totals
	rig *rig
}

func playHistory(t *testing.T, h habits, n network, seed uint64, longest int) played {
	p := played{generated: generate(h, n, seed, longest)}
	p.count(t, h, n, p.restartAt)
	return p
}

func (p *played) count(t *testing.T, h habits, n network, restartAt int) {
	r := newHistoryRig(t)
	r.keepsFirstTrackerID = h.echo == firstOnly
	p.want, p.got, p.rig = reported(p.arrived), r.play(p.arrived, restartAt), r
	if h.reportsDisk && !n.orderly() {
		// A later run tells of the download that a lost announce had.
		p.want.downloaded = max(p.want.downloaded, min(p.got.downloaded, p.sent.downloaded))
	}
}

// checkHistory returns what a history should count, and what it has.
func checkHistory(t *testing.T, h habits, n network, seed uint64, longest int) (want, got totals, periodMs int64) {
	p := playHistory(t, h, n, seed, longest)
	const wrong = "%s seed %d, %s, %d requests, period %d: counted %v, want %v"
	least := p.got
	if stock := h.echo == latest && h.prefix != "" && !h.reportsDisk; !stock && !h.numbers {
		least = least.plus(crossedBytes(p.arrived))
	}
	if h.echo == firstOnly && h.prefix == libtorrent {
		least = p.want // the real one takes each id, and is not redirected
	}
	switch {
	case p.got.exceeds(p.want) || n.orderly() && p.got.snatches > int64(1+h.copies):
		t.Errorf(wrong, "HIGH", seed, h.name, len(p.arrived), p.periodMs, p.got, p.want)
	case p.want.exceeds(least) && n.orderly() && !p.ambiguous:
		t.Errorf(wrong, "LOW", seed, h.name, len(p.arrived), p.periodMs, p.got, p.want)
	}
	return p.want, p.got, p.periodMs
}

// crossedBytes returns the bytes that were first reported within a patience of a request of another run, and
// what a run that is shorter than that may hide. Without tracker ids, either request may have overtaken the other.
func crossedBytes(arrived []request) (sum totals) {
	const longestPatienceMs = 300_000
	marks, startsMs := map[int]totals{}, map[int]int64{}
	for i := range arrived {
		q := &arrived[i]
		before := marks[q.run]
		marks[q.run] = before.higher(q.moved())
		if _, begun := startsMs[q.run]; !begun {
			startsMs[q.run] = q.atMs
		}
		if slices.ContainsFunc(arrived, func(o request) bool {
			return o.run != q.run && !o.again && max(o.atMs-q.atMs, q.atMs-o.atMs) <= longestPatienceMs
		}) {
			sum = sum.plus(totals{uploaded: marks[q.run].uploaded - before.uploaded, downloaded: marks[q.run].downloaded - before.downloaded})
		}
		if !q.again && q.atMs > startsMs[q.run] && q.atMs-startsMs[q.run] <= longestPatienceMs {
			sum = sum.plus(marks[q.run-1].lower(q.moved())) // it may have been the end of the run before
		}
	}
	return sum
}
