package v2

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
)

// A free download costs nothing to invent, and a piece of another torrent does not show that it happened. So from
// level 6 it backs uploads only once its member has sent a good piece of this torrent. One whose piece is overdue is a
// miss. The swarm tells the member's record of both, and the prior says whether its misses are forgiven.
// See journal/own-pieces.md.

const (
	// missedAge is derived like possessionWaitAge: the planner asks twice within four intervals.
	missedAge = 4
	// unprovedMemoryMs is chosen, as the time for which a member's copies are remembered.
	unprovedMemoryMs = 30 * model.DayMs
)

// freeCopy is one member's free download of the torrent, or the good piece that it sent before any.
type freeCopy struct {
	bymember.Key
	// bytes were entered, and a proof covers them up to vouched.
	bytes, vouched int64
	// host checked that proof. It is zero for bytes that no witness could ask about.
	host model.HostID
	// inStorm is set if a proof came during a storm, whose fastest members leave before a second could. Any piece
	// then covers the whole download, though the member's record is told only of vouched.
	inStorm bool
	// leftStorm and believed are set by noteEarlyLeavers.
	leftStorm, believed bool
	// atMs is when bytes last rose or a proof came.
	atMs int64
	// dueMs is when the rest becomes a miss, and is zero once the member's record knows of all.
	dueMs int64
	// proved and missed are what that record has been told, and toldAtMs is the seal of the window that last raised missed.
	proved, missed, toldAtMs int64

	// The rest is level 7's. unasked is like missed, and inCrowd is set if the swarm was a storm.
	outcome evidence.ProofOutcome
	unasked int64
	inCrowd bool
	// uploaded is what its member has claimed in the swarm since.
	uploaded int64

	foreseen int64 // what later windows will enter, as of this one
}

func (f *freeCopy) Code(c *codec.Coder) {
	f.Member.Code(c)
	codec.Int(c, &f.bytes)
	whole := f.vouched == math.MaxInt64
	open := f.outcome != evidence.ProofGiven || f.unasked != 0 || f.uploaded != 0
	if codec.Flags(c, &whole, &f.inStorm, &f.leftStorm, &f.believed, &f.inCrowd, &open); !whole {
		codec.Int(c, &f.vouched)
	} else if c.Decoding() {
		f.vouched = math.MaxInt64
	}
	codec.Uint(c, &f.host)
	codec.Near(c, &f.proved, f.bytes)
	for _, n := range [...]*int64{&f.atMs, &f.dueMs, &f.missed, &f.toldAtMs} {
		codec.Int(c, n)
	}
	if open {
		codec.Uint(c, &f.outcome)
		codec.Int(c, &f.unasked)
		codec.Int(c, &f.uploaded)
	}
}

// unproved returns the bytes that no proof covers.
func (f *freeCopy) unproved() int64 {
	if f.inStorm {
		return 0
	}
	return max(0, model.Add(f.bytes, f.foreseen)-f.vouched)
}

// freeCopies is in order of member.
type freeCopies []freeCopy

func (all *freeCopies) Code(c *codec.Coder) { codec.Slice(c, (*[]freeCopy)(all)) }

// appendDue appends the members that may have a miss to be told of by a time.
func (all freeCopies) appendDue(members []model.MemberID, byMs int64) []model.MemberID {
	for i := range all {
		if f := &all[i]; f.dueMs != 0 && f.dueMs <= byMs {
			members = append(members, f.Member)
		}
	}
	return members
}

// nextDueMs returns the earlier of a time, which may be zero for none, and the next miss.
func (all freeCopies) nextDueMs(atMs int64) int64 {
	for i := range all {
		if dueMs := all[i].dueMs; dueMs != 0 {
			atMs = min(dueMs, cmp.Or(atMs, dueMs))
		}
	}
	return atMs
}

// followFreeCopies comes after a window's downloads are recorded, and before anything is weighed.
func (s *scorer) followFreeCopies(b *windowEvents) {
	if !s.in.Policy.Follows(model.OwnPieces) {
		return
	}
	if s.in.Unauditable {
		s.waiveFreeCopies()
		return
	}
	tell := s.tellOutcome
	if s.recorded {
		s.followUnasked(b)
	} else {
		s.inferFreeProofs(b)
		tell = s.tellRecord
	}
	s.noteEarlyLeavers(s.in.Claims)
	s.noteEarlyLeavers(s.in.Later)
	for i := range s.freeCopies {
		tell(&s.freeCopies[i])
	}
	s.freeCopies = slices.DeleteFunc(s.freeCopies, s.mayForget)
}

// waiveFreeCopies ends all waiting, since no witness can ask any more.
func (s *scorer) waiveFreeCopies() {
	for i := range s.freeCopies {
		if f := &s.freeCopies[i]; f.unproved() > 0 {
			s.revisitLotsOf(f.Member)
		}
	}
	s.freeCopies = nil
}

// mayStillBack reports whether a member is downloading, or has a free lot left.
func (s *scorer) mayStillBack(member model.MemberID) bool {
	return bymember.Find(s.downloads.Active, member) != nil || s.hasFreeLot(member)
}

