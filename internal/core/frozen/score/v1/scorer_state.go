package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// scorerState is what is kept of one swarm between windows.
//
// Uploads and the downloads that back them are reported at different times, so
// the totals balance only over several windows. They are kept in accounting periods. One
// closes once few claims straddle its end, and is kept while it holds bytes.
type scorerState struct {
	Open   accountingPeriod
	Closed []accountingPeriod // oldest first
	// DownloadBuckets is what was downloaded in earlier windows, oldest first.
	DownloadBuckets []downloadBucket
	// Downloaders is in order of member.
	Downloaders []downloader
	// Finished lists, in rising order, who has backed a copy since FinishedSinceMs.
	Finished        []model.MemberID
	FinishedSinceMs int64
}

// Code implements codec.Value.
func (b *scorerState) Code(c *codec.Coder) {
	codec.Version(c, "a swarm's books", 1)
	b.Open.Code(c)
	codec.Slice(c, &b.Closed)
	codec.Slice(c, &b.DownloadBuckets)
	codec.Slice(c, &b.Downloaders)
	var previous model.MemberID
	codec.SliceOf(c, &b.Finished, func(c *codec.Coder, member *model.MemberID) {
		step := *member - previous
		step.Code(c)
		previous += step
		*member = previous
	})
	codec.Int(c, &b.FinishedSinceMs)
}

func decodeScorerState(encoded []byte) (*scorerState, error) {
	b := new(scorerState)
	if len(encoded) == 0 {
		return b, nil
	}
	return b, codec.Decode(encoded, b)
}

// find returns the item of a member, or nil, from items in order of member.
func find[T any](items []T, member model.MemberID, memberOf func(*T) model.MemberID) *T {
	return itemAt(items, search(items, member, memberOf))
}

// search is slices.BinarySearchFunc without copying an item at each step. It returns -1 for none.
func search[T any](items []T, member model.MemberID, memberOf func(*T) model.MemberID) int {
	low, high := 0, len(items)
	for low < high {
		if middle := (low + high) / 2; memberOf(&items[middle]) < member {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == len(items) || memberOf(&items[low]) != member {
		return -1
	}
	return low
}

// admit returns items, in order of member, with a zero item added for each of
// members that has none. It sorts members.
func admit[T any](items []T, members []model.MemberID, memberOf func(*T) *model.MemberID) []T {
	if len(members) == 0 {
		return items
	}
	members = sortMembers(members)
	merged := make([]T, 0, len(items)+len(members))
	for _, member := range members {
		for len(items) > 0 && *memberOf(&items[0]) <= member {
			merged, items = append(merged, items[0]), items[1:]
		}
		if last := len(merged) - 1; last < 0 || *memberOf(&merged[last]) != member {
			merged = merged[:last+2]
			*memberOf(&merged[last+1]) = member
		}
	}
	return append(merged, items...)
}

// closestPair returns i such that merging periods i and i+1 blurs the least,
// for their age. So a short list reaches far back, and is finest where it is newest.
func closestPair(n int, nowMs int64, period func(i int) model.Period) int {
	blur := func(i int) float64 {
		return float64(period(i+1).ToMs-period(i).FromMs) / float64(max(1, nowMs-period(i+1).ToMs))
	}
	best := 0
	for i := 1; i < n-1; i++ {
		if blur(i) < blur(best) {
			best = i
		}
	}
	return best
}
