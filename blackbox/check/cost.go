package check

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// Cost is what the clients felt during one stretch of the load.
type Cost struct {
	record.Fault
	// Gap is the longest time in which no node acknowledged an announce to some probe torrent.
	Gap time.Duration
	// Announces, and the Refused among them, went to nodes that were not down, cut off or sick.
	Announces, Refused int
	// P99 is over those of them that were acknowledged.
	P99 time.Duration
}

// prelude is left out of the counts before each fault, since its announces may
// still wait when the fault strikes, and a journal notes a partition a little late.
const prelude = 500 * time.Millisecond

// Costs gives each fault the stretch until the next one, or until its node
// should have recovered. The first Cost, of the kind "none", is for the time before any fault.
func Costs(r *record.Record, faults []record.Fault) []Cost {
	announces := slices.DeleteFunc(sortedBy(r.Attempts, func(a record.Attempt) record.Time { return a.From }),
		func(a record.Attempt) bool { return a.Torrent == record.NoTorrent })
	since := func(t record.Time) int {
		return sort.Search(len(announces), func(i int) bool { return announces[i].From >= t })
	}
	gaps := probeGaps(r, announces)

	faults = append([]record.Fault{{Kind: record.NoFault, From: r.Load.From, To: r.Load.To}},
		sortedBy(faults, func(f record.Fault) record.Time { return f.From })...)
	costs := make([]Cost, len(faults))
	for i, fault := range faults {
		end := min(r.Load.To, fault.To.Add(recovery))
		if i+1 < len(faults) {
			end = min(end, faults[i+1].From)
		}
		costs[i] = measure(fault, announces[since(fault.From):since(max(fault.From, end.Add(-prelude)))])
		for _, gap := range gaps {
			// A gap opens with the last acknowledgement before the fault, so its middle says whose it is.
			if middle := (gap.From + gap.To) / 2; fault.From <= middle && middle < end {
				costs[i].Gap = max(costs[i].Gap, gap.Length())
			}
		}
	}
	return costs
}

func measure(fault record.Fault, announces []record.Attempt) Cost {
	cost := Cost{Fault: fault}
	var latencies []time.Duration
	for _, a := range announces {
		if isStruck(fault, a.Node) {
			continue
		}
		cost.Announces++
		switch a.Outcome {
		case record.Served:
			latencies = append(latencies, a.Length())
		case record.TryAgain:
			cost.Refused++
		}
	}
	slices.Sort(latencies)
	if len(latencies) > 0 {
		cost.P99 = latencies[len(latencies)*99/100]
	}
	return cost
}

// probeGaps lists the spans between one acknowledgement and the next on each probe torrent.
func probeGaps(r *record.Record, announces []record.Attempt) []record.Span {
	acknowledged := make([][]record.Time, r.Probes)
	for _, a := range announces {
		if a.Outcome == record.Served && int(a.Torrent) < r.Probes && a.To < r.Load.To {
			acknowledged[a.Torrent] = append(acknowledged[a.Torrent], a.To)
		}
	}
	var gaps []record.Span
	for _, times := range acknowledged {
		slices.Sort(times)
		last := r.Load.From
		for _, at := range append(times, r.Load.To) {
			gaps, last = append(gaps, record.Span{From: last, To: at}), at
		}
	}
	return gaps
}

func isStruck(fault record.Fault, node uint8) bool {
	return slices.Contains(fault.Down, int(node)) || slices.Contains(fault.CutOff, int(node)) || slices.Contains(fault.Sick, int(node))
}

// StalledProbes lists the probe torrents that the sound nodes were asked about more than once during a fault, and
// never acknowledged. A Gap cannot show that, since it also grows while a probe's turns fall on nodes that are down.
func StalledProbes(r *record.Record, fault record.Fault) (stalled []int) {
	asked, served := make([]int, r.Probes), make([]bool, r.Probes)
	for _, a := range r.Attempts {
		isProbe := a.Torrent != record.NoTorrent && int(a.Torrent) < r.Probes
		atSoundNode := !isStruck(fault, a.Node) && a.Outcome != record.Unreachable // Another fault may have killed it.
		if during := fault.From <= a.From && a.From < fault.To; isProbe && during && atSoundNode {
			asked[a.Torrent]++
			served[a.Torrent] = served[a.Torrent] || a.Outcome == record.Served
		}
	}
	for torrent := range r.Probes {
		if asked[torrent] > 1 && !served[torrent] {
			stalled = append(stalled, torrent)
		}
	}
	return stalled
}
