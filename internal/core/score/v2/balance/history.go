package balance

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// Bucket is the downloads that were reported during some earlier windows.
type Bucket struct {
	model.Period
	Received int64
	// Spare and Excuse are the backing and the excuses that no claim has used. One that
	// reaches back this far still may.
	Spare, Excuse int64
	// From level 3, Downloads says whose Received is, and Spares whose Spare is.
	Downloads, Spares lots.List
}

// Code implements codec.Value.
func (b *Bucket) Code(c *codec.Coder) {
	b.Period.Code(c)
	for _, bytes := range []*int64{&b.Received, &b.Spare, &b.Excuse} {
		codec.Int(c, bytes)
	}
	if c.AtLevel(3) {
		b.Downloads.Code(c)
		b.Spares.Code(c)
	}
}

// SetSpares replaces the spare bytes.
func (b *Bucket) SetSpares(spares lots.List) { b.Spares, b.Spare = spares, spares.Bytes() }

func (b *Bucket) add(next *Bucket) {
	b.ToMs, b.Received = next.ToMs, model.Add(b.Received, next.Received)
	b.Spare, b.Excuse = model.Add(b.Spare, next.Spare), model.Add(b.Excuse, next.Excuse)
}

// History holds a few buckets, oldest first.
type History []Bucket

// bucketsMax is chosen. Beyond it, neighbours merge.
const bucketsMax = 6

// Since sums the buckets that end after a time, apart from their lots.
func (h History) Since(afterMs int64) (sum Bucket) {
	for i := range h {
		if h[i].ToMs > afterMs {
			sum.add(&h[i])
		}
	}
	return sum
}

// Own returns a member's part in the Received and the Spare of Since.
func (h History) Own(member model.MemberID, afterMs int64) (received, spare int64) {
	for i := range h {
		if b := &h[i]; b.ToMs > afterMs {
			received, spare = model.Add(received, b.Downloads.Of(member).Bytes()), model.Add(spare, b.Spares.Of(member).Bytes())
		}
	}
	return received, spare
}

// Draw uses up spare bytes and excuses, newest first.
func (h History) Draw(spare, excuse int64) {
	for i := len(h) - 1; i >= 0; i-- {
		b := &h[i]
		b.Spare, spare = max(0, b.Spare-spare), max(0, spare-b.Spare)
		b.Excuse, excuse = max(0, b.Excuse-excuse), max(0, excuse-b.Excuse)
	}
}

// Append adds the newest bucket, and forgets those that are more than horizonMs older.
func (h History) Append(newest Bucket, horizonMs int64) History {
	h = slices.DeleteFunc(h, func(b Bucket) bool { return newest.ToMs-b.ToMs > horizonMs })
	if newest.Received != 0 || newest.Spare != 0 || newest.Excuse != 0 {
		h = append(h, newest)
	}
	if len(h) <= bucketsMax {
		return h
	}
	i := MergeAt(len(h), newest.ToMs, func(i int) model.Period { return h[i].Period })
	h[i].add(&h[i+1])
	h[i].Downloads, h[i].Spares = lots.Sum(h[i].Downloads, h[i+1].Downloads), lots.Sum(h[i].Spares, h[i+1].Spares)
	return slices.Delete(h, i+1, i+2)
}

// MergeAt returns the i for which merging periods i and i+1 blurs the least, for their
// age. So a short list reaches far back, and is finest where it is newest.
func MergeAt(n int, nowMs int64, period func(i int) model.Period) (best int) {
	var least float64
	for i := range n - 1 {
		merged := model.Period{FromMs: period(i).FromMs, ToMs: period(i + 1).ToMs}
		if blur := float64(merged.LengthMs()) / float64(max(1, nowMs-merged.ToMs)); i == 0 || blur < least {
			best, least = i, blur
		}
	}
	return best
}

// SpareSince returns the start of the oldest bucket after a time that has spare bytes, or the end of time.
func (h History) SpareSince(afterMs int64) int64 {
	if i := slices.IndexFunc(h, func(b Bucket) bool { return b.Spare > 0 && b.ToMs > afterMs }); i >= 0 {
		return h[i].FromMs
	}
	return math.MaxInt64
}
