package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func expectNumber(t *testing.T, what string, got, want int64) {
	if t.Helper(); got != want {
		t.Errorf("%s: %d, want %d", what, got, want)
	}
}

// rolesAfter counts the peers that the requests leave listed.
func rolesAfter(t *testing.T, requests []request) (seeders, leechers int64) {
	r := newRig(t, usualIntervalMs)
	r.play(requests, -1)
	for _, p := range r.listedPeersOf(hashOf(1)).Peers {
		if p.Left == 0 {
			seeders++
		} else {
			leechers++
		}
	}
	return seeders, leechers
}

func TestADownloadThatBeginsAgainIsListed(t *testing.T) {
	_, leechers := rolesAfter(t, after(echoed(third, said{0, 1, start, 0, 0, 1000}, said{20, 1, stop, 10, 100, 900}, said{30, 2, start, 0, 0, 1000}), forgetsID(2)))
	expectNumber(t, "leechers", leechers, 1)
}

func TestATransmissionThatIsAddedAgainLeavesWithItsStopped(t *testing.T) {
	requests := after(echoed(third, said{0, 1, start, 0, 0, 1000}, said{20, 2, start, 0, 0, 500},
		said{22, 1, stop, 0, 500, 500}, said{25, 2, stop, 0, 0, 500}), sentAt(2, 19))
	requests[1].line, requests[3].line = 2, 2
	_, leechers := rolesAfter(t, requests)
	expectNumber(t, "leechers", leechers, 0)
}

func TestALateOrRepeatedRequestLeavesTheListing(t *testing.T) {
	const client = "-qB4520-"
	relaunched := after(echoed(client, said{0, 1, start, 0, 0, 800}, said{2, 1, periodic, 0, 100, 700}, said{3, 2, start, 0, 0, 700},
		said{4, 2, completed, 0, 700, 0}, said{5, 2, periodic, 0, 700, 0}, said{6, 1, periodic, 0, 100, 700}), sentAt(5, 1), copyOf(1, 5))
	for i := 2; i < 5; i++ {
		relaunched[i].Key, relaunched[i].line = 2, 2
	}
	for name, requests := range map[string][]request{
		"a copy from a crashed launch": relaunched,
		"an overtaken announce": after(echoed(client, said{0, 1, start, 0, 0, 800}, said{2, 1, completed, 0, 800, 0},
			said{3, 1, periodic, 0, 700, 100}), sentAt(2, 1)),
		"an overtaken stopped": after(echoed(client, said{0, 1, start, 0, 0, 0}, said{1, 1, periodic, 100, 0, 0},
			said{3, 1, start, 0, 0, 0}, said{4, 1, periodic, 10, 0, 0}, said{5, 1, stop, 150, 0, 0}), sentAt(4, 2)),
	} {
		seeders, _ := rolesAfter(t, requests)
		expectNumber(t, "seeders after "+name, seeders, 1)
	}
	_, leechers := rolesAfter(t, requestsOf("", said{0, 1, start, 0, 0, 800}, said{1, 1, stop, 1, 100, 700},
		said{2, 1, start, 1, 100, 700}, said{3, 1, stop, 1, 100, 700}))
	expectNumber(t, "leechers after a deaf client's second stopped", leechers, 0)
}

func TestAFinishedDownloadMakesASnatch(t *testing.T) {
	sent := numbered(said{1, 1, start, 0, 0, 1000}, said{2, 1, completed, 0, 1000, 0}, said{0, 1, stop, 0, 1000, 0})
	restarted := after(echoed("-LT2080-", said{0, 1, start, 0, 0, 1000}, said{10, 1, stop, 0, 500, 500},
		said{20, 2, completed, 0, 500, 0}, said{23, 2, periodic, 0, 500, 0}), forgetsID(2))
	restarted[2].Key, restarted[3].Key = 2, 2
	for name, requests := range map[string][]request{
		"numbers 3, 1 and 2": {sent[2], sent[0], sent[1]}, "a lost started": restarted, "a lost stopped and started": {restarted[0], restarted[2]},
	} {
		expectNumber(t, "snatches after "+name, newRig(t, usualIntervalMs).play(requests, -1).snatches, 1)
	}
}

func TestWithSeqACopyEarnsNoSeedingTime(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	requests := numbered(said{0, 1, start, 0, 0, 0}, said{30, 1, periodic, 0, 0, 0}, said{90, 1, start, 0, 0, 0})
	requests[2].Seq = 1
	r.play(requests, -1)
	call(r, torrent.Unlist, model.Unlistings{{Number: 1, Member: 1}}) // which books the seeding time
	expectNumber(t, "seconds of seeding", r.listedPeersOf(hashOf(1)).SeededMs/1000, 30)
}

// aria2 keeps its peer id and key, and forgets its tracker id. So only a redirect tells this started from a copy of the first.
func TestOnlyItsOwnClientListsAStoppedPeerAgain(t *testing.T) {
	for _, laterSec := range []int64{30, 5000} {
		history := func() []request {
			return after(echoed("A2-1-36-", said{0, 1, start, 0, 0, 1000}, said{10, 1, periodic, 5, 50, 950}, said{20, 1, stop, 10, 100, 900},
				said{laterSec, 1, start, 0, 0, 1000}), forgetsID(3))
		}
		_, leechers := rolesAfter(t, history())
		expectNumber(t, "leechers after a start", leechers, 1)
		_, leechers = rolesAfter(t, after(history(), copyOf(0, 3)))
		expectNumber(t, "leechers after a copy", leechers, 0)
	}
}

