// Package conviction is the only test that can convict a member. It bets on the
// results of closed audits, in which a witness asks the member for t bytes, with t
// drawn in secret from ten sizes that double.
//
// # The bet
//
// A trial's excess is X = C - 1.05 t - 16, where C is what the member then claimed, and
// the trial is usable if X/t lies between 0.1 and 100. A trial is a bet if the member's
// previous trial in the same swarm, missing ones apart, was usable. The bet is that X/t
// lies within a factor of √2 of m, the median of the last five usable trials that are known
// to have closed before this one was numbered. A win multiplies the e-value by 4, and a loss
// divides it by 4.
//
// The null hypothesis is that, given earlier trials, the sizes split into two groups,
// within each of which X does not rise with t. The ten ranges of X that win do not overlap
// and rise with t, so at most one size of each group wins, and the mean factor is at most
// (1/5)·4 + (4/5)·(1/4) = 1.
//
// # The bar
//
// The bar is reached if, for some bet number s, the bets from s on have
// 4^(N-a-b) ≥ s(s+1)/α. N is wins less losses, and a and b are the two largest positive
// totals of single witness hosts over those same bets. The weights 1/(s(s+1)) sum to one,
// so the choice of s is paid for. Whichever two hosts lie, the others' bets alone have at
// least N-a-b, so the liars convict nobody.
//
// # The two orders
//
// Trials overlap, so an enemy can see one's result and then have a lower-numbered one
// discarded. That would move the bets, and choose s and the end of the run after the fact.
// The bar must therefore be reached in the order of the slots too (slots.go). A slot's number
// and owner are fixed before its own draw or any later slot's is made, and exactly one draw
// decides it. So the wins in honest hosts' slots are bounded by independent coins that come up
// one time in five, in whatever order the trials run. The coins' product is a martingale in the
// slot's number, and by Ville's inequality reaches 1/α with probability at most α.
//
// # The passkey
//
// The bets say that someone who holds the passkey cheats. That convicts the member at once
// only if the passkey was used from one endpoint alone, which witnesses therefore dialled in every
// bet, and the site says that this address is the owner's (owner.go). Otherwise the bets under a new
// passkey must reach the bar again. Below feature level 4 the site is not asked.
//
// # Trials whose length a neighbour can learn
//
// Whoever learns t can download a multiple of it from an honest member. Where the witness's dial fails, a
// neighbour on a NAT or a VPN can call its port in the member's place. Where it dials by TCP, every user of a
// shared machine can read the socket's byte counts. So such trials have a book of their own, whose bar only
// refers the member to staff: the first kind from feature level 3, and the second from level 4.
//
// So can anyone who reads the first rise on the site. The later rises of a trial therefore count only in that second book.
//
// # Invariants
//
// Trials are judged in the order of their numbers, whatever order they arrive in. No slot and
// no multiple depends on a clock. Whenever the record cannot tell what was fixed for the trials
// under way, all their slots are lost: after a number is given up, a pardon, a stale assignment
// or a bound on memory. No method writes to a slice in place, so a plain copy of a Record is a
// snapshot.
package conviction

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Status is how far a member's bets have come.
type Status uint8

// The statuses.
const (
	// Below is short of the bar.
	Below Status = iota
	// AtBar has reached the bar under a passkey that a thief may have used. Credit stops,
	// and staff are asked for a new passkey or the site's word.
	AtBar
	// Retesting is short of the bar under the passkey that replaced that one. Credit goes on.
	Retesting
	// Proven is enough to convict.
	Proven
)

// PasskeyUse is what the member's shard knows when a trial's result arrives.
type PasskeyUse struct {
	// Sole is set if all announces came from one address and port. Feature level 2 looks back 90 days.
	Sole bool
	// Owned is set if Sole is, and the site has confirmed that this address is the member's own.
	Owned bool
	// OtherAtMs is when an endpoint other than the latest was last seen, or zero.
	OtherAtMs int64
	// Numbered is how many of the member's trials have been numbered.
	Numbered uint64
}

// Code implements codec.Value.
func (cu *PasskeyUse) Code(c *codec.Coder) {
	codec.Flags(c, &cu.Sole, &cu.Owned)
	codec.Int(c, &cu.OtherAtMs)
	codec.Uint(c, &cu.Numbered)
}

