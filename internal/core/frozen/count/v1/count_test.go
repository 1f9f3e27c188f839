package v1

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	intervalMs = 1800_000
	graceMs    = intervalMs / 6

	none    = model.EventNone
	started = model.EventStarted
	stopped = model.EventStopped
)

// arrival is one request as it reaches the tracker.
type arrival struct {
	atMs int64
	model.Announce
}

// counter feeds one peer's announces to a Record.
type counter struct {
	memory               Memory
	packed               Packed
	known                bool
	uploaded, downloaded int64
}

func (k *counter) feed(arrivals ...arrival) *counter {
	for i := range arrivals {
		a := &arrivals[i]
		if !k.known {
			k.memory.Pack(&k.packed, new(Base(&a.Announce, a.atMs)))
			k.known = true
			continue
		}
		record := k.record()
		out := k.memory.Observe(&record, &a.Announce, Time{NowMs: a.atMs, GraceMs: graceMs})
		k.memory.Pack(&k.packed, &record)
		k.uploaded, k.downloaded = model.Add(k.uploaded, out.Uploaded), model.Add(k.downloaded, out.Downloaded)
	}
	return k
}

func (k *counter) record() Record { return k.memory.Unpack(&k.packed) }

// restart passes the record through its encoding, into a new Memory.
func (k *counter) restart(t *testing.T) {
	t.Helper()
	c := codec.Encoder(nil)
	k.memory.CodeRecord(&c, &k.packed)
	k.memory, k.packed = Memory{}, Packed{}
	c = codec.Decoder(c.Buffer())
	k.memory.CodeRecord(&c, &k.packed)
	if err := c.Finish(); err != nil {
		t.Fatal(err)
	}
}

func keyed(atSec int64, key uint64, event model.Event, uploaded int64) arrival {
	return arrival{atSec * 1000, model.Announce{Key: key, Event: event, Uploaded: uploaded}}
}

func numbered(seq uint64, event model.Event, uploaded int64) arrival {
	return arrival{1, model.Announce{Seq: seq, Event: event, Uploaded: uploaded}}
}

func TestCases(t *testing.T) {
	const a, b, c = 1, 3, 5
	for name, test := range map[string]struct {
		want     int64
		arrivals []arrival
	}{
		"a new key opens a run at once": {130, []arrival{
			keyed(0, a, started, 0), keyed(1, a, none, 50), keyed(2, b, started, 0), keyed(3, b, none, 0), keyed(4, b, none, 80),
		}},
		"a straggler raises its own run": {140, []arrival{
			keyed(0, a, started, 0), keyed(1800, a, none, 50), keyed(2000, b, started, 0), keyed(3800, b, none, 20),
			keyed(3900, a, stopped, 60), keyed(5600, b, none, 80),
		}},
		"an old key's started is a replay": {130, []arrival{
			keyed(0, a, started, 0), keyed(1800, a, none, 50), keyed(2000, b, started, 0), keyed(3800, b, none, 20),
			keyed(3900, a, started, 0), keyed(4000, b, started, 0), keyed(4500, a, none, 50), keyed(5600, b, none, 80),
		}},
		"equal totals under two keys both count": {100, []arrival{
			keyed(0, a, started, 0), keyed(1800, a, stopped, 50), keyed(2000, b, started, 0), keyed(3800, b, stopped, 50),
		}},
		"a key for each address counts once": {90, []arrival{
			keyed(0, a, started, 0), keyed(0, b, started, 0), keyed(1800, a, none, 50), keyed(1801, b, none, 51),
			keyed(3600, b, none, 90), keyed(3600, a, none, 90),
		}},
		"a rotating key's overtaken stopped is not the new run's": {70, []arrival{
			keyed(0, a, started, 0), keyed(1800, b, none, 50), keyed(2500, c, started, 0), keyed(2500, c, stopped, 60),
			keyed(4300, c, none, 20),
		}},
		"a number seen before is a duplicate whatever it says": {10, []arrival{
			numbered(1, started, 0), numbered(2, none, 10), numbered(2, none, 99),
		}},
		"so is one behind a missing number": {30, []arrival{
			numbered(1, started, 0), numbered(3, none, 10), numbered(4, none, 20), numbered(5, none, 30), numbered(4, none, 99),
		}},
		"a late started splits a run": {350, []arrival{
			numbered(1, started, 0), numbered(2, stopped, 150), numbered(4, none, 200), numbered(3, started, 0),
		}},
		"a late stopped raises the old run": {180, []arrival{
			numbered(1, started, 0), numbered(2, none, 100), numbered(4, started, 0), numbered(5, none, 30), numbered(3, stopped, 150),
		}},
		"a fall with nothing to explain it keeps the mark": {120, []arrival{
			numbered(1, started, 0), numbered(2, none, 100), numbered(3, none, 0), numbered(4, none, 120),
		}},
		"numbers before the base count nothing": {5, []arrival{
			numbered(5, none, 100), numbered(1, started, 0), numbered(4, none, 90), numbered(6, none, 105),
		}},
		"huge runs saturate": {math.MaxInt64, []arrival{
			numbered(1, started, 0), numbered(3, none, math.MaxInt64), numbered(4, started, 0),
			numbered(math.MaxUint64, none, math.MaxInt64), numbered(2, none, 7),
		}},
	} {
		if got := new(counter).feed(test.arrivals...).uploaded; got != test.want {
			t.Errorf("%s: counted %d, want %d", name, got, test.want)
		}
	}
}

// An impatient peer overflows the exact fingerprints. Its replays must still
// count nothing, its memory must stay bounded, and a real restart must count.
func TestImpatientPeer(t *testing.T) {
	const announces = 2000
	run := []arrival{keyed(0, 1, started, 0)}
	for i := int64(1); i <= announces; i++ {
		run = append(run, keyed(3*i, 1, none, 1000*i))
	}
	k := new(counter).feed(run...)
	if k.memory.blocks.wordsEverTaken() > (blocksMax+1)*(blockHeaderWords+blockPrints) || len(k.memory.rare.at(k.record().rare).filters) != 1 {
		t.Fatalf("%d words of blocks and rare state %+v", k.memory.blocks.wordsEverTaken(), k.memory.rare.at(k.record().rare))
	}
	k.restart(t)
	for i := range run {
		run[i].atMs = 10_000_000 + int64(i)*intervalMs/100
	}
	k.feed(run...)
	if k.uploaded != 1000*announces {
		t.Fatalf("after a replay of the run: %d", k.uploaded)
	}
	k.feed(keyed(90_000, 1, started, 0))
	for i := int64(1); i <= 10; i++ {
		k.feed(keyed(90_000+1800*i, 1, none, 7*i))
	}
	if k.uploaded != 1000*announces+70 {
		t.Fatalf("after a restart: %d", k.uploaded)
	}

	k.memory.Expire(&k.packed, math.MaxInt64)
	if k.record().seen.blocks != 0 || k.record().rare != 0 || k.memory.inUse() != 0 {
		t.Errorf("expiry left %+v", k.record())
	}
}

func TestIdleSeederNeedsNoMemory(t *testing.T) {
	k := new(counter).feed(keyed(0, 1, started, 0))
	for i := int64(1); i < 500; i++ {
		k.feed(keyed(1800*i, uint64(2*i+1), none, 0))
	}
	if k.memory.blocks.wordsEverTaken() != 0 || k.memory.rare.last != 0 || k.memory.wide.last != 0 {
		t.Errorf("%d words of blocks, %d rare and %d wide records", k.memory.blocks.wordsEverTaken(), k.memory.rare.last, k.memory.wide.last)
	}
}
