package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// EnclosedLeechersMax is the most leechers that a swarm may have when an
	// enclosure begins.
	EnclosedLeechersMax = 64
	// enclosureIntervals is how long an enclosure outlasts its audit, so that the
	// next audit can take it over.
	enclosureIntervals = 2
)

// An enclosure keeps a seeder and later leechers out of each other's peer lists.
// The tracker cannot end the connections that exist, so the swarm is closed
// around the member only once the leechers that knew it are gone.
type enclosure struct {
	member     model.MemberID
	untilMs    int64
	acquainted []model.MemberID // the leechers when it began
	// leechedAtMs is when one of them was last heard leeching.
	leechedAtMs int64
}

func (e *enclosure) Code(c *codec.Coder) {
	e.member.Code(c)
	codec.Int(c, &e.untilMs)
	codec.Slice(c, &e.acquainted)
	codec.Int(c, &e.leechedAtMs)
}

func (b *Book) enclosureOf(member model.MemberID) *enclosure {
	for i := range b.enclosures {
		if b.enclosures[i].member == member {
			return &b.enclosures[i]
		}
	}
	return nil
}

// Encloses reports whether member is to be left out of others' peer lists, and
// shown none but its auditor.
func (b *Book) Encloses(member model.MemberID) bool { return b.enclosureOf(member) != nil }

// EnclosesAnyone reports whether Encloses holds for some member.
func (b *Book) EnclosesAnyone() bool { return len(b.enclosures) > 0 }

func (b *Book) enclose(a *model.Assignment, scene *Scene, policy *model.Policy) {
	if !b.Encloses(a.Member) && len(scene.Leechers) <= EnclosedLeechersMax {
		b.enclosures = append(b.enclosures, enclosure{member: a.Member, acquainted: scene.Leechers, leechedAtMs: scene.LeechedAtMs})
	}
	if e := b.enclosureOf(a.Member); e != nil {
		e.untilMs = a.ToMs + enclosureIntervals*policy.IntervalMs
	}
}

// Contested reports whether member has had anyone but an auditor to upload to
// since its last announce.
func (b *Book) Contested(member model.MemberID, scene *Scene) bool {
	leechedAtMs, leeching := scene.LeechedAtMs, len(scene.Leechers) > 0
	if e := b.enclosureOf(member); e != nil {
		leechedAtMs, leeching = e.leechedAtMs, len(e.acquainted) > 0 && slices.ContainsFunc(scene.Leechers, e.knows)
	}
	return leeching || leechedAtMs > scene.AnnouncedAtMs || b.Watched()
}

func (e *enclosure) knows(member model.MemberID) bool { return slices.Contains(e.acquainted, member) }

// disturb notes that a member leeches, or that a watch begins if that is zero.
func (b *Book) disturb(leecher model.MemberID, nowMs int64) {
	// A member that wants pieces again needs its peers back.
	b.enclosures = slices.DeleteFunc(b.enclosures, func(e enclosure) bool { return e.member == leecher })
	for i := range b.enclosures {
		if e := &b.enclosures[i]; e.knows(leecher) {
			e.leechedAtMs = nowMs
		}
	}
	index := b.indexed()
	index.undisturbed = slices.DeleteFunc(index.undisturbed, func(a *audit) bool {
		e := b.enclosureOf(a.Member)
		a.trial.Disturbed = a.Member != leecher && a.trial.ToMs == 0 && (e == nil || e.knows(leecher))
		return a.trial.Disturbed
	})
}