// Record is one member's evidence. The zero Record is a new member's.
type Record struct {
	queue
	// book has the bets that can convict, and called those on trials whose length a neighbour could learn.
	book
	called book
	// apart is set once the record keeps the two apart, and concealed once book has only trials that were Concealed.
	apart, concealed bool
	// splits is set once a trial with several rises was usable.
	splits bool
	// passed counts the trials that finished with no excess.
	passed int64
	// resetAtMs is when the member was last pardoned. Trials that opened earlier are ignored.
	resetAtMs int64
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.judged)
	codec.Int(c, &r.passed)
	codec.Int(c, &r.resetAtMs)
	eventful, called := len(r.waiting) > 0 || r.eventful(), r.called.eventful()
	codec.Flags(c, &eventful, &r.apart, &called, &r.concealed, &r.splits)
	if eventful {
		codec.Slice(c, &r.waiting)
		r.codeBook(c)
	}
	if called {
		r.called.codeBook(c)
	}
}

// Observe takes one finding's trials, and judges all whose turn has come. A finding with none
// brings no custody, and changes nothing.
func (r *Record) Observe(hash model.InfoHash, trials []evidence.Trial, passkeyUse PasskeyUse, policy *model.Policy, nowMs int64) {
	if len(trials) == 0 {
		return
	}
	r.Upgrade(policy)
	r.noteNumbered(passkeyUse.Numbered)
	r.called.noteNumbered(passkeyUse.Numbered)
	for i := range trials {
		if trials[i].Kind == model.AuditTrial {
			r.enqueue(&trials[i], hash, passkeyUse, nowMs)
		}
	}
	for {
		next, lost, ok := r.dequeue(policy, nowMs)
		if !ok {
			return
		}
		t := turn{queued: next, lost: lost, numbered: passkeyUse.Numbered, pardoned: next.FromMs < r.resetAtMs}
		switch {
		case r.concealed:
			r.enterOwners(&t, passkeyUse.Owned, policy)
		case r.apart:
			r.enterBoth(&t, t.Dialled, policy)
		default:
			r.enter(&t, policy)
		}
		if t.Passed() && !t.pardoned {
			r.passed++
		}
	}
}

// Void removes a revoked host's wins and keeps its losses, and reports whether it had any
// wins. The status is then what the remaining bets would have led to.
func (r *Record) Void(host model.HostID, policy *model.Policy) bool {
	dialled, called := r.void(host, policy), r.called.void(host, policy)
	return dialled || called
}

// Status returns how far the bets have come.
func (r *Record) Status() Status { return r.status }

// StoppedPasskey returns the passkey that must be replaced while the status is AtBar.
func (r *Record) StoppedPasskey() model.PasskeyTag { return r.stopped }

// Retest says that the stopped passkey has been replaced.
func (r *Record) Retest() { r.notePasskey(^r.stopped) }

// EndRetest says that it is back.
func (r *Record) EndRetest() { r.notePasskey(r.stopped) }

// Passed returns how many trials have finished with no excess.
func (r *Record) Passed() int64 { return r.passed }

// Reset forgets the evidence, for a pardon. Trials, bets and slots keep their numbers, so that
// the member's risk over its whole life stays within α.
func (r *Record) Reset(nowMs int64) {
	r.reset()
	r.DismissCalled()
	r.passed, r.resetAtMs = 0, nowMs
}

// Summary describes the bets for staff.
type Summary struct {
	Wins, Losses int
	// Hosts lists, in rising order, the witness hosts that have a win.
	Hosts []model.HostID
	// LogThreshold is the natural log of 1/α, which LogEValue must reach.
	LogThreshold float64
}

// Summary describes the bets that the book still holds.
func (b *book) Summary(policy *model.Policy) Summary {
	s := Summary{LogThreshold: exact.Log(inverseAlpha(policy))}
	for _, one := range b.bets {
		switch one.points() {
		case +1:
			s.Wins, s.Hosts = s.Wins+1, append(s.Hosts, one.host)
		case -1:
			s.Losses++
		}
	}
	slices.Sort(s.Hosts)
	s.Hosts = slices.Compact(s.Hosts)
	return s
}
