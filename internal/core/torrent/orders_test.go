package torrent_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// In these histories no chain of tracker ids orders the runs.

// keptTotalsTwin returns what has moved if each unmeasured client that can have kept its totals over its pauses has done so.
// Its resumes were lost then. Each of its requests that has less than an earlier one is a copy or was overtaken, within
// its patience if its reply was read. TestAClientThatKeepsItsTotalsCanSeemToReset has such histories.
func (r *rig) keptTotalsTwin(requests []request) (sum totals) {
	byID, resets := map[model.PeerID][]request{}, map[model.PeerID]bool{}
	for i, q := range requests {
		heard := &r.heard.requests[i]
		byID[q.PeerID] = append(byID[q.PeerID], q)
		for j, p := range requests[:i] {
			later := heard.Echoes >= j || heard.Read && q.atMs-p.atMs > patienceMs+5000
			silent := q.Event == model.EventNone && q.Uploaded|q.Downloaded == 0 // some clients send zeros between events
			resets[q.PeerID] = resets[q.PeerID] || p.PeerID == q.PeerID && q.Uploaded < p.Uploaded && later && !silent
		}
	}
	for id, own := range byID {
		var highest totals
		for _, q := range own {
			highest = highest.higher(totals{uploaded: q.Uploaded})
		}
		if resets[id] {
			highest = reported(own)
		}
		sum = sum.plus(totals{uploaded: highest.uploaded, downloaded: reported(own).downloaded})
	}
	return sum
}

func (r *rig) losesWithoutATwin(got totals, requests []request) bool {
	return r.keptTotalsTwin(requests).exceeds(got)
}

// Nothing is lost or delayed, and no restart could be a replay.
func TestGeneratedHistoriesWithoutFaultsAreExactOrHaveATwin(t *testing.T) {
	t.Parallel()
	for echo, lowMost := range map[echoing]int{never: 9, latest: 0} {
		all, low := echoingAs(echo, clients...), 0
		for seed := range uint64(400) {
			h := all[seed%uint64(len(all))]
			p := playHistory(t, h, networks[0], seed, 150)
			if p.ambiguous || !p.want.exceeds(p.got) || h.isDeafTransmission() {
				continue
			}
			if low++; low > lowMost || p.rig.losesWithoutATwin(p.got, p.arrived) {
				t.Errorf("echo %d, seed %d: counted %v of %v", echo, seed, p.got, p.want)
			}
		}
	}
}

func (h habits) isDeafTransmission() bool {
	return h.echo == never && strings.HasPrefix(h.prefix, "-TR")
}

// While it gets no tracker id, only time orders its runs. The measured clients are in TestRefusalsCostAnEchoingClientNoBytes.
func TestRefusalsCostAnUnknownClientNothingOnceItHasShownAReset(t *testing.T) {
	for seed := range uint64(1000) {
		r, requests := newRig(t, usualIntervalMs), refusedClient{prefix: "-XX1000-"}.history(rand.New(rand.NewPCG(seed, 5)))
		if got, want := r.play(requests, len(requests)/2), reported(requests); got.exceeds(want) || r.losesWithoutATwin(got, requests) {
			t.Errorf("seed %d: counted %v, want %v", seed, got, want)
		}
	}
}

// left ignores unfinished pieces, and downloaded does not. The second start has the running totals.
func TestAnUnfinishedPieceShowsNoReset(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 1000}, {1800, 1, periodic, 300, 200, 1000}, {2500, 1, model.EventCompleted, 500, 1000, 0}, {2600, 1, start, 600, 1000, 0}, {4400, 1, periodic, 600, 1000, 0}}
	for _, prefix := range []string{libtorrent, "-lt0D80-", "A2-1-36-", "-XX1000-"} {
		requireCount(t, 600, echoed(prefix, history...))
		requireCount(t, 600, requestsOf(prefix, history...))
	}
}

