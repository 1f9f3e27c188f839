// Package downloads decides how much of what members say they downloaded backs the
// uploads of others. Downloads are claims too, so this is where minting is stopped:
//
//   - Only bytes that a member reports as downloaded back anything. Within 30 days they
//     back at most two copies if they are charged, and one if they are free.
//   - A bare fall in left, a further copy, corrupt pieces, duplicate blocks and what a
//     silent leecher may have taken only excuse a gap.
//   - A counter that far exceeds what the member ever lacked does neither.
package downloads

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// sizeMax also stands in for the size of a torrent that was registered without one.
const sizeMax = 1 << 44

// Size returns the torrent's size, which is positive and safe to multiply by a few.
func Size(in *evidence.Inputs) int64 {
	if in.Size <= 0 {
		return sizeMax
	}
	return min(in.Size, sizeMax)
}

// State is what a swarm remembers of its downloaders. A member is in one list at most.
type State struct {
	Active  []Downloader
	Retired []Copies
	unheard unheard
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	codec.Slice(c, &s.Active)
	var previous Copies
	codec.SliceOf(c, &s.Retired, func(c *codec.Coder, r *Copies) {
		step := r.Member - previous.Member
		codec.Uint(c, &step) // its own Code would move it to the heap
		r.Member = previous.Member + step
		codec.Near(c, &r.Backed, previous.Backed)
		codec.Near(c, &r.Arrived, r.Backed)
		codec.Near(c, &r.Day, previous.Day)
		if c.AtLevel(3) {
			codec.Bool(c, &r.Uncharged)
		}
		previous = *r
	})
	if c.AtLevel(3) {
		s.unheard.Code(c)
	}
}

// Download is what one claim shows to have arrived.
type Download struct {
	Member model.MemberID
	model.Period
	// Backing backs uploads. Unbacked arrived as well and Wasted may have, and they only excuse.
	Backing, Unbacked, Wasted int64
	// Free is the part of Backing that was not charged.
	Free int64
}

// Output is the result of one window.
type Output struct {
	// Entered were reported in the window. Foreseen were reported after it, and a later
	// window enters them.
	Entered, Foreseen []Download
	// Ahead is State.Active as it will be once those are entered.
	Ahead []Downloader
}

// Concerns reports whether a claim says anything about a download.
func Concerns(claim *evidence.Claim) bool {
	return claim.Downloaded > 0 || claim.LeftBefore > 0 || claim.LeftAfter > 0
}

// Record enters a window's downloads.
func (s *State) Record(in *evidence.Inputs) Output {
	t := torrentOf(in)
	s.activate(in)
	out := Output{Entered: t.takeAll(s.Active, in.Claims)}
	for _, silent := range in.Silent {
		d := bymember.Find(s.Active, silent.Member)
		if d.ToMs == 0 {
			d.Left = max(0, min(silent.Left, t.size))
			d.NextBytes, d.FromMs = d.Left, silent.LastAtMs
		}
		// The mark outlasts its place in the peer list, since clients may announce very late.
		d.Silent, d.ToMs = true, max(d.ToMs, silent.LastAtMs)
	}
	out.Ahead = slices.Clone(s.Active)
	out.Foreseen = t.takeAll(out.Ahead, in.Later)
	for i := range s.Active {
		s.Active[i].Silent = out.Ahead[i].Silent
	}
	return out
}

func (t *torrent) takeAll(downloaders []Downloader, claims []evidence.Claim) (downloads []Download) {
	finder := bymember.NewFinder(downloaders)
	for i := range claims {
		if claim := &claims[i]; Concerns(claim) {
			if d := t.take(finder.Find(claim.Member), claim); d.Backing+d.Unbacked > 0 {
				if downloads == nil {
					downloads = make([]Download, 0, min(len(claims)-i, len(downloaders)))
				}
				downloads = append(downloads, d)
			}
		}
	}
	return downloads
}

