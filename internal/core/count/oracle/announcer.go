package oracle

import (
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file has the steps of Transmission's announcer. They use no axiom, and the URLs can change between any two.

const (
	slots, urlsMax, queueMax = 3, 8, 3
	// A reply can be read only if each way takes at most wayMs, which is half the time-out.
	wayMs = 60_000
	// An event that is not held up by failures arrives within promptMs.
	promptMs = 2 * wayMs
	none     = -1
	// unused stands for every tracker id that no request echoes.
	unused = -2
)

// announcer is a state of Transmission, apart from its bytes. Requests are named by their position in the history.
type announcer struct {
	nowMs             int64  // the earliest that it can be
	sent              uint64 // a set of requests
	arrived           int
	running, complete bool
	peerID            int // or none, if no request has had it
	tiers             [slots]tier
	ids               [urlsMax]int8 // for each URL, the request whose reply it echoes, or none
}

// tier is one tier of URLs. The zero value is an empty slot.
type tier struct {
	exists, busy bool
	url, backup  int8 // equal if it has one URL
	request      int8 // for whose reply it waits, if it is busy
	queue        string
}

func queued(event model.Event) string { return string(rune(event)) }

func (k *tier) push(event model.Event) {
	if completed := queued(model.EventCompleted); event == model.EventStopped {
		k.queue = strings.Repeat(completed, strings.Count(k.queue, completed))
	}
	k.queue = strings.TrimRight(k.queue, queued(model.EventNone)+queued(event)) + queued(event)
}

func (k *tier) pop() (event model.Event) {
	event, k.queue = model.Event(k.queue[0]), k.queue[1:]
	return event
}

func (k *tier) fail(event model.Event) {
	k.push(event)
	k.busy, k.request, k.url, k.backup = false, 0, k.backup, k.url
}

// course is a sequence of steps, with the state and the totals that it can end in.
type course struct {
	announcer
	zone
	before *course
	// The last step is told by a format and a number.
	format string
	number int
}

func (c *course) then(format string, number int) *course {
	return &course{c.announcer, c.zone, c, format, number}
}

func (c *course) tell(event model.Event) *course {
	for i := range c.tiers {
		if c.tiers[i].exists {
			c.tiers[i].push(event)
		}
	}
	return c
}

func (c *course) hasSent(request int) bool { return c.sent>>request&1 != 0 }

// canWait reports whether c's queues can last. A tier sends an event at once, and a failure reorders a queue of two.
func (c *course) canWait() bool {
	return !slices.ContainsFunc(c.tiers[:], func(k tier) bool { return len(k.queue) > 1 })
}

func (c *course) edit(format string, slot int, k tier) *course {
	next := c.then(format, slot)
	next.tiers[slot] = k
	for url := range next.ids {
		next.ids[url] = none
	}
	return next
}

// toggle pauses or starts the torrent.
func (s *enactment) toggle(c *course) *course {
	if c.running {
		next := c.then("the torrent is paused", none)
		next.running = false
		return next.tell(model.EventStopped)
	}
	next := c.then("the torrent starts", none)
	if next.running = true; s.is("-TR3") {
		next.peerID = none
	}
	return next.tell(model.EventStarted)
}

// add fills a slot with each tier of one or two free URLs that are yet to be heard.
func (s *enactment) add(c *course, slot int) {
	var free []int8
	for _, q := range s.Requests[c.arrived:] {
		url := int8(q.URL)
		taken := slices.ContainsFunc(c.tiers[:], func(k tier) bool { return k.exists && (k.url == url || k.backup == url) })
		if !taken && len(free) < 2 && !slices.Contains(free, url) {
			free = append(free, url)
		}
	}
	for _, url := range free {
		for _, backup := range free {
			next := c.edit("tier %d is added", slot, tier{exists: true, url: url, backup: backup})
			if next.reset(slot); c.running {
				next.tiers[slot].push(model.EventStarted)
			}
			s.take(next)
		}
	}
}

// send has an idle tier send a request of the history, if that is what it would send.
func (s *enactment) send(c *course, slot, request int) {
	q, k := &s.Requests[request], &c.tiers[slot]
	fits := int(k.url) == q.URL && int(c.ids[k.url]) == q.Echoes && model.Event(k.queue[0]) == q.Event
	if !fits || c.hasSent(request) || !s.mayHavePeerID(c, q.ID) {
		return
	}
	if q.AtMs-c.nowMs > promptMs && !c.canWait() {
		return
	}
	next := c.then("#%d is sent", request)
	if !next.read(slot, q.Uploaded) {
		return
	}
	k = &next.tiers[slot]
	k.pop()
	k.busy, k.request, next.peerID, next.sent = true, int8(request), q.ID, c.sent|1<<request
	if !q.Read {
		late := next.then("#%d is given up", request)
		late.tiers[slot].fail(q.Event)
		late.nowMs = max(c.nowMs, q.AtMs-s.LateMs)
		s.take(late)
	}
	next.nowMs = max(c.nowMs, q.AtMs-wayMs)
	s.take(next)
}

func (s *enactment) mayHavePeerID(c *course, id int) bool {
	if c.peerID != none {
		return c.peerID == id
	}
	for i := range s.Requests {
		if c.hasSent(i) && s.Requests[i].ID == id {
			return false
		}
	}
	return true
}

// finish has a tier lose or read the reply to its request, which has arrived.
func (s *enactment) finish(c *course, slot int) {
	request := int(c.tiers[slot].request)
	q, lost := &s.Requests[request], c.then("the reply to #%d is lost", request)
	lost.tiers[slot].fail(q.Event)
	if s.take(lost); slices.Contains(s.Lost, request) {
		return
	}
	next := c.then("the reply to #%d is read", request)
	if slices.ContainsFunc(s.Requests, func(o Request) bool { return o.Echoes == request }) {
		next.ids[q.URL] = int8(request)
	} else if !s.Deaf {
		next.ids[q.URL] = unused
	}
	s.take(next.answer(slot, q.Event))
}

func (c *course) answer(slot int, event model.Event) *course {
	k := &c.tiers[slot]
	if k.busy, k.request = false, 0; event == model.EventStopped {
		c.reset(slot)
	} else if k.queue == "" {
		k.push(model.EventNone)
	}
	return c
}

func (c *course) answerElsewhere(slot int) *course {
	next := c.then("another tracker answers tier %d", slot)
	return next.answer(slot, next.tiers[slot].pop())
}

// stepTier takes each step that one slot allows.
func (s *enactment) stepTier(c *course, slot int) {
	switch k := &c.tiers[slot]; {
	case !k.exists:
		if slices.Index(c.tiers[:], tier{}) == slot {
			s.add(c, slot)
		}
	case k.busy:
		if int(k.request) < c.arrived {
			s.finish(c, slot)
		}
	default:
		if s.take(c.edit("tier %d is removed", slot, tier{})); k.queue == "" {
			return
		}
		lost := c.then("a request of tier %d is lost", slot)
		lost.tiers[slot].fail(lost.tiers[slot].pop())
		if s.take(lost); s.Shared {
			s.take(c.answerElsewhere(slot))
		}
		for request := c.arrived; request < min(c.arrived+slots, len(s.Requests)); request++ {
			s.send(c, slot, request)
		}
	}
}

// step takes each step that can follow c.
func (s *enactment) step(c *course) {
	if c.hasSent(c.arrived) {
		next := c.then("#%d arrives", c.arrived)
		next.nowMs, next.arrived = s.Requests[c.arrived].AtMs, c.arrived+1
		s.take(next)
	}
	if untilMs := s.Requests[c.arrived].AtMs - promptMs; untilMs > c.nowMs && c.canWait() {
		next := c.then("time passes", none)
		next.nowMs = untilMs
		s.take(next)
	}
	if s.take(s.toggle(c)); s.Shared {
		s.take(c.edit("another tracker is added to tier %d", 0, c.tiers[0]))
	}
	completes := slices.ContainsFunc(s.Requests[c.arrived:], func(q Request) bool { return q.Event == model.EventCompleted })
	if completes && c.running && !c.complete {
		next := c.then("the download is finished", none)
		next.complete = true
		s.take(next.tell(model.EventCompleted))
	}
	for slot := range s.Tiers {
		s.stepTier(c, slot)
	}
}
