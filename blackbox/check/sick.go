package check

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// noticing is how long the cluster may take to move away from a sick node.
	noticing = 10 * time.Second
	// readyGapMax is the longest that no node may answer that it is ready, while only one is sick.
	readyGapMax = 2 * time.Second
)

// sicknessChecks need a run in which a node was sick for longer than noticing.
var sicknessChecks = []check{{"S a node stays ready while another is sick", (*run).oneStaysReady}}

// sicknesses returns the faults of sick nodes, from the time by which the cluster should have noticed.
func sicknesses(faults []record.Fault) (noticed []record.Fault) {
	for _, fault := range sortedBy(faults, func(f record.Fault) record.Time { return f.From }) {
		fault.From = fault.From.Add(noticing)
		if len(fault.Sick) > 0 && fault.From < fault.To {
			noticed = append(noticed, fault)
		}
	}
	return noticed
}

func (x *run) oneStaysReady(result *Result) {
	for _, fault := range sicknesses(x.faults) {
		for from := fault.From; from.Add(readyGapMax) <= fault.To; from = from.Add(readyGapMax) {
			ready := slices.ContainsFunc(x.Readiness, func(a record.Attempt) bool {
				return a.Outcome == record.Served && from <= a.To && a.To <= from.Add(readyGapMax)
			})
			result.expect(ready, func() string { return fmt.Sprintf("none was ready from %v, during %+v", from, fault) })
		}
	}
}

// printSicknesses shows what the clients of the healthy nodes felt once a sickness should have been
// noticed, and what the status said. These are targets and no promises, so they fail no run.
func printSicknesses(table io.Writer, r *record.Record, faults []record.Fault) {
	if len(sicknesses(faults)) == 0 {
		return
	}
	fmt.Fprintln(table, "\nsickness\tnode\tothers' p99\trefused\tof\ttheir API's p99\tits p99\tit was ready\tthe status said")
	for _, fault := range sicknesses(faults) {
		var announces, calls, own []record.Attempt
		for _, a := range r.Attempts {
			switch sick := slices.Contains(fault.Sick, int(a.Node)); {
			case a.From < fault.From || a.From > fault.To:
			case a.Torrent == record.NoTorrent && !sick:
				calls = append(calls, a)
			case a.Torrent != record.NoTorrent && !sick:
				announces = append(announces, a)
			case a.Torrent != record.NoTorrent:
				own = append(own, a)
			}
		}
		asked, ready := 0, 0
		for _, a := range r.Readiness {
			if slices.Contains(fault.Sick, int(a.Node)) && fault.From <= a.From && a.To <= fault.To {
				asked++
				if a.Outcome == record.Served {
					ready++
				}
			}
		}
		others := measure(record.Fault{}, announces)
		fmt.Fprintf(table, "%s\t%v\t%v\t%d\t%d\t%v\t%v\t%d of %d\t%.60s\n", fault.Kind, fault.Sick, rounded(others.P99), others.Refused, others.Announces,
			rounded(measure(record.Fault{}, calls).P99), rounded(measure(record.Fault{}, own).P99), ready, asked, lastRepair(r, fault))
	}
}

func lastRepair(r *record.Record, fault record.Fault) string {
	last := record.Repair{At: fault.From, Problem: "nothing"}
	for _, repair := range r.Repairs {
		if slices.Contains(fault.Sick, repair.Node) && last.At <= repair.At && repair.At <= fault.To {
			last = repair
		}
	}
	return last.Problem
}
