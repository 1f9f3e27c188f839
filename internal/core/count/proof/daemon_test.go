package proof_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var longHistories = flag.Bool("long-histories", false, "give the model 8 to 23 requests in place of 3 to 12, and more failures")

// daemon is a model of Transmission's announcer that knows no axiom. Sending a request, its arrival and reading
// its reply are separate steps, and the member can pause or change the URLs between any two.
type daemon struct {
	random                 *rand.Rand
	nowMs, moved           int64
	running, complete      bool
	peerID, urls, tiersAll int
	tiers                  []*tier
	ids                    map[int]int // for each URL, the request whose reply it echoes
	sent                   []*flight
	// editsAmidReplies lets the URLs change while a reply is under way, which the oracle does not allow for.
	editsAmidReplies bool
	// sharesTiers gives a third of the URLs to another tracker.
	sharesTiers     bool
	stepsPerFailure int
	history         oracle.History
	awaited         []bool // for each request of the history
}

const timeOutMs = 120_000

type tier struct {
	number int
	urls   []int // the one in use is first
	zero   int64
	queue  []model.Event
	flight *flight
}

type flight struct {
	oracle.Request
	reading  oracle.Reading // whose Request is -1 until it arrives
	sentAtMs int64
	givenUp  bool
}

func (k *tier) push(event model.Event) {
	if event == model.EventStopped {
		k.queue = slices.DeleteFunc(k.queue, func(e model.Event) bool { return e != model.EventCompleted })
	}
	for len(k.queue) > 0 && (k.queue[len(k.queue)-1] == model.EventNone || k.queue[len(k.queue)-1] == event) {
		k.queue = k.queue[:len(k.queue)-1]
	}
	k.queue = append(k.queue, event)
}

func (k *tier) fail() {
	k.push(k.flight.Event)
	k.flight.givenUp = true
	k.flight, k.urls = nil, append(k.urls[1:], k.urls[0])
}

func (d *daemon) tell(event model.Event) {
	for _, k := range d.tiers {
		k.push(event)
	}
}

func (d *daemon) toggle() {
	if d.running = !d.running; !d.running {
		d.tell(model.EventStopped)
		return
	}
	if d.tell(model.EventStarted); d.history.Prefix < "-TR4" {
		d.peerID++
	}
}

func (d *daemon) addTier() {
	k := &tier{number: d.tiersAll, zero: d.moved}
	for range 1 + d.random.IntN(2) {
		k.urls, d.urls = append(k.urls, d.urls), d.urls+1
	}
	if d.tiers, d.tiersAll = append(d.tiers, k), d.tiersAll+1; d.running {
		k.push(model.EventStarted)
	}
}

// edit adds a tier, removes one, or does both.
func (d *daemon) edit() {
	if !d.editsAmidReplies && slices.ContainsFunc(d.tiers, func(k *tier) bool { return k.flight != nil }) {
		return
	}
	clear(d.ids)
	if i := d.random.IntN(3); i < len(d.tiers) {
		d.tiers = slices.Delete(d.tiers, i, i+1)
	}
	if len(d.tiers) == 0 || d.random.IntN(3) > 0 {
		d.addTier()
	}
}

func (d *daemon) mayArrive(f *flight) bool {
	foreign := d.sharesTiers && f.URL%3 == 1
	return f.reading.Request < 0 && !foreign
}

func (d *daemon) arrive(f *flight) {
	f.AtMs, f.reading.Request = d.nowMs, len(d.awaited)
	d.history.Requests, d.awaited = append(d.history.Requests, f.Request), append(d.awaited, !f.givenUp && d.nowMs-f.sentAtMs <= timeOutMs)
}

// advance takes a tier's request one step further.
func (d *daemon) advance(k *tier) {
	switch f := k.flight; {
	case f == nil && len(k.queue) > 0:
		echoes, found := d.ids[k.urls[0]]
		if !found {
			echoes = -1
		}
		k.flight = &flight{
			Request: oracle.Request{Event: k.queue[0], Uploaded: d.moved - k.zero, URL: k.urls[0], ID: d.peerID, Echoes: echoes},
			reading: oracle.Reading{Request: -1, Tier: k.number, Moved: d.moved}, sentAtMs: d.nowMs,
		}
		k.queue, d.sent = k.queue[1:], append(d.sent, k.flight)
	case f == nil:
	case d.random.IntN(d.stepsPerFailure) == 0:
		k.fail()
	case d.mayArrive(f):
		d.arrive(f)
	default:
		if d.ids[f.URL], k.flight = f.reading.Request, nil; f.Event == model.EventStopped {
			k.zero = d.moved
		} else if len(k.queue) == 0 {
			k.push(model.EventNone)
		}
	}
}