func TestAReplayFromElsewhereLeavesASeederWhereItIs(t *testing.T) {
	r, requests := newRig(t, usualIntervalMs), after(echoed("-qB4520-", said{0, 1, start, 0, 0, 800}, said{1, 1, completed, 0, 800, 0},
		said{2, 1, periodic, 10, 800, 0}, said{3, 1, start, 0, 0, 800}), copyOf(0, 3))
	requests[3].Addr = addrOf(7)
	r.play(requests, 3)
	if peers := r.listedPeersOf(hashOf(1)).Peers; len(peers) != 1 || peers[0].Left != 0 || peers[0].Addrs[0] != requests[0].Addr {
		t.Errorf("listed: %+v", peers)
	}
}

// The lost cluster heard the leecher stop, and the member then put the file in place.
func TestASeederThatStartsAfterARestoreMakesNoSnatch(t *testing.T) {
	r := newSiteRig(t)
	r.grantToken()
	leecher := r.launch("-qB4520-", 1)
	leecher.say(start, 0, 1000)
	leecher.say(periodic, 400, 600)
	r.restore(100, 60_000)
	r.launch("-qB4520-", 2).say(start, 0, 0)
	expectNumber(t, "snatches", r.totals().snatches, 0)
	if r.tokens() != 1 {
		t.Error("the token has ended without a snatch")
	}
}

func TestASecondURLsLateStoppedLeavesAResumedClientListed(t *testing.T) {
	seeders, _ := rolesAfter(t, stepsOf(t, third, "0 a started 0, .1 b started 0, 27 a stopped 100, id, 30 a started 0, 30.1 b stopped 100"))
	expectNumber(t, "seeders", seeders, 1)
}

func TestACopyFromAReplacedLaunchIsNotRedirected(t *testing.T) {
	r := newSiteRig(t)
	first := r.launch("-qB4520-", 1)
	first.say(start, 0, 800)
	old := first.say(completed, 800, 0)
	r.launch("-qB4520-", 2).say(start, 0, 800)
	if reply := r.mustAnnounce(r.admit(old, 0)); !reply.Ticket.Empty() || reply.Leechers != 1 {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestBehindAMirrorAStartThatLacksMoreIsBelieved(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	requests := requestsOf("", said{0, 1, start, 0, 0, 800}, said{900, 1, completed, 0, 800, 0}, said{1000, 1, start, 0, 0, 800})
	for i := range requests {
		requests[i].Unread = true
	}
	r.play(requests, -1)
	expectNumber(t, "downloads", call(r, torrent.ReadLeeching, torrent.LeechingRequest{Member: 1}).Torrents, 1)
}

func TestWithSeqAnyOrderMakesOneSnatch(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 1000}, said{0, 1, periodic, 0, 400, 600}, said{0, 1, completed, 0, 1000, 0},
		said{0, 1, stop, 5, 1000, 0}, said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, 7, 0, 0})
	random := rand.New(rand.NewPCG(1, 39))
	for range 300 {
		arrived := append(slices.Clone(sent), sent[random.IntN(len(sent))])
		random.Shuffle(len(arrived), func(i, j int) { arrived[i], arrived[j] = arrived[j], arrived[i] })
		if got := newRig(t, usualIntervalMs).play(arrived, -1); got != (totals{12, 1000, 1}) {
			var order []uint64
			for _, q := range arrived {
				order = append(order, q.Seq)
			}
			t.Fatalf("the order %v counts %v", order, got)
		}
	}
}

func TestACopiedStartListsNoEchoingClientThatHasStopped(t *testing.T) {
	for url := range uint32(2) {
		requests := echoed("-qB4520-", said{0, 1, start, 0, 0, 800}, said{1700, 1, completed, 9, 800, 0}, said{3400, 1, stop, 20, 800, 0},
			said{5100, 1, start, 0, 0, 0}, said{6800, 1, stop, 5, 0, 0})
		copied := requests[3]
		copied.atMs, copied.again, copied.URL = requests[4].atMs+10, true, copied.URL+url
		seeders, _ := rolesAfter(t, append(requests, copied))
		expectNumber(t, "seeders", seeders, 0)
	}
}

// aria2 forgets its tracker id at a pause, so its resume is redirected, and its stopped echoes the id of that.
func TestARunAsLargeAsTheLastEndsWithItsStopped(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	for _, fromSec := range []int64{0, 100} {
		var id trackerID
		for _, q := range requestsOf("A2-1-36-", said{fromSec, 1, start, 0, 0, 0}, said{fromSec + 50, 1, stop, 700, 0, 0}) {
			r.pass(epochMs + q.atMs - r.nowMs)
			id.echoIn(&q.Announce)
			reply := r.mustAnnounce(&q.Announce)
			if q.Ticket = reply.Ticket; !q.Ticket.Empty() {
				r.pass(20)
				reply = r.mustAnnounce(&q.Announce)
			}
			id = id.after(reply)
		}
	}
	expectNumber(t, "listed peers", int64(len(r.listedPeersOf(hashOf(1)).Peers)), 0)
}
