package v1

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// transfer is bytes that a member, or a witness, moved at unknown times within a period.
type transfer struct {
	member model.MemberID
	model.Period
	bytes float64
}

// share returns the part of the transfer that falls in period if its rate was even.
func (t *transfer) share(period model.Period) float64 {
	if t.LengthMs() > 0 {
		return float64(t.OverlapMs(period)) / float64(t.LengthMs())
	}
	if period.FromMs < t.ToMs && t.ToMs <= period.ToMs {
		return 1
	}
	return 0
}

func (t *transfer) touches(period model.Period) bool {
	return t.FromMs < period.ToMs && t.ToMs > period.FromMs
}

// timeline answers, in logarithmic time, how much was moved during a period.
type timeline struct {
	originMs     int64
	starts, ends []edge
}

// edge is a transfer's start or end, with sums over it and the earlier ones.
type edge struct {
	atMs                  int64
	bytes, rate, rateAtMs float64
}

func newTimeline(transfers []transfer, originMs int64) timeline {
	edges := make([]edge, 2*len(transfers))
	t := timeline{originMs, edges[:len(transfers)], edges[len(transfers):]}
	for i, moved := range transfers {
		from := min(moved.FromMs, moved.ToMs-1)
		rate := moved.bytes / float64(moved.ToMs-from)
		t.starts[i] = edge{from, moved.bytes, rate, float64(rate * float64(from-originMs))}
		t.ends[i] = edge{moved.ToMs, moved.bytes, rate, float64(rate * float64(moved.ToMs-originMs))}
	}
	t.starts, t.ends = accumulate(t.starts), accumulate(t.ends)
	return t
}

// accumulate sorts edges and sums them up. It keeps the last of each moment.
func accumulate(edges []edge) []edge {
	sortEdges(edges)
	sums := edges[:0]
	for i, e := range edges {
		if i > 0 {
			last := &sums[len(sums)-1]
			e.bytes, e.rate, e.rateAtMs = e.bytes+last.bytes, e.rate+last.rate, e.rateAtMs+last.rateAtMs
			if e.atMs == last.atMs {
				sums = sums[:len(sums)-1]
			}
		}
		sums = append(sums, e)
	}
	return sums
}

// sortEdges breaks every tie, because the sums depend on the order.
func sortEdges(edges []edge) {
	compare := func(a, b edge) int {
		if a.atMs != b.atMs {
			return cmp.Compare(a.atMs, b.atMs)
		}
		if a.bytes != b.bytes {
			return cmp.Compare(a.bytes, b.bytes)
		}
		return cmp.Compare(a.rate, b.rate)
	}
	if len(edges) < largeItems {
		slices.SortFunc(edges, compare)
		return
	}
	const sign = 1 << 63
	radixSort(edges, func(e *edge) uint64 { return uint64(e.atMs) ^ sign })
	for from, to := 0, 1; from < len(edges); to++ {
		if to == len(edges) || edges[to].atMs != edges[from].atMs {
			slices.SortFunc(edges[from:to], compare)
			from = to
		}
	}
}

func through(edges []edge, atMs int64) edge {
	if n := sort.Search(len(edges), func(i int) bool { return edges[i].atMs > atMs }); n > 0 {
		return edges[n-1]
	}
	return edge{}
}

// most returns the sum of the transfers that touch the period.
func (t *timeline) most(period model.Period) float64 {
	return max(0, through(t.starts, period.ToMs-1).bytes-through(t.ends, period.FromMs).bytes)
}

// likely returns what was moved in the period if each transfer's rate was even.
func (t *timeline) likely(period model.Period) float64 {
	until := func(atMs int64) float64 {
		started, ended := through(t.starts, atMs), through(t.ends, atMs)
		return float64((started.rate-ended.rate)*float64(atMs-t.originMs)) - started.rateAtMs + ended.rateAtMs
	}
	return max(0, until(period.ToMs)-until(period.FromMs))
}

// downloadBucket is the downloads that were reported during some earlier windows.
type downloadBucket struct {
	model.Period
	Received int64
	// Spare is the part that no claim has used. One that reaches back this far still may.
	Spare int64
}

// Code implements codec.Value.
func (l *downloadBucket) Code(c *codec.Coder) {
	l.Period.Code(c)
	codec.Int(c, &l.Received)
	codec.Int(c, &l.Spare)
}

// downloadBucketsMax bounds the lots. Beyond it, neighbours merge.
const downloadBucketsMax = 6

// earlier returns what earlier windows received, and have spare, after a time.
func (b *scorerState) earlier(afterMs int64) (received, spare float64) {
	for _, l := range b.DownloadBuckets {
		if l.ToMs > afterMs {
			received, spare = received+float64(l.Received), spare+float64(l.Spare)
		}
	}
	return received, spare
}

// drawSpare uses up spare bytes, newest first.
func (b *scorerState) drawSpare(bytes float64) {
	for i := len(b.DownloadBuckets) - 1; i >= 0; i-- {
		drawn := min(b.DownloadBuckets[i].Spare, exact.Amount(bytes))
		b.DownloadBuckets[i].Spare, bytes = b.DownloadBuckets[i].Spare-drawn, bytes-float64(drawn)
	}
}

func (b *scorerState) addDownloadBucket(newest downloadBucket, horizonMs int64) {
	b.DownloadBuckets = slices.DeleteFunc(b.DownloadBuckets, func(l downloadBucket) bool { return newest.ToMs-l.ToMs > horizonMs })
	if newest.Received > 0 || newest.Spare > 0 {
		b.DownloadBuckets = append(b.DownloadBuckets, newest)
	}
	if len(b.DownloadBuckets) > downloadBucketsMax {
		i := closestPair(len(b.DownloadBuckets), newest.ToMs, func(i int) model.Period { return b.DownloadBuckets[i].Period })
		l, next := &b.DownloadBuckets[i], b.DownloadBuckets[i+1]
		l.ToMs, l.Received, l.Spare = next.ToMs, model.Add(l.Received, next.Received), model.Add(l.Spare, next.Spare)
		b.DownloadBuckets = slices.Delete(b.DownloadBuckets, i+1, i+2)
	}
}
