package storm

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Predictors is what a storm's record says of one member. The numbers are logs, of
// amounts in copies of the torrent.
type Predictors struct {
	// Headroom is what its neighbours downloaded while it was there, and Share its part of that
	// if all who had pieces had sent alike.
	Headroom, Share exact.Fixed
	// Peak is its own highest download rate, which goes with the speed of its line.
	Peak exact.Fixed
	// Burst is its highest upload rate over its whole claim, and Follow how closely its upload
	// followed the demand. A full line sends evenly, and a fast one when it is asked.
	Burst, Follow exact.Fixed
	// Rate is the most copies a second that it claimed to send for any length of time.
	Rate exact.Fixed
	// Least is the factor by which its claims exceed what its neighbours can have fetched, or zero.
	Least exact.Fixed
	// Source is set if it had the data before anyone had downloaded any, and First if it is
	// the earliest such member.
	Source, First, Downloaded bool
}

const (
	// bins is chosen: the number of spans into which the storm's time is cut.
	bins = 32
	// sourcesMax is chosen. It bounds the fakers who can pass for first seeders by coming early.
	sourcesMax = 16
	// floorCopies keeps the log of a small amount from outweighing the others. Fitted.
	floorCopies = 0.01
	// spareCopies is measured: left is rounded to pieces, and some blocks arrive twice.
	spareCopies = 0.05
)

// series has one value for each bin.
type series [bins]float32

func (s *series) add(other *series) {
	for b, value := range other {
		s[b] += value
	}
}

// timeline is one member's progress, in bins.
type timeline struct {
	// download is interpolated between its announces.
	download series
	// fetchable is the most that it can have downloaded from each bin's start on.
	fetchable series
	// demand is download divided by the stock of all its neighbours.
	demand series
}

// record is a storm's, arranged by member.
type record struct {
	*evidence.Storm
	intervalMs float64
	// auditCopies is what witnesses may have taken from one member.
	auditCopies float64
	edgesMs     [bins + 1]float64
	progress    [][]evidence.Progress
	neighbours  [][]uint32
	timelines   []timeline
	// stock is a member's weight as a sender: the square root of the share that it has, while it is there.
	stock []series
}

// Enter derives the predictors of the members that wanted selects, and forgets all others.
// The record must be consistent. Each member may have sent auditCopies to witnesses, which are nobody's neighbours.
func (s *State) Enter(storm *evidence.Storm, intervalMs int64, auditCopies float64, wanted func(model.MemberID) bool) {
	r := &record{Storm: storm, intervalMs: float64(max(1, intervalMs)), auditCopies: auditCopies}
	r.arrange()
	r.cutBins()
	r.fillTimelines()
	s.Recorded = true
	s.Members = slices.DeleteFunc(bymember.Insert(s.Members, slices.Clone(storm.Members)), func(m Member) bool { return !wanted(m.Member) })
	sources := r.sources()
	for i, member := range storm.Members {
		if m := bymember.Find(s.Members, member); m != nil && len(r.progress[i]) > 0 {
			m.Predictors = r.predictors(i)
			at := slices.Index(sources, uint32(i))
			m.Source, m.First = at >= 0, at == 0
		}
	}
}

// grouped returns n empty lists that share one array, with room for what count gives each.
func grouped[T any](n int, count func(counts []int)) [][]T {
	counts, total := make([]int, n), 0
	count(counts)
	for _, c := range counts {
		total += c
	}
	lists, all := make([][]T, n), make([]T, total)
	for i, c := range counts {
		lists[i], all = all[:0:c], all[c:]
	}
	return lists
}

// arrange takes every founder for a neighbour of every other.
func (r *record) arrange() {
	n, founders := len(r.Members), uint32(r.Founders)
	r.progress = grouped[evidence.Progress](n, func(counts []int) {
		for i := range r.Progress {
			counts[r.Progress[i].Member]++
		}
	})
	for _, p := range r.Progress {
		r.progress[p.Member] = append(r.progress[p.Member], p)
	}
	eachPair := func(visit func(a, b uint32)) {
		for a := range founders {
			for b := range a {
				visit(a, b)
			}
		}
		for _, pair := range r.Pairs {
			if max(pair[0], pair[1]) >= founders {
				visit(pair[0], pair[1])
			}
		}
	}
	r.neighbours = grouped[uint32](n, func(counts []int) { eachPair(func(a, b uint32) { counts[a]++; counts[b]++ }) })
	eachPair(func(a, b uint32) {
		r.neighbours[a], r.neighbours[b] = append(r.neighbours[a], b), append(r.neighbours[b], a)
	})
}

