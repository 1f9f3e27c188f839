package window

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// windowQueue is what a torrent's windows hold until they are final. It knows no witness.
//
//   - At most one window is sealed, and it is the oldest. The scorer's state then holds only the chunks of its result.
//   - lastEndMs never falls, so no window's id is used twice.
//   - Claims leave only from the front, so a ClaimID less claimsTaken is a position.
//   - An observation is never changed in place, since drafts and snapshots share them.
type windowQueue struct {
	claims       claimList // in order of first arrival
	claimsTaken  ClaimID   // the last that was sealed
	unauditable  bool      // see NoteAuditable
	undownloaded bool      // see OpenForStorage
	padding      int64     // see NotePadding
	observations []evidence.Observation
	trials       []evidence.Trial
	// evidenceAtMs is the oldest time that observations and trials speak of.
	evidenceAtMs int64
	revisitAtMs  int64
	waitedAtMs   int64 // when a report last came for a window that was waiting
	lastEndMs    int64 // of the last window that was sealed
	scorerState  []byte
	sealed       *Sealed
}

// ClaimID numbers a Buffer's claims. It wraps, and zero is none.
type ClaimID uint32

// unsealed returns the position of a claim, unless it has been sealed or is none.
func (q *windowQueue) unsealed(id ClaimID) (position int, found bool) {
	i := id - q.claimsTaken - 1
	return int(i), id != 0 && uint64(i) < uint64(q.claims.len())
}

// Claim returns a claim that has yet to be sealed.
func (q *windowQueue) Claim(id ClaimID) (claim evidence.Claim, found bool) {
	i, found := q.unsealed(id)
	if found {
		claim = *q.claims.at(i)
	}
	return claim, found
}

// AddClaim books a claim, given the ID of the same peer's previous one.
//
// An impatient peer's claims are merged until they span most of an interval, so
// a window's size follows the number of peers and not how often they announce.
func (q *windowQueue) AddClaim(claim *evidence.Claim, previous ClaimID, policy *model.Policy) ClaimID {
	if i, found := q.unsealed(previous); found {
		if mergeable(q.claims.at(i), claim, q.claims.len() >= floodClaims, policy) {
			q.claims.merge(i, claim)
			return previous
		}
	}
	q.claims.add(claim)
	return q.claimsTaken + ClaimID(q.claims.len())
}

// MergeClaim is for a member that floods. It adds a claim to an earlier one of its window, whichever of the member's
// peers has made that and whatever lies between them. If it finds none, it returns previous.
func (q *windowQueue) MergeClaim(claim *evidence.Claim, previous ClaimID, policy *model.Policy) (_ ClaimID, merged bool) {
	const searchedMax = 64 // a member that has none of so many is a small part of this torrent's claims
	i, found := q.unsealed(previous)
	for back := 1; back <= min(searchedMax, q.claims.len()); back++ {
		if latest := q.claims.len() - back; q.claims.at(latest).Member == claim.Member {
			i, found = latest, true
			break
		}
	}
	if !found || !alike(q.claims.at(i), claim, policy) || q.claims.at(i).Joined && !claim.Joined {
		return previous, false
	}
	q.claims.merge(i, claim)
	return q.claimsTaken + ClaimID(i+1), true
}

// floodClaims is more than a storm leaves unsealed. Past it, claims in quick
// succession are merged even across stops and restarts. Otherwise one peer could
// swell a window without limit, in every replica's memory and then on its disk.
const floodClaims = 400_000

// alike reports whether two claims are of one member and window, and on the same terms.
func alike(last, next *evidence.Claim, policy *model.Policy) bool {
	sameWindow := endOfWindow(last.ToMs, policy) == endOfWindow(next.ToMs, policy)
	sameTerms := last.UpPercent == next.UpPercent && last.DownPercent == next.DownPercent && last.Revision == next.Revision
	return last.Member == next.Member && sameWindow && sameTerms
}

func mergeable(last, next *evidence.Claim, flooded bool, policy *model.Policy) bool {
	switch {
	case !alike(last, next, policy):
		return false
	case flooded && next.ToMs-last.ToMs < policy.IntervalMs/8:
		return next.Joined || !last.Joined // a first announce counts nothing
	}
	short := next.ToMs-last.FromMs < policy.IntervalMs-policy.IntervalMs/8
	open := !last.Stopped && !last.Joined
	continues := !next.Joined && !next.AfterReset && next.LeftAfter <= last.LeftAfter
	return short && open && continues
}

// endOfWindow returns the end of the window that contains atMs.
func endOfWindow(atMs int64, policy *model.Policy) int64 {
	return (atMs + policy.WindowMs - 1) / policy.WindowMs * policy.WindowMs
}

// noteEvidence makes sure that a window is scored for evidence about atMs. It
// must be called before the evidence is added.
func (q *windowQueue) noteEvidence(atMs int64, clock *Clock, policy *model.Policy) {
	// Older windows may be final already, and their IDs must not be used again.
	atMs = min(max(atMs, clock.Ago(policy.DueAfterMs())), clock.NowMs)
	if len(q.observations)+len(q.trials) == 0 || atMs < q.evidenceAtMs {
		q.evidenceAtMs = atMs
	}
}

// PendingAtMs returns a time inside the oldest window that is not final.
func (q *windowQueue) PendingAtMs() (atMs int64, ok bool) {
	if q.sealed != nil {
		return q.sealed.window.ToMs, true
	}
	atMs = math.MaxInt64
	if q.claims.len() > 0 {
		atMs = q.claims.at(0).ToMs
	}
	if len(q.observations)+len(q.trials) > 0 {
		atMs = min(atMs, q.evidenceAtMs)
	}
	if q.revisitAtMs != 0 {
		atMs = min(atMs, q.revisitAtMs)
	}
	return max(atMs, q.lastEndMs+1), atMs != math.MaxInt64
}

// revisitMaxMs bounds how far ahead a result can ask for another look.
const revisitMaxMs = 30 * model.DayMs

// Accept reports whether chunk is the one that the sealed window expects next.
// The last one finalizes the window into history.
func (q *windowQueue) Accept(chunk *Chunk, history *History) bool {
	if q.sealed == nil || chunk.StartMs != q.sealed.window.FromMs || chunk.Index != q.sealed.chunks {
		return false
	}
	q.sealed.chunks++
	if have := len(q.scorerState); have > 0 && have+len(chunk.ScorerState) > cap(q.scorerState) {
		// A storm's is tens of megabytes, and each copy holds up the shard. It is seldom much larger than the window's inputs.
		q.scorerState = append(make([]byte, 0, max(2*have, q.sealed.Bytes)), q.scorerState...)
	}
	q.scorerState = append(q.scorerState, chunk.ScorerState...)
	if chunk.Last {
		history.put(chunk.ID, chunk.Digest, q.sealed.inputs(history.archive, func() { fsm.Pause(history.archive) }))
		q.sealed, q.revisitAtMs = nil, min(chunk.RevisitAtMs, q.lastEndMs+revisitMaxMs)
	}
	return true
}
