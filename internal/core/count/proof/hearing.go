package proof

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hearing is what a record knows of how its client takes replies.
type hearing struct {
	// echoes says that the client brings back each tracker id, and follows that it has brought back a ticket.
	echoes, follows bool
	// unanswered counts the redirects of new requests since the last that was followed.
	unanswered uint8
	// seen has two bytes for each different request that no new tracker id has vouched for, oldest first.
	seen []byte
	// idled counts how often the last of those has come again at the client's pace, last at idledMs.
	idled   uint8
	idledMs int64
}

const (
	// seenMax bounds seen, and echoersSeenMax does so for a client that echoes.
	seenMax, echoersSeenMax = 512, 8
	// unansweredMax redirects that are not followed show a client that follows none.
	unansweredMax = 3
	// idledMin repeats at the client's pace are no copies.
	idledMin = 2
	// redirectIntervalMinMs is the shortest interval at which tickets are used. Below it the grace is far
	// shorter than any client's patience, so a ticket could not place a request among its neighbours.
	redirectIntervalMinMs = 300_000
)

// hearsay is what is known of a request before anything of its reply comes back.
type hearsay struct {
	// readAfterMs is a time after which it was read by the axiom of the grace, or zero.
	readAfterMs int64
	novel       bool // it is no copy
	paced       bool // it repeats the last at the client's pace
	overtaken   bool // a later tracker id of its line has come back
	redirects   bool // its client may be redirected
}

// hear notes q among the requests that have been seen.
func (r *Record) hear(a *model.Announce, q *request, at Arrival) (h hearsay) {
	ignoresTickets := !r.follows && r.unanswered >= unansweredMax
	slow := at.Policy.IntervalMs >= redirectIntervalMinMs
	h.redirects = !a.Unread && !a.NoRedirect && !ignoresTickets && (slow || r.echoes)
	if q.echoed && q.echo.atMs > r.echoedMs && r.echoes {
		r.seen, r.idled, r.idledMs = r.seen[len(r.seen)-min(len(r.seen), 2*echoersSeenMax):], 0, 0
		h.novel = true
		return h
	}
	h.overtaken = q.echoed && r.hasLater(q)
	if h.overtaken {
		return h
	}
	h.novel, h.paced = r.see(a, at)
	if (h.novel || h.paced) && !h.redirects && (!r.echoes || a.Unread) {
		h.readAfterMs = at.NowMs - max(at.Policy.GraceMs(), 1000)
		q.settledMs = max(q.settledMs, h.readAfterMs)
	}
	return h
}

// hasLater reports whether q's client has echoed a later tracker id of q's URL than q does.
func (r *Record) hasLater(q *request) bool {
	if q.echo.atMs >= r.echoedMs {
		return false
	}
	for i := range r.known() {
		if p := &r.facts[i]; p.url != q.url || p.line != q.line && p.atMs < q.line {
			return false
		}
	}
	return true
}

func (r *Record) see(a *model.Announce, at Arrival) (novel, paced bool) {
	h := model.Mix(uint64(a.Uploaded) + model.Mix(uint64(a.Downloaded)+model.Mix(uint64(a.Left)+model.Mix(a.Key+uint64(a.Event)))))
	print := uint16(model.Mix(h + binary.LittleEndian.Uint64(a.PeerID[12:])))
	for i := len(r.seen) - 2; i >= 0; i -= 2 {
		if binary.LittleEndian.Uint16(r.seen[i:]) != print {
			continue
		}
		if i == len(r.seen)-2 && a.Event == model.EventNone && at.NowMs-r.idledMs >= at.Policy.IntervalMs/2 {
			r.idled, r.idledMs = min(r.idled+1, idledMin), at.NowMs
			return false, r.idled == idledMin
		}
		return false, false
	}
	kept := r.seen[len(r.seen)-min(len(r.seen), 2*(seenMax-1)) : len(r.seen) : len(r.seen)]
	r.seen, r.idled, r.idledMs = binary.LittleEndian.AppendUint16(kept, print), 0, at.NowMs
	return true, false
}

// asks reports whether q's total needs a redirect. Whoever replays a request from elsewhere gets none.
func (r *Record) asks(a *model.Announce, q *request, prompt *fact, heard hearsay, out *Outcome) bool {
	trusted := heard.novel || q.endpoint == r.home && !r.echoes
	if r.echoes && q.echoed && q.echo.atMs <= r.echoedMs {
		trusted = heard.novel && q.endpoint == r.home
	}
	if !heard.redirects || !trusted || r.knows(prompt, q.habit) {
		return false
	}
	// A client that echoes proves as much with its next announce, unless this reply is a refusal.
	if out.Pending.none() && r.echoes && !a.CountOnly {
		return false
	}
	if heard.novel {
		r.unanswered = min(r.unanswered+1, unansweredMax)
	}
	return true
}
