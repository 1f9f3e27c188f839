package codec

import (
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

// bitField is one value, and the way to code it.
type bitField struct {
	Way, Order   int
	Value, Usual int64
}

type bitFields []bitField

// Code codes the values alone. A decoder must be given the rest.
func (fields bitFields) Code(c *Coder) {
	b := &Bits{Coder: c}
	for i := range fields {
		switch f := &fields[i]; f.Way {
		case 0:
			Small(b, &f.Value, f.Order)
		case 1:
			Around(b, &f.Value, f.Usual, f.Order)
		case 2:
			Amount(b, &f.Value, f.Usual)
		case 3:
			if !Guess(b, &f.Value, f.Usual) {
				Int(c, &f.Value)
			}
		default:
			b.Align()
			Low(b, &f.Value, 64)
		}
	}
}

func TestBitsKeepAnyValueAmongBytes(t *testing.T) {
	number := rapid.OneOf(rapid.Int64(), rapid.Int64Range(-2, 2), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
	field := rapid.Custom(func(t *rapid.T) bitField {
		return bitField{rapid.IntRange(0, 4).Draw(t, "way"), rapid.IntRange(0, 30).Draw(t, "order"), number.Draw(t, "value"), number.Draw(t, "usual")}
	})
	rapid.Check(t, func(t *rapid.T) {
		want := bitFields(rapid.SliceOfN(field, 1, 30).Draw(t, "fields"))
		got := append(bitFields(nil), want...)
		for i := range got {
			got[i].Value = 0
		}
		encoded := Encode(want)
		if err := Decode(encoded, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, %v", got, err)
		}
		if Decode(encoded[:len(encoded)-1], got) == nil {
			t.Fatal("a shortened encoding was accepted")
		}
	})
}

func TestExpectedValuesTakeABitEach(t *testing.T) {
	fields := make(bitFields, 16)
	for i := range fields {
		fields[i] = bitField{Way: 1 + i%2*2, Value: 1 << 40, Usual: 1 << 40}
	}
	if encoded := Encode(fields); len(encoded) != 2 {
		t.Errorf("16 fields took %d bytes", len(encoded))
	}
}
