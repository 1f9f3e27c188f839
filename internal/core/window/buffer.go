package window

import (
	"math"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Buffer is all that one torrent has on the way to its verdicts. Its zero value is empty.
type Buffer struct {
	// Canaries is nil for most torrents. The shard keeps and encodes it.
	Canaries *canary.Book

	claims       claimList // in order of first arrival
	claimsTaken  ClaimID   // the last that was sealed
	observations []evidence.Observation
	trials       []evidence.Trial
	// evidenceAtMs is the oldest time that observations and trials speak of.
	evidenceAtMs int64
	revisitAtMs  int64
	waitedAtMs   int64 // when a report last came for a window that was waiting
	lastEndMs    int64 // of the last window that was sealed
	scorerState  []byte
	sealed       *Sealed

	sessions     []*session // oldest first, without those in the cold store
	coldStore    coldStore
	sessionsEver uint64
	grants       []grant // in order of session
	arrears      []arrears
	audits       []*audit
	isolations   []isolation
	outcomes     []memberOutcomes // in order of member
	closed       closedAudits
	watchTakes   []watchTake
	unauditable  bool                        // see NoteAuditable
	undownloaded bool                        // see OpenForStorage
	index        *index                      // or nil; no part of a snapshot
	toured       map[model.MemberID][]*audit // see bookings; no part of a snapshot
}

// Code implements codec.Value.
func (b *Buffer) Code(c *codec.Coder) {
	b.claims.Code(c)
	codec.Uint(c, &b.claimsTaken)
	codec.Immutable(c, &b.observations)
	codec.Slice(c, &b.trials)
	codec.Int(c, &b.evidenceAtMs)
	codec.Int(c, &b.revisitAtMs)
	codec.Int(c, &b.waitedAtMs)
	codec.Int(c, &b.lastEndMs)
	codec.ImmutableBytes(c, &b.scorerState)
	codec.Optional(c, &b.sealed)
	b.codeSessions(c)
	codec.Uint(c, &b.sessionsEver)
	codePointers(c, &b.audits)
	codec.Slice(c, &b.isolations)
	codec.Slice(c, &b.outcomes)
	if c.AtLevel(2) {
		codec.Slice(c, &b.grants)
		codec.Slice(c, &b.arrears)
		b.closed.Code(c)
		codec.Slice(c, &b.watchTakes)
	}
	if c.AtLevel(3) {
		codec.Flags(c, &b.unauditable, &b.undownloaded)
		evidence.CodeTours(c, b.observations)
	}
	if c.AtLevel(4) {
		evidence.CodeProofs(c, b.observations)
	}
	if c.Decoding() && c.Err() == nil {
		b.moveToColdStore()
	}
}

func codePointers[T any, P codec.Pointer[T]](c *codec.Coder, v *[]*T) {
	codec.SliceOf(c, v, func(c *codec.Coder, item **T) {
		if c.Decoding() {
			*item = new(T)
		}
		P(*item).Code(c)
	})
}

// ClaimID numbers a Buffer's claims. It wraps, and zero is none.
type ClaimID uint32

// unsealed returns the position of a claim, unless it has been sealed or is none.
func (b *Buffer) unsealed(id ClaimID) (position int, found bool) {
	i := id - b.claimsTaken - 1
	return int(i), id != 0 && uint64(i) < uint64(b.claims.len())
}

// Claim returns a claim that has yet to be sealed.
func (b *Buffer) Claim(id ClaimID) (claim evidence.Claim, found bool) {
	i, found := b.unsealed(id)
	if found {
		claim = *b.claims.at(i)
	}
	return claim, found
}

// AddClaim books a claim, given the ID of the same peer's previous one.
//
// An impatient peer's claims are merged until they span most of an interval, so
// a window's size follows the number of peers and not how often they announce.
func (b *Buffer) AddClaim(claim *evidence.Claim, previous ClaimID, policy *model.Policy) ClaimID {
	if i, found := b.unsealed(previous); found {
		if mergeable(b.claims.at(i), claim, b.claims.len() >= floodClaims, policy) {
			last := b.claims.edit(i)
			last.ToMs, last.LeftAfter, last.Stopped = claim.ToMs, claim.LeftAfter, claim.Stopped
			last.AfterReset = last.AfterReset || claim.AfterReset
			last.Uploaded = model.Add(last.Uploaded, claim.Uploaded)
			last.Downloaded = model.Add(last.Downloaded, claim.Downloaded)
			last.Corrupt = model.Add(last.Corrupt, claim.Corrupt)
			return previous
		}
	}
	b.claims.add(claim)
	return b.claimsTaken + ClaimID(b.claims.len())
}

// floodClaims is more than a storm leaves unsealed. Past it, claims in quick
// succession are merged even across stops and restarts. Otherwise one peer could
// swell a window without limit, in every replica's memory and then on its disk.
const floodClaims = 400_000

func mergeable(last, next *evidence.Claim, flooded bool, policy *model.Policy) bool {
	switch {
	case last.Member != next.Member || endOfWindow(last.ToMs, policy) != endOfWindow(next.ToMs, policy) ||
		last.UpPercent != next.UpPercent || last.DownPercent != next.DownPercent:
		return false
	case flooded && next.ToMs-last.ToMs < policy.IntervalMs/8:
		return next.Joined || !last.Joined // a first announce counts nothing
	}
	return next.ToMs-last.FromMs < policy.IntervalMs-policy.IntervalMs/8 &&
		!last.Stopped && !last.Joined && !next.Joined && !next.AfterReset && next.LeftAfter <= last.LeftAfter
}

// endOfWindow returns the end of the window that contains atMs.
func endOfWindow(atMs int64, policy *model.Policy) int64 {
	return (atMs + policy.WindowMs - 1) / policy.WindowMs * policy.WindowMs
}

// noteEvidence makes sure that a window is scored for evidence about atMs. It
// must be called before the evidence is added.
func (b *Buffer) noteEvidence(atMs int64, clock *Clock, policy *model.Policy) {
	// Older windows may be final already, and their IDs must not be used again.
	atMs = min(max(atMs, clock.Ago(policy.DueAfterMs())), clock.NowMs)
	if len(b.observations)+len(b.trials) == 0 || atMs < b.evidenceAtMs {
		b.evidenceAtMs = atMs
	}
}

// PendingAtMs returns a time inside the oldest window that is not final.
func (b *Buffer) PendingAtMs() (atMs int64, ok bool) {
	if b.sealed != nil {
		return b.sealed.window.ToMs, true
	}
	atMs = math.MaxInt64
	if b.claims.len() > 0 {
		atMs = b.claims.at(0).ToMs
	}
	if len(b.observations)+len(b.trials) > 0 {
		atMs = min(atMs, b.evidenceAtMs)
	}
	if b.revisitAtMs != 0 {
		atMs = min(atMs, b.revisitAtMs)
	}
	return max(atMs, b.lastEndMs+1), atMs != math.MaxInt64
}

// DueThroughMs returns the end of the latest window that is due.
func DueThroughMs(clock *Clock, policy *model.Policy) int64 {
	return clock.Ago(policy.DueAfterMs()) / policy.WindowMs * policy.WindowMs
}

// Sealable returns the next window, if it is due and either has all its reports
// or has reached its deadline.
func (b *Buffer) Sealable(clock *Clock, policy *model.Policy) (model.Period, bool) {
	atMs, ok := b.PendingAtMs()
	if !ok || b.sealed != nil || atMs > DueThroughMs(clock, policy) {
		return model.Period{}, false
	}
	endMs := endOfWindow(atMs, policy)
	window := model.Period{FromMs: max(endMs-policy.WindowMs, b.lastEndMs), ToMs: endMs}
	return window, endMs <= clock.Ago(policy.DueAfterMs()+policy.DeadlineAfterMs()) || !b.reportsMissing(window, policy)
}

// LagMs returns how long the oldest window has been ready and not final. Time
// spent waiting for reports, its own or an earlier window's, is no lag.
func (b *Buffer) LagMs(clock *Clock, policy *model.Policy) int64 {
	window, ready := b.Sealable(clock, policy)
	if b.sealed != nil {
		window, ready = b.sealed.window, true
	}
	if !ready {
		return 0
	}
	waitMs := policy.DueAfterMs() + b.heldUpMs(window, policy)
	return max(0, min(clock.Ago(waitMs)-window.ToMs, clock.NowMs-b.waitedAtMs))
}

// heldUpMs returns how long past due a window waits for a deadline: its own, or that of
// the latest one before it that lacks reports. The buffer does not remember which windows
// it skipped, so those count too.
func (b *Buffer) heldUpMs(window model.Period, policy *model.Policy) int64 {
	deadlineMs := policy.DeadlineAfterMs()
	back := sort.Search(int(deadlineMs/policy.WindowMs)+1, func(back int) bool {
		return b.reportsMissing(model.Period{FromMs: window.FromMs - int64(back)*policy.WindowMs, ToMs: window.ToMs}, policy)
	})
	return max(0, deadlineMs-int64(back)*policy.WindowMs)
}

// waiting reports whether the oldest window is due and lacks reports.
func (b *Buffer) waiting(clock *Clock, policy *model.Policy) bool {
	window, ready := b.Sealable(clock, policy)
	return window.ToMs != 0 && !ready
}

// revisitMaxMs bounds how far ahead a result can ask for another look.
const revisitMaxMs = 30 * model.DayMs

// Accept reports whether chunk is the one that the sealed window expects next.
// The last one finalizes the window into history.
func (b *Buffer) Accept(chunk *Chunk, history *History) bool {
	if b.sealed == nil || chunk.StartMs != b.sealed.window.FromMs || chunk.Index != b.sealed.chunks {
		return false
	}
	b.sealed.chunks++
	b.scorerState = append(b.scorerState, chunk.ScorerState...)
	if chunk.Last {
		history.put(chunk.ID, chunk.Digest, b.sealed.Inputs())
		b.sealed, b.revisitAtMs = nil, min(chunk.RevisitAtMs, b.lastEndMs+revisitMaxMs)
	}
	return true
}

// scorerStateKeptMs is how long an idle torrent's scorer state lasts from level 2. The
// scorer limits what a member's downloads back over as long.
const scorerStateKeptMs = 30 * model.DayMs

// Expire forgets the sessions and audits that ended before cutoffMs, and reports whether the
// book holds nothing else that is still needed.
func (b *Buffer) Expire(cutoffMs int64, policy *model.Policy) (empty bool) {
	gapsCutoffMs, stateCutoffMs := cutoffMs, cutoffMs
	if policy.Follows(model.ClosedAudits) {
		// A claim may span a horizon, and then waits for its window.
		gapsCutoffMs -= policy.HorizonMs()
		if len(b.scorerState) > 0 && !b.undownloaded {
			stateCutoffMs = min(cutoffMs, cutoffMs+policy.HorizonMs()-scorerStateKeptMs)
		}
	}
	b.sessions = shrink(slices.DeleteFunc(b.sessions, func(s *session) bool {
		return s.complete() && s.lastAtMs() < cutoffMs || !s.open() && s.lastAtMs() < gapsCutoffMs
	}))
	b.coldStore.expire(cutoffMs)
	b.dropGrants()
	b.outcomes = shrink(slices.DeleteFunc(b.outcomes, func(o memberOutcomes) bool { return o.atMs < cutoffMs }))
	b.watchTakes = shrink(slices.DeleteFunc(b.watchTakes, func(w watchTake) bool { return w.assignedAtMs < cutoffMs-watchTakesKeptMs }))
	_, pending := b.PendingAtMs()
	return !pending && len(b.sessions)+len(b.coldStore.entries)+len(b.audits)+len(b.closed.subjects)+len(b.watchTakes) == 0 && b.lastEndMs < stateCutoffMs
}
