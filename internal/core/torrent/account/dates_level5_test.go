package account

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnAccountWithAStrayDateOpens(t *testing.T) {
	policy := model.FifthLevelPolicy(1800_000, 1800_000)
	for n := range uint64(1000) {
		nowMs := 20_000*model.DayMs + int64(model.Mix(n)>>30)
		a := &model.Announce{Member: 1, PeerID: model.PeerID([]byte("-qB4520-000000000001")), Uploaded: int64(model.Mix(n+1) >> 30)}
		var stored, opened Account
		stored.Counter.Observe(a, proof.Arrival{NowMs: nowMs, Policy: &policy})
		stored.FirstRise.base = awayRequestOf(a, nowMs)
		c := codec.Encoder(nil)
		stored.Code(&c)
		if err := opened.Decode(c.Buffer()); err != nil || opened.Paid() != stored.Paid() || opened.Latest() != stored.Latest() {
			t.Fatalf("account %d stands at %+v: %v", n, opened.Latest(), err)
		}
		if err := opened.DecodeHead(c.Buffer()); err != nil || opened.Latest() != stored.Latest() {
			t.Fatalf("the head of account %d stands at %+v: %v", n, opened.Latest(), err)
		}
	}
}
