package query

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAria2WithAnotherTrackersIDHasNotPaused(t *testing.T) {
	const intervalMs = 1_800_000
	policy := model.DefaultPolicy(intervalMs, intervalMs)
	var record proof.Record
	var reply proof.Outcome
	for i, fields := range []string{"uploaded=0&event=started", "uploaded=800", "uploaded=900&trackerid=elsewhere"} {
		var a model.Announce
		if _, err := Announce(fmt.Appendf(nil, "%s&peer_id=A2-1-36-0-0123456789&port=6881&downloaded=0&left=0&%s", hashParam, fields), source, &a); err != nil {
			t.Fatal(err)
		}
		if i == 1 {
			a.Echo = reply.Receipt
		}
		reply = record.Observe(&a, proof.Arrival{NowMs: int64(i+1) * intervalMs, Policy: &policy})
	}
	if got := record.Paid().Up + reply.Pending.Up; got != 900 {
		t.Errorf("counted %d of 900", got)
	}
}
