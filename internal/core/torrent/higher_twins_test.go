package torrent_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Each history here that counts too much has a plain twin, which sends the same requests and has moved
// what is counted. No counter is right in both, and the lower total is the safe one.

// scriptedTransmission has tiers with one host and path, and the counters and queues of tieredClient.
type scriptedTransmission struct {
	prefix  string
	echoes  bool
	tiers   []urlTier
	id      byte
	edition int
	moved   int64
	sent    []request
}

// play takes the steps "resume", "pause", "edit", "move BYTES", "fail TIER", which loses a request, and "SECOND TIER", which sends one.
// "unheard TIER" loses the reply to the last stopped, and "replace" starts a further tier.
func (c *scriptedTransmission) play(t *testing.T, steps string) {
	number := func(text string) int64 {
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	for step := range strings.SplitSeq(steps, ", ") {
		switch verb, object, _ := strings.Cut(step, " "); verb {
		case "resume":
			if c.prefix == transmission {
				c.id++
			}
			c.tell(model.EventStarted)
		case "pause":
			c.tell(model.EventStopped)
		case "replace":
			c.tiers = append(c.tiers, urlTier{queue: []model.Event{model.EventStarted}})
		case "unheard":
			k := &c.tiers[number(object)]
			k.up = c.sent[len(c.sent)-1].Uploaded
			k.push(model.EventStopped, 0)
		case "edit":
			c.edition++
		case "move":
			c.moved += number(object)
			for i := range c.tiers {
				c.tiers[i].up += number(object)
			}
		case "fail":
			k := &c.tiers[number(object)]
			k.push(k.pop(), 0)
		default:
			c.send(number(verb), int(number(object)))
		}
	}
}

func (c *scriptedTransmission) tell(event model.Event) {
	for i := range c.tiers {
		c.tiers[i].push(event, 0)
	}
}

func (k *urlTier) pop() (event model.Event) {
	if len(k.queue) > 0 {
		event, k.queue = k.queue[0], k.queue[1:]
	}
	return event
}

func (c *scriptedTransmission) send(atSec int64, tier int) {
	k := &c.tiers[tier]
	q := said{atSec, c.id, k.pop(), k.up, 0, 0}.request(c.prefix)
	if q.serial = len(c.sent); c.echoes {
		q.line = 1 + 10*c.edition + tier
	}
	if c.sent = append(c.sent, q); q.Event == model.EventStopped {
		k.up = 0
	}
}

// countTwins requires that the tracker sees the same of both histories.
func countTwins(t *testing.T, breaking, twin []request) (got, twinGot int64) {
	t.Helper()
	first, second := newRig(t, usualIntervalMs), newRig(t, usualIntervalMs)
	got, twinGot = first.play(breaking, -1).uploaded, second.play(twin, -1).uploaded
	if !slices.Equal(first.heard.announces, second.heard.announces) || !slices.Equal(first.heard.requests, second.heard.requests) {
		t.Errorf("the tracker sees\n%v, and of the twin\n%v", first.heard.requests, second.heard.requests)
	}
	return got, twinGot
}

// expectHigherTwin is for a history that should count no more than moved, and counts what its twin has.
func expectHigherTwin(t *testing.T, breaking, twin []request, moved, twinMoved int64) {
	t.Helper()
	got, twinGot := countTwins(t, breaking, twin)
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: moved, Worst: twinMoved}, "counted %d of %d, and of the twin %d of %d", got, moved, twinGot, twinMoved)
}

// The second tier is down until after a pause. The twin has one URL.
func TestKnownBugADeafTransmissionsSecondTierUnderOneNameCountsTooMuch(t *testing.T) {
	const firstRun = "resume, 0 0, move 100, pause, 900 0, resume, 905 0, "
	both := []string{transmission, transmission4}
	for name, c := range map[string]struct {
		prefixes         []string
		twoTiers, oneURL string
	}{
		"its late stopped": {both, "move 10, 1230 1", "move 110, pause, 1230 0"},
		"the first tier goes on": {
			both[1:], "move 10, 1230 1, move 20, 2700 0", "move 100, pause, resume, fail 0, move 10, 1230 0, move 30, 2700 0",
		},
		"the first tier goes down, so that waiting shows nothing": {
			both[1:], "move 10, 1230 1, 1231 1, move 20, 3000 1, 4800 1, 6600 1",
			"move 110, pause, 1230 0, resume, 1231 0, move 20, 3000 0, 4800 0, 6600 0",
		},
	} {
		for _, prefix := range c.prefixes {
			t.Run(name+prefix, func(t *testing.T) {
				two := scriptedTransmission{prefix: prefix, tiers: make([]urlTier, 2)}
				one := scriptedTransmission{prefix: prefix, tiers: make([]urlTier, 1)}
				two.play(t, firstRun+c.twoTiers)
				one.play(t, firstRun+c.oneURL)
				expectHigherTwin(t, two.sent, one.sent, two.moved, one.moved)
			})
		}
	}
}