// cutBins makes the bins short where much was downloaded, and none of them very long.
func (r *record) cutBins() {
	const steps, evenShare = 1024, 0.25 // chosen
	endMs, total := 1.0, 1.0
	for i := range r.Progress {
		endMs = max(endMs, float64(r.Progress[i].AfterMs)+1)
	}
	var downloaded [steps]float64
	for _, own := range r.progress {
		for i := 1; i < len(own); i++ {
			parts, atMs := max(0, float64(own[i].Downloaded)-float64(own[i-1].Downloaded)), (float64(own[i-1].AfterMs)+float64(own[i].AfterMs))/2
			downloaded[int(atMs/endMs*steps)] += parts
			total += parts
		}
	}
	step, below := 0, 0.0
	for b := 1; b <= bins; b++ {
		for first := step; step < steps-(bins-b) && (step == first || b == bins || below < float64(b)/bins); step++ {
			below += float64((1-evenShare)*downloaded[step])/total + evenShare/steps
		}
		r.edgesMs[b] = float64(endMs*float64(step)) / steps
	}
}

// binOf returns the bin that holds a time, or the nearest.
func (r *record) binOf(atMs float64) int {
	b, _ := slices.BinarySearch(r.edgesMs[1:bins], atMs)
	return b
}

// spread divides an amount evenly over a span of time.
func (r *record) spread(into *series, amount, fromMs, toMs float64) {
	toMs = max(toMs, fromMs+1)
	for b := r.binOf(fromMs); b < bins && r.edgesMs[b] < toMs; b++ {
		into[b] += float32(float64(amount*(min(toMs, r.edgesMs[b+1])-max(fromMs, r.edgesMs[b]))) / (toMs - fromMs))
	}
}

func copies(parts uint32) float64 { return float64(float64(parts) / evidence.WholeCopy) }

// presence returns the share of each bin for which a member was there. One that did not stop is taken to stay.
func (r *record) presence(own []evidence.Progress) (present series) {
	for i, p := range own {
		fromMs, toMs := float64(p.AfterMs), r.edgesMs[bins]
		if i+1 < len(own) {
			toMs = float64(own[i+1].AfterMs)
		}
		if !p.Stopped {
			r.spread(&present, toMs-fromMs, fromMs, toMs)
		}
	}
	for b := range present {
		present[b] /= float32(r.edgesMs[b+1] - r.edgesMs[b])
	}
	return present
}

func (r *record) fillTimelines() {
	r.timelines, r.stock = make([]timeline, len(r.Members)), make([]series, len(r.Members))
	for i, own := range r.progress {
		if len(own) == 0 {
			continue
		}
		t, last := &r.timelines[i], own[len(own)-1]
		for k := 1; k < len(own); k++ {
			amount := max(0, copies(own[k].Downloaded)-copies(own[k-1].Downloaded))
			r.spread(&t.download, amount, float64(own[k-1].AfterMs), float64(own[k].AfterMs))
			t.fetchable[r.binOf(float64(own[k].AfterMs))] += float32(amount)
		}
		if !last.Stopped {
			t.fetchable[bins-1] += float32(copies(uint32(last.Left))) // it may have gone silent
		}
		for b := bins - 2; b >= 0; b-- {
			t.fetchable[b] += t.fetchable[b+1]
		}
		has := 1 - copies(uint32(own[0].Left))
		for b, present := range r.presence(own) {
			has += float64(t.download[b])
			r.stock[i][b] = float32(float64(present) * math.Sqrt(exact.Clamp(has, 0, 1)))
		}
	}
	for i := range r.timelines {
		var stock series
		for _, other := range r.neighbours[i] {
			stock.add(&r.stock[other])
		}
		for b, t := 0, &r.timelines[i]; b < bins; b++ {
			t.demand[b] = t.download[b] / max(1e-3, stock[b])
		}
	}
}

