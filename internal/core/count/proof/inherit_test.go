package proof_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// countBesideAScanner imports a peer at 500. A scanner replays what the old tracker got, and the client then reaches 508.
func countBesideAScanner(t *testing.T, prefix string, old ...scriptStep) int64 {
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
	return p.counted
}

func TestAReplayFromBeforeAnImportIsNoBase(t *testing.T) {
	for _, prefix := range []string{"-TR3000-", "-TR4050-", "-qB4520-", "-XX1000-"} {
		for _, old := range [][]scriptStep{{{model.EventNone, 300}}, {{model.EventNone, 200}, {model.EventNone, 300}}} {
			if got := countBesideAScanner(t, prefix, old...); got < 4 || got > 8 {
				t.Errorf("%s after %v: counted %d of 8", prefix, old, got)
			}
		}
	}
}

func TestAScannersReplayOfAnUnheardEventAddsNothing(t *testing.T) {
	for _, event := range []model.Event{model.EventStopped, model.EventCompleted} {
		if got := countBesideAScanner(t, "-XX1000-", scriptStep{event, 200}, scriptStep{event, 300}); got != 8 {
			t.Errorf("after %v: counted %d of 8", event, got)
		}
	}
}
