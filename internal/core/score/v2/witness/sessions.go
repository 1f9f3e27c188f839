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

// Complete reports whether all its reports have come in time.
func (s *Session) Complete() bool { return s.Final && !s.Missing }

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
	// Unreported is, from level 7, the take of a missing report, for a member that is not known to send good data.
	// It explains a claim, and is paid once the member is known to.
	Unreported int64
	// Unassigned only explain a claim.
	Unassigned int64
}

// Code implements codec.Value.
func (b *Bytes) Code(c *codec.Coder) {
	for _, part := range [...]*int64{&b.Verified, &b.Unverified, &b.Unassigned} {
		codec.Int(c, part)
	}
	if c.AtLevel(7) {
		codec.Int(c, &b.Unreported)
	}
}

func (b *Bytes) parts() [4]*int64 {
	return [...]*int64{&b.Verified, &b.Unverified, &b.Unreported, &b.Unassigned}
}

// Explaining returns the bytes that may never have been sent, and so only explain a claim.
func (b *Bytes) Explaining() int64 { return model.Add(b.Unreported, b.Unassigned) }

// Total returns the sum.
func (b *Bytes) Total() int64 { return model.Add(model.Add(b.Verified, b.Unverified), b.Explaining()) }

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
	// Trial is set for a closed audit's, which belong to the claim that ended it.
	Trial bool
	// Missing is set for the take of a report that has not come.
	Missing bool
}

// Observation is what one host saw of one member.
type Observation struct {
	Member model.MemberID
	evidence.HostObservation
}

// Record enters a window's reports and audits, for a torrent of a size. A revoked host's word counts for nothing.
func (s *State) Record(in *evidence.Inputs, size int64) (receipts []Receipt, observations []Observation) {
	level3 := in.Policy.Follows(model.NamedBacking)
	for i := range in.Observations {
		e := &in.Observations[i]
		if in.Policy.Revokes(e.Host) {
			if level3 && e.TakeBytes > 0 {
				receipts = append(receipts, s.deny(e)...)
			}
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
		revoked := in.Policy.Revokes(t.Host)
		if t.Member == 0 || revoked && !level3 {
			continue
		}
		if requested := min(t.Requested(), size); requested > 0 {
			receipts = append(receipts, Receipt{Member: t.Member, Period: t.Period, Bytes: Bytes{Verified: requested + evidence.TrialSlackBytes}, Trial: true})
		}
		if level3 && !revoked && refutes(t) || !level3 && s.notePossessionAtLevel2(t) {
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
		if !e.Audit && !e.Tour {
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

// deny takes a revoked host to have denied its whole take, which the judge then pays to
// whoever claims it. What the host says that it got only explains its sender's claim.
func (s *State) deny(e *evidence.Observation) []Receipt {
	session := s.session(e.Session, e.Host, e.Period)
	session.use(0, e.TakeBytes)
	session.Final, session.Audit = true, e.Audit
	if e.Audit && e.Member != 0 {
		session.Member = e.Member
	}
	if bytes := min(e.Good(), session.Unused); bytes > 0 && e.Member != 0 {
		return []Receipt{{Member: e.Member, Period: e.Period, Bytes: Bytes{Unassigned: bytes}}}
	}
	return nil
}

// excuse gives a silent session the rest of its take, once.
func (s *State) excuse(m *evidence.MissingReport, size int64) Receipt {
	session, r := s.session(m.Session, m.Host, m.Period), Receipt{Member: m.Member, Period: m.Period, Missing: true}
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

// Forget drops complete sessions that ended before doneMs, and whatever is older than
// any report that the shard still accepts. It keeps possession audits from neededMs on, and those of needed members.
func (s *State) Forget(in *evidence.Inputs, doneMs, neededMs int64, needed func(model.MemberID) bool) {
	oldMs := in.Window.ToMs - in.HorizonMs()
	s.Sessions = slices.DeleteFunc(s.Sessions, func(s Session) bool {
		return s.ToMs < oldMs || s.Final && !s.Missing && s.ToMs < doneMs
	})
	for i := range s.Possessions {
		if p := &s.Possessions[i]; in.Policy.Follows(model.NamedBacking) && in.Policy.Revokes(p.Host) {
			p.Host, p.Passed, p.Unmet = 0, false, true
		}
	}
	s.Possessions = slices.DeleteFunc(s.Possessions, func(p Possession) bool {
		return p.AtMs < min(oldMs, neededMs) && !needed(p.Member) || in.Policy.Revokes(p.Host)
	})
}

// Unreported returns what finished audits asked for and say that they did not get. Their
// hosts may be lying, so that much excuses a gap. From level 3 so does any take of a revoked host.
func (s *State) Unreported(policy *model.Policy) (bytes int64) {
	for i := range s.Sessions {
		if session := &s.Sessions[i]; session.Audit && session.Final || policy.Follows(model.NamedBacking) && policy.Revokes(session.Host) {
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
