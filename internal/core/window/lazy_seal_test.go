package window

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestASnapshotsCaptureDoesNotEncodeALargeSealedWindow(t *testing.T) {
	policy, window := model.DefaultPolicy(10_000, 10_000), model.Period{FromMs: 10_000, ToMs: 20_000}
	b := new(Buffer)
	for member := range model.MemberID(20_000) {
		b.AddClaim(&evidence.Claim{Member: 1 + member, Period: window, Uploaded: int64(member)}, 0, &policy)
	}
	b.Seal(b.Draft(window, &Clock{NowMs: 40_000}, &policy))
	snapshot := codec.LazySnapshot(b)
	if b.sealed.later.encoded != nil {
		t.Error("the capture has encoded the inputs")
	}
	var got []byte
	longest := 0
	for piece := range snapshot {
		got, longest = append(got, piece...), max(longest, len(piece))
	}
	if want := codec.Encode(b); !bytes.Equal(got, want) || longest >= len(b.sealed.Inputs(nil)) {
		t.Errorf("%d bytes in pieces of up to %d, and %d at once", len(got), longest, len(want))
	}
	var restored Buffer
	if err := codec.Decode(got, &restored); err != nil || !slices.Equal(restored.sealed.Inputs(nil), b.sealed.Inputs(nil)) {
		t.Errorf("the restored inputs differ (%v)", err)
	}
}
