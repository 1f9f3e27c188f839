// Package witness is the check that compares claims with what witnesses received. It also
// decides which bytes their word backs.
//
// A witness host may lie, so all sessions together back no more than the cluster assigned
// them to take, and one that nobody assigned backs nothing. Bytes that the cluster asked
// a member for never count against it, whether or not they completed a piece or were
// reported at all.
package witness

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Session is one witness's visit to the swarm.
type Session struct {
	ID   uint64
	Host model.HostID
	// Member is whom it audits, or zero.
	Member model.MemberID
	model.Period
	// Used is the part of its take that has backed or excused bytes, and Unused the part
	// that has neither been reported nor been denied to a member.
	Used, Unused int64
	// Excused is what a watch's silence has excused.
	Excused int64
	// Final is set by its last report, and Missing once one of them was overdue.
	Final, Missing bool
	// Audit is set if it was sent to one member, even if it never met that member.
	Audit bool
}

// Code implements codec.Value.
func (s *Session) Code(c *codec.Coder) {
	codec.Uint(c, &s.ID)
	codec.Uint(c, &s.Host)
	s.Member.Code(c)
	s.Period.Code(c)
	codec.Int(c, &s.Used)
	codec.Int(c, &s.Unused)
	codec.Int(c, &s.Excused)
	codec.Flags(c, &s.Final, &s.Missing, &s.Audit)
}

// Possession is the latest result of asking a member for a piece of this torrent.
type Possession struct {
	bymember.Key
	Host   model.HostID
	Passed bool
	AtMs   int64
}

// Code implements codec.Value.
func (p *Possession) Code(c *codec.Coder) {
	p.Member.Code(c)
	codec.Uint(c, &p.Host)
	codec.Bool(c, &p.Passed)
	codec.Int(c, &p.AtMs)
}

// State is what a swarm remembers of its witnesses.
type State struct {
	Sessions    []Session // in order of ID
	Possessions []Possession
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	codec.Slice(c, &s.Sessions)
	codec.Slice(c, &s.Possessions)
}

// Bytes is what witnesses account for of one member's upload.
type Bytes struct {
	// Verified passed a hash check, or were requested in a closed audit. They are always paid.
	Verified int64
	// Unverified were assigned, and made no whole piece or were never reported. They are
	// paid to a member that is known to send good data.
	Unverified int64
	// Unassigned only explain a claim.
	Unassigned int64
}

// Code implements codec.Value.
func (b *Bytes) Code(c *codec.Coder) {
	for _, part := range b.parts() {
		codec.Int(c, part)
	}
}

func (b *Bytes) parts() [3]*int64 { return [...]*int64{&b.Verified, &b.Unverified, &b.Unassigned} }

// Total returns the sum.
func (b *Bytes) Total() int64 { return model.Add(model.Add(b.Verified, b.Unverified), b.Unassigned) }

// Take moves up to limit bytes out of from, the best first, and returns how many.
func (b *Bytes) Take(from *Bytes, limit int64) (taken int64) {
	for i, part := range from.parts() {
		moved, to := max(0, min(*part, limit-taken)), b.parts()[i]
		*part, *to, taken = *part-moved, model.Add(*to, moved), taken+moved
	}
	return taken
}

// Receipt is the bytes that one report or audit accounts for. Member is zero if their
// sender is not known.
type Receipt struct {
	Member model.MemberID
	model.Period
	Bytes
}

// Observation is what one host saw of one member.
type Observation struct {
	Member model.MemberID
	evidence.HostObservation
}

// Record enters a window's reports and audits, for a torrent of a size. It ignores revoked hosts.
func (s *State) Record(in *evidence.Inputs, size int64) (receipts []Receipt, observations []Observation) {
	for i := range in.Observations {
		e := &in.Observations[i]
		if in.Policy.Revokes(e.Host) {
			continue
		}
		if r := s.receive(e, size); r.Total() > 0 {
			receipts = append(receipts, r)
		}
		if e.Member != 0 && e.TakeBytes > 0 && (e.Verified > 0 || e.Failed > 0) {
			seen := evidence.HostObservation{Host: e.Host, Verified: min(e.Verified, e.TakeBytes), Failed: e.Failed}
			observations = append(observations, Observation{e.Member, seen})
		}
	}
	for i := range in.Missing {
		if r := s.excuse(&in.Missing[i], size); r.Total() > 0 {
			receipts = append(receipts, r)
		}
	}
	for i := range in.Trials {
		t := &in.Trials[i]
		if t.Member == 0 || in.Policy.Revokes(t.Host) {
			continue
		}
		if requested := min(t.Requested(), size); requested > 0 {
			receipts = append(receipts, Receipt{t.Member, t.Period, Bytes{Verified: requested + evidence.TrialSlackBytes}})
		}
		if refuted := s.notePossession(t); refuted {
			observations = append(observations, Observation{t.Member, evidence.HostObservation{Host: t.Host, Refuted: true}})
		}
	}
	return receipts, observations
}

