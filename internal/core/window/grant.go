package window

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// grant is what the cluster assigned one session. A session without one is waited for
// and weighed, but is never listed and backs no credit. Level 1 has no grants.
type grant struct {
	session   uint64
	member    model.MemberID // who is audited, or zero
	takeBytes int64
	// listedToMs is when the witness leaves peer lists, whatever it reports.
	listedToMs int64
	// usedBytes is the part of the take that its reports have spent.
	usedBytes int64
	tour      bool
	// booked is a tour's members once the tour is forgotten, for the reports that are still to come. It never changes.
	booked []model.MemberID
	pools  []pool
}

func (g *grant) Code(c *codec.Coder) {
	codec.Uint(c, &g.session)
	g.member.Code(c)
	codec.Int(c, &g.takeBytes)
	codec.Int(c, &g.listedToMs)
	codec.Int(c, &g.usedBytes)
	if c.AtLevel(3) {
		if codec.Bool(c, &g.tour); g.tour {
			codec.Slice(c, &g.booked)
		}
	}
	if c.AtLevel(4) {
		codec.Slice(c, &g.pools)
	}
}

// mark tells the scorer, in each observation of one report, what the session was assigned.
func (g grant) mark(observations []evidence.Observation) {
	for i := range observations {
		e := &observations[i]
		e.Audit = g.member != 0
		if g.member == 0 || e.Member == 0 || e.Member == g.member {
			e.TakeBytes = g.takeBytes
		}
	}
}

// spendTake cuts a report's marked observations down to what is left of its session's take. The
// scorer counts that too, but goes by the report's own times in forgetting a session.
func (cov *coverage) spendTake(session uint64, observations []evidence.Observation) {
	at, found := cov.findGrant(session)
	for i := 0; i < len(observations) && found; i++ {
		e, g := &observations[i], &cov.grants[at]
		if e.TakeBytes == 0 {
			continue
		}
		if e.Good() > g.takeBytes-g.usedBytes {
			e.Received = g.takeBytes - g.usedBytes
		}
		g.usedBytes += e.Good()
	}
}

// denyRevokedTakes ends each assigned session of a revoked host with a report of nothing, since
// no other will come. The scorer thus learns of the take, which the host's members are then paid.
func (b *Buffer) denyRevokedTakes(clock *Clock, policy *model.Policy) {
	for _, s := range b.sessions {
		if !policy.Revokes(s.host) || s.complete() {
			continue
		}
		g := b.grantOf(s.id)
		if g.takeBytes == 0 {
			continue
		}
		span := model.Period{FromMs: min(s.startMs, clock.NowMs-1), ToMs: clock.NowMs}
		report := []evidence.Observation{{Session: s.id, Host: s.host, Period: span, Final: true, WantedMs: -1, UnchokedMs: -1}}
		if g.member != 0 {
			report = append(report, report[0])
			report[1].Member = g.member
		}
		g.mark(report)
		b.noteEvidence(span.FromMs+1, clock, policy)
		b.observations = append(b.observations, report...)
	}
}

func (cov *coverage) findGrant(session uint64) (int, bool) {
	return slices.BinarySearchFunc(cov.grants, session, func(g grant, id uint64) int { return cmp.Compare(g.session, id) })
}

// grantOf returns the zero grant for a session that nobody assigned.
func (cov *coverage) grantOf(session uint64) grant {
	if i, found := cov.findGrant(session); found {
		return cov.grants[i]
	}
	return grant{}
}

// grant records that the session numbered so serves an assignment.
func (cov *coverage) grant(session uint64, a *model.Assignment) {
	if i, found := cov.findGrant(session); !found {
		cov.grants = slices.Insert(cov.grants, i, grant{session: session, member: a.Member, takeBytes: a.TakeBytes, listedToMs: a.ToMs, tour: a.IsTour()})
	}
}

// AssumeAssigned returns an Admit that takes every new session for a watch that may
// take so much. It is for traces, which may record witnesses without their assignments.
func (cov *coverage) AssumeAssigned(takeBytes int64) Admit {
	return func() error {
		cov.grant(cov.sessionsEver+1, &model.Assignment{TakeBytes: takeBytes, Period: model.Period{ToMs: math.MaxInt64}})
		return nil
	}
}

// listsAtOpening reports whether a new session that serves no audit is shown to everyone.
func (cov *coverage) listsAtOpening(s *session, policy *model.Policy) bool {
	_, assumed := cov.findGrant(s.id)
	return assumed || !policy.Follows(model.MachineConduct)
}

// dropGrants forgets those of sessions that are complete or gone.
func (cov *coverage) dropGrants() {
	cov.grants = shrink(slices.DeleteFunc(cov.grants, func(g grant) bool {
		i, found := cov.findSession(g.session)
		return !found || cov.sessions[i].complete()
	}))
}

// GrantOpenSessions converts the sessions of level 1. Those with an open audit get its
// take. What the others have reported counts as assigned if they named an assignment.
func (b *Buffer) GrantOpenSessions() {
	b.wake()
	for _, a := range b.audits {
		if a.session != 0 {
			b.grant(a.session, &a.Assignment)
		}
	}
	assigned, reported := map[uint64]bool{}, map[uint64]int64{}
	for s, e := range b.coldStore.with(b.sessions) {
		if s == nil {
			s = e.decode()
		}
		assigned[s.id] = s.join.Assignment != 0
	}
	for _, e := range b.observations {
		if assigned[e.Session] {
			reported[e.Session] = model.Add(reported[e.Session], e.Received)
		}
	}
	b.observations = slices.Clone(b.observations) // a draft may be reading them
	for i := range b.observations {
		e := &b.observations[i]
		e.TakeBytes = cmp.Or(b.grantOf(e.Session).takeBytes, reported[e.Session])
	}
	b.dropGrants()
}