// sources returns the first members who came complete before anyone had reported a download, or
// so soon after that their announce may have been delayed.
func (r *record) sources() (sources []uint32) {
	untilMs := math.Inf(1)
	for i, p := range r.Progress {
		// The founders' first entries say who had downloaded by then, and not who came after that.
		if p.Downloaded > 0 && i >= r.Founders {
			untilMs = min(untilMs, float64(p.AfterMs)+r.lateMs())
		}
		if float64(p.AfterMs) > untilMs || len(sources) == sourcesMax {
			break
		}
		if p.Left == 0 && p.Downloaded == 0 && !slices.Contains(sources, p.Member) {
			sources = append(sources, p.Member)
		}
	}
	return sources
}

func (r *record) predictors(i int) Predictors {
	var around timeline
	for _, other := range r.neighbours[i] {
		t := &r.timelines[other]
		around.download.add(&t.download)
		around.fetchable.add(&t.fetchable)
		around.demand.add(&t.demand)
	}
	// Rates are in copies a step, which is a minute at the usual interval.
	own, stepMs := r.progress[i], r.intervalMs/30
	var upload series
	var peak, burst float64
	for k := 1; k < len(own); k++ {
		fromMs, toMs := float64(own[k-1].AfterMs), float64(own[k].AfterMs)
		sent, steps := max(0, copies(own[k].Uploaded)-copies(own[k-1].Uploaded)), max(1, (toMs-fromMs)/stepMs)
		r.spread(&upload, sent, fromMs, toMs)
		peak, burst = max(peak, (copies(own[k].Downloaded)-copies(own[k-1].Downloaded))/steps), max(burst, sent/steps)
	}
	var headroom, share, follow, demandMax float64
	for b, present := range r.presence(own) {
		part := float64(float64(r.stock[i][b]) * float64(around.demand[b]))
		rate := part / (r.edgesMs[b+1] - r.edgesMs[b])
		headroom, share = headroom+float64(float64(present)*float64(around.download[b])), share+part
		follow, demandMax = follow+float64(float64(upload[b])*rate), max(demandMax, rate)
	}
	last := own[len(own)-1]
	claimed := copies(last.Uploaded) + 1e-9
	log := func(amount float64) exact.Fixed { return exact.Fix(exact.Log(amount + floorCopies)) }
	return Predictors{
		Headroom: log(headroom), Share: log(share), Peak: log(peak), Burst: log(burst / claimed), Follow: log(follow / claimed / (demandMax + 1e-18)),
		Rate: exact.Fix(exact.Log(r.rate(own[min(len(own)-1, r.skipped(i)):]) + 1e-12)), Least: exact.Fix(exact.Log(r.least(i, &around.fetchable))),
		Downloaded: last.Downloaded > 0,
	}
}

// lateMs is derived: more than an announce may be delayed.
func (r *record) lateMs() float64 { return r.intervalMs / 5 }

// skipped is 1 for a founder, whose first claim reaches back before the record.
func (r *record) skipped(i int) int {
	if i < r.Founders {
		return 1
	}
	return 0
}

// rate returns the least copies a second that a line must carry for some claims to be true.
func (r *record) rate(own []evidence.Progress) (rate float64) {
	const samplesMax = 8 // chosen: it bounds the work, and longer spans have lower rates
	for k, from := range own {
		for _, to := range own[k:min(len(own), k+samplesMax)] {
			ms := max(0, float64(to.AfterMs)-float64(from.AfterMs)) + r.lateMs()
			rate = max(rate, 1000*(copies(to.Uploaded)-copies(from.Uploaded))/ms)
		}
	}
	return rate
}

// least applies the fixed rule: from any announce on, a member sent at most what its
// neighbours fetched. It returns the largest factor by which the claims break that, or 1.
func (r *record) least(i int, fetchable *series) float64 {
	own, least := r.progress[i], 1.0
	for k, p := range own {
		most := float64(balance.Slack*float64(fetchable[r.binOf(float64(p.AfterMs)-r.lateMs())])) + spareCopies + r.auditCopies
		if k < r.skipped(i) {
			most += float64(r.Founders)
		}
		least = max(least, (copies(own[len(own)-1].Uploaded)-copies(p.Uploaded))/most)
	}
	return least
}
