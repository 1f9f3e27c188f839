// Command merge prints the figures of a benchmark that ran on several generators.
// It reads their `lanternhold bench --json` reports from standard input.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/lanternhold/lanternhold/internal/load/bench"
)

func main() {
	var parts []bench.Report
	for reports := json.NewDecoder(os.Stdin); reports.More(); {
		var part bench.Report
		if err := reports.Decode(&part); err != nil {
			log.Fatal(err)
		}
		parts = append(parts, part)
	}
	runs, err := bench.Merge(parts)
	if err != nil {
		log.Fatal(err)
	}
	for i := range runs {
		run, all := &runs[i], &runs[i].Announces
		fmt.Printf("%.0f/s: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.0f ms, %d of %d not acknowledged; windows waited %.1f s; p99 of reads %.0f ms, of the generators' lateness %.0f ms\n",
			run.Rate, all.P50, all.P99, all.P999, all.Max, all.Count-all.Acknowledged, all.Count, run.FinalizationLagSec, run.Calls["reads"].P99, run.Behind.P99)
		printStretches("p99 missed 50 ms in seconds", all.Seconds, 1, bench.Second.Missed)
		printStretches("and over ten, in seconds", all.Seconds, 10, bench.Second.Missed)
		printStretches("announces failed in seconds", all.Seconds, 1, func(s bench.Second) bool { return s.Failed > 0 })
	}
	var sum bench.Totals
	for _, part := range parts {
		if part.Totals != nil {
			sum.Members, sum.Wrong = sum.Members+part.Totals.Members, sum.Wrong+part.Totals.Wrong
			sum.Convicted, sum.Credited = sum.Convicted+part.Totals.Convicted, sum.Credited+part.Totals.Credited
		}
	}
	fmt.Printf("%d members read: %d wrong totals, %d convicted; %d bytes credited\n", sum.Members, sum.Wrong, sum.Convicted, sum.Credited)
}

// printStretches takes the seconds so many at a time, and lists the stretches that are bad, if there are any.
func printStretches(what string, seconds []bench.Second, step int, bad func(bench.Second) bool) {
	var stretches [][2]int
	for from := 0; from < len(seconds); from += step {
		var sum bench.Second
		for _, second := range seconds[from:min(from+step, len(seconds))] {
			sum.Add(second)
		}
		switch last := len(stretches) - 1; {
		case !bad(sum):
		case last >= 0 && stretches[last][1] == from:
			stretches[last][1] += step
		default:
			stretches = append(stretches, [2]int{from, from + step})
		}
	}
	if len(stretches) > 0 {
		fmt.Printf("    %s %v\n", what, stretches)
	}
}
