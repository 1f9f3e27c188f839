// Package radix sorts by a number, in time that is linear in the items. A storm's lists have hundreds of
// thousands, and a sort that compares would call a function about twenty times for each.
package radix

import "math/bits"

// insertedMax is chosen. Up to there, moving each item to its place is quicker than counting.
const insertedMax = 32

// Sort orders items by their keys, and keeps the order of equal ones.
func Sort[T any](items []T, key func(*T) uint64) {
	if len(items) <= insertedMax {
		insertEach(items, key)
		return
	}
	least, most, sorted := key(&items[0]), uint64(0), true
	for i := range items {
		k := key(&items[i])
		least, most, sorted = min(least, k), max(most, k), sorted && k >= most
	}
	if sorted {
		return
	}
	from, to := items, make([]T, len(items))
	for shift := 0; shift < bits.Len64(most-least); shift += 8 {
		var places [256]int
		for i := range from {
			places[byte((key(&from[i])-least)>>shift)]++
		}
		for digit, sum := 0, 0; digit < len(places); digit++ {
			places[digit], sum = sum, sum+places[digit]
		}
		for i := range from {
			place := &places[byte((key(&from[i])-least)>>shift)]
			to[*place] = from[i]
			*place++
		}
		from, to = to, from
	}
	if &from[0] != &items[0] {
		copy(items, from)
	}
}

func insertEach[T any](items []T, key func(*T) uint64) {
	var keys [insertedMax]uint64
	for i := range items {
		k, item, at := key(&items[i]), items[i], i
		for ; at > 0 && keys[at-1] > k; at-- {
			keys[at], items[at] = keys[at-1], items[at-1]
		}
		keys[at], items[at] = k, item
	}
}

// Signed returns a key that sorts as n does.
func Signed(n int64) uint64 { return uint64(n) ^ 1<<63 }
