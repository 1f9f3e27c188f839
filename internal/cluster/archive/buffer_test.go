package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestReadsAgreeWhereverTheWritesLie(t *testing.T) {
	for seed := range uint64(6) {
		_, group := open(t, vfs.NewMem(), "a")
		twin, random := new(fsm.MemoryArchive), rand.New(rand.NewPCG(seed, 1))
		stem := make([]byte, 7*(seed%3)) // so that keys may differ only past their heads
		key := func() []byte { return slices.Concat(stem, randomKey(random)) }
		merged := 0
		for index := uint64(1); index <= 600; index++ {
			group.Enter(index)
			abandoned := random.IntN(10) == 0
			targets := []fsm.Archive{group, twin}
			if abandoned {
				targets = targets[:1]
			}
			for n := range random.IntN(6) {
				from, to, deletes := key(), key(), random.IntN(40) == 0
				for _, archive := range targets {
					if deletes {
						archive.DeleteRange(from, to)
					} else {
						archive.Put(from, fmt.Append(nil, index, n))
					}
				}
			}
			if abandoned {
				group.Abandon()
			}
			if group.Commit(); random.IntN(30) == 0 {
				must(t, group.Flush())
			}
			from, to, most := key(), key(), 1+random.IntN(40)
			if latest := group.buffer.find(from, to); len(latest.puts) > 0 && len(latest.deletes) == 0 && group.stored.mark > 0 {
				merged++
			}
			if got, want := firstRows(t, group, from, to, most), firstRows(t, twin, from, to, most); !slices.Equal(got, want) {
				t.Fatalf("seed %d, entry %d, [%x, %x):\ngot  %v\nwant %v", seed, index, from, to, got, want)
			}
		}
		if merged < 50 {
			t.Errorf("seed %d: only %d reads took rows from the buffer", seed, merged)
		}
	}
}

// A spill holds its group's lock for as long as it waits for the lane or the disk.
func TestAReadWaitsForNoSpill(t *testing.T) {
	for seed := range uint64(3) {
		_, group := open(t, vfs.NewMem(), "a")
		twin, random := new(fsm.MemoryArchive), rand.New(rand.NewPCG(seed, 2))
		const keys = 6 * foundMax
		key := func(n uint64) []byte { return slices.Concat(make([]byte, 8*seed), fsm.Key('h', n)) }
		index, cutShort, deleted := uint64(0), 0, 0
		enter := func() {
			index++
			group.Enter(index)
			for n := range foundMax {
				at, width, deletes := random.Uint64N(keys), random.Uint64N(keys/20), random.IntN(400) == 0
				for _, archive := range []fsm.Archive{group, twin} {
					if deletes {
						archive.DeleteRange(key(at), key(at+width))
					} else {
						archive.Put(key(at), fmt.Append(nil, index, n))
					}
				}
			}
			group.Commit()
		}
		for range 3 {
			enter()
		}
		must(t, group.Flush())
		func() {
			group.storing.Lock()
			defer group.storing.Unlock()
			for range 12 {
				enter()
				from, to, most := key(random.Uint64N(keys/4)), key(keys-random.Uint64N(keys/4)), 1+random.IntN(keys)
				latest := group.buffer.find(from, to)
				if deleted += len(latest.deletes); !bytes.Equal(latest.to, to) && most > 2*foundMax {
					cutShort++
				}
				if got, want := firstRows(t, group, from, to, most), firstRows(t, twin, from, to, most); !slices.Equal(got, want) {
					t.Fatalf("seed %d, entry %d, [%x, %x): %d rows differ from the %d expected", seed, index, from, to, len(got), len(want))
				}
			}
		}()
		if cutShort == 0 || deleted == 0 {
			t.Errorf("seed %d: %d reads took several pieces, and they met %d deletes", seed, cutShort, deleted)
		}
	}
}

func firstRows(t *testing.T, a fsm.Archive, from, to []byte, most int) (rows []string) {
	must(t, a.Scan(from, to, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%x=%s", key, value))
		return len(rows) != most
	}))
	return rows
}

func TestAGroupsFlushWritesNoOtherGroupsKeys(t *testing.T) {
	files := vfs.NewCrashableMem()
	store, group := open(t, files, "a")
	other, err := store.Group(fsm.Directory + 1)
	must(t, err)
	applyLog(group, 1, 1, 50)
	applyLog(other, 2, 1, 50)
	must(t, group.Flush())

	crashed, survivor := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "a")
	requireLog(t, survivor, 1, 50)
	if lost, _ := crashed.Group(fsm.Directory + 1); lost.Mark() != 0 {
		t.Errorf("the other group was flushed up to entry %d", lost.Mark())
	}

	applyLog(group, 1, 51, 100)
	must(t, store.Flush())
	levels, err := store.db.SSTables()
	must(t, err)
	for _, table := range slices.Concat(levels...) {
		if first, last := table.Smallest.UserKey, table.Largest.UserKey; !bytes.Equal(first[:groupBytes], last[:groupBytes]) {
			t.Errorf("a table reaches from %x to %x", first, last)
		}
	}
}

