package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// IsolatedLeechersMax is the most leechers that a swarm may have when an
	// isolation begins.
	IsolatedLeechersMax = 64
	// isolationIntervals is how long an isolation outlasts its audit, so that the
	// next audit can take it over.
	isolationIntervals = 2
)

// An isolation keeps a seeder and later leechers out of each other's peer lists.
// The tracker cannot end the connections that exist, so the swarm is closed
// around the member only once the leechers that knew it are gone.
type isolation struct {
	member     model.MemberID
	untilMs    int64
	acquainted []model.MemberID // the leechers when it began
	// leechedAtMs is when one of them was last heard leeching.
	leechedAtMs int64
}

func (e *isolation) Code(c *codec.Coder) {
	e.member.Code(c)
	codec.Int(c, &e.untilMs)
	codec.Slice(c, &e.acquainted)
	codec.Int(c, &e.leechedAtMs)
}

func (book *auditBook) isolationOf(member model.MemberID) *isolation {
	for i := range book.isolations {
		if book.isolations[i].member == member {
			return &book.isolations[i]
		}
	}
	return nil
}

// Isolates reports whether member is to be left out of others' peer lists, and
// shown none but its auditor.
func (book *auditBook) Isolates(member model.MemberID) bool { return book.isolationOf(member) != nil }

// IsolatesAnyone reports whether Encloses holds for some member.
func (book *auditBook) IsolatesAnyone() bool { return len(book.isolations) > 0 }

func (book *auditBook) isolate(a *model.Assignment, scene *Scene, policy *model.Policy) {
	book.wake()
	if !book.Isolates(a.Member) && len(scene.Leechers) <= IsolatedLeechersMax {
		book.isolations = append(book.isolations, isolation{member: a.Member, acquainted: scene.Leechers, leechedAtMs: scene.LeechedAtMs})
	}
	if e := book.isolationOf(a.Member); e != nil {
		e.untilMs = a.ToMs + isolationIntervals*policy.IntervalMs
	}
}

// Contested reports whether member has had anyone but an auditor to upload to
// since its last announce.
func (b *Buffer) Contested(member model.MemberID, scene *Scene) bool {
	leechedAtMs, leeching := scene.LeechedAtMs, len(scene.Leechers) > 0
	if e := b.isolationOf(member); e != nil {
		leechedAtMs, leeching = e.leechedAtMs, len(e.acquainted) > 0 && slices.ContainsFunc(scene.Leechers, e.knows)
	}
	witnessed := b.Watched() || b.finishedSince(member, scene.AnnouncedAtMs)
	return leeching || leechedAtMs > scene.AnnouncedAtMs || witnessed
}

func (e *isolation) knows(member model.MemberID) bool { return slices.Contains(e.acquainted, member) }

// disturb notes that a member leeches, or that a watch begins if that is zero.
func (b *Buffer) disturb(leecher model.MemberID, nowMs int64) {
	// A member that wants pieces again needs its peers back.
	if b.Isolates(leecher) {
		b.isolations = slices.DeleteFunc(b.isolations, func(e isolation) bool { return e.member == leecher })
		b.wake()
	}
	for i := range b.isolations {
		if e := &b.isolations[i]; e.knows(leecher) {
			e.leechedAtMs = nowMs
		}
	}
	index := b.indexed()
	index.undisturbed = slices.DeleteFunc(index.undisturbed, func(a *audit) bool {
		e := b.isolationOf(a.Member)
		exposed := a.Member != leecher && a.trial.ToMs == 0
		a.trial.Disturbed = exposed && (e == nil || e.knows(leecher))
		return a.trial.Disturbed
	})
}