// The second run is free, and the reset shows after the freeleech has ended. Some of the first run's download is wasted.
func TestADownloadThatCountsLateKeepsItsFreeleech(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	copy(a.PeerID[:], "-XX1000-")
	r.setDownPercent(0)
	for i, s := range []said{{0, 1, start, 0, 0, 1000}, {0, 1, stop, 10, 100, 990}, {0, 1, start, 0, 0, 990}, {0, 1, stop, 20, 300, 950}, {0, 1, start, 0, 0, 950}} {
		if i == 4 {
			r.setDownPercent(100)
		}
		r.pass([]int64{0, usualIntervalMs, 1000, usualIntervalMs, usualIntervalMs}[i])
		r.send(saying(a, s.event, s.up, s.down, s.left), 0)
	}
	if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{0: 400}) {
		t.Errorf("the bytes by multiplier are %v", byPercent)
	}
}

// A copy of its first start, which was too old to be known by its counters, passed for a fresh key.
func TestAnOldKeyIsNotFresh(t *testing.T) {
	const losses, seed = 3, 1510010512
	all := echoingAs(latest, everyClient()...)
	checkHistory(t, all[seed%len(all)], networks[losses], seed, 150)
}

// Each run has a key of its own, as those of the black-box test's deaf traders have. TestALongLivedPeerLosesNoByte takes its time.
func TestQuickRunsUnderFreshKeysAreCounted(t *testing.T) {
	for _, gapMs := range []int64{1, 1000, 20_000} {
		for way := range 8 {
			follows, stops, prefix := way&1 != 0, way&2 != 0, []string{"-XX1000-", libtorrent}[way/4]
			r, random, a := newRig(t, usualIntervalMs), rand.New(rand.NewPCG(1, 7)), seeder(1, 1)
			copy(a.PeerID[:], prefix)
			send := map[bool]func(*model.Announce) model.AnnounceReply{true: r.follow, false: r.mustAnnounce}[follows]
			var want int64
			for run := range 100 {
				a.Key, a.Event, a.Uploaded = uint64(2*run+1), model.EventStarted, 0
				for range 20 {
					r.nowMs += gapMs
					send(a)
					a.Event, a.Uploaded = model.EventNone, a.Uploaded+1+random.Int64N(1<<20)
				}
				if stops {
					a.Event = model.EventStopped
				}
				send(a)
				want += a.Uploaded
			}
			if got := r.totals().uploaded; got != want {
				t.Errorf("%s, %d ms apart, follows %t, stops %t: counted %d of %d", prefix, gapMs, follows, stops, got, want)
			}
		}
	}
}

func TestKeysOfOneRunAddNothing(t *testing.T) {
	for name, c := range map[string]struct {
		mebibytes int64
		steps     string
		keys      []uint64
	}{
		"two URLs with one name":             {90, "0 a started 0, 1 a started 0, 10 a - 50, 11 a - 49, 20 a stopped 90, 21 a stopped 90", []uint64{1, 2, 1, 2, 1, 2}},
		"the second one's start is slow":     {90, "0 a started 0, 10 a - 50, 20 a started 0, 1800 a - 80, 1810 a - 90", []uint64{1, 1, 2, 2, 1}},
		"a key rotates just before the stop": {50, "0 a started 0, 600 a - 20, 700 a started 0, 701 a stopped 50", []uint64{1, 1, 2, 2}},
		"a first run's start comes late":     {80, "0 a started 0, 10 a - 50, 20 a started 0, 900 a - 80", []uint64{2, 2, 1, 2}},
	} {
		for _, prefix := range []string{"-XX1000-", libtorrent} {
			requests := stepsOf(t, prefix, c.steps)
			for i := range requests {
				requests[i].Key, requests[i].line = c.keys[i], 0
			}
			t.Run(name+prefix, func(t *testing.T) { requireCount(t, c.mebibytes<<20, requests) })
		}
	}
}

func withoutTrackerIDs(requests []request) []request {
	for i := range requests {
		requests[i].line = 0
	}
	return requests
}

func TestASecondRunThatPassesTheFirstCountsAtOnce(t *testing.T) {
	const twoRuns = "0 a started 0, 1800 a stopped 100, 1802 a started 0, 3600 a - 130, 3700 a stopped 150"
	requireCount(t, 250<<20, withoutTrackerIDs(stepsOf(t, "-XX1000-", twoRuns)))
	requireCount(t, 257<<20, withoutTrackerIDs(stepsOf(t, "-XX1000-", twoRuns+", 5000 a started 0, 6800 a - 7")))
}

