package codec

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
)

// tree has lists of two types, one of them inside a section.
type tree struct {
	leaves   []int64
	branches []tree
}

func (t *tree) Code(c *Coder) {
	SliceOf(c, &t.leaves, Int[int64])
	Sections(c, Section{Number: 200, Empty: len(t.branches) == 0, Code: func(c *Coder) { Slice(c, &t.branches) }})
}

func randomTree(random *rand.Rand, depth int) (t tree) {
	for range random.IntN(2*slabItemsMax) >> random.IntN(60) {
		t.leaves = append(t.leaves, random.Int64()>>random.IntN(64))
	}
	for range random.IntN(1 + 2*depth) {
		t.branches = append(t.branches, randomTree(random, depth-1))
	}
	return t
}

func TestPooledListsEqualAllocatedOnesAndDoNotOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var pool Pool
	var scribble func(*tree)
	scribble = func(t *tree) {
		_, _ = append(t.leaves, -1), append(t.branches, tree{leaves: []int64{-1}})
		for i := range t.branches {
			scribble(&t.branches[i])
		}
	}
	for round := range 300 {
		var got tree
		want := randomTree(random, 3)
		c := Decoder(Encode(&want))
		pool.Reset()
		c.UsePool(&pool)
		got.Code(&c)
		if scribble(&got); c.Finish() != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("round %d gave another value, or %v", round, c.Err())
		}
	}
}

func TestAPoolThatIsUsedAgainAllocatesNothing(t *testing.T) {
	encoded := Encode(&tree{[]int64{1}, []tree{{leaves: []int64{2, 3}}, {branches: make([]tree, 5)}}})
	pool, c, got := new(Pool), new(Coder), new(tree)
	decode := func() {
		pool.Reset()
		*c = Decoder(encoded)
		c.UsePool(pool)
		got.Code(c)
	}
	decode()
	decode()
	if allocations := testing.AllocsPerRun(10, decode); allocations > 0 || c.Finish() != nil {
		t.Errorf("it took %v allocations, and gave %v", allocations, c.Err())
	}
}

func TestSectionsAreTheSameInAnyRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var naive func(dst []byte, t *tree) []byte
	naive = func(dst []byte, t *tree) []byte {
		c := Encoder(dst)
		if SliceOf(&c, &t.leaves, Int[int64]); len(t.branches) > 0 {
			section := []byte{byte(len(t.branches))}
			for i := range t.branches {
				section = naive(section, &t.branches[i])
			}
			Uint(&c, new(uint8(200)))
			Bytes(&c, &section)
		}
		return append(c.Buffer(), 0)
	}
	for round := range 500 {
		value := randomTree(random, 2)
		want := naive(nil, &value)
		room := bytes.Repeat([]byte{0xaa}, max(0, len(want)+20-random.IntN(40)>>random.IntN(2)*random.IntN(4)))
		got := Append(room[:0], &value)
		if spare := room[min(len(want), len(room)):]; !bytes.Equal(got, want) || bytes.Count(spare, []byte{0xaa}) != len(spare) {
			t.Fatalf("round %d: %d bytes in room for %d differ, or wrote past their end", round, len(want), len(room))
		}
	}
}
