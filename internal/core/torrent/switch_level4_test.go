package torrent_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var switchedHistories = flag.Int("switched-histories", 6, "how many histories of each client to count across the switch to level 4")

func (r *rig) raiseToLevel4() {
	r.policy.Raise(model.Level4)
	call(r, torrent.SetPolicy, r.policy)
	r.restart()
}

// countAcrossLevel4 has an earlier level count the requests before a position, and level 4 the rest. Clients keep their tracker ids.
func countAcrossLevel4(t *testing.T, from model.Level, requests []request, at int) totals {
	r := newRigAt(t, from, usualIntervalMs)
	var heard replies
	for i, q := range requests {
		if r.pass(epochMs + q.atMs - r.nowMs); i == at {
			r.raiseToLevel4()
		}
		heard.exchange(r, &q)
	}
	return r.totals()
}

// switches sums up how histories come out that are counted across the switch.
type switches struct {
	from        model.Level
	count, low  int
	bytes, lost int64
}

// check switches at a few places. The count may be no higher than the truth or than either level's own, and must
// not be lower than both if exact is set.
func (s *switches) check(t *testing.T, name string, requests []request, truth totals, exact bool, random *rand.Rand) {
	t.Helper()
	earlier, later := countAcrossLevel4(t, s.from, requests, -1), countAcrossLevel4(t, s.from, requests, 0)
	if s.from == model.Level2 && earlier.exceeds(truth) {
		return // what it has counted too much by the switch is not known
	}
	most, least := truth.higher(earlier).higher(later), earlier.lower(later).lower(truth)
	for range 4 {
		at := random.IntN(len(requests))
		got := countAcrossLevel4(t, s.from, requests, at)
		s.count, s.bytes, s.lost = s.count+1, s.bytes+least.uploaded, s.lost+max(0, least.uploaded-got.uploaded)
		if least.exceeds(got) {
			s.low++
		}
		if got.exceeds(most) || got.snatches > max(1, earlier.snatches, later.snatches) || exact && least.exceeds(got) {
			t.Errorf("%s, switched before %d of %d: counted %v of %v; level %d counts %v and level 4 %v", name, at, len(requests), got, truth, s.from, earlier, later)
		}
	}
}

func (s *switches) String() string {
	return fmt.Sprintf("%d of %d switches count less than both levels, by %.3f%% of the upload", s.low, s.count, 100*float64(s.lost)/float64(max(1, s.bytes)))
}

func TestGeneratedHistoriesAcrossTheSwitchToLevel4(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, echo := range []echoing{latest, never} {
		for _, n := range networks {
			t.Run(fmt.Sprint(n.name, ", echoed: ", echo == latest), func(t *testing.T) {
				t.Parallel()
				all := switches{from: model.Level3}
				for _, h := range echoingAs(echo, slices.Concat(clients, recordedClients)...) {
					if h.copiesID {
						continue // two machines under one peer id break an axiom
					}
					exact := n.name == "perfect" && echo == latest && !h.forgetsTrackerID && !h.keyPerRun // those resume without an id
					for seed := range uint64(*switchedHistories) {
						g := generate(h, n, seed, 40)
						all.check(t, fmt.Sprint(h.name, ", seed ", seed), g.arrived, g.sent, exact, rand.New(rand.NewPCG(seed, 4)))
					}
				}
				t.Log(&all)
			})
		}
	}
}

func TestTransmissionsTiersAcrossTheSwitchToLevel4(t *testing.T) {
	t.Parallel()
	for _, from := range []model.Level{model.Level2, model.Level3} {
		for _, h := range tieredClients {
			all := switches{from: from}
			h.echoes = true
			for seed := range uint64(*switchedHistories) {
				sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
				exact := from == model.Level3 && !h.adds && !h.edits
				all.check(t, fmt.Sprint(h.name, ", seed ", seed), sent, told(sent), exact, rand.New(rand.NewPCG(seed, 4)))
			}
			t.Logf("from level %d, %-36s %v", from, h.name, &all)
		}
	}
}