func TestOneRunsStoppedsWithFreshCountersCountOnce(t *testing.T) {
	const resets = "0 a started 0, 900 a stopped 10, 1800 a started 0, "
	for name, steps := range map[string]string{
		"a retry":                 "3000 a stopped 100 lost, 3020 a stopped 101, 3030 a started 0",
		"the first attempt, late": "3020 a stopped 101, 3030 a started 0, 3040 a stopped 100 @3000",
		"a second URL's, late":    "3000 a stopped 100, 3010 a started 0, 3020 b stopped 101",
	} {
		for _, prefix := range []string{"-XX1000-", "A2-1-36-"} {
			t.Run(name+prefix, func(t *testing.T) { requireCount(t, 111<<20, withoutTrackerIDs(stepsOf(t, prefix, resets+steps))) })
		}
	}
}

// For other clients one machine with two addresses is a twin, but aria2 has one chain of ids.
func TestASecondMachineWithAria2sPeerIDIsCounted(t *testing.T) {
	requireCount(t, 440<<20, twoAria2Machines(t))
}

// In the twin a second tier's announce is slow, and the first tier's retry passes it. Debian's rTorrent does that (journal/counting-runs.md).
func TestRTorrentsResumeAtABackupURLLooksLikeASlowSecondTier(t *testing.T) {
	requireTwin(t, 400<<20, 300<<20, stepsOf(t, "-lt0D80-", "0 a started 0, 1800 a - 100, 1830 b - 0, 3630 b - 200, 4000 b stopped 300"))
}

// In each a start from zero is overtaken by its run's stopped and follows its redirect, and the resume with the totals is not heard in time.
func TestAClientThatKeepsItsTotalsCanSeemToReset(t *testing.T) {
	const losses = 3
	all := []habits{0: {keepsTotals: true}, 1: {keepsTotals: true, forgetsTrackerID: true, echo: latest}, 3: {keepsTotals: true, addresses: 2}}
	for _, seed := range []uint64{1520008101, 1520013595, 1520013959, 1520020268, 1520023736, 1520040004, 1520042955, 1520049685} {
		checkHistory(t, all[seed%4], []network{networks[losses], worseNetworks[1]}[seed/4%2], seed, 14)
	}
}

// Its resume is first heard with bytes. A second tier that takes over sends the same, and can have the first one's name.
func TestADeafAria2sLateResumeLooksLikeAFailover(t *testing.T) {
	for name, number := range map[string]int{"aria2-seeder-outage": 9, "aria2-seeder-two-tiers-one-down": 5} {
		heard := slices.DeleteFunc(readRecording(t, name).lines, func(h happening) bool { return !h.arrives || h.number > number })
		if len(heard) != 3 || heard[1].announce.Event != periodic || heard[2].announce.Event != start {
			t.Fatalf("%s has sent %v", name, heard)
		}
		heard[2].announce.URL = heard[0].announce.URL
		if got := replays[3].play(t, heard); got.uploaded != heard[2].announce.Uploaded {
			t.Errorf("%s: counted %d", name, got.uploaded)
		}
	}
	leecher := readRecording(t, "aria2-leecher-outage") // its left tells
	for _, p := range replays {
		if got := p.play(t, p.paced(&leecher)); got.totals != leecher.told {
			t.Errorf("%s: counted %v of %v", p.name, got.totals, leecher.told)
		}
	}
}

// The id in an announce of zeros was not noted, so its copy seemed to bring a new one, and made the scanner's address the client's.
func TestAScannersCopyOfZerosIsNoMove(t *testing.T) {
	const replays = 1
	g := generate(habits{idKept: true, keyPerRun: true, addresses: 2, keyPerURL: true, echo: latest}, networks[replays], 1540004347, 150)
	for i := range g.arrived {
		if q := &g.arrived[i]; q.again {
			q.Addr, q.scanned = addrOf(7), true
		}
	}
	if got := newRig(t, usualIntervalMs).play(g.arrived, -1); got.exceeds(g.most) {
		t.Errorf("counted %v of %v", got, g.most)
	}
}
