package bridge

import (
	"errors"
	"math/rand/v2"
	"testing"
)

// The oracle is that the site has, over all torrents, what the member's totals have ever risen above those of the move.
func TestARestoreToBeforeTheMoveGivesTheSiteOnlyWhatIsAboveTheHighestTotals(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 34))
		l, nowMs, trialHasTotals := newLedger(), int64(1), random.IntN(2) == 0
		count := func() Transfer {
			nowMs++
			return l.count(nowMs, 1+random.Uint64N(3), rise{random.Int64N(9), 1 + random.Int64N(9), 1 + random.Int64N(9), random.Int64N(9)})
		}
		turnFeedOn := func() {
			if nowMs++; l.sinceMs == 0 {
				l.sinceMs = nowMs
			}
		}
		if trialHasTotals {
			turnFeedOn()
		}
		backup := l.backup()
		for range 1 + random.IntN(4) {
			count()
		}
		turnFeedOn()
		moved := l.member.rise()
		c := course{known: true, atMs: nowMs, awarded: moved[awarded], highest: moved, floor: moved}
		b, pairs, highest := books{advances: map[uint64]rise{}}, [4]given{}, moved
		var has rise
		var doubt error
		for step, restoreAt := 0, random.IntN(10); step < 40; step++ {
			if step == restoreAt {
				l = backup
				turnFeedOn()
			}
			transfer := count()
			uncut := transfer.rise()
			if err := cut(&transfer, &b, &pairs[transfer.SiteID]); err != nil {
				t.Fatal(err)
			}
			_, err := c.follow(&transfer, uncut, true)
			doubt, has = errors.Join(doubt, err), has.plus(transfer.rise())
			for i, total := range l.member.rise() {
				highest[i] = max(highest[i], total)
			}
			// While the trial's totals by torrent go on, a torrent's bytes may wait for its own highest too.
			if want := highest.minus(moved); want.isBelow(has) || !trialHasTotals && has != want || c.awarded > highest[awarded] {
				t.Fatalf("seed %d, step %d: the site has %v and a total of %d, want %v and %d", seed, step, has, c.awarded, want, highest[awarded])
			}
		}
		if errors.Is(doubt, errTotalsLost) == trialHasTotals {
			t.Fatalf("seed %d: the trial had totals by torrent: %t, and the doubt is %v", seed, trialHasTotals, doubt)
		}
	}
}
