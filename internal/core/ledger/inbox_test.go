package ledger

import (
	"bytes"
	"cmp"
	"container/heap"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// plainHeap is the inbox as feature level 5 was released with it.
type plainHeap []arrival

func (h plainHeap) Len() int      { return len(h) }
func (h plainHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *plainHeap) Push(a any)   { *h = append(*h, a.(arrival)) }

func (h plainHeap) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	return cmp.Or(cmp.Compare(a.startMs, b.startMs), a.hash.Compare(b.hash), cmp.Compare(a.member, b.member), bytes.Compare(a.encoded, b.encoded)) < 0
}

func (h *plainHeap) Pop() (a any) {
	a, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return a
}

func TestTheInboxLiesInMemoryAsTheStandardHeapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var got arrivals
	var want plainHeap
	for step := range int64(3000) {
		switch draw := random.IntN(200); {
		case draw == 0:
			got.keepOnly(func(member model.MemberID) bool { return member != 1 })
			want = slices.DeleteFunc(want, func(a arrival) bool { return a.member == 1 })
			heap.Init(&want)
		case draw < 90 && len(want) > 0:
			if first, wanted := got.pop(), heap.Pop(&want).(arrival); first.atMs != wanted.atMs {
				t.Fatalf("step %d took %+v, and not %+v", step, first, wanted)
			}
		default:
			a := arrival{atMs: step, startMs: random.Int64N(2), member: model.MemberID(random.IntN(3)), encoded: []byte{byte(random.IntN(2))}}
			a.hash[random.IntN(2)*19] = byte(random.IntN(2)) // so that many are equal, or differ only late
			got.push(&a)
			heap.Push(&want, a)
		}
		if len(want) > 0 && !reflect.DeepEqual([]arrival(got), []arrival(want)) {
			t.Fatalf("the heaps differ after step %d", step)
		}
	}
}

func TestUsageAllocatesNothing(t *testing.T) {
	const members, runs = 1000, 5
	s := New(group, layout, model.DefaultPolicy(windowMs, windowMs), noArchive{})
	var commands [][]byte
	for seq := range uint64(3 + runs + 1) {
		request := PermittedBatch{Batch: outbox.Batch{Source: source, Seq: seq + 1}}
		for member := range model.MemberID(members) {
			request.Batch.Usage = append(request.Batch.Usage, outbox.Usage{Member: member + 1, Uploaded: mebibyte, Downloaded: mebibyte, DownPercent: 100, SeededMs: windowMs})
		}
		commands = append(commands, Enqueue.Encode(&request))
	}
	deliver := func() {
		s.Apply(fsm.Stamp{AtMs: 1.8e12}, commands[0], false)
		commands = commands[1:]
	}
	for range 3 {
		deliver()
	}
	if objects := testing.AllocsPerRun(runs, deliver); objects > 15 || s.accounts.get(members).Claimed != (3+runs+1)*mebibyte {
		t.Errorf("%d usages made %v objects, and the last member has %+v", members, objects, s.accounts.get(members).Balance)
	}
}