// activate makes everyone active that the window names as a leecher.
func (s *State) activate(in *evidence.Inputs) {
	members := make([]model.MemberID, 0, len(in.Claims)+len(in.Later)+len(in.Silent))
	for _, claims := range [][]evidence.Claim{in.Claims, in.Later} {
		for i := range claims {
			if Concerns(&claims[i]) {
				members = append(members, claims[i].Member)
			}
		}
	}
	for _, silent := range in.Silent {
		members = append(members, silent.Member)
	}
	s.Active = bymember.Insert(s.Active, members)
	s.Retired = slices.DeleteFunc(s.Retired, func(r Copies) bool {
		expired := r.Day < (in.Window.ToMs-memoryMs)/model.DayMs
		d := bymember.Find(s.Active, r.Member)
		if d != nil && !expired {
			d.Copies = r
		}
		return d != nil || expired
	})
}

// Overbooked reports whether a member booked downloads that it cannot have made.
func (s *State) Overbooked(in *evidence.Inputs, member model.MemberID) bool {
	d, t := bymember.Find(s.Active, member), torrentOf(in)
	return d != nil && t.overbooked(d)
}

// Silence returns the most that the overdue leechers have probably taken.
func (s *State) Silence() (bytes int64) {
	for i := range s.Active {
		if d := &s.Active[i]; d.Silent {
			bytes = model.Add(bytes, d.NextBytes)
		}
	}
	return bytes
}

// SpendSilence uses up that excuse, so that one crash does not excuse every later gap.
// It returns what is left of bytes.
func (s *State) SpendSilence(bytes int64) int64 {
	for i := range s.Active {
		if d := &s.Active[i]; d.Silent {
			spent := min(d.NextBytes, bytes)
			d.NextBytes, bytes = d.NextBytes-spent, bytes-spent
		}
	}
	return bytes
}

// SlowestAnnounceMs is twice the longest floor that a stock client puts on the interval. Measured.
const SlowestAnnounceMs = 20 * 60 * 1000

// Retire keeps only the copies of those who have finished or gone, and were last heard
// of before neededMs, or before freeNeededMs if they downloaded for free.
func (s *State) Retire(in *evidence.Inputs, neededMs, freeNeededMs int64) {
	t, goneMs := torrentOf(in), in.Window.ToMs-max(SlowestAnnounceMs, 4*in.Policy.DueAfterMs())
	var retired []Copies
	var members []model.MemberID
	s.Active = slices.DeleteFunc(s.Active, func(d Downloader) bool {
		done := d.Left == 0 && d.Arrived > 0 && !t.overbooked(&d)
		if d.ToMs > neededMs || d.Free > 0 && d.ToMs > freeNeededMs || !done && d.ToMs > goneMs {
			return false
		}
		if d.Silent && in.Policy.Follows(model.NamedBacking) {
			s.unheard.add(&d, in.Window.ToMs)
		}
		if d.Arrived > 0 {
			retired, members = append(retired, d.Copies), append(members, d.Member)
		}
		return true
	})
	s.Retired = bymember.Insert(s.Retired, members)
	for _, r := range retired {
		*bymember.Find(s.Retired, r.Member) = r
	}
}

// Backed returns how much of a member's downloads has backed uploads.
func (s *State) Backed(member model.MemberID) int64 { return s.copiesOf(member).Backed }

// Charged reports whether a member was charged for any of that.
func (s *State) Charged(member model.MemberID) bool {
	c := s.copiesOf(member)
	return c.Backed > 0 && !c.Uncharged
}

func (s *State) copiesOf(member model.MemberID) Copies {
	if d := bymember.Find(s.Active, member); d != nil {
		return d.Copies
	}
	if c := bymember.Find(s.Retired, member); c != nil {
		return *c
	}
	return Copies{}
}

// LastHeardMs returns when an active downloader last announced as one, or zero.
func (s *State) LastHeardMs(member model.MemberID) int64 {
	if d := bymember.Find(s.Active, member); d != nil {
		return d.ToMs
	}
	return 0
}