func TestSpillsBesideTheMachineLoseNothing(t *testing.T) {
	const entries, perEntry = 500, 20
	files := vfs.NewCrashableMem()
	store, group := open(t, files, "a")
	store.spillBytes = 2 * laneWritesMin * writeBytes
	value := make([]byte, 8)
	count := func(g *Group, from, to []byte) (rows int) {
		must(t, g.Scan(from, to, func(_, _ []byte) bool { rows++; return true }))
		return rows
	}
	var flushes sync.WaitGroup
	for index := uint64(1); index <= entries; index++ {
		group.Enter(index)
		for member := range uint64(perEntry) {
			group.Put(fsm.Key('h', member, index), value)
		}
		if group.Commit(); index%200 == 0 {
			flushes.Go(func() { _ = group.Flush() })
		}
		if index%7 != 0 {
			continue
		}
		if rows := count(group, fsm.Key('h', 3), fsm.Key('h', 4)); rows != int(index) {
			t.Fatalf("a member has %d rows after %d entries", rows, index)
		}
	}
	flushes.Wait()
	store.spills.Wait()
	must(t, store.flush())
	_, crashed := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "a")
	if rows, mark := count(crashed, []byte{'h'}, []byte{'i'}), int(crashed.Mark()); mark < 400 || rows != mark*perEntry {
		t.Errorf("%d rows at mark %d", rows, mark)
	}
}

func TestABufferIsBounded(t *testing.T) {
	store, group := open(t, vfs.NewMem(), "a")
	store.spillBytes = 1000
	group.spillStarted.Store(true) // as if one in the background never got its turn
	value := make([]byte, store.spillBytes)
	for index := uint64(1); index <= 20; index++ {
		group.Enter(index)
		group.Put(fsm.Key('h', index), value)
		if group.Commit(); store.bufferedBytes.Load() >= spillsBehindMax*int64(store.spillBytes) {
			t.Fatalf("%d bytes wait after entry %d", store.bufferedBytes.Load(), index)
		}
	}
	must(t, store.Flush())
	if waiting := store.bufferedBytes.Load(); waiting != 0 {
		t.Errorf("%d bytes wait after a flush", waiting)
	}
}

func TestAReadPassesOverAHugeRowOfAnotherKind(t *testing.T) {
	store, group := open(t, vfs.NewMem(), "a")
	huge := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(huge)
	for index := uint64(1); index <= 3; index++ {
		group.Enter(index)
		group.Put(fsm.Key('o', index), huge[:1000])
		group.Put(fsm.Key('w', index), huge)
		group.Commit()
		must(t, store.Flush())
	}
	group.Enter(4)
	group.Put(fsm.Key('w', 4), huge) // It shares its block with the mark.
	group.Commit()
	must(t, store.Flush())
	iter, err := group.rowsBetween(fsm.Key('o', 2), fsm.Key('o', 9))
	must(t, err)
	rows := 0
	for valid := iter.First(); valid; valid = iter.Next() {
		rows++
	}
	read := iter.Stats().InternalStats.BlockBytes
	if must(t, iter.Close()); rows != 2 || read > 10_000 {
		t.Errorf("%d rows cost %d bytes", rows, read)
	}
}

func TestASharedValueReadsAsOneThatIsCopied(t *testing.T) {
	_, group := open(t, vfs.NewMem(), "a")
	twin, long := new(fsm.MemoryArchive), make([]byte, 2*sharedBytesMin)
	_, _ = rand.NewChaCha8([32]byte{}).Read(long)
	group.Enter(1)
	for i, restBytes := range []int{0, 5, sharedBytesMin - 1, sharedBytesMin, len(long)} {
		start := []byte("start")[:i]
		fsm.PutShared(group, fsm.Key('w', uint64(i)), start, long[:restBytes])
		fsm.PutShared(twin, fsm.Key('w', uint64(i)), start, long[:restBytes])
		clear(start)
	}
	if _, rest := group.buffer.writes[4].parts(); &rest[0] != &long[0] || group.buffer.bytes < 4*sharedBytesMin {
		t.Errorf("a long value was copied, or the buffer counts only %d bytes", group.buffer.bytes)
	}
	for _, place := range []string{"buffer", "tables"} {
		if got := firstRows(t, group, nil, []byte{0xff}, 9); len(got) != 5 || !slices.Equal(got, firstRows(t, twin, nil, []byte{0xff}, 9)) {
			t.Errorf("the %d rows in the %s differ", len(got), place)
		}
		must(t, group.Flush())
	}
}