// A single URL that has lost its id in an edit sends the same, and so loses its second run.
func TestTheLateStoppedOfASecondTierUnderOneNameCountsOnce(t *testing.T) {
	for _, prefix := range []string{transmission, transmission4} {
		for since, secondRun := range map[string]string{"0": "100", "10": "110"} {
			two := scriptedTransmission{prefix: prefix, echoes: true, tiers: make([]urlTier, 2)}
			one := scriptedTransmission{prefix: prefix, echoes: true, tiers: make([]urlTier, 1)}
			const firstRun = "resume, 0 0, move 100, pause, 900 0, resume, 1000 0, move "
			two.play(t, firstRun+since+", 1900 1")
			one.play(t, firstRun+secondRun+", edit, pause, 1900 0")
			if got, twinGot := countTwins(t, two.sent, one.sent); got != two.moved || twinGot != two.moved {
				t.Errorf("counted %d of %d, and of the twin %d of %d", got, two.moved, twinGot, one.moved)
			}
		}
	}
}

// What was paid for the late stopped is the twin's above. The first tier's announces then show that there was no pause.
func TestKnownBugASecondTiersStoppedStaysCountedOnceTheFirstGoesOn(t *testing.T) {
	two := scriptedTransmission{prefix: transmission, tiers: make([]urlTier, 2)}
	two.play(t, "resume, 0 0, move 100, pause, 900 0, resume, 905 0, move 10, 1230 1, move 20, 2700 0")
	got := newRig(t, usualIntervalMs).play(two.sent, 4).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: two.moved, Worst: 210}, "counted %d of %d", got, two.moved)
}

// The new tier's start overtakes the old one's retry, which breaks the axiom Opening. The twin has two runs and no fault.
func TestKnownBugADeafTransmissionsReplacedTierCountsTooMuch(t *testing.T) {
	for _, prefix := range []string{transmission, transmission4} {
		replaced := scriptedTransmission{prefix: prefix, tiers: make([]urlTier, 1)}
		plain := scriptedTransmission{prefix: prefix, tiers: make([]urlTier, 1)}
		replaced.play(t, "resume, 20 0, move 10, pause, 40 0, unheard 0, resume, move 2, replace, 60 1, 80 0")
		plain.play(t, "resume, 20 0, move 10, pause, 40 0, resume, 60 0, move 12, pause, 80 0")
		expectHigherTwin(t, replaced.sent, plain.sent, replaced.moved, plain.moved)
	}
}

// A client keeps its totals. Its first start is copied after its stopped, a straggler follows, and its resume is late,
// which breaks the axiom Opening. The twin resets, and sends each request of the opening just when it arrives.
func TestKnownBugAKeptTotalInADisturbedOpeningCountsTooMuch(t *testing.T) {
	const losses, openingMs = 3, 125_000
	p := playHistory(t, habits{keepsTotals: true}, networks[losses], 1520016536, 14)
	var twin []request
	var ended, counter int64
	for _, q := range p.arrived {
		if q.atMs > openingMs {
			break
		}
		if q.Uploaded < counter || q.Event == model.EventStarted && q.Uploaded != 0 {
			t.Fatalf("no client that resets says %q with %d after %d", q.Event, q.Uploaded, counter)
		}
		if counter = q.Uploaded; q.Event == model.EventStopped {
			ended, counter = ended+counter, 0
		}
		twin = append(twin, request{Announce: q.Announce, atMs: q.atMs, sentAtMs: q.atMs, serial: len(twin)})
	}
	r := newRig(t, usualIntervalMs)
	if got := r.play(twin, -1).uploaded; got != ended+counter || r.followUps != 0 {
		t.Errorf("counted %d of the twin's %d, with %d redirects", got, ended+counter, r.followUps)
	}
	knownbug.Expect(t, p.got.uploaded, knownbug.Bound[int64]{Right: p.want.uploaded, Worst: ended + counter}, "counted %v of %v", p.got, p.want)
}
