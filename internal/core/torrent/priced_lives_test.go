package torrent_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

var pricedLives = flag.Uint64("priced-lives", 300, "how many clients pause and restart while their multipliers change")

// pricedLife is a client whose multipliers and tokens change, and whose old requests are copied.
type pricedLife struct {
	*rig
	random *rand.Rand
	next   model.Announce
	echoes bool
	past   []model.Announce
	trail  []string

	up, down model.Percent
	token    model.TokenGrant
	// moved and priced are what it has reported, without and with the multipliers of each announce.
	moved, priced totals
}

const (
	lifeUnit  = 2_560_000
	lifeUnits = 1000
)

// admitted returns a with the terms that apply now.
func (l *pricedLife) admitted(a model.Announce) *model.Announce {
	a.Terms.Size, a.Terms.UpPercent, a.Terms.DownPercent = lifeUnits*lifeUnit, l.up, l.down
	if l.token != 0 {
		a.Terms.DownPercent, a.Authorization.Grant, a.Authorization.DownPercent = 0, l.token, l.down
	}
	l.nowMs += 5
	return &a
}

func (l *pricedLife) say(event model.Event, sends, gets int64) {
	sends, gets = sends*lifeUnit, gets*lifeUnit
	l.next = saying(l.next, event, l.next.Uploaded+sends, l.next.Downloaded+gets, l.next.Left-gets)
	a := l.admitted(l.next)
	l.moved = l.moved.plus(totals{uploaded: sends, downloaded: gets})
	l.priced = l.priced.plus(totals{uploaded: a.Terms.UpPercent.Of(sends), downloaded: a.Terms.DownPercent.Of(gets)})
	l.past = append(l.past, l.next)
	l.trail = append(l.trail, fmt.Sprintf("#%d %v(%d,%d,%d)", len(l.past), event, a.Uploaded/lifeUnit, a.Downloaded/lifeUnit, a.Left/lifeUnit))
	if reply := l.follow(a); l.echoes {
		l.next.Echo = reply.Receipt
	}
	if event == model.EventCompleted {
		l.token = 0
	}
}

func (l *pricedLife) start(newID bool) {
	if l.next.Uploaded, l.next.Downloaded = 0, 0; newID {
		l.next.PeerID[19]++
		l.next.Key, l.next.Echo, l.trail = l.next.Key+2, model.Receipt{}, append(l.trail, "new id")
	}
	l.say(start, 0, 0)
}

func (l *pricedLife) changeTerms(step int) {
	switch {
	case l.random.IntN(2) == 0:
		l.up, l.down = model.Percent(50+50*l.random.IntN(4)), model.Percent(50*l.random.IntN(4))
	case l.token != 0:
		l.token = 0
	default:
		l.token = model.TokenGrant(1 + step)
	}
	l.trail = append(l.trail, fmt.Sprintf("[up %v down %v token %d]", l.up, l.down, l.token))
	l.pass(4000)
}

func (l *pricedLife) step() {
	sends, gets := 1+l.random.Int64N(30), min(1+l.random.Int64N(90), l.next.Left/lifeUnit/2)
	switch choice := l.random.IntN(10); {
	case choice < 2:
		l.say(stop, sends, gets)
		again := l.next.Left == 0 && l.random.IntN(2) == 0
		if again {
			l.next.Left = lifeUnits * lifeUnit
		}
		l.start(again || choice == 0)
	case choice == 2:
		l.start(true)
	case choice == 3 && l.next.Left > 0:
		l.say(model.EventCompleted, sends, l.next.Left/lifeUnit)
	default:
		l.say(periodic, sends, gets)
	}
}

