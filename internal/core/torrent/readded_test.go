package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// readded has 4,300 bytes. Transmission removes the torrent after 1,000 and adds it again, and its started overtakes its stopped.
func readded(prefix string, url uint32) []request {
	requests := echoed(prefix, said{0, 1, start, 0, 0, 0}, said{600, 2, start, 0, 0, 0}, said{601, 1, stop, 1000, 0, 0},
		said{2400, 2, periodic, 3000, 0, 0}, said{2500, 2, stop, 3300, 0, 0})
	for i := range requests {
		if q := &requests[i]; q.PeerID == requests[0].PeerID {
			q.URL = 1
		} else {
			q.URL, q.line = url, q.line+100
		}
	}
	return requests
}

// The stopped of a verify bears the next peer id.
func TestATransmissionThatIsAddedAgainAndVerifiedKeepsBothRuns(t *testing.T) {
	requireCount(t, 200, after(echoed(third, said{0, 1, start, 0, 0, 0}, said{15, 1, stop, 100, 0, 0},
		said{18, 2, start, 0, 0, 0}, said{33, 3, stop, 100, 0, 0}, said{36, 3, start, 0, 0, 0}, said{170, 3, stop, 0, 0, 0}), forgetsID(2)))
}

func TestARunThatFollowsARemovalAtOnceIsCounted(t *testing.T) {
	for _, prefix := range []string{third, fourth} {
		requireCount(t, 4300, readded(prefix, 1))
		requireCount(t, 4300, readded(prefix, 2)) // as with a new passkey
	}
}

func TestTheRemovedTorrentsStoppedLeavesItsSuccessorListed(t *testing.T) {
	r, requests := newRig(t, usualIntervalMs), readded(third, 1)
	r.play(requests[:3], -1)
	if peers := call(r, torrent.Peers, torrent.PeersRequest{Member: 1}).Peers; len(peers) != 1 || peers[0].PeerID != requests[1].PeerID {
		t.Errorf("the list is %v", peers)
	}
}

func TestGeneratedHistoriesOfTorrentsThatAreAddedAgain(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var clients []tierHabits
	for _, prefix := range []string{third, fourth} {
		for _, h := range []tierHabits{
			{name: "one URL", tiers: 1},
			{name: "two URLs, verified when done", tiers: 2, verifiesWhenDone: true},
			{name: "two URLs with one name", tiers: 2, oneName: true},
			{name: "a slow URL", tiers: 2, slow: true},
		} {
			h.name, h.prefix, h.echoes, h.readds = prefix+" "+h.name, prefix, true, true
			clients = append(clients, h)
		}
	}
	checkTieredHistories(t, clients)
}
