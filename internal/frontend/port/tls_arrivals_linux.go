package port

import (
	"sync"
	"time"
)

// arrivals numbers a port's connections. One loop accepts at a time, so the numbers follow the kernel's order.
type arrivals struct {
	sync.Mutex
	count uint64
	// emptyAt is a time before which none of those that the kernel now holds had come.
	emptyAt time.Time
	// queueFull says that the listener ignores packets for that reason. Connections inherit that,
	// so mayIgnore stays set until the kernel has none left from that time.
	queueFull, mayIgnore bool
}

// byArrival is a heap.Interface with the handshake whose connection arrived first on top.
type byArrival []*handshake

func (b *byArrival) Len() int           { return len(*b) }
func (b *byArrival) Less(i, j int) bool { return (*b)[i].serial < (*b)[j].serial }

func (b *byArrival) Swap(i, j int) {
	all := *b
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (b *byArrival) Push(item any) {
	h, _ := item.(*handshake)
	h.place, *b = len(*b), append(*b, h)
}

func (b *byArrival) Pop() any {
	all, last := *b, len(*b)-1
	h := all[last]
	all[last], *b = nil, all[:last]
	return h
}