// live plays a step for each seed, and says what has been priced wrongly.
func (l *pricedLife) live(paceMs int64, steps []uint64) (wrong string) {
	l.next.Left, l.up, l.down = lifeUnits*lifeUnit, 100, 100
	l.start(true)
	for step, seed := range steps {
		if l.random = rand.New(rand.NewPCG(seed, 61)); l.random.IntN(2) == 0 {
			l.changeTerms(step)
		}
		l.pass(paceMs + l.random.Int64N(paceMs/5+1))
		l.step()
		if i := l.random.IntN(len(l.past)); l.random.IntN(2) == 0 {
			l.trail = append(l.trail, fmt.Sprintf("copy of #%d", i+1))
			l.mustAnnounce(l.admitted(l.past[i]))
		}
	}
	l.say(periodic, 0, 0)
	l.say(stop, 0, 0)
	l.pass(3 * l.policy.IntervalMs)
	var moved, priced totals
	for _, batch := range l.deliver() {
		for _, u := range batch.Usage {
			moved = moved.plus(totals{uploaded: u.Uploaded, downloaded: u.Downloaded})
			priced = priced.plus(totals{uploaded: u.UpPercent.Of(u.Uploaded), downloaded: u.DownPercent.Of(u.Downloaded)})
		}
	}
	upDiffers := moved.uploaded == l.moved.uploaded && priced.uploaded != l.priced.uploaded
	downDiffers := moved.downloaded == l.moved.downloaded && priced.downloaded != l.priced.downloaded
	if upDiffers || downDiffers || priced.exceeds(l.priced) {
		return fmt.Sprintf("priced off by %.1f and %.1f: %s",
			float64(priced.uploaded-l.priced.uploaded)/lifeUnit, float64(priced.downloaded-l.priced.downloaded)/lifeUnit, strings.Join(l.trail, " "))
	}
	return ""
}

// mispriced plays the life of a seed, and describes the shortest part of it that is priced wrongly, if any is.
func mispriced(t *testing.T, intervalMs, paceMs int64, echoes bool, seed uint64) string {
	steps := make([]uint64, 14)
	for i := range steps {
		steps[i] = 100*seed + uint64(i)
	}
	play := func(steps []uint64) string {
		l := &pricedLife{rig: newRig(t, intervalMs), next: peerOf(1, 1), echoes: echoes}
		copy(l.next.PeerID[:], []string{libtorrent, "-XX0100-", "-lt0D80-"}[seed%3])
		return l.live(paceMs, steps)
	}
	if play(steps) == "" {
		return ""
	}
	return play(shortest(steps, play))
}

func TestCopiesChangeNoPrice(t *testing.T) {
	for _, c := range []struct{ intervalMs, paceMs int64 }{{6000, 1200}, {6000, 5400}, {300_000, 1200}, {usualIntervalMs, usualIntervalMs * 9 / 10}} {
		for _, echoes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, echoes %t", c, echoes), func(t *testing.T) {
				t.Parallel()
				for seed := range *pricedLives {
					if wrong := mispriced(t, c.intervalMs, c.paceMs, echoes, seed); wrong != "" {
						t.Errorf("seed %d: %s", seed, wrong)
					}
				}
			})
		}
	}
}

// TestCopiesChangeNoPrice fails on these seeds.
func TestKnownBugAFewDeafClientsBytesTakeANeighbouringPrice(t *testing.T) {
	var wrong []string
	for _, seed := range []uint64{3276, 7073, 8536, 8638} {
		if how := cmp.Or(mispriced(t, 6000, 1200, false, seed), mispriced(t, 6000, 5400, false, seed)); how != "" {
			wrong = append(wrong, how)
		}
	}
	knownbug.Expect(t, len(wrong), knownbug.Bound[int]{Right: 0, Worst: 4}, "%s", strings.Join(wrong, "\n"))
}

// shortest leaves out the steps without which play still fails.
func shortest(steps []uint64, play func([]uint64) string) []uint64 {
	for i := len(steps) - 1; i >= 0; i-- {
		if fewer := slices.Delete(slices.Clone(steps), i, i+1); play(fewer) != "" {
			return shortest(fewer, play)
		}
	}
	return steps
}
