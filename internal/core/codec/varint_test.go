package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestVarintsAreWrittenAsByTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 100_000 {
		x := [...]uint64{random.Uint64(), 1 << 63, 1<<64 - 1}[round%3] >> random.IntN(65)
		signed, usual := int64(x)*int64(1-2*random.IntN(2)), random.Int64()>>random.IntN(64)
		room := bytes.Repeat([]byte{0xaa}, random.IntN(40))
		c := Encoder(room[:0:len(room)])
		Uint(&c, &x)
		Int(&c, &signed)
		Near(&c, &signed, usual)
		want := binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(nil, x), signed), signed-usual)
		if spare := room[min(len(want), len(room)):]; !bytes.Equal(c.Buffer(), want) || bytes.Count(spare, []byte{0xaa}) != len(spare) {
			t.Fatalf("%d and %d gave %x and left %x, want %x", x, signed, c.Buffer(), spare, want)
		}
	}
}

func TestAnyBytesAreReadAsByTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 100_000 {
		input, continued := make([]byte, random.IntN(14)), random.IntN(12)
		for i := range input {
			if input[i] = byte(random.Uint32()) >> random.IntN(9); i < continued {
				input[i] |= 0x80
			}
		}
		var unsigned uint64
		var signed, near int64
		coders := [...]Coder{Decoder(input), Decoder(input), Decoder(input)}
		Uint(&coders[0], &unsigned)
		Int(&coders[1], &signed)
		Near(&coders[2], &near, 7)
		want, n := binary.Uvarint(input)
		if wantSigned, _ := binary.Varint(input); unsigned != want || signed != wantSigned || near != wantSigned+7 {
			t.Fatalf("%x gave %d, %d and %d", input, unsigned, signed, near)
		}
		for _, c := range coders {
			if valid := n > 0; valid != (c.Err() == nil) || valid && c.read != n {
				t.Fatalf("%x took %d bytes, want %d: %v", input, c.read, n, c.Err())
			}
		}
	}
}

func TestIntsEqualsIntForEach(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 50_000 {
		var values, got, each [5]int32
		var want Coder
		for i := range values {
			values[i] = int32(random.Uint32()) >> (31 - random.IntN(18) - random.IntN(2)*random.IntN(15))
			Int(&want, &values[i])
		}
		room := bytes.Repeat([]byte{0xaa}, random.IntN(20))
		c := Encoder(room[:0:len(room)])
		Ints(&c, values[:])
		input := want.Buffer()
		if spare := room[min(len(input), len(room)):]; !bytes.Equal(c.Buffer(), input) || bytes.Count(spare, []byte{0xaa}) != len(spare) {
			t.Fatalf("%d gave %x and left %x, want %x", values, c.Buffer(), spare, input)
		}
		input[random.IntN(len(input))] ^= byte(random.IntN(2) * random.IntN(256))
		short, long := Decoder(input), Decoder(input)
		Ints(&short, got[:])
		for i := range each {
			Int(&long, &each[i])
		}
		if got != each || short.read != long.read || (short.Err() == nil) != (long.Err() == nil) {
			t.Fatalf("%x gave %d and %v, want %d and %v", input, got, short.Err(), each, long.Err())
		}
	}
}