func (d *daemon) step() {
	if d.nowMs += 100; d.random.IntN(8) == 0 {
		d.nowMs += []int64{70_000, 200_000, 1800_000}[d.random.IntN(3)]
	}
	for _, k := range d.tiers {
		if k.flight != nil && d.nowMs-k.flight.sentAtMs > timeOutMs {
			k.fail()
		}
	}
	switch n := d.random.IntN(32); {
	case n < 5 && d.running:
		d.moved += 1 + d.random.Int64N(9)
	case n == 5 && d.running && !d.complete:
		d.complete = true
		d.tell(model.EventCompleted)
	case n == 6:
		d.edit()
	case n == 7 && len(d.sent) > 0:
		if f := d.sent[d.random.IntN(len(d.sent))]; d.mayArrive(f) {
			d.arrive(f)
		}
	case n < 10:
		d.toggle()
	default:
		d.advance(d.tiers[d.random.IntN(len(d.tiers))])
	}
}

// runDaemon returns a daemon whose first requests have arrived, and what has really happened.
func runDaemon(seed uint64, editsAmidReplies bool) (*daemon, oracle.World) {
	d := &daemon{editsAmidReplies: editsAmidReplies}
	return d, d.run(seed)
}

func (d *daemon) run(seed uint64) (w oracle.World) {
	d.random, d.nowMs, d.ids = rand.New(rand.NewPCG(seed+*oracleSeed, 3)), 1e6, map[int]int{}
	d.history.Prefix = []string{"-TR3000-", "-TR4000-"}[seed%2]
	for range 1 + d.random.IntN(2) {
		d.addTier()
	}
	d.toggle()
	size := 3 + d.random.IntN(10)
	if d.stepsPerFailure = 10; *longHistories {
		size, d.stepsPerFailure = 8+d.random.IntN(16), 6
	}
	for len(d.awaited) < size {
		d.step()
	}
	for _, f := range d.sent {
		if f.reading.Request >= 0 {
			w = append(w, f.reading)
		}
	}
	return w
}

func TestAModelOfTransmissionIsNeverCountedTooHigh(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10 * *oracleHistories) {
		d, w := runDaemon(seed, seed%4 < 2)
		for i := 0; seed%3 == 0 && i < len(w); i++ { // it downloads instead
			d.history.Requests[w[i].Request].Left = 1e6 - w[i].Moved
		}
		d.requireNoExcess(t, seed, w)
	}
}

func TestATransmissionWithAnotherTrackerInATierIsNotCountedTooHigh(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10 * *oracleHistories) {
		d := &daemon{editsAmidReplies: seed%4 < 2, sharesTiers: true}
		d.requireNoExcess(t, seed, d.run(seed))
	}
}

func TestTiersUnderOneNameAreNotCountedTooHighOnceAnIDHasComeBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10 * *oracleHistories) {
		d, w := runDaemon(seed, seed%4 < 2)
		requests := d.history.Requests
		first := slices.IndexFunc(requests, func(q oracle.Request) bool { return q.Echoes >= 0 || q.Uploaded > 0 })
		if first < 0 || requests[first].Echoes < 0 {
			continue
		}
		for i := range requests {
			requests[i].URL = 0
			if partialSeed := seed%3 == 0; partialSeed && requests[i].Event != model.EventStopped {
				requests[i].Event = model.EventPaused
			}
		}
		d.requireNoExcess(t, seed, w)
	}
}

func (d *daemon) requireNoExcess(t *testing.T, seed uint64, w oracle.World) {
	t.Helper()
	if counted := play(t, &d.history, d.awaited); d.waitedForEachRead() && counted > w.Moved() {
		t.Errorf("seed %d: counted %d of %+v:\n%s", seed, counted, d.history.Requests, d.history.Tell(w))
	}
}

// waitedForEachRead is false if play has followed a first redirect that the daemon would not have.
func (d *daemon) waitedForEachRead() bool {
	for i, q := range d.history.Requests {
		if q.Read && !d.awaited[i] {
			return false
		}
	}
	return true
}

// An oracle that excluded a real world could miss a total that is too high.
func TestTheModelKeepsTheOraclesAxiomsOfOriginsAndTurns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*oracleHistories) {
		d, w := runDaemon(seed, false)
		for i := range d.history.Requests {
			d.history.Requests[i].Read = d.awaited[i]
		}
		for i, r := range w {
			if !d.history.KeepsOrigins(w[:i], r) || !d.history.KeepsTurns(w[:i], r) {
				t.Errorf("seed %d: the oracle excludes the truth of %+v:\n%s", seed, d.history.Requests, d.history.Tell(w))
			}
		}
	}
}

// The search must know no course that the axioms count too much, and must mostly find one that is as good as the truth.
func TestNoCourseOfTheAnnouncerHasLessThanIsCounted(t *testing.T) {
	t.Parallel()
	var searched, enacted int
	for seed := range uint64(*oracleHistories / 40) {
		d, w := runDaemon(seed, true)
		counted := play(t, &d.history, d.awaited)
		if len(w) > 6 || !d.waitedForEachRead() {
			continue
		}
		least, steps, found := d.history.Enact(oracle.Stage{Most: w.Moved(), LateMs: timeOutMs, Tiers: 2})
		if searched++; found {
			enacted++
		}
		if found && least < counted {
			t.Errorf("seed %d: counted %d of %+v, but this has %d: %s", seed, counted, d.history.Requests, least, steps)
		}
	}
	if t.Logf("%d of %d have a course", enacted, searched); 4*enacted < 3*searched {
		t.Error("that is too few")
	}
}
