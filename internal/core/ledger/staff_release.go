package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Staff's release pays chosen holds at their own multipliers. Unlike a pardon it leaves the member's evidence as it is, so
// the bytes stay unbacked. They become departures, and whatever backs or excuses them later pays nothing more.
// See journal/releases-in-bulk.md.

// ReleasedHold is the bytes of one verdict, or of several that were merged, which a StepRelease has paid.
type ReleasedHold struct {
	InfoHash model.InfoHash
	ruling.HeldPart
	// left is what stays held of them.
	left int64
}

// Code implements codec.Value.
func (h *ReleasedHold) Code(c *codec.Coder) {
	h.InfoHash.Code(c)
	codec.Int(c, &h.WindowMs)
	codec.Int(c, &h.Bytes)
	codec.Int(c, &h.left)
}

// Release is what a StepRelease pays.
type Release struct {
	Holds []ReleasedHold
	// excused is the part that the allowance might have paid.
	excused int64
}

// Code implements codec.Value.
func (r *Release) Code(c *codec.Coder) {
	codec.Slice(c, &r.Holds)
	codec.Int(c, &r.excused)
}

func releaseOf(paid []paidPart) *Release {
	r := new(Release)
	for _, h := range paid {
		r.Holds, r.excused = append(r.Holds, ReleasedHold{h.hash, ruling.HeldPart{WindowMs: h.windowMs, Bytes: h.bytes}, h.left}), r.excused+h.excused
	}
	return r
}

func (r *Release) judge(record *judge.Record) judge.Entry {
	parts := make([]ruling.HeldPart, len(r.Holds))
	for i := range r.Holds {
		parts[i] = r.Holds[i].HeldPart
	}
	return record.ReleaseUnbacked(parts, r.excused)
}

// payRelease moves the holds that a StepRelease names.
func (h *holds) payRelease(m *move, after *judge.Record, step *Step) []Transfer {
	for _, named := range step.Release.Holds {
		for _, i := range m.held.of(named.InfoHash) {
			if own := &m.held.list[i]; own.windowMs == named.WindowMs && own.bytes == named.Bytes+named.left {
				m.credited = append(m.credited, m.held.split(i, named.Bytes))
				break
			}
		}
	}
	h.departed.add(released, m.credited...)
	return h.close(m, after, step)
}

// excuseOfReleased returns the part of a finding's change of excuses that can only be for bytes which staff have paid.
// The allowance would otherwise spend it on the member's other torrents.
func (h *holds) excuseOfReleased(f *evidence.Finding) int64 {
	if f.Excused == 0 || h.departed.empty() {
		return 0
	}
	var byFate [tooFast + 1]int64
	for _, l := range h.departed.byTorrent[f.InfoHash] {
		byFate[l.fate] = model.Add(byFate[l.fate], l.bytes)
	}
	if byFate[released] == 0 {
		return 0
	}
	room, excused := max(0, f.Claimed-f.Backed), model.Add(max(0, f.Released), byFate[advanced])
	for own := range h.heldOf(f.InfoHash) {
		room, excused = model.Add(room, own.bytes-own.backed-own.excused), model.Add(excused, own.excused)
	}
	if f.Excused < 0 {
		return max(-byFate[released], min(0, f.Excused+excused))
	}
	return max(0, min(byFate[released], f.Excused-room))
}

// sureOfDeparted returns the part of a finding's new sure bytes that its torrent has no room for, since they have left the holds.
// They would otherwise earn the pay of the member's other torrents. An advance that proves sure frees the allowance for those.
func (h *holds) sureOfDeparted(f *evidence.Finding) int64 {
	if f.ExcusedParts.Sure <= 0 || h.departed.empty() {
		return 0
	}
	room, departed := max(0, f.Claimed-f.Backed), int64(0)
	for _, l := range h.lotsOf(f.InfoHash) {
		if l.fate == stillHeld || l.fate == advanced {
			room = model.Add(room, l.bytes)
		} else {
			departed = model.Add(departed, l.bytes)
		}
	}
	return max(0, min(departed, f.ExcusedParts.Sure-room))
}

// Released is what a release has paid.
type Released struct {
	Members int64 `json:"members"`
	Bytes   int64 `json:"bytes" help:"Held bytes, as announced."`
	Awarded int64 `json:"awarded" help:"What the site pays for them, with their multipliers."`
}

// Add adds another's.
func (r *Released) Add(other Released) {
	r.Members, r.Bytes, r.Awarded = r.Members+other.Members, model.Add(r.Bytes, other.Bytes), model.Add(r.Awarded, other.Awarded)
}

// ReleaseProgress is how far one release has come in one shard. It passes each page of its preview once, so no attempt
// pays what another has passed over.
type ReleaseProgress struct {
	Released
	Next, Pages int
}

// Code implements codec.Value.
func (p *ReleaseProgress) Code(c *codec.Coder) {
	for _, n := range [...]*int64{&p.Members, &p.Bytes, &p.Awarded} {
		codec.Int(c, n)
	}
	codec.Int(c, &p.Next)
	codec.Int(c, &p.Pages)
}

// Done reports whether it has passed all pages.
func (p *ReleaseProgress) Done() bool { return p.Next == p.Pages }

// ReleaseOrder pays the page that ReadRelease has shown.
type ReleaseOrder struct {
	ID   ReleaseID
	Page int
	CheckedPage
	Actor, Reason string
}

// Code implements codec.Value.
func (o *ReleaseOrder) Code(c *codec.Coder) {
	o.ID.Code(c)
	codec.Int(c, &o.Page)
	o.CheckedPage.Code(c)
	codec.String(c, &o.Actor)
	codec.String(c, &o.Reason)
}

// PayRelease does nothing unless the order's page is the next. It checks every item anew, and pays no more than the item says.
var PayRelease = fsm.Command(160, func(s *Shard, at fsm.Stamp, o *ReleaseOrder) (done codec.Empty, _ error) {
	kept, err := s.releases.whole(o.ID)
	switch {
	case err != nil || o.Page != kept.Next || kept.Done():
		return done, err
	case o.Actor == "":
		return done, fsm.Refuse(fsm.Invalid, "a release needs an actor")
	case at.AtMs-kept.heldByMs > ReleaseValidMs:
		return done, errNoPreview
	}
	for account, parts := range s.payable(&o.CheckedPage) {
		step := Step{Kind: StepRelease, AtMs: at.AtMs, Actor: o.Actor, Reason: o.Reason, Release: releaseOf(parts)}
		s.take(account, &step)
		s.save(at.AtMs, account)
		if kept.Add(Released{Bytes: step.Outcome.Later.Credited, Awarded: step.Outcome.Later.Awarded}); kept.lastMember != account.Member {
			kept.Members, kept.lastMember = kept.Members+1, account.Member
		}
	}
	kept.pages[0] = nil
	kept.Next, kept.pages = kept.Next+1, kept.pages[1:]
	return done, nil
}).Since(model.Level(model.StaffReleases))
