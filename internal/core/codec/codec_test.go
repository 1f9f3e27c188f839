package codec

import (
	"bytes"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"testing"
)

type sample struct {
	Small  uint8
	Signed int64
	On     bool
	ID     [4]byte
	Name   string
	Blob   []byte
	Addrs  []netip.AddrPort
	Counts map[string]int32
	Next   *sample
}

func (s *sample) Code(c *Coder) {
	Version(c, "sample", 1)
	Uint(c, &s.Small)
	Int(c, &s.Signed)
	Bool(c, &s.On)
	Fixed(c, s.ID[:])
	String(c, &s.Name)
	Bytes(c, &s.Blob)
	SliceOf(c, &s.Addrs, AddrPort)
	Map(c, &s.Counts, String[string], Int[int32])
	Optional(c, &s.Next)
}

func full() *sample {
	return &sample{
		Small: 255, Signed: math.MinInt64, On: true, ID: [4]byte{1, 2, 3, 4}, Name: "é", Blob: []byte{0},
		Addrs:  []netip.AddrPort{{}, {}, netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("[::1]:65535")},
		Counts: map[string]int32{"c": 3, "a": -1, "b": 2}, Next: &sample{Counts: map[string]int32{}},
	}
}

func TestRoundTrip(t *testing.T) {
	encoded := Encode(full())
	var got sample
	if err := Decode(encoded, &got); err != nil || !reflect.DeepEqual(&got, full()) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for range 20 {
		if !bytes.Equal(Encode(full()), encoded) {
			t.Fatal("equal values gave different bytes")
		}
	}
}

// large has one of each thing that a LazySnapshotter puts off.
type large struct {
	bulk, immutable []sample
	blob            []byte
	name            string
}

func (l *large) Code(c *Coder) {
	Bulk(c, &l.bulk)
	String(c, &l.name)
	Immutable(c, &l.immutable)
	ImmutableBytes(c, &l.blob)
	String(c, &l.name)
}

func TestALazySnapshotIgnoresLaterChanges(t *testing.T) {
	for _, items := range []int{1, bulkItemsMin, 3*pieceItemsMax + 1} {
		value := &large{blob: make([]byte, items*1000)}
		for i := range items {
			value.bulk, value.immutable = append(value.bulk, sample{Signed: int64(i)}), append(value.immutable, sample{Small: uint8(i)})
			value.blob[i*1000] = byte(i)
		}
		want, pieces := Encode(value), LazySnapshot(value)
		value.bulk[0].On, value.name = true, "changed"
		value.immutable, value.blob = append(value.immutable, sample{}), nil
		var got []byte
		for piece := range pieces {
			got = append(got, piece...)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("%d items: the pieces differ from an encoding made at the time", items)
		}
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	encoded := Encode(full())
	badBoolean := Encode(&sample{On: true})
	badBoolean[bytes.LastIndexByte(badBoolean, 1)] = 2
	inputs := [][]byte{append(bytes.Clone(encoded), 0), append([]byte{2}, encoded[1:]...), badBoolean}
	for length := range encoded {
		inputs = append(inputs, encoded[:length])
	}
	for _, input := range inputs {
		if err := Decode(input, new(sample)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x: got %v", input, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(full()))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second sample
		if Decode(input, &first) != nil {
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestRefillReusesOnlyAnEmptySliceAndLeavesNothingOfIt(t *testing.T) {
	for _, kept := range []int{0, 1} {
		for n := range 40 {
			want := make(List[sample, *sample], n)
			for i := range want {
				want[i].Counts, want[i].Signed = map[string]int32{}, int64(i)
			}
			memory := []sample{*full(), *full(), *full()}
			got, c := memory[:kept], Decoder(Encode(&want))
			if Refill(&c, &got); c.Finish() != nil || len(got) != n || n > 0 && !reflect.DeepEqual(got, []sample(want)) {
				t.Fatalf("%d items came back as %+v: %v", n, got, c.Err())
			}
			if fits := kept == 0 && n > 0 && n <= len(memory); fits != (n > 0 && &got[0] == &memory[0]) {
				t.Errorf("%d items over %d: reused is not %v", n, kept, fits)
			}
		}
	}
}
