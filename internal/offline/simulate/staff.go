package simulate

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// newPasskeyMs is how long staff and the member take to replace a passkey.
const newPasskeyMs = 2 * hour

// confirmAddresses is the site's word on the address that each member has at first. That of a thief has none.
// Only audits convict, so a trace without them needs no such lines.
func (w *world) confirmAddresses() {
	if _, audited := w.tracker.(*auditor); !audited {
		return
	}
	for _, m := range w.members {
		w.record(&trace.Line{Type: trace.TypeAddress, Address: trace.Address{Member: m.truth.Member, IP: m.addr.Addr()}})
	}
}

// attendToCases is staff at work: a member whose bets reach the bar gets a new passkey.
// A cheat goes on under that, and a thief is locked out.
func (a *auditor) attendToCases() error {
	w := a.world
	flagged, err := ledger.AllMembers(a.engine.Caller(), backtest.Layout, true)
	for i := range flagged {
		id, status := flagged[i].Member, flagged[i].Conviction().Status()
		if flagged[i].Referral().BeyondProof() && w.referredAtMs[id] == 0 {
			w.referredAtMs[id] = w.nowMs
		}
		if status == conviction.Below || w.barAtMs[id] != 0 {
			continue
		}
		w.barAtMs[id] = w.nowMs
		if status == conviction.AtBar {
			w.after(newPasskeyMs, func() { w.fail(a.replacePasskey(id)) })
		}
	}
	return err
}

func (a *auditor) replacePasskey(id model.MemberID) error {
	var passkey model.Passkey
	a.world.fill(passkey[:])
	a.world.members[id-1].rekeyed = true
	return directory.ChangeMember.Do(a.engine.Caller(), directory.Act{}, &directory.MemberChange{ID: id, Passkey: &passkey})
}

// lockedOut reports whether a host uses a member's passkey that has since been replaced.
func (w *world) lockedOut(m *member) bool {
	owner := w.members[m.truth.Member-1]
	return owner != m && owner.rekeyed
}
