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
		fmt.Printf("%.0f/s: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, %d of %d not acknowledged; windows waited %.1f s\n",
			run.Rate, all.P50, all.P99, all.P999, all.Count-all.Acknowledged, all.Count, run.FinalizationLagSec)
	}
}
