package proof

import (
	"bytes"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hearing is what a record knows of how its client takes replies.
type hearing struct {
	// echoes says that the client brings back each tracker id, and follows that it has brought back a ticket.
	echoes, follows bool
	// bare says that it has gone on from its start without a tracker id, and resumedBare that Transmission has resumed so.
	bare, resumedBare bool
	// ignores says that it has been redirected, and has never followed.
	ignores bool
	// unanswered counts the redirects of new requests since the last that was followed.
	unanswered uint8
	// seen has a fingerprint of each different request that no new tracker id has vouched for, oldest first.
	seen []byte
	// wide gives each a further byte. It is for a client that may be deaf and have hundreds, unless level 4 has begun them.
	wide bool
	// idled counts how often the last of those has come again at the client's pace, last at idledMs.
	idled   uint8
	idledMs int64
	// Two machines at one endpoint take turns, so their counters keep falling. watched is how many further
	// new requests a fall is remembered for, and crowded says that another came in that time.
	watched uint8
	crowded bool
	// united says that two endpoints have reported the same bytes at once, and so are one client's.
	united bool
	// inherited says that seen lacks the requests from before the record.
	inherited bool
	// keeps says that it has kept its counters over a pause, whatever its peer id says.
	keeps bool
	// ended is a doubled Transmission's last stopped that cannot have held an earlier run.
	ended Pair
	// doubled says that one run has started twice at one name and endpoint, so two URLs may have that name.
	doubled bool
}

const (
	// printBytesMax is the size of a wide fingerprint. A collision can only lose bytes.
	printBytesMax = 4
	// seenMax bounds seen, and echoersSeenMax does so for a client that echoes.
	seenMax, echoersSeenMax = 512, 32
	// unansweredMax redirects that are not followed show a client that follows none.
	unansweredMax = 3
	// watchedMax is the most for watched, and deafMin different requests without a tracker id show a deaf client.
	watchedMax, deafMin = 4, 6
	atOnceMs            = 2000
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
	again       bool // a request like it has been seen
	paced       bool // it repeats the last at the client's pace
	foreign     bool // it looks like a copy, and is left out
	stray       bool // it is foreign, although it is new
	unasked     bool // no redirect can test it
	overtaken   bool // a later tracker id of its line has come back
	partsRuns   bool // its ticket would
	redirects   bool // its client may be redirected
}

// hear notes q among the requests that have been seen.
func (r *Record) hear(a *model.Announce, q *request, at Arrival) (h hearsay) {
	ignoresTickets := !r.follows && r.unanswered >= unansweredMax || r.series.resends
	slow := at.Policy.IntervalMs >= redirectIntervalMinMs
	h.redirects = !a.Unread && !a.NoRedirect && !ignoresTickets && (slow || r.echoes)
	h.unasked = !h.redirects
	if q.echoed && q.echo.atMs > r.echoedMs && r.echoes && !at.Seen {
		r.seen, r.idled, r.idledMs = r.seen[len(r.seen)-min(len(r.seen), r.printBytes()*echoersSeenMax):], 0, 0
		h.novel = true
		return h
	}
	h.novel, h.paced = r.see(a, q.atMs, at)
	h.again = !h.novel || at.Seen
	if excused := h.novel && r.mayHaveMissedAResume(at); r.strays(q) && !excused {
		return hearsay{foreign: true, stray: h.novel, unasked: h.unasked}
	}
	// Of a client that echoes, too few requests are remembered to know a replay from elsewhere.
	atHome := q.endpoint == r.home
	atURL, _ := r.lastOf(func(p *fact) bool { return p.url == q.url })
	mayResume := q.habit == unmeasured && q.counter.none() && r.runs.stoppedAt(q.endpoint)
	own := atHome || mayResume
	h.foreign = !h.novel && !own && atURL != nil
	if !h.novel && r.bare && !r.echoes && atURL != nil && q.habit == tiered && q.event == model.EventStarted {
		// Without ids, a start in mid-run may be an added tier's with the same name. Its next request shows that.
		h.foreign = h.foreign || !atURL.stopped && !q.counter.covers(atURL.counter)
	}
	if !atHome && r.mayPredate(q, at) {
		h.novel, h.foreign = false, true
	}
	h.overtaken = q.echoed && r.hasLater(q)
	h.novel, h.paced = h.novel && !at.Seen && !h.overtaken && (atHome || !r.echoes), h.paced && atHome && !r.echoes
	r.united = r.united || !atHome && !q.counter.none() && r.repeats(q) && q.atMs-r.latest.ChangedAtMs < atOnceMs
	r.bare = r.bare || !q.echoed && q.event != model.EventStarted
	if !q.showsResets {
		r.grantGrace(a, q, &at, &h)
	}
	return h
}

// noteSecondStart sets doubled.
func (r *Record) noteSecondStart(a *model.Announce, q *request, heard hearsay) {
	if heard.foreign || r.echoes && !a.CountOnly {
		return
	}
	if last, _ := r.lastOf(q.sameWay); last != nil && q.event == model.EventStarted && !q.echoed {
		running := !last.stopped && !r.latest.Stopped && r.ends.lastMs < last.atMs
		unstopped := r.ends.started && !r.named && q.endpoint == r.home
		goesOn := !last.refused && q.counter.covers(last.counter)
		again := last.id == q.id && (last.stopped || goesOn)
		r.doubled = r.doubled || (running || unstopped) && again
	}
}

// strays reports whether q is from a new address, and has fallen below the latest without telling of a new run.
// That is a replay of a request that this record has not heard, as from before an import. A later one must not go on from it.
func (r *Record) strays(q *request) bool {
	fallen := q.counter.Up < r.latest.Uploaded && q.event != model.EventStarted && q.event != model.EventPaused
	elsewhere := q.stranger && q.endpoint != r.home
	unforeseen := q.habit == unmeasured && !r.runs.resumed() || q.runs() && !r.latest.Stopped
	return fallen && elsewhere && !q.echoed && unforeseen
}

// mayHaveMissedAResume reports whether the record knows every request but those that a lost cluster heard.
// Their bytes have not been counted, so even a replay of them adds only what has moved.
func (r *Record) mayHaveMissedAResume(at Arrival) bool {
	return at.Restored && r.remembersAll() && !r.inherited
}

// mayPredate reports whether q may be a copy of a request that only an earlier tracker saw. It is below
// the counter of an inherited client that is still running.
func (r *Record) mayPredate(q *request, at Arrival) bool {
	running := !r.latest.Stopped && at.NowMs-r.currentMs < 2*at.Policy.IntervalMs
	return r.inherited && running && !q.echoed && q.counter.Up < r.latest.Uploaded
}

// hasLater reports whether q's client has echoed a later tracker id of q's URL than q does.
func (r *Record) hasLater(q *request) bool {
	if q.habit == tiered && !r.named && q.endpoint == r.home {
		// Its URLs may have one name, and then only their chains tell them apart.
		last, _ := r.lastOf(func(p *fact) bool { return p.echoMs > q.echoMs && p.rootMs == q.rootMs })
		other, _ := r.lastOf(func(p *fact) bool { return p.rootMs != q.rootMs })
		return last != nil || other == nil && q.echoMs < r.echoedMs
	}
	later, _ := r.lastOf(func(p *fact) bool { return p.url == q.url && p.echoMs > q.echoMs })
	otherURL, _ := r.lastOf(func(p *fact) bool { return p.url != q.url })
	return later != nil || otherURL == nil && q.echoMs < r.echoedMs
}

func (r *Record) see(a *model.Announce, atMs int64, at Arrival) (novel, paced bool) {
	h := model.Mix(uint64(a.Uploaded) + model.Mix(uint64(a.Downloaded)+model.Mix(uint64(a.Left)+model.Mix(uint64(a.Event)))))
	if a.Uploaded|a.Downloaded == 0 {
		h += a.Key // a start under a new key is no copy
	}
	if habit, _ := habitOf(&a.PeerID); habit == tiered && a.Event == model.EventStarted {
		h += model.Mix(uint64(a.URL)) // nor is a further tier's
	}
	h = model.Mix(h + binary.LittleEndian.Uint64(a.PeerID[12:]))
	if a.Event == model.EventStopped && a.Uploaded > 0 {
		h = model.Mix(uint64(a.Uploaded)) // nothing is uploaded in a pause
	}
	r.wide = r.wide || len(r.seen) == 0 && (a.Unread || !IsMeasured(&a.PeerID)) && at.Policy.Follows(model.ShownResets)
	printBytes := r.printBytes()
	fingerprint := []byte{byte(h), byte(h >> 8), byte(h >> 16), byte(h >> 24)}[:printBytes]
	for i := len(r.seen) - printBytes; i >= 0; i -= printBytes {
		if r.seen[i] != fingerprint[0] || !bytes.HasPrefix(r.seen[i:], fingerprint) {
			continue
		}
		if i == len(r.seen)-printBytes && a.Event == model.EventNone && atMs-r.idledMs >= at.Policy.IntervalMs/2 {
			r.idled, r.idledMs = min(r.idled+1, idledMin), atMs
			return false, r.idled == idledMin
		}
		return false, false
	}
	kept := append(at.Scratch.seen[:0], r.seen[len(r.seen)-min(len(r.seen), printBytes*(seenMax-1)):]...)
	kept = append(kept, fingerprint...)
	r.seen, r.idled, r.idledMs = kept, 0, atMs
	r.watched = max(1, r.watched) - 1
	return true, false
}

func (h *hearing) printBytes() int {
	if h.wide {
		return printBytesMax
	}
	return printBytesMax - 1
}

func (h *hearing) deaf() bool {
	return !h.echoes && (h.resumedBare || len(h.seen) >= h.printBytes()*deafMin)
}

func (h *hearing) remembersAll() bool { return len(h.seen) < h.printBytes()*seenMax && !h.echoes }

// crowds reports whether q, whose fact is f, is the second sign of two machines. It tells of no new run, and yet has fallen.
func (h *hearing) crowds(q *request, f *fact) bool {
	return f.fell && h.watched > 0 && h.watched < watchedMax && q.event != model.EventStarted && !q.counter.none()
}

// noteFall takes a proven fact of q's.
func (h *hearing) noteFall(q *request, f *fact) {
	if f.fell {
		h.crowded, h.watched = h.crowded || h.crowds(q, f), watchedMax
	}
}

// asks reports whether q's total needs a redirect. Whoever replays a request from elsewhere gets none.
func (r *Record) asks(a *model.Announce, q *request, prompt *fact, heard hearsay, out *Outcome) bool {
	own := q.endpoint == r.home || heard.partsRuns && r.runs.stoppedAt(q.endpoint)
	mayRecur := own && (q.event != model.EventCompleted || r.latest.Left > 0 || r.latest.counter() == q.counter)
	trusted := heard.novel || mayRecur && (!r.echoes || a.CountOnly && !heard.overtaken)
	// One that has been counted by the grace may yet show that it follows.
	graced := heard.readAfterMs != 0 && prompt.total != prompt.counter
	idle := out.Pending.none() && !heard.partsRuns
	needless := r.knows(prompt, q.habit) && !graced && idle
	if !heard.redirects || heard.foreign || !trusted || needless {
		return false
	}
	// A client that echoes proves as much with its next announce, unless this reply is a refusal.
	if idle && (r.echoes || q.habit != unmeasured && !r.bare) && !a.CountOnly {
		return false
	}
	if r.ignores = !r.follows; heard.novel {
		r.unanswered = min(r.unanswered+1, unansweredMax)
	}
	return true
}
