package bench

import (
	"testing"
	"time"
)

func TestOneSlowPartSetsTheMergedTail(t *testing.T) {
	part := func(took time.Duration, count int) Report {
		c := newTally(time.Now(), time.Time{}, time.Second).usual
		for range count {
			c.all.add(took)
		}
		return Report{Runs: []Run{{Rate: float64(count), Announces: c.summary()}}}
	}
	runs, err := Merge([]Report{part(time.Millisecond, 490), part(time.Millisecond, 490), part(time.Second, 20)})
	if err != nil {
		t.Fatal(err)
	}
	if got := runs[0].Announces; runs[0].Rate != 1000 || got.Count != 1000 || got.P50 > 1.1 || got.P99 < 999 {
		t.Fatalf("got %+v", runs)
	}
	if _, err := Merge([]Report{part(0, 1), {}}); err == nil {
		t.Fatal("reports with different runs were merged")
	}
}