// session finds or adds one, and extends it over a period.
func (s *State) session(id uint64, host model.HostID, period model.Period) *Session {
	i, found := slices.BinarySearchFunc(s.Sessions, id, func(s Session, id uint64) int { return cmp.Compare(s.ID, id) })
	if !found {
		s.Sessions = slices.Insert(s.Sessions, i, Session{ID: id, Host: host, Period: period, Unused: -1})
	}
	session := &s.Sessions[i]
	session.FromMs, session.ToMs = min(session.FromMs, period.FromMs), max(session.ToMs, period.ToMs)
	return session
}

// use returns how many of some bytes the session's take still covers.
func (s *Session) use(bytes, take int64) int64 {
	if s.Unused < 0 {
		s.Unused = take
	}
	bytes = max(0, min(bytes, take-s.Used))
	s.Used, s.Unused = s.Used+bytes, max(0, s.Unused-bytes)
	return bytes
}

func (s *State) receive(e *evidence.Observation, size int64) Receipt {
	session, r := s.session(e.Session, e.Host, e.Period), Receipt{Member: e.Member, Period: e.Period}
	session.Final, session.Audit = session.Final || e.Final, e.Audit
	good := e.Good()
	if e.TakeBytes <= 0 {
		// An audit's witness may meet other members than its own, and this must not use up its take.
		r.Unassigned = max(0, min(good, size))
		if !e.Audit {
			r.Unassigned = session.use(good, size)
			session.Unused = 0
		}
		return r
	}
	if e.Audit && e.Member != 0 {
		session.Member = e.Member
	}
	assigned := session.use(good, e.TakeBytes)
	r.Verified = max(0, min(assigned, e.Verified))
	r.Unverified = assigned - r.Verified
	return r
}

// excuse gives a silent session the rest of its take, once.
func (s *State) excuse(m *evidence.MissingReport, size int64) Receipt {
	session, r := s.session(m.Session, m.Host, m.Period), Receipt{Member: m.Member, Period: m.Period}
	switch {
	case m.Member != 0:
		r.Unverified = session.use(size, m.TakeBytes)
	case !session.Missing:
		// Nobody is paid for a watch's silence, so its late reports may still use the take.
		r.Unverified = max(0, min(m.TakeBytes, size)-session.Used)
		session.Excused = r.Unverified
	}
	session.Missing = true
	return r
}

// notePossession reports whether a trial refutes that its member holds the data.
func (s *State) notePossession(t *evidence.Trial) (refuted bool) {
	unfinished := t.Verified == 0 && t.Failed == 0 && t.Received > 0
	if t.Kind != model.AuditPossession || unfinished {
		return false
	}
	s.Possessions = bymember.Insert(s.Possessions, []model.MemberID{t.Member})
	if p := bymember.Find(s.Possessions, t.Member); !p.Passed {
		p.Host, p.Passed, p.AtMs = t.Host, t.Verified > 0, t.ToMs
	}
	return t.Verified == 0
}

// Forget drops complete sessions that ended before doneMs, and whatever is older than
// any report that the shard still accepts. It keeps possession audits from neededMs on.
func (s *State) Forget(in *evidence.Inputs, doneMs, neededMs int64) {
	oldMs := in.Window.ToMs - in.Policy.HorizonMs()
	s.Sessions = slices.DeleteFunc(s.Sessions, func(s Session) bool {
		return s.ToMs < oldMs || s.Final && !s.Missing && s.ToMs < doneMs
	})
	s.Possessions = slices.DeleteFunc(s.Possessions, func(p Possession) bool { return p.AtMs < min(oldMs, neededMs) || in.Policy.Revokes(p.Host) })
}

// Unreported returns what finished audits asked for and say that they did not get. Their
// hosts may be lying, so that much excuses a gap.
func (s *State) Unreported() (bytes int64) {
	for i := range s.Sessions {
		if session := &s.Sessions[i]; session.Audit && session.Final {
			bytes = model.Add(bytes, max(0, session.Unused))
		}
	}
	return bytes
}

// Silence returns what the missing reports of watches have excused during a period.
func (s *State) Silence(period model.Period) (bytes int64) {
	for i := range s.Sessions {
		if session := &s.Sessions[i]; session.OverlapMs(period) > 0 {
			bytes = model.Add(bytes, session.Excused)
		}
	}
	return bytes
}
