package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Level 6 has no record of who was asked. Its scorer reads proofs from the reports, and takes any that is overdue for a miss.

func (s *scorer) inferFreeProofs(b *windowEvents) {
	s.voidFreeProofs()
	s.enterFreeCopies(b)
	s.noteOwnPieces(s.in.Observations)
	s.noteOwnPieces(s.in.LaterObservations)
}

// voidFreeProofs takes back the proofs of revoked hosts. A download that can back nothing more is forgotten, so that it is no miss.
func (s *scorer) voidFreeProofs() {
	revoked := func(f *freeCopy) bool { return f.host != 0 && s.in.Policy.Revokes(f.host) }
	s.freeCopies = slices.DeleteFunc(s.freeCopies, func(f freeCopy) bool { return revoked(&f) && f.missed == 0 && !s.mayStillBack(f.Member) })
	for i := range s.freeCopies {
		if f := &s.freeCopies[i]; revoked(f) {
			f.host, f.vouched, f.inStorm, f.dueMs = 0, 0, false, s.in.Window.ToMs+missedAge*s.stepMs
		}
	}
}

// noteOwnPieces keeps each downloader's best proof. A charged one's is kept too, since the rest of its download may be free.
func (s *scorer) noteOwnPieces(observations []evidence.Observation) {
	proves := func(e *evidence.Observation) bool { return e.ProvesPiece() && !s.in.Policy.Revokes(e.Host) }
	var leechers []model.MemberID
	for i := range observations {
		if e := &observations[i]; proves(e) {
			if d := bymember.Find(s.downloads.Active, e.Member); d != nil && d.Left > 0 {
				leechers = append(leechers, e.Member)
			}
		}
	}
	s.freeCopies = bymember.Insert(s.freeCopies, leechers)
	for i := range observations {
		e := &observations[i]
		f := bymember.Find(s.freeCopies, e.Member)
		if f == nil || !proves(e) {
			continue
		}
		vouched := int64(math.MaxInt64)
		if e.PartBytes != 0 {
			vouched = model.ProvedBytes(e.PartBytes)
		}
		if inStorm := s.in.Storm != nil; vouched > f.vouched || inStorm && f.unproved() > 0 {
			s.vouch(f, max(vouched, f.vouched), e.Host, inStorm)
		}
	}
}

func (s *scorer) vouch(f *freeCopy, bytes int64, host model.HostID, inStorm bool) {
	waited := f.unproved() > 0
	f.vouched, f.host, f.atMs = bytes, host, max(f.atMs, s.in.Window.ToMs)
	f.inStorm = f.inStorm || inStorm
	if waited && f.unproved() == 0 {
		s.revisitLotsOf(f.Member)
	}
}

// tellRecord adds what has changed to the member's finding, if the window has one for it. It has when a proof or a miss is new.
func (s *scorer) tellRecord(f *freeCopy) {
	if _, listed := slices.BinarySearch(s.members, f.Member); !listed {
		return
	}
	due := f.dueMs != 0 && f.dueMs <= s.in.Window.ToMs
	if due && f.missed == 0 && f.unproved() > 0 && s.outageExcuses(f) {
		s.vouch(f, f.bytes, 0, false)
	}
	change, missed := &s.finding(f.Member).FreeBytes, min(f.missed, f.unproved())
	if proved := min(f.bytes, f.vouched); proved > f.proved && f.host != 0 {
		change.Proved, change.Host, f.proved = proved-f.proved, f.host, proved
	}
	// Less may hold no whole piece, so no witness could ask for one.
	if due && f.unproved() > missed && f.unproved() >= min(s.size, s.in.PieceLength) {
		missed, f.toldAtMs = f.unproved(), s.in.SealedAtMs
	}
	change.Missed, change.Misses = missed-f.missed, min(1, missed)-min(1, f.missed)
	if change.Misses > 0 {
		copy(change.Unpaid[:], s.unpaidBeside(f.Member))
	}
	if f.missed = missed; due || f.unproved() == 0 {
		f.dueMs = 0
	}
}

// outageExcuses reports whether the witnesses were away when they should have asked a member that usually answers.
func (s *scorer) outageExcuses(f *freeCopy) bool {
	prior, _ := s.prior(f.Member)
	return s.in.WitnessesAwayMs >= f.atMs && prior.Misses != evidence.MissesHabitual
}
