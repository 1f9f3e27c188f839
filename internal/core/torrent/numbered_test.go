package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func numbered(history ...said) []request {
	requests := requestsOf("", history...)
	for i := range requests {
		requests[i].Seq = uint64(i + 1)
	}
	return requests
}

// playShuffled sends the requests in any order, some of them twice, and leaves out the snatches.
func playShuffled(t *testing.T, random *rand.Rand, sent []request) totals {
	arrived := append(slices.Clone(sent), sent[random.IntN(len(sent))], sent[random.IntN(len(sent))])
	random.Shuffle(len(arrived), func(i, j int) { arrived[i], arrived[j] = arrived[j], arrived[i] })
	for i := range arrived {
		arrived[i].atMs = int64(i) * 1000
	}
	got := newHistoryRig(t).play(arrived, random.IntN(len(arrived)))
	got.snatches = 0
	return got
}

func TestWithSeqAnyOrderGivesTheSameTotal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 12))
	for name, c := range map[string]struct {
		history []said
		want    totals
	}{
		"the first is overtaken": {[]said{{0, 1, start, 0, 0, 0}, {0, 1, periodic, 100, 0, 0}, {0, 1, stop, 150, 0, 0}}, totals{uploaded: 150}},
		"the first has bytes":    {[]said{{0, 1, start, 70, 0, 0}, {0, 1, periodic, 100, 0, 0}, {0, 1, stop, 150, 0, 0}}, totals{uploaded: 80}},
		"a piece fails its check": {[]said{
			{0, 1, start, 0, 0, 900}, {0, 1, periodic, 100, 4, 900}, {0, 1, periodic, 110, 0, 900}, {0, 1, periodic, 120, 1, 900}, {0, 1, stop, 130, 1, 900},
		}, totals{uploaded: 130, downloaded: 4}},
	} {
		for range 100 {
			if got := playShuffled(t, random, numbered(c.history...)); got != c.want {
				t.Fatalf("%s: counted %v, want %v", name, got, c.want)
			}
		}
	}
	for _, h := range slices.Concat(clients, furtherClients) {
		for seed := uint64(0); h.numbers && seed < uint64(*histories/10); seed++ {
			random := rand.New(rand.NewPCG(seed, 12))
			sent, _ := h.history(random, 4+random.IntN(60), usualIntervalMs, false)
			if got, want := playShuffled(t, random, sent), reported(sent); got != want {
				t.Errorf("%s, seed %d: counted %v, want %v", h.name, seed, got, want)
			}
		}
	}
}

func TestAMissingNumberCountsHoweverManyRunsFollowIt(t *testing.T) {
	const runs = 1000
	history := []said{{0, 1, start, 0, 0, 0}, {0, 1, stop, 1000, 0, 0}}
	for range runs {
		history = append(history, said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 10, 0, 0})
	}
	sent := numbered(history...)
	if got := newHistoryRig(t).play(slices.Concat(sent[:1], sent[2:], sent[1:9]), runs).uploaded; got != 1000+10*runs {
		t.Errorf("counted %d, want %d", got, 1000+10*runs)
	}
}

// The second run's start is missing, so its first announce adds only its rise of download. Its stopped then shows the run.
func TestARunBehindAMissingStartCountsItsDownloadOnce(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 900}, said{0, 1, stop, 100, 20, 880},
		said{0, 1, start, 0, 0, 880}, said{0, 1, periodic, 30, 45, 835}, said{0, 1, periodic, 35, 70, 810}, said{0, 1, stop, 40, 100, 780})
	want := totals{uploaded: 140, downloaded: 120}
	for _, arrived := range [][]request{slices.Concat(sent[:2], sent[3:]), slices.Concat(sent[:2], sent[3:4], sent[5:])} {
		for from := model.Level1; from <= model.Level5; from++ {
			r, last := newRigAt(t, from, usualIntervalMs), len(arrived)-1
			got := r.play(arrived[:last], 3)
			r.policy.Raise(model.Level5)
			call(r, torrent.SetPolicy, r.policy)
			if got = got.plus(r.play(arrived[last:], 0)); got != want {
				t.Errorf("%d requests from level %d: counted %v, want %v", len(arrived), from, got, want)
			}
		}
	}
}

// Level 2 has counted the second run's stopped. The announce before it has more upload than the first run, and less download.
func TestARunBehindAMissingStartCountsItsUploadOnce(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 900}, said{0, 1, stop, 30, 200, 700},
		said{0, 1, start, 0, 0, 700}, said{0, 1, periodic, 35, 20, 680}, said{0, 1, stop, 40, 60, 640})
	r := newRigAt(t, model.Level2, usualIntervalMs)
	got := r.play(slices.Concat(sent[:2], sent[4:]), -1)
	r.policy.Raise(model.Level5)
	call(r, torrent.SetPolicy, r.policy)
	if got, want := got.plus(r.play(sent[3:4], 0)), (totals{uploaded: 70, downloaded: 260}); got != want {
		t.Errorf("counted %v, want %v", got, want)
	}
}
