package proof_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The scanner replays what the old tracker got, before the client has been heard here.
func TestAReplayFromBeforeAnImportIsNoBase(t *testing.T) {
	for _, prefix := range []string{"-TR3000-", "-TR4050-", "-qB4520-", "-XX1000-"} {
		for _, old := range [][]scriptStep{
			{{model.EventNone, 300}}, {{model.EventNone, 200}, {model.EventNone, 300}},
		} {
			home := announceOf(prefix, model.EventNone, 504)
			var r proof.Record
			r.Inherit(&proof.Heritage{Paid: proof.Pair{Up: 500}, Counter: proof.Pair{Up: 500}, AtMs: epochMs, Addr: home.Addr, Apart: prefix[1] == 'T'}, &home)
			p, atMs := peer{TB: t, stored: r.Append(nil)}, int64(0)
			send := func(a model.Announce) {
				atMs += intervalMs / 3
				if out := p.observe(&a, atMs); out.Ask {
					a.Ticket = out.Receipt
					p.observe(&a, atMs)
				}
			}
			for _, step := range old {
				a := announceOf(prefix, step.event, step.uploaded)
				a.Addr = netip.MustParseAddrPort("198.51.100.9:6881")
				send(a)
			}
			send(home)
			send(announceOf(prefix, model.EventNone, 508))
			if p.counted < 4 || p.counted > 8 {
				t.Errorf("%s after %v: counted %d of 8", prefix, old, p.counted)
			}
		}
	}
}