func (s *scorer) enterFreeCopies(b *windowEvents) {
	if !s.auditable() {
		return
	}
	var newcomers []model.MemberID
	for _, d := range slices.Concat(b.Entered, b.Foreseen) {
		if d.Free > 0 && bymember.Find(s.freeCopies, d.Member) == nil {
			newcomers = append(newcomers, d.Member)
		}
	}
	newcomers = bymember.Sorted(newcomers)
	s.freeCopies = bymember.Insert(s.freeCopies, slices.Clone(newcomers))
	s.addFreeBytes(b.Entered, func(f *freeCopy) *int64 { return &f.bytes })
	s.addFreeBytes(b.Foreseen, func(f *freeCopy) *int64 { return &f.foreseen })
	// What was entered before level 6, or while no witness could ask, counts as a partial proof.
	for _, member := range newcomers {
		f := bymember.Find(s.freeCopies, member)
		if earlier := bymember.Find(s.downloads.Active, member).Free - f.bytes; earlier > 0 {
			f.bytes, f.vouched = f.bytes+earlier, model.ProvedBytes(earlier)
		}
	}
}

func (s *scorer) addFreeBytes(all []downloads.Download, sum func(*freeCopy) *int64) {
	for _, d := range all {
		if d.Free > 0 {
			f := bymember.Find(s.freeCopies, d.Member)
			if d.ToMs > f.atMs {
				f.leftStorm, f.believed = false, false
			}
			*sum(f), f.atMs = model.Add(*sum(f), d.Free), max(f.atMs, d.ToMs)
			f.dueMs = f.atMs + missedAge*s.stepMs
		}
	}
}

// noteEarlyLeavers marks the members that leave a storm within an interval of finishing. Its witnesses are too few to meet
// them all in time, and a cheat can be their twin. So such a download is a miss, but backs others' uploads until misses
// are its member's habit. Its own upload is believed only if its record owed no proof, and the download is not huge.
func (s *scorer) noteEarlyLeavers(claims []evidence.Claim) {
	const believedBytesMax = 10 << 30 // chosen, as the default allowance for a month
	for i := 0; i < len(claims) && s.in.Storm != nil; i++ {
		f := bymember.Find(s.freeCopies, claims[i].Member)
		if f == nil || f.leftStorm || !claims[i].Stopped || f.unproved() == 0 || claims[i].ToMs-f.atMs > s.stepMs {
			continue
		}
		prior, known := s.prior(f.Member)
		f.leftStorm, f.believed = true, known && prior.Misses <= evidence.MissesForgiven && f.unproved() <= believedBytesMax
	}
}

func (s *scorer) revisitLotsOf(member model.MemberID) {
	for i := range s.closed {
		if p := &s.closed[i]; p.lots.Of(member).Free > 0 {
			s.revisitSoon(p)
		}
	}
}

// unpaidBeside lists the others with unpaid claims in the closed periods that have a member's free lots, the most unpaid first.
func (s *scorer) unpaidBeside(member model.MemberID) (members []model.MemberID) {
	unpaid := map[model.MemberID]int64{}
	for i := range s.closed {
		p := &s.closed[i]
		if p.storm != nil || p.lots.Of(member).Free == 0 { // everyone attends a storm
			continue
		}
		for j := range p.accounts {
			if a := &p.accounts[j]; a.Member != member && !a.allPaid() {
				members, unpaid[a.Member] = append(members, a.Member), model.Add(unpaid[a.Member], a.claimed-a.paid)
			}
		}
	}
	members = bymember.Sorted(members)
	slices.SortStableFunc(members, func(a, b model.MemberID) int { return cmp.Compare(unpaid[b], unpaid[a]) })
	return members
}

// mayForget keeps a proof for as long as the shard does not ask its member again, and a miss for as long as its member may claim upload.
func (s *scorer) mayForget(f freeCopy) bool {
	keptMs := s.in.HorizonMs()
	if f.unproved() > 0 {
		keptMs = unprovedMemoryMs
	}
	return f.dueMs == 0 && f.atMs < s.in.Window.ToMs-keptMs && !s.mayStillBack(f.Member)
}

// trustInOwnPiece returns the most that a member's free download counts for. A member that has
// never sent a good piece is left to trustIn, which judges it by the swarm's sample.
func (s *scorer) trustInOwnPiece(prior *evidence.Prior) trust {
	f := bymember.Find(s.freeCopies, prior.Member)
	switch {
	case f == nil || f.unproved() == 0 || f.believed || !prior.EverVerified && f.host == 0:
		return trustProved
	case prior.Misses == evidence.MissesHabitual:
		return awaitsPiece // it may really leave each time, so its uploaders must not be blamed
	case prior.Misses == evidence.MissesForgiven && f.missed >= f.unproved() && s.recordHasCounted(f), s.passesUnasked(f, prior):
		return trustProved
	case f.leftStorm:
		return trustCapped
	}
	return awaitsPiece
}

// lacksOwnProof reports whether an uploader got the torrent by a free download that is neither proved nor forgiven.
func (s *scorer) lacksOwnProof(e *entry) bool {
	return s.trustInOwnPiece(e.prior) != trustProved || s.ownUploadAwaitsPiece(e.prior)
}

// beyondUnproved returns the most that downloads may back of an account for now. An invented download comes with as much
// invented upload, which would pass in the slack and the timing error of a busy swarm. So that much waits, whatever the gap.
func (s *scorer) beyondUnproved(e *entry) int64 {
	if !s.lacksOwnProof(e) {
		return e.pooled()
	}
	return max(0, e.pooled()-bymember.Find(s.freeCopies, e.Member).unproved())
}

// bearsUnprovedGap reports whether an uploader is the first to bear a gap that unproved downloads have opened.
// A member that habitually invents its own may as well claim those of its accomplices.
func (s *scorer) bearsUnprovedGap(a *assessment, e *entry) bool {
	habitual := e.prior.EverVerified && e.prior.Misses == evidence.MissesHabitual
	return s.lacksOwnProof(e) || habitual && a.sources.refuted+a.sources.unmet > 0
}
