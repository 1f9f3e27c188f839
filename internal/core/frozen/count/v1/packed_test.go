package v1

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (p *pool[T]) inUse() int { return int(p.last) - len(p.free) }

func (m *Memory) inUse() int {
	return m.blocks.small.inUse() + m.blocks.medium.inUse() + m.blocks.full.inUse() + m.wide.inUse() + m.rare.inUse()
}

func (s *blockStore) wordsEverTaken() uint32 {
	return s.small.last*(blockHeaderWords+smallPrints) + s.medium.last*(blockHeaderWords+mediumPrints) + s.full.last*(blockHeaderWords+blockPrints)
}

// anyRecord sets some fields, each to a value of any length, as a damaged snapshot might.
func anyRecord(random *rand.Rand) Record {
	share := 1 + random.IntN(4)
	n := func() uint64 {
		if random.IntN(share) > 0 {
			return 0
		}
		return random.Uint64() >> random.IntN(64)
	}
	return Record{
		run: run{
			uploaded: int64(n()), downloaded: int64(n()), changedAtMs: int64(n()), leftAtStart: rough(n()),
			state: state(n() % 5), flags: runFlags(n() % 35), runs: uint8(n()),
		},
		left: int64(n()), seq: n(), firstKey: uint32(n()), lastKey: uint32(n()), corrupt: rough(n()), rare: uint32(n()),
		seen: seen{ceiling: rough(n()), recent: [...]uint32{uint32(n()), uint32(n())}, blocks: uint32(n())},
	}
}

func TestAnyRecordSurvivesPacking(t *testing.T) {
	if size := unsafe.Sizeof(Record{}); size != 80 {
		t.Fatalf("a Record has %d bytes: give its new field a place in Packed and in anyRecord", size)
	}
	const rounds = 200_000
	random := rand.New(rand.NewPCG(1, 7))
	var memory Memory
	var packed [8]Packed
	var want [len(packed)]Record
	wide := 0
	for range rounds {
		i := random.IntN(len(packed))
		if got := memory.Unpack(&packed[i]); got != want[i] {
			t.Fatalf("packed %+v\nand got %+v", want[i], got)
		}
		want[i] = anyRecord(random)
		memory.Pack(&packed[i], &want[i])
		if packed[i].head&wideBit != 0 {
			wide++
		}
	}
	if wide < rounds/10 || wide > rounds*9/10 || int(memory.wide.last) > len(packed) {
		t.Errorf("%d of %d were wide, in %d places", wide, rounds, memory.wide.last)
	}
}

func TestUsualSeedersAreNotWide(t *testing.T) {
	const size = 60 << 30
	for _, numbered := range []uint64{0, 1} {
		k := new(counter)
		for i := range int64(100) {
			got := min(size, i*size/4+i) // with some waste
			k.feed(arrival{1.8e12 + i*intervalMs, model.Announce{
				Key: 1, Seq: numbered * uint64(i+1), Uploaded: i << 34, Downloaded: got + min(i, 4)<<20, Left: size - got,
			}})
		}
		if k.memory.wide.inUse() != 0 {
			t.Errorf("%+v is wide", k.record())
		}
	}
}

// plainBlock is a block that never moves, and spells its own encoding.
type plainBlock struct {
	prints      []uint32
	writtenAtMs int64
}

func encodeChain(chain []plainBlock) []byte {
	c := codec.Encoder(nil)
	for _, b := range slices.Backward(chain) {
		codec.Bool(&c, new(true))
		codec.Int(&c, &b.writtenAtMs)
		codec.Len(&c, len(b.prints))
		codeWords(&c, b.prints)
	}
	codec.Bool(&c, new(false))
	return c.Buffer()
}

func TestBlocksAgreeWithPlainLists(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 7))
	var memory Memory
	var newest [20]blockID
	var chains [len(newest)][]plainBlock
	for range 20_000 {
		i, hash, nowMs := random.IntN(len(newest)), max(1, random.Uint32()), random.Int64()
		switch random.IntN(30) {
		case 0:
			memory.blocks.drop(&newest[i])
			chains[i] = nil
		case 1:
			memory.blocks.drop(&newest[i])
			memory.blocks.code(new(codec.Decoder(encodeChain(chains[i]))), &newest[i])
		default:
			if n := len(chains[i]); n == 0 || len(chains[i][n-1].prints) == blockPrints {
				chains[i] = append(chains[i], plainBlock{})
			}
			last := &chains[i][len(chains[i])-1]
			last.prints, last.writtenAtMs = append(last.prints, hash), nowMs
			memory.blocks.add(&newest[i], hash, nowMs)
		}
		var c codec.Coder
		memory.blocks.code(&c, &newest[i])
		if !bytes.Equal(c.Buffer(), encodeChain(chains[i])) {
			t.Fatalf("%v is encoded as %x", chains[i], c.Buffer())
		}
	}
	for i := range newest {
		memory.blocks.drop(&newest[i])
	}
	if memory.inUse() != 0 {
		t.Errorf("%d blocks were lost", memory.inUse())
	}
}
