package proof_test

import (
	"flag"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var oracleHistories = flag.Int("oracle-histories", 3000, "how many random histories to check for each client")

var oracleSeed = flag.Uint64("oracle-seed", 0, "added to the seeds of the random histories and of the model")

// play counts a history, base included, and marks the replies that are proven to have been read.
// follows says whose redirects are followed. The first always is, or the client would be counted by the grace.
func play(t *testing.T, h *oracle.History, follows []bool) int64 {
	p := peer{TB: t, counted: h.Requests[0].Uploaded}
	first := true
	receipts := make([]model.Receipt, len(h.Requests))
	for i := range h.Requests {
		q := &h.Requests[i]
		a := announceOf(h.Prefix, q.Event, q.Uploaded)
		a.Addr, a.URL, a.PeerID[19] = netip.AddrPortFrom(a.Addr.Addr(), uint16(q.Endpoint)), uint32(1+q.URL), byte(q.ID)
		if q.Left != 0 {
			a.Uploaded, a.Downloaded, a.Left = 0, q.Uploaded, q.Left
		}
		if a.OldPasskey, a.CountOnly = q.OldPasskey, q.OldPasskey; q.Echoes >= 0 {
			a.Echo, h.Requests[q.Echoes].Read = receipts[q.Echoes], true
		}
		out := p.observe(&a, q.AtMs)
		if receipts[i] = out.Receipt; out.Ask && (follows[i] || first) {
			a.Ticket, q.Read, first = out.Receipt, true, false
			p.observe(&a, q.AtMs)
		}
	}
	return p.counted
}

// randomHistory is arbitrary, and no generator of clients restricts it. Some have no world at all.
func randomHistory(random *rand.Rand, prefix string) (h oracle.History, follows []bool) {
	const started, none, stopped, completed = model.EventStarted, model.EventNone, model.EventStopped, model.EventCompleted
	h.Prefix = prefix
	tiered, urls, deaf := prefix[:3] == "-TR", 1+random.IntN(3), random.IntN(6) == 0
	lastAt, atMs, id := []int{-1, -1, -1}, int64(1e6), 0
	for i := range 2 + random.IntN(6) {
		atMs += []int64{1000, 70_000, 200_000, 1800_000}[random.IntN(4)]
		q := oracle.Request{AtMs: atMs, URL: random.IntN(urls), Uploaded: random.Int64N(4), Endpoint: random.IntN(6) / 5}
		q.Event = []model.Event{started, started, none, none, none, stopped, stopped, completed}[random.IntN(8)]
		if tiered && urls == 1 {
			q.Endpoint = 0 // a further tier's start under one name and from elsewhere is taken for a replay
		}
		if i == 0 && random.IntN(4) > 0 {
			q.Event = started
		}
		if q.Event == started && random.IntN(3) > 0 {
			q.Uploaded = 0
		}
		if tiered && q.Event != none && random.IntN(4) == 0 {
			id++
		}
		q.ID, q.Echoes = max(0, id-random.IntN(10)/9), lastAt[q.URL]
		if older := random.IntN(i + 1); older < i && random.IntN(4) == 0 && h.Requests[older].URL == q.URL {
			q.Echoes = older
		}
		// A refusal has no tracker id.
		if deaf || random.IntN(5) == 0 || q.Echoes >= 0 && h.Requests[q.Echoes].OldPasskey {
			q.Echoes = -1
		}
		q.OldPasskey = q.URL == 0 && random.IntN(12) == 0
		if prefix == unmeasured && q.Event == none {
			q.Uploaded = max(1, q.Uploaded) // its zeros say nothing
		}
		h.Requests, follows, lastAt[q.URL] = append(h.Requests, q), append(follows, random.IntN(3) > 0), i
	}
	return h, follows
}

const unmeasured = "-XX1000-"

func TestNoWorldHasLessThanIsCounted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, prefix := range []string{"-qB4520-", "-lt0D80-", "A2-1-36-", unmeasured, "-TR3000-", "-TR4000-"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1+*oracleSeed, 2))
			var least, above int
			for range *oracleHistories {
				h, follows := randomHistory(random, prefix)
				counted := play(t, &h, follows)
				if w, found := h.Find(counted - 1); found {
					t.Errorf("counted %d of %+v, but this has less:\n%s", counted, h.Requests, h.Tell(w))
					if above++; above == 3 {
						return
					}
				} else if _, found = h.Find(counted); found {
					least++
				}
			}
			t.Logf("%d histories count their least total, and the others count less or have no world", least)
			if least < *oracleHistories/2 {
				t.Errorf("only %d histories count their least total", least)
			}
		})
	}
}

// The second tier's announce of 0 may have been read before the first one's of 3, but it lacks the same bytes.
func TestEqualLeftTiesTheDownloadsOfTwoTiers(t *testing.T) {
	h := oracle.History{Prefix: "-TR3000-", Requests: []oracle.Request{
		{AtMs: 1000, Event: model.EventStarted, Left: 9, Echoes: -1},
		{AtMs: 34_000, URL: 1, Event: model.EventStarted, Left: 6, Echoes: -1},
		{AtMs: 37_000, Uploaded: 3, Left: 6, Echoes: -1},
		{AtMs: 40_000, URL: 1, Left: 6, Echoes: 1},
		{AtMs: 52_000, URL: 1, Uploaded: 4, Left: 2, Echoes: 3},
	}}
	counted := play(t, &h, make([]bool, len(h.Requests)))
	_, less := h.Find(6)
	if _, exact := h.Find(7); counted != 7 || less || !exact {
		t.Errorf("counted %d of 7; a world has that: %t, and one has less: %t", counted, exact, less)
	}
}
