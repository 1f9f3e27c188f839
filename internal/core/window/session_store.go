package window

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A buffer's sessions lie partly in its list and partly in its cold store. These methods hide which.

// moveToColdStore moves to the cold store the sessions that belong there.
func (b *Buffer) moveToColdStore() {
	var done []*session
	audits := b.audits // in the order of their sessions
	b.sessions = shrink(slices.DeleteFunc(b.sessions, func(s *session) bool {
		for len(audits) > 0 && audits[0].session < s.id {
			audits = audits[1:]
		}
		if !s.complete() || len(audits) > 0 && audits[0].session == s.id {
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
func (b *Buffer) sessionsNamed(witness string) iter.Seq[*session] {
	var named []*session
	for _, s := range b.sessions {
		if s.witness == witness {
			named = append(named, s)
		}
	}
	named = b.coldStore.appendNamed(named, witness)
	slices.SortFunc(named, func(a, b *session) int { return cmp.Compare(a.id, b.id) })
	return slices.Values(named)
}

// takeFromColdStore makes a session from sessionsNamed the buffer's own, if it is a copy.
func (b *Buffer) takeFromColdStore(s *session) {
	if i, found := b.findSession(s.id); !found {
		b.sessions = slices.Insert(b.sessions, i, s)
		b.coldStore.remove(func(e coldSession) bool { return e.id() == s.id })
	}
}

func (b *Buffer) findSession(id uint64) (int, bool) {
	return slices.BinarySearchFunc(b.sessions, id, func(s *session, id uint64) int { return cmp.Compare(s.id, id) })
}

func (b *Buffer) sessionCount() int { return len(b.sessions) + b.coldStore.count() }

// codeSessions codes all sessions as one list. Decoding leaves the cold store empty.
func (b *Buffer) codeSessions(c *codec.Coder) {
	if c.Decoding() {
		codePointers(c, &b.sessions)
		return
	}
	codec.Len(c, b.sessionCount())
	for s, e := range b.coldStore.with(b.sessions) {
		if s != nil {
			s.Code(c)
		} else {
			codec.Fixed(c, e)
		}
	}
}
