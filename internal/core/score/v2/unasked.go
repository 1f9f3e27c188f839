package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// An invented download is of use only for the upload that is claimed beside it. So an unasked download backs the others'
// uploads, but its member's own is believed only while such upload is small beside what the swarm's proofs speak for.
// A raid on a swarm is not, whether or not any witness came. All are fitted: see journal/proof-records.md.
const (
	// The upload of unproved downloaders may be one part in unprovedOneIn of that.
	unprovedOneIn = 3
	// That of one who was asked in vain counts refusedWeight times, since it also stands for others who were not asked.
	refusedWeight = 4
	// A proof speaks for its download, or for its member's upload up to provedCopiesMax times as much.
	provedCopiesMax = 8
	// It waits for ownUploadAge intervals in any case, in which the rest of a raid comes and is asked.
	ownUploadAge = 12
	// A swarm is a proved crowd from crowdProofsMin proved downloads on, if those are most of the ones that were asked.
	crowdProofsMin = 8
)

// followUnasked reads the window's proofs and uploads, and has the periods that waited for better proofs scored again.
func (s *scorer) followUnasked(b *windowEvents) {
	doubted, crowd := s.doubtsUnaskedUploaders(), s.isProvedCrowd()
	s.enterFreeCopies(b)
	s.readFreeProofs()
	for i := 0; i < len(s.in.Claims) && len(s.freeCopies) > 0; i++ {
		if f := bymember.Find(s.freeCopies, s.in.Claims[i].Member); f != nil {
			f.uploaded = model.Add(f.uploaded, s.in.Claims[i].Uploaded)
		}
	}
	s.doubtsUnasked, s.provedCrowd = s.doubtsUnaskedUploaders(), s.isProvedCrowd()
	if doubted && !s.doubtsUnasked || !crowd && s.provedCrowd {
		for i := range s.closed {
			s.revisitSoon(&s.closed[i])
		}
	}
}

// isUnasked leaves out a storm's, whose newcomers are too many to ask.
func (f *freeCopy) isUnasked() bool { return f.outcome == evidence.ProofUnasked && !f.inCrowd }

func (all freeCopies) anyUnasked() bool {
	return slices.ContainsFunc(all, func(f freeCopy) bool { return f.isUnasked() })
}

// isProvedCrowd reports whether unasked downloads back the others' uploads past their members' bounds, which one large torrent
// exhausts. Whoever can make so many proofs has the data, and could prove any account's download.
func (s *scorer) isProvedCrowd() bool {
	var proved, refused int
	for i := range s.freeCopies {
		if f := &s.freeCopies[i]; f.outcome == evidence.ProofRefused {
			refused++
		} else if f.host != 0 && f.vouched >= s.size/model.ProvedGrowth && f.unproved() == 0 {
			proved++
		}
	}
	return proved >= crowdProofsMin && proved > refused && s.freeCopies.anyUnasked()
}

func (s *scorer) doubtsUnaskedUploaders() bool {
	if !s.freeCopies.anyUnasked() {
		return false
	}
	var proved, unproved int64
	for i := range s.freeCopies {
		f := &s.freeCopies[i]
		bytes := min(f.bytes, f.vouched)
		if proved = model.Add(proved, max(bytes, min(f.uploaded, model.Scale(bytes, provedCopiesMax, 1)))); f.unproved() == 0 {
			continue
		}
		own := min(max(f.uploaded, s.claimedInPeriods(f.Member)), f.unproved()) // a claim may have come before the copy
		if f.outcome == evidence.ProofRefused {
			own = model.Scale(own, refusedWeight, 1)
		}
		unproved = model.Add(unproved, own)
	}
	return unproved > proved/unprovedOneIn
}

func (s *scorer) claimedInPeriods(member model.MemberID) (bytes int64) {
	add := func(p *period) {
		if a := bymember.Find(p.accounts, member); a != nil {
			bytes = model.Add(bytes, a.claimed)
		}
	}
	for i := range s.closed {
		add(&s.closed[i])
	}
	add(&s.open)
	return bytes
}

// ownUploadAwaitsPiece reports whether a member is an unasked uploader that is not believed yet.
func (s *scorer) ownUploadAwaitsPiece(prior *evidence.Prior) bool {
	f := bymember.Find(s.freeCopies, prior.Member)
	if f == nil || !f.isUnasked() || f.unproved() == 0 {
		return false
	}
	return s.doubtsUnasked || prior.Overdrawn || s.in.SealedAtMs < f.toldAtMs+ownUploadAge*s.stepMs
}
