package evidence

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// plain returns the first format of in, which spells every field out.
func plain(in Inputs) []byte {
	in.Policy.CompactHistory = false
	return codec.Encode(&in)
}

func TestPackedInputsLoseNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.Make[Inputs]().Draw(t, "inputs")
		want.Policy.CompactHistory, want.Policy.Level = true, 0
		for i := range want.Priors {
			p := &want.Priors[i]
			p.Member, p.Version = max(1, p.Member), min(want.Version, p.Version, Version2)&Version2
		}
		for _, claims := range [][]Claim{want.Claims, want.Later} {
			for i := range claims {
				claims[i].Revision = 0 // those of a window's uploads are in a section, which this level lacks
			}
		}
		encoded := codec.Encode(&want)
		var got Inputs
		if err := codec.Decode(encoded, &got); err != nil || !bytes.Equal(plain(got), plain(want)) || got.PreviousMs != want.PreviousMs {
			t.Fatalf("got %+v, %v", got, err)
		}
		want.ScorerState = nil
		if reader := new(HeadReader); reader.Read(encoded) != nil || !bytes.Equal(reader.AppendWithoutScorerState(nil, encoded), codec.Encode(&want)) {
			t.Fatal("leaving the carry out changed something else")
		}
	})
}

type packedFinding struct{ *Finding }

func (f packedFinding) Code(c *codec.Coder) {
	b := &codec.Bits{Coder: c}
	f.Pack(b, 30*60*1000)
	f.Prices.Pack(b, f.Claimed)
}

func TestPackedFindingsLoseNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.Make[Finding]().Draw(t, "finding")
		want.Member, want.Version = max(1, want.Member), want.Version&Version2
		want.ReportsInDoubt, want.FreeBytes, want.ExcusedParts = false, FreeBytes{}, ExcusedParts{} // Packable rules these out
		for i := range want.Hosts {
			want.Hosts[i].Unreported = false
		}
		got := Finding{Version: want.Version, Member: want.Member, InfoHash: want.InfoHash, WindowStartMs: want.WindowStartMs}
		err := codec.Decode(codec.Encode(packedFinding{&want}), packedFinding{&got})
		if err != nil || !bytes.Equal(codec.Encode(&got), codec.Encode(&want)) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

// Damaged inputs may decode or not, but must not panic the reader.
func FuzzDecodeInputs(f *testing.F) {
	f.Add(codec.Encode(&Inputs{Policy: model.DefaultPolicy(1000, 1000), Claims: []Claim{{Member: 1, Uploaded: 1 << 20}}, Observations: []Observation{{Member: 1}}, Trials: []Trial{{Member: 1}}, Priors: []Prior{{Member: 1}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var in, again Inputs
		if codec.Decode(encoded, &in) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(&in), &again); err != nil || !bytes.Equal(plain(in), plain(again)) {
			t.Fatalf("%+v came back as %+v, %v", in, again, err)
		}
	})
}