// The runs of a client with seq arrive in any order, and the switch comes before each request in turn.
func TestNumbersThatAreMissingAtTheSwitchToLevel4Count(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 9))
		var history []said
		var want int64
		for range 3 {
			first, last := 1+random.Int64N(1000), 1+random.Int64N(1000)
			history, want = append(history, said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, first, 0, 0}, said{0, 1, stop, first + last, 0, 0}), want+first+last
		}
		requests := requestsOf("", history...)
		for i := range requests {
			requests[i].Seq = uint64(i + 1)
		}
		random.Shuffle(len(requests)-1, func(i, j int) { requests[i+1], requests[j+1] = requests[j+1], requests[i+1] })
		requests = append(requests, requests...)
		for at := range requests {
			if got := countAcrossLevel4(t, model.Level3, requests, at).uploaded; got != want {
				t.Errorf("seed %d, switched before %d: counted %d of %d", seed, at, got, want)
			}
		}
	}
}

// Level 3 gives no tracker id while it holds a resumed client's bytes back, and the client then has none to echo.
func TestAClientThatResumesJustBeforeTheSwitchToLevel4GetsAnIDAndDoesNotLag(t *testing.T) {
	for _, from := range []model.Level{model.Level2, model.Level3} {
		for _, prefix := range []string{libtorrent, "-lt0D80-", "A2-1-37-"} {
			r := newRigAt(t, from, usualIntervalMs)
			r.converse(trackerID{}, prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, stop, 1000, 0, 0})
			r.converse(trackerID{}, prefix, said{1810, 1, start, 0, 0, 0})
			r.converse(trackerID{}, prefix, said{1820, 1, periodic, 30, 0, 0})
			r.raiseToLevel4()
			id := r.converse(trackerID{}, prefix, said{3620, 1, periodic, 60, 0, 0})
			if got := r.totals().uploaded; id.receipt.Empty() || got != 1060 {
				t.Errorf("%s from level %d: counted %d of 1060, and it has an id: %t", prefix, from, got, !id.receipt.Empty())
			}
		}
	}
}

// The client is deaf and gets no redirects at this interval, so only what has been seen tells the copy from a restart.
func TestACopyOfAStartFromBeforeTheSwitchToLevel4OpensNoRun(t *testing.T) {
	r, a := newRigAt(t, model.Level3, briefIntervalMs), seeder(1, 1)
	first := *a
	r.mustAnnounce(a)
	r.raiseToLevel4()
	for a.Event, a.Uploaded = model.EventNone, 100; a.Uploaded <= 300; a.Uploaded += 100 {
		r.pass(briefIntervalMs)
		r.mustAnnounce(a)
		r.pass(briefIntervalMs)
		r.mustAnnounce(&first)
	}
	if got := r.totals().uploaded; got != 300 {
		t.Errorf("counted %d of 300", got)
	}
}

// Each run after the first comes in any order, so a start is often missing at the switch. Its run then seems to go on from the last.
func TestShuffledRunsCountExactlyAcrossTheSwitchToLevel4(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 5))
		r, a := newRigAt(t, model.Level2+model.Level(seed%2), shortIntervalMs), seeder(1, 1)
		var sent []model.Announce
		var want totals
		for run := range 6 {
			first, rises := len(sent), 1+random.IntN(4)
			a.Event, a.Uploaded, a.Downloaded = model.EventStarted, 0, 0
			for i := range 1 + rises {
				if i > 0 {
					a.Event, a.Uploaded, a.Downloaded = model.EventNone, a.Uploaded+1+random.Int64N(8<<20), a.Downloaded+1+random.Int64N(8<<20)
				}
				a.Seq, a.Left = a.Seq+1, 1<<30-a.Downloaded
				sent = append(sent, *a)
			}
			sent[len(sent)-1].Event = model.EventStopped
			want.uploaded, want.downloaded = want.uploaded+a.Uploaded, want.downloaded+a.Downloaded
			if own := sent[first:]; run > 0 {
				random.Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
			}
		}
		at := random.IntN(len(sent))
		for i := range sent {
			if r.pass(100); i == at {
				r.raiseToLevel4()
			}
			r.mustAnnounce(&sent[i])
		}
		if got := r.totals(); got.uploaded != want.uploaded || got.downloaded != want.downloaded {
			t.Errorf("seed %d: counted %v, want %v", seed, got, want)
		}
	}
}
