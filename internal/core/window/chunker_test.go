package window

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAChunkersBytesAreThoseOfPlainChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var chunker Chunker
	for page := range 20 {
		var got, want codec.List[Chunk, *Chunk]
		chunker.Reset()
		for range 1 + random.IntN(6) {
			in := &evidence.Inputs{InfoHash: model.InfoHash{byte(page)}}
			result := evidence.Result{ScorerState: bytes.Repeat([]byte{7}, random.IntN(3*ChunkScorerStateBytesMax)>>random.IntN(30))}
			for i := range [...]int{0, 1, 9, ChunkFindingsMax, 2*ChunkFindingsMax + 1}[random.IntN(5)] {
				takers := make([]evidence.Part, random.IntN(200)>>random.IntN(12))
				result.Findings = append(result.Findings, evidence.Finding{Version: evidence.Version2, Member: model.MemberID(1 + i), Claimed: random.Int64(), Takers: takers})
			}
			got, want = chunker.Append(got, in, &result), append(want, Chunks(in, &result)...)
			if sum := sha256.Sum256(codec.Encode(&result)); got[len(got)-1].Digest != Digest(sum[:len(Digest{})]) {
				t.Fatalf("page %d has a wrong digest", page)
			}
		}
		for i := range got {
			if got[i].FindingCount() != len(want[i].Findings) {
				t.Errorf("page %d: chunk %d counts %d of %d findings", page, i, got[i].FindingCount(), len(want[i].Findings))
			}
		}
		if !bytes.Equal(codec.Encode(&got), codec.Encode(&want)) {
			t.Fatalf("page %d differs", page)
		}
	}
}
