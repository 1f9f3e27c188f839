package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// Report prints the cost of each fault and of each kind, what the run covered,
// and the result of each check. It returns whether all of them passed.
func Report(out io.Writer, r *record.Record, faults []record.Fault, clockSlack time.Duration) bool {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	printCosts(table, Costs(r, faults))
	printSicknesses(table, r, faults)
	printCoverage(table, r)
	lag, pages := FinalizationLag(r, faults)
	fmt.Fprintf(table, "away from faults, a verdict was missing at most %v after it was due, in %d pages\n", rounded(lag), pages)
	return printResults(table, All(r, faults, clockSlack))
}

func printResults(table io.Writer, results []Result) bool {
	passed := true
	fmt.Fprintln(table, "\npromise and check\tcases\tviolations\tpassed")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%d\t%d\t%t\n", result.Name, result.Cases, result.Violations, result.Passed())
		passed = passed && result.Passed()
	}
	for _, result := range results {
		for _, example := range result.Examples {
			fmt.Fprintf(table, "%s: %s\n", result.Name, example)
		}
	}
	return passed
}

func printCosts(table io.Writer, costs []Cost) {
	fmt.Fprintln(table, "at\tfault\tlasted\tgap\tp99\trefused\tof")
	for _, c := range costs {
		fmt.Fprintf(table, "%v\t%s\t%v\t%v\t%v\t%d\t%d\n",
			c.From, c.Kind, rounded(c.To.Sub(c.From)), rounded(c.Gap), rounded(c.P99), c.Refused, c.Announces)
	}
	fmt.Fprintln(table, "\nkind\tfaults\tmedian gap\tlongest gap\tmedian p99\trefused\tof")
	kinds := groupBy(costs, func(c Cost) string { return c.Kind })
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		var gaps, p99s []time.Duration
		var refused, announces int
		for _, c := range kinds[kind] {
			gaps, p99s = append(gaps, c.Gap), append(p99s, c.P99)
			refused, announces = refused+c.Refused, announces+c.Announces
		}
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%d\t%d\n",
			kind, len(gaps), rounded(median(gaps)), rounded(slices.Max(gaps)), rounded(median(p99s)), refused, announces)
	}
}

func printCoverage(out io.Writer, r *record.Record) {
	var outcomes [record.Unsent + 1]int
	for _, attempt := range r.Attempts {
		if attempt.Torrent != record.NoTorrent {
			outcomes[attempt.Outcome]++
		}
	}
	fmt.Fprintf(out, "\nannounces in %v: %d acknowledged, %d told to try again, %d wrong, %d unreachable, %d broken, %d timed out, %d hung up, %d unsent\n",
		r.Load.Length().Round(time.Second), outcomes[record.Served], outcomes[record.TryAgain], outcomes[record.Wrong],
		outcomes[record.Unreachable], outcomes[record.Broken], outcomes[record.TimedOut], outcomes[record.HungUp], outcomes[record.Unsent])

	history := firstPeerObservations(r.Pages)
	kinds := map[string]int{}
	for _, trial := range r.Trials {
		for _, verdict := range history[trial.Member] {
			if verdict.Torrent == trial.Torrent && !trial.Shared {
				kinds[fmt.Sprintf("%s,cheat=%t,reported=%t,%s", trial.Witness, trial.Cheat, trial.Reported.From != 0 && trial.Reported.From <= verdict.at, verdict.Kind)]++
			}
		}
	}
	fmt.Fprintln(out, "verdicts of witnessed swarms:", kinds)
	fmt.Fprintf(out, "closed audits: %d, of %d members; assigned sessions with a lost report: %d\n", len(r.Audits), len(r.Audited),
		len(groupBy(r.Trials, func(t record.Trial) bool { return t.Shared })[true]))
	fmt.Fprintln(out, "decisions about access:", len(r.Decisions))
	for _, replay := range r.Replays {
		fmt.Fprintf(out, "replayed %d windows and %d verdicts in %v\n", replay.Windows, replay.Verdicts, rounded(replay.Length()))
	}
}

func median(values []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func rounded(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
