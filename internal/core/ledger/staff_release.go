package ledger

import (
	"maps"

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
}

// Code implements codec.Value.
func (h *ReleasedHold) Code(c *codec.Coder) {
	h.InfoHash.Code(c)
	codec.Int(c, &h.WindowMs)
	codec.Int(c, &h.Bytes)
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

func releaseOf(paid holdList) *Release {
	r := new(Release)
	for _, h := range paid {
		r.Holds, r.excused = append(r.Holds, ReleasedHold{h.hash, ruling.HeldPart{WindowMs: h.windowMs, Bytes: h.bytes}}), r.excused+h.excused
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
			if own := &m.held.list[i]; own.windowMs == named.WindowMs && own.bytes == named.Bytes {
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
	var byFate [released + 1]int64
	for _, l := range h.departed.byTorrent[f.InfoHash] {
		byFate[l.fate] = model.Add(byFate[l.fate], l.bytes)
	}
	if byFate[released] == 0 {
		return 0
	}
	held := h.heldBook
	if held == nil {
		held = &book{list: h.held}
	}
	room, excused := max(0, f.Claimed-f.Backed), model.Add(max(0, f.Released), byFate[advanced])
	for _, i := range held.of(f.InfoHash) {
		own := &held.list[i]
		room, excused = model.Add(room, own.bytes-own.backed-own.excused), model.Add(excused, own.excused)
	}
	if f.Excused < 0 {
		return max(-byFate[released], min(0, f.Excused+excused))
	}
	return max(0, min(byFate[released], f.Excused-room))
}

const (
	// ReleaseValidMs is how long after its preview a release can be made or completed.
	ReleaseValidMs = model.DayMs
	// releasesMax bounds those that a shard remembers, which it does for twice that time.
	releasesMax = 10_000
)

// ReleaseID is the same in all attempts at the release of one preview.
type ReleaseID uint64

// Code implements codec.Value.
func (id *ReleaseID) Code(c *codec.Coder) { codec.Uint(c, id) }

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

// ReleaseProgress is how far one release has come in one shard. It passes each place once, so no attempt pays what another has passed over.
type ReleaseProgress struct {
	Released
	// Unshown is the bytes that it left because they would have made it pay more than its preview.
	Unshown    int64
	Next       ReleaseCursor
	lastMember model.MemberID
	heldByMs   int64
}

// Code implements codec.Value.
func (p *ReleaseProgress) Code(c *codec.Coder) {
	for _, n := range [...]*int64{&p.Members, &p.Bytes, &p.Awarded, &p.Unshown, &p.heldByMs} {
		codec.Int(c, n)
	}
	codec.Uint(c, &p.Next)
	p.lastMember.Code(c)
}

type releaseTable map[ReleaseID]ReleaseProgress

func (t *releaseTable) Code(c *codec.Coder) {
	codec.Map(c, (*map[ReleaseID]ReleaseProgress)(t), codec.Uint[ReleaseID], func(c *codec.Coder, p *ReleaseProgress) { p.Code(c) })
}

// ReadRelease returns a release's progress, which is zero if it has not begun here.
var ReadRelease = fsm.Query(163, func(s *Shard, id *ReleaseID) (ReleaseProgress, error) {
	return s.releases[*id], nil
}).Since(model.Level(model.StaffReleases))

// ReleaseOrder pays the items that ListReleasable gave between two places, less any that the caller has taken out.
type ReleaseOrder struct {
	ID ReleaseID
	Selection
	From, To ReleaseCursor
	Items    []Releasable
	// AwardedMax bounds what the whole release awards in this shard.
	AwardedMax    int64
	Actor, Reason string
}

// Code implements codec.Value.
func (o *ReleaseOrder) Code(c *codec.Coder) {
	o.ID.Code(c)
	o.Selection.Code(c)
	codec.Uint(c, &o.From)
	codec.Uint(c, &o.To)
	codec.Slice(c, &o.Items)
	codec.Int(c, &o.AwardedMax)
	codec.String(c, &o.Actor)
	codec.String(c, &o.Reason)
}

// PayRelease does nothing unless the release has come exactly as far as the order's From. It checks every item anew.
var PayRelease = fsm.Command(160, func(s *Shard, at fsm.Stamp, o *ReleaseOrder) (ReleaseProgress, error) {
	progress, begun := s.releases[o.ID]
	switch {
	case o.From != progress.Next || o.To <= o.From:
		return progress, nil
	case o.Actor == "":
		return progress, fsm.Refuse(fsm.Invalid, "a release needs an actor")
	case at.AtMs-o.HeldByMs > ReleaseValidMs:
		return progress, fsm.Refuse(fsm.Conflict, "the preview is over a day old; make a new one")
	case !begun:
		maps.DeleteFunc(s.releases, func(_ ReleaseID, p ReleaseProgress) bool { return at.AtMs-p.heldByMs > 2*ReleaseValidMs })
		if len(s.releases) >= releasesMax {
			return progress, fsm.Refuse(fsm.Conflict, "there have been %d releases in two days; choose more members in each", releasesMax)
		}
	}
	for rest := o.Items; len(rest) > 0; {
		member, torrents := rest[0].Member, []model.InfoHash(nil)
		for ; len(rest) > 0 && rest[0].Member == member; rest = rest[1:] {
			torrents = append(torrents, rest[0].InfoHash)
		}
		s.release(at, o, member, torrents, &progress)
		fsm.Pause(s.archive)
	}
	if s.releases == nil {
		s.releases = releaseTable{}
	}
	progress.Next, progress.heldByMs = o.To, o.HeldByMs
	s.releases[o.ID] = progress
	return progress, nil
}).Since(model.Level(model.StaffReleases))

func (s *Shard) release(at fsm.Stamp, o *ReleaseOrder, member model.MemberID, torrents []model.InfoHash, progress *ReleaseProgress) {
	if row := s.accounts.find(member); row == nil || !o.hasRow(row) {
		return
	}
	account, first, last := s.accounts.get(member), prefixOf(torrents[0]), prefixOf(torrents[len(torrents)-1])
	paid, _ := s.releasable(&o.Selection, &account, func(hash model.InfoHash) bool {
		return prefixOf(hash) >= first && prefixOf(hash) <= last && hasTorrent(torrents, hash)
	})
	if len(paid) == 0 {
		return
	}
	if paid.worth() > o.AwardedMax-progress.Awarded {
		progress.Unshown = model.Add(progress.Unshown, paid.bytes())
		return
	}
	step := Step{Kind: StepRelease, AtMs: at.AtMs, Actor: o.Actor, Reason: o.Reason, Release: releaseOf(paid)}
	s.take(&account, &step)
	s.save(at.AtMs, &account)
	if progress.Add(Released{Bytes: step.Outcome.Later.Credited, Awarded: step.Outcome.Later.Awarded}); progress.lastMember != member {
		progress.Members, progress.lastMember = progress.Members+1, member
	}
}
