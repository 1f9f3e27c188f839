package window

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// coverage is a torrent's witness sessions, and so the reports that its windows expect.
//
//   - A session is in the list or in the cold store, never in both. The methods of this file hide which.
//   - Only a complete session that is in no doubt is in the cold store, so the list has every gap.
//   - A later session has a higher id, and none is above sessionsEver.
type coverage struct {
	sessions     []*session // oldest first
	coldStore    coldStore
	sessionsEver uint64
	grants       []grant // in order of session
	arrears      []arrears
}

// moveToColdStore moves to the cold store the sessions that belong there.
func (b *Buffer) moveToColdStore() {
	var done []*session
	audits := b.audits // in the order of their sessions
	b.sessions = shrink(slices.DeleteFunc(b.sessions, func(s *session) bool {
		for len(audits) > 0 && audits[0].session < s.id {
			audits = audits[1:]
		}
		if !s.complete() || s.doubted.ToMs != 0 || len(audits) > 0 && audits[0].session == s.id {
			return false
		}
		done = append(done, s)
		return true
	}))
	if len(done) > 0 {
		b.coldStore.add(done)
	}
}

// sessionsNamed yields, oldest first, the sessions of the witnesses with a name. Those from
// the cold store are copies, so one that is to change must go through takeFromColdStore.
func (cov *coverage) sessionsNamed(witness string) iter.Seq[*session] {
	var named []*session
	for _, s := range cov.sessions {
		if s.witness == witness {
			named = append(named, s)
		}
	}
	named = cov.coldStore.appendNamed(named, witness)
	slices.SortFunc(named, func(a, b *session) int { return cmp.Compare(a.id, b.id) })
	return slices.Values(named)
}

// takeFromColdStore makes a session from sessionsNamed the buffer's own, if it is a copy.
func (cov *coverage) takeFromColdStore(s *session) {
	if i, found := cov.findSession(s.id); !found {
		cov.sessions = slices.Insert(cov.sessions, i, s)
		cov.coldStore.remove(func(e coldSession) bool { return e.id() == s.id })
	}
}

func (cov *coverage) findSession(id uint64) (int, bool) {
	return slices.BinarySearchFunc(cov.sessions, id, func(s *session, id uint64) int { return cmp.Compare(s.id, id) })
}

func (cov *coverage) sessionCount() int { return len(cov.sessions) + cov.coldStore.count() }

// codeSessions codes all sessions as one list. Decoding leaves the cold store empty.
func (cov *coverage) codeSessions(c *codec.Coder) {
	if c.Decoding() {
		codePointers(c, &cov.sessions)
		return
	}
	codec.Len(c, cov.sessionCount())
	for s, e := range cov.coldStore.with(cov.sessions) {
		if s != nil {
			s.Code(c)
		} else {
			codec.Fixed(c, e)
		}
	}
}
