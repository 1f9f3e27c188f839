package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// drawnMax bounds one swarm's drawn isolations.
	drawnMax = 64
	// FreeSeedersMin is how many other seeders a swarm needs, outside isolations, to spare one.
	FreeSeedersMin = 3
)

// drawn is a seeder's series of drawn isolations. The seeder is enclosed until no leecher that it
// has met remains. Then one of its announces draws the interval to the next: a closed one keeps
// the isolation, and an open one lifts it for that long. Package judge/v2/isolation weighs the results.
type drawn struct {
	model.Assignment
	draws uint64
	// interval is the one that runs, if its FromMs is set.
	interval evidence.Trial
	// crowded is set if it has had more leechers than a result can list.
	crowded bool
}

func (d *drawn) Code(c *codec.Coder) {
	d.Assignment.Code(c)
	codec.Uint(c, &d.draws)
	d.interval.Code(c)
	codec.Bool(c, &d.crowded)
}

// Leecher is a member that wants some bytes of a torrent.
type Leecher struct {
	Member model.MemberID
	Left   int64
}

func (d *drawn) meet(leecher Leecher) {
	switch t := &d.interval; {
	case t.FromMs == 0 || leecher.Member == d.Member || slices.Contains(t.Leechers, leecher.Member):
	case len(t.Leechers) == IsolatedLeechersMax:
		d.crowded = true
	default:
		t.Leechers, t.Received = append(t.Leechers, leecher.Member), model.Add(t.Received, leecher.Left)
	}
}

func (ca *closedAudits) drawnOf(member model.MemberID) *drawn {
	if i := slices.IndexFunc(ca.drawn, func(d *drawn) bool { return d.Member == member }); i >= 0 {
		return ca.drawn[i]
	}
	return nil
}

// Draws reports whether a member has a series of drawn isolations here.
func (ca *closedAudits) Draws(member model.MemberID) bool { return ca.drawnOf(member) != nil }

// AssignDrawn begins a series, and reports whether it stands.
func (b *Buffer) AssignDrawn(a *model.Assignment, scene *Scene, clock *Clock, policy *model.Policy) bool {
	if d := b.drawnOf(a.Member); d != nil {
		return d.ID == a.ID
	}
	occupied := b.OnTrial(a.Member) || b.Audited(a.Member)
	if a.ToMs <= clock.NowMs || len(b.drawn) >= drawnMax || occupied {
		return false
	}
	b.isolate(a, scene, policy)
	b.drawn = append(b.drawn, &drawn{Assignment: *a})
	return true
}

// MeetLeecher follows the announce of a leecher.
func (ca *closedAudits) MeetLeecher(leecher Leecher) {
	for _, d := range ca.drawn {
		d.meet(leecher)
	}
}

// DrawnScene is the swarm as the announce of a member with drawn isolations finds it.
type DrawnScene struct {
	Scene
	Wanting []Leecher // the Scene's Leechers
	Seeders int
	// Seeds is set if the peer is a seeder after the announce.
	Seeds bool
}

// HearDrawn follows an announce of a member for which Draws holds.
func (b *Buffer) HearDrawn(heard Heard, scene *DrawnScene, clock *Clock, policy *model.Policy) {
	b.wake()
	d := b.drawnOf(heard.Member)
	t := &d.interval
	if t.FromMs != 0 {
		t.Claimed = model.Add(t.Claimed, heard.Uploaded)
		if scene.Seeds && (!heard.Current || clock.NowMs-t.FromMs < policy.IntervalMs/2) {
			return
		}
		t.ToMs = clock.NowMs
		if t.ExceedsIsolation() && !d.crowded {
			b.addTrial(t, clock, policy)
		}
		d.interval, d.crowded = evidence.Trial{}, false
	}
	if !scene.Seeds || clock.NowMs >= d.ToMs {
		b.drawn = slices.DeleteFunc(b.drawn, func(other *drawn) bool { return other == d })
		return
	}
	b.isolate(&d.Assignment, &scene.Scene, policy)
	scene.AnnouncedAtMs = clock.NowMs
	if !heard.Current || !b.Isolates(d.Member) || b.Contested(d.Member, &scene.Scene) || scene.Seeders-len(b.isolations) < FreeSeedersMin {
		return
	}
	d.draws++
	open := model.Mix(d.Seed+d.draws*0x9e3779b97f4a7c15)%100 < evidence.IsolationOpenPercent
	d.interval = evidence.Trial{Kind: model.AuditIsolation, Member: d.Member, Shown: open, Period: model.Period{FromMs: clock.NowMs}}
	for _, leecher := range scene.Wanting {
		d.meet(leecher)
	}
	if open {
		b.isolations = slices.DeleteFunc(b.isolations, func(e isolation) bool { return e.member == d.Member })
	}
}
