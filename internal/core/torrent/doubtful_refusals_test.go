package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// refusing has the requests from first to last refused, as those of a disabled member are.
func refusing(first, last int, requests []request) []request {
	for i := first; i <= last; i++ {
		requests[i].CountOnly = true
	}
	return requests
}

// withLinePerID gives each peer id its own tracker id, as a torrent that is added again has.
func withLinePerID(requests []request) []request {
	for i := range requests {
		requests[i].line += 100 * int(requests[i].PeerID[19])
	}
	return requests
}

// twoNewPasskeys has runs of 10, 30 and 5 bytes. Each has its own passkey, and the first two end after theirs is replaced.
func twoNewPasskeys(prefix string, crossed bool) []request {
	history := []said{{0, 1, start, 0, 0, 0}, {600, 1, stop, 10, 0, 0}, {601, 2, start, 0, 0, 0},
		{1200, 2, stop, 30, 0, 0}, {1201, 3, start, 0, 0, 0}, {1800, 3, stop, 5, 0, 0}}
	if crossed {
		history[3], history[4] = said{1200, 3, start, 0, 0, 0}, said{1201, 2, stop, 30, 0, 0}
	}
	requests := withLinePerID(echoed(prefix, history...))
	for i, s := range history {
		q, replaced := &requests[i], s.event == stop && s.id < 3
		q.Authorization.Passkey, q.URL = model.PasskeyHash(10+s.id), uint32(s.id)
		q.CountOnly, q.OldPasskey = replaced, replaced
	}
	return requests
}

func TestARunBetweenTwoChangesOfPasskeyIsCounted(t *testing.T) {
	for _, prefix := range []string{transmission, transmission4} {
		requireCount(t, 45, twoNewPasskeys(prefix, false))
	}
}

func TestASecondChangeOfPasskeyCanLoseARun(t *testing.T) {
	requireCount(t, 45, twoNewPasskeys(transmission, true))
}

// libtorrent sends no stopped for the second run, since none of its starts was acknowledged.
func TestARunWhoseStartsAreAllRefusedCanBeLost(t *testing.T) {
	const steps = "0 a started 0, 10 a stopped 10, 20 a started 0, 30 a started 30, 40 a started 0, 50 a - 0, 60 a - 45, 70 a stopped 50"
	requireCount(t, 90<<20, stepsOf(t, libtorrent, steps))
	requireCount(t, 90<<20, refusing(2, 3, stepsOf(t, libtorrent, steps)))
}

// The second peer id's start overtakes the first one's stopped, and the third one's start is lost.
func TestARefusedStoppedAfterAddingATorrentAgainCountsTooMuch(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, stop, 0, 0, 0}, said{2, 1, start, 0, 0, 0},
		said{3, 2, start, 0, 0, 0}, said{4, 1, stop, 20, 0, 0}, said{5, 2, periodic, 10, 0, 0}, said{6, 2, stop, 40, 0, 0},
		said{7, 3, stop, 0, 0, 0}, said{8, 3, start, 0, 0, 0}, said{9, 3, stop, 10, 0, 0}, said{10, 3, stop, 20, 0, 0}, said{11, 3, stop, 40, 0, 0})
	requireCount(t, 100, refusing(8, 11, withLinePerID(requests)))
}

// Two tiers report runs of 2, 17, 39, 0 and 85 bytes, each under its own peer id.
func addedAgainWhileRefused() []request {
	var requests []request
	for i, s := range []struct {
		url, id byte
		event   model.Event
		up      int64
	}{
		{2, 1, start, 0}, {1, 1, start, 0}, {2, 1, stop, 2}, {1, 1, stop, 2}, {1, 1, start, 0}, {2, 1, start, 0},
		{2, 1, start, 0}, {1, 1, start, 0}, {1, 2, start, 0}, {1, 1, stop, 17}, {2, 2, start, 0}, {2, 1, stop, 17},
		{1, 2, periodic, 22}, {2, 2, periodic, 22}, {2, 3, start, 0}, {1, 2, stop, 39}, {1, 3, start, 0}, {2, 2, stop, 39},
		{1, 3, stop, 0}, {2, 3, stop, 0}, {1, 4, start, 0}, {2, 4, start, 0}, {1, 4, start, 36}, {2, 4, start, 36},
		{1, 4, stop, 85}, {2, 4, stop, 85}, {1, 4, stop, 85}, {2, 4, stop, 85},
	} {
		q := said{0, s.id, s.event, s.up, 0, 0}.request(transmission4)
		q.atMs = 1000 + 500*int64(i)
		q.URL, q.line, q.serial, q.sentAtMs = uint32(s.url), int(s.url), i, q.atMs-1
		requests = append(requests, q)
	}
	return refusing(20, 25, withLinePerID(requests))
}

// Told that its torrent is unregistered, Transmission 4 neither retries its stopped nor resets its counters.
func TestARefusedStoppedResetsNoTier(t *testing.T) {
	const steps = "0 a started 0, 1800 a - 100, 2000 a stopped 101, 2200 a started 102, 2400 a stopped 103, 2600 a started 103"
	requireCount(t, 103<<20, refusing(2, 5, stepsOf(t, transmission4, steps)))
}

// Integration tests send these, with no tracker id and no time between them.
func TestQuickRunsOfAScriptAreCounted(t *testing.T) {
	requireCount(t, 95, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 30, 0, 0}, said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 12, 0, 0},
		said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 50, 0, 0}, said{0, 1, start, 0, 0, 0}, said{0, 1, stop, 3, 0, 0}))
	for _, prefix := range []string{libtorrent, transmission4} {
		requireCount(t, 42, requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 30, 0, 0}, said{1800, 1, start, 30, 0, 0},
			said{2700, 1, periodic, 37, 0, 0}, said{3600, 1, stop, 42, 0, 0}))
	}
}

// The stopped was refused. Its copy is acknowledged, but the client does not hear that.
func TestAnAcknowledgedCopyOfARefusedStoppedResetsNoTier(t *testing.T) {
	requests := refusing(1, 3, stepsOf(t, transmission4, "0 a started 0, 900 a stopped 20, 1100 a started 20, 1300 a - 64, 1500 a stopped 20, 3100 a - 64, 4900 a - 70"))
	requests[4].Addr = secondAddress
	requireCount(t, 70<<20, after(requests, copyOf(1, 4)))
}
