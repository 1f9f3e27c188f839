package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
)

// Claims with all kinds of multiplier arrive between the look and the pardon.
func TestAPardonPaysWhatWasShownAndASecondOneTheRest(t *testing.T) {
	for seed := range uint64(20) {
		f, random := start(t), rand.New(rand.NewPCG(seed, 3))
		claim := func(times int) {
			for range times {
				finding := f.finding(1, (1+random.Int64N(50))*mebibyte, 0)
				finding.Backed, finding.Weighted = random.Int64N(finding.Claimed/10), finding.Claimed*random.Int64N(4)
				f.deliverFinding(finding)
			}
		}
		pardon := func(seen Seen) (paid int64) {
			f.NowMs++
			before := call(f, GetMember, 1)
			return call(f, DecideOnce, FencedDecision{fsm.Ticket(0).Next(f.NowMs), Decision{Member: 1, Kind: StepPardon, Actor: "ada"}, &seen}).Awarded - before.Awarded
		}
		if claim(30); seed%2 == 0 {
			f.convict(1)
		}
		seen := SeenOf(new(call(f, GetMember, 1)))
		claim(1 + random.IntN(5))
		all := SeenOf(new(call(f, GetMember, 1))).PardonPays
		first := pardon(seen)
		second := pardon(SeenOf(new(call(f, GetMember, 1))))
		const byteWorthMax = 3
		if first > seen.PardonPays || first < seen.PardonPays-byteWorthMax || first+second != all {
			t.Errorf("seed %d: of %d, %d were shown, and the pardons paid %d and %d", seed, all, seen.PardonPays, first, second)
		}
		if a := call(f, GetMember, 1); a.Standing != judge.Good || a.Withheld() != 0 {
			t.Errorf("seed %d: it is %s, with %d withheld", seed, a.Standing, a.Withheld())
		}
		f.checkHistory()
	}
}
