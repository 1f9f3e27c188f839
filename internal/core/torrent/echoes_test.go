package torrent_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// echoing is what a client does with the tracker ids of its replies.
type echoing uint8

const (
	never     echoing = iota
	latest            // as libtorrent, Transmission, rTorrent and aria2 do
	firstOnly         // which the protocol's text allows
)

// patienceMs is the longest that one of those four waits for a reply.
const patienceMs = 120_000

// replies are the tracker ids that clients have read, by line.
type replies struct {
	keepsFirst bool
	byLine     map[int][]model.TrackerID
	// echoed is by request, for its copies.
	echoed map[int]model.TrackerID
}

// exchange sends q with the last id that its client had read when it sent it.
func (h *replies) exchange(r *rig, q *request) {
	if h.byLine == nil {
		h.byLine, h.echoed = map[int][]model.TrackerID{}, map[int]model.TrackerID{}
	}
	id, again := h.echoed[q.serial]
	for _, read := range slices.Backward(h.byLine[q.line]) {
		if !again && read.AtMs < epochMs+q.sentAtMs {
			id = read
			break
		}
	}
	q.TrackerID, h.echoed[q.serial] = id, id
	reply, err := r.announce(&q.Announce)
	if err != nil {
		r.Fatal(err)
	}
	read := !again && !q.replyLost && !q.CountOnly && q.atMs-q.sentAtMs <= patienceMs
	if read && reply.TrackerID.Chain != 0 && (!h.keepsFirst || len(h.byLine[q.line]) == 0) {
		h.byLine[q.line] = append(h.byLine[q.line], model.ParseTrackerID(reply.TrackerID.Append(nil)))
	}
}

// loseReplies has draws of its own, so that a seed gives the same requests whether or not they echo.
func (n network) loseReplies(seed uint64, arrived []request) {
	random := rand.New(rand.NewPCG(seed, 28))
	for i := range arrived {
		arrived[i].replyLost = random.IntN(100) < n.lost
	}
}

func echoingAs(echo echoing, clients ...habits) []habits {
	clients = slices.Clone(clients)
	for i := range clients {
		clients[i].echo = echo
	}
	return clients
}

func TestGeneratedHistoriesWithTrackerIDs(t *testing.T) {
	checkHistories(t, echoingAs(latest, clients...), *histories)
}

func TestGeneratedHistoriesOfFurtherClientsWithTrackerIDs(t *testing.T) {
	checkHistories(t, echoingAs(latest, furtherClients...), *histories/4)
}

func TestGeneratedHistoriesWithOneTrackerID(t *testing.T) {
	// Transmission is known to take each.
	others := slices.DeleteFunc(slices.Concat(clients, furtherClients), func(h habits) bool { return strings.HasPrefix(h.prefix, "-TR") })
	checkHistories(t, echoingAs(firstOnly, others...), *histories/4)
}
