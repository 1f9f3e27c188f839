package torrent_test

import (
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is what a client does with replies: it echoes tracker ids, and follows redirects.

// trackerID is a tracker id of any feature level, as a client keeps it.
type trackerID struct {
	old     model.TrackerID
	receipt model.Receipt
}

func (id trackerID) echoIn(a *model.Announce) { a.TrackerID, a.Echo = id.old, id.receipt }

// after returns the id that a client has once it has read a reply. It keeps its own if that has none.
func (id trackerID) after(reply model.AnnounceReply) trackerID {
	switch {
	case !reply.Receipt.Empty():
		return trackerID{receipt: model.ParseReceipt(reply.Receipt.Append(nil))}
	case reply.TrackerID.Chain != 0:
		return trackerID{old: model.ParseTrackerID(reply.TrackerID.Append(nil))}
	}
	return id
}

// replies are the tracker ids that clients have read, by line.
type replies struct {
	keepsFirst bool
	byLine     map[int][]readID
	// echoed is by request, for its copies.
	echoed map[int]trackerID
}

type readID struct {
	trackerID
	atMs int64
}

// isRead reports whether anybody reads the reply to q.
func (q *request) isRead() bool {
	return q.scanned || !q.again && !q.replyLost && q.atMs-q.sentAtMs <= patienceMs
}

// exchange sends q with the last id that its client had read when it sent it, and follows a redirect if it reads one.
func (h *replies) exchange(r *rig, q *request) (redirected bool) {
	if h.byLine == nil {
		h.byLine, h.echoed = map[int][]readID{}, map[int]trackerID{}
	}
	id, again := h.echoed[q.serial]
	if q.line == 0 {
		id, again = trackerID{}, false
	}
	for _, read := range slices.Backward(h.byLine[q.line]) {
		if !again && read.atMs < q.sentAtMs {
			id = read.trackerID
			break
		}
	}
	h.echoed[q.serial] = id
	a := q.Announce
	id.echoIn(&a)
	reply, read := r.mustAnnounce(&a), !again && q.isRead() || q.scanned
	redirected = !reply.Ticket.Empty()
	if !q.again && !again {
		r.heard.note(&a, q.atMs, id, trackerID{}.after(reply), redirected && read && !q.followUpLost)
	}
	if a.Ticket = reply.Ticket; redirected {
		if read = read && !q.followUpLost; read {
			r.followUps++
			reply, read = r.mustAnnounce(&a), !q.lastReplyLost
		}
	}
	keeps := q.line != 0 && !q.CountOnly && !q.scanned && (!h.keepsFirst || len(h.byLine[q.line]) == 0)
	if next := (trackerID{}).after(reply); read && keeps && next != (trackerID{}) {
		h.byLine[q.line] = append(h.byLine[q.line], readID{next, q.atMs})
	}
	return redirected
}

// loseReplies has draws of its own, so that a seed gives the same requests whether or not they echo or are redirected.
func (n network) loseReplies(seed uint64, arrived []request) {
	random := rand.New(rand.NewPCG(seed, 28))
	for i := range arrived {
		arrived[i].replyLost = random.IntN(100) < n.lost
	}
	for i := range arrived {
		arrived[i].followUpLost, arrived[i].lastReplyLost = random.IntN(100) < n.lost, random.IntN(100) < n.lost
	}
}

// converse sends announces that each echo the last reply, and returns the id to echo next.
func (r *rig) converse(id trackerID, prefix string, history ...said) trackerID {
	r.Helper()
	for _, q := range requestsOf(prefix, history...) {
		r.pass(epochMs + q.atMs - r.nowMs)
		id.echoIn(&q.Announce)
		reply := r.mustAnnounce(&q.Announce)
		if q.Ticket = reply.Ticket; !q.Ticket.Empty() {
			reply = r.mustAnnounce(&q.Announce)
		}
		id = id.after(reply)
	}
	return id
}
