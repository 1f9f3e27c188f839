package yield

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASpreadStreamKeepsItsRateAndAddsNothingToASlowOne(t *testing.T) {
	const pieces, pieceBytes, bytesPerSec = 1000, 1000, 1_000_000
	for name, test := range map[string]struct{ each, stall, want time.Duration }{
		"a quick one":      {want: time.Second - spreadCreditMax},
		"a slow one":       {each: 2 * time.Millisecond, want: 2 * time.Second},
		"one that stalled": {stall: time.Minute, want: time.Minute + time.Second - 2*spreadCreditMax},
	} {
		synctest.Test(t, func(t *testing.T) {
			var spread Spread
			began := time.Now()
			for i := range pieces {
				if time.Sleep(test.each); i == pieces/2 {
					time.Sleep(test.stall)
				}
				rest := spread.RestAfter(pieceBytes, bytesPerSec)
				if time.Sleep(rest); rest != 0 && (rest < shortestSpreadRest || rest > 2*shortestSpreadRest) {
					t.Fatalf("%s rested for %v", name, rest)
				}
			}
			if took := time.Since(began); (took - test.want).Abs() > 2*shortestSpreadRest {
				t.Errorf("%s took %v, not %v", name, took, test.want)
			}
		})
	}
}
