package proof_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// BenchmarkAnnounce counts one announce of a settled client, from its stored record to the next.
func BenchmarkAnnounce(b *testing.B) {
	for _, c := range []struct {
		name, prefix        string
		rise                int64
		deaf, paused, short bool
	}{
		{name: "idle chain", prefix: "-qB4520-", short: true},
		{name: "busy chain", prefix: "-qB4520-", rise: 50 << 20, short: true},
		{name: "idle Transmission's chain", prefix: "-TR4060-", short: true},
		{name: "resumed chain", prefix: "-qB4520-", rise: 50 << 20, paused: true, short: true},
		{name: "idle unmeasured chain", prefix: unmeasured, short: true},
		{name: "idle", prefix: "-qB4520-"},
		{name: "busy", prefix: "-qB4520-", rise: 50 << 20},
		{name: "resumed", prefix: "-qB4520-", rise: 50 << 20, paused: true},
		{name: "idle deaf", prefix: "-qB4520-", deaf: true},
		{name: "idle Transmission", prefix: "-TR4060-"},
		{name: "busy Transmission", prefix: "-TR4060-", rise: 50 << 20},
		{name: "idle unmeasured", prefix: unmeasured},
	} {
		b.Run(c.name, func(b *testing.B) {
			a, at := announceOf(c.prefix, model.EventStarted, 0), proof.Arrival{NowMs: epochMs, Policy: &policy, Scratch: new(proof.Scratch)}
			var stored, next []byte
			for step := range 12 {
				if c.paused && step == 3 {
					a.Event = model.EventStopped
				} else if c.paused && step == 4 {
					a.Event, a.Uploaded = model.EventStarted, 0
				}
				var out proof.Outcome
				if stored, _, _, out, _ = observeStored(stored, &a, at); !c.deaf {
					a.Echo = out.Receipt
				}
				a.Event, a.Uploaded, at.NowMs = model.EventNone, a.Uploaded+c.rise, at.NowMs+intervalMs
			}
			r, chain := new(proof.Record), new(proof.Chain)
			b.ReportAllocs()
			for b.Loop() {
				if c.short && chain.Admits(stored, &a, at.NowMs, at.Policy) {
					next = chain.Append(next[:0])
					chain.IssueReceipt(new(model.Receipt))
					continue
				}
				in, out := codec.Decoder(stored), codec.Encoder(next[:0])
				in.SetSparse()
				out.SetSparse()
				r.Code(&in)
				r.Observe(&a, at)
				r.Code(&out)
				next = out.Buffer()
			}
		})
	}
}
