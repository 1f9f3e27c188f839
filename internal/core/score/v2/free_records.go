package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// From level 7 the swarm's record in package possession says what is proved, and what came of asking. A freeCopy then
// only holds the record's last word, and what the member's own record has been told. See journal/proof-records.md.

// readFreeProofs enters the window's. One for a member without a copy is dropped, since it comes again with any bytes.
func (s *scorer) readFreeProofs() {
	for i := range s.in.FreeProofs {
		proof := &s.in.FreeProofs[i]
		f := bymember.Find(s.freeCopies, proof.Member)
		if f == nil {
			continue
		}
		waited, bytes := f.unproved() > 0, model.Add(f.bytes, f.foreseen)
		if f.host != 0 && s.in.Policy.Revokes(f.host) {
			f.host, f.vouched, f.inStorm = 0, 0, false
			if f.missed == 0 && !s.mayStillBack(f.Member) {
				f.vouched = bytes // it can back nothing more, so nothing is owed
			}
		}
		if proof.Host != 0 && (proof.Host != f.host || waited && proof.Unvouched == 0) {
			f.host, f.atMs = proof.Host, max(f.atMs, s.in.Window.ToMs)
		}
		f.vouched, f.inStorm = max(f.vouched, bytes-proof.Unvouched), f.inStorm || proof.InStorm
		f.outcome, f.inCrowd = proof.Outcome, f.inCrowd || s.in.Storm != nil
		if f.dueMs = max(proof.DueMs, s.in.Window.ToMs); waited && f.unproved() == 0 {
			s.revisitLotsOf(f.Member)
		}
	}
}

// tellOutcome adds what has changed to the member's finding. If the window has none for it, the next is asked to.
func (s *scorer) tellOutcome(f *freeCopy) {
	due, nextMs := f.dueMs != 0 && f.dueMs <= s.in.Window.ToMs, s.in.Window.ToMs+1
	if _, listed := slices.BinarySearch(s.members, f.Member); !listed {
		if due {
			f.dueMs = nextMs
		}
		return
	}
	change, missed, unasked := &s.finding(f.Member).FreeBytes, min(f.missed, f.unproved()), min(f.unasked, f.unproved())
	if proved := min(f.bytes, f.vouched); proved > f.proved && f.host != 0 {
		change.Proved, change.Host, f.proved = proved-f.proved, f.host, proved
	}
	switch {
	case f.outcome.IsMiss() && f.unproved() >= min(s.size, s.in.PieceLength): // less may hold no whole piece
		missed, unasked = f.unproved(), 0
	case f.outcome == evidence.ProofUnasked:
		unasked = f.unproved() - missed
	}
	change.Missed, change.Misses, change.Unasked = missed-f.missed, min(1, missed)-min(1, f.missed), unasked-f.unasked
	if change.Misses > 0 {
		copy(change.Unpaid[:], s.unpaidBeside(f.Member))
	}
	f.missed, f.unasked = missed, unasked
	switch {
	case change.Missed > 0 || change.Unasked > 0:
		f.toldAtMs, f.dueMs = s.in.SealedAtMs, nextMs
		s.revisitLotsOf(f.Member) // its member's record may then let it pass
	case f.unproved() == 0:
		f.dueMs = 0
	case !due:
	case f.outcome == evidence.ProofAwaited:
		f.dueMs = s.in.Window.ToMs + s.stepMs
	case !s.recordHasCounted(f):
		f.dueMs = nextMs
	default:
		f.dueMs = 0
		s.revisitLotsOf(f.Member) // a period that the earlier window scored has forgotten the first request
	}
}

// recordHasCounted reports whether the prior has all that the copy has told. Without that, many at once would each be let pass.
func (s *scorer) recordHasCounted(f *freeCopy) bool { return f.toldAtMs+s.stepMs/2 <= s.in.SealedAtMs }

// passesUnasked reports whether a download backs uploads although no sound machine has asked about it. Its member must
// owe no proof elsewhere, and be within its bound. A storm's newcomers are too many to ask, and have a sample instead.
func (s *scorer) passesUnasked(f *freeCopy, prior *evidence.Prior) bool {
	withinBound := !prior.Overdrawn || f.inCrowd && !prior.EverVerified || s.provedCrowd && !f.inCrowd
	return f.outcome == evidence.ProofUnasked && f.unasked >= f.unproved() && s.recordHasCounted(f) &&
		prior.Misses <= evidence.MissesForgiven && withinBound
}

// EarlierProofs reports whether a state is from before level 7, and if so returns the free downloads that it follows.
func EarlierProofs(scorerState []byte) (earlier []possession.Earlier, predates bool) {
	if len(scorerState) == 0 || isOfVersion1(scorerState) || scorerState[0] >= uint8(model.ProofRecords) {
		return nil, false
	}
	s, err := decodeState(&evidence.Inputs{ScorerState: scorerState})
	if err != nil {
		return nil, false // scoring the window reports it
	}
	for i := range s.freeCopies {
		f := &s.freeCopies[i]
		earlier = append(earlier, possession.Earlier{
			Member: f.Member, Bytes: f.bytes, Vouched: f.vouched, Host: f.host, InStorm: f.inStorm, Missed: f.missed > 0,
		})
	}
	return earlier, true
}
