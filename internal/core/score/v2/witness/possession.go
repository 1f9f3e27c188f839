package witness

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Possession is the latest result of asking a member for a piece of this torrent.
type Possession struct {
	bymember.Key
	Host   model.HostID
	Passed bool
	AtMs   int64
	// The rest is level 3's. Unmet is set while no audit has had the member's answer, Asked
	// once one was assigned, and Left once the member has stopped.
	Unmet, Asked, Left bool
}

// Code implements codec.Value.
func (p *Possession) Code(c *codec.Coder) {
	p.Member.Code(c)
	codec.Uint(c, &p.Host)
	codec.Flags(c, &p.Passed, &p.Unmet, &p.Asked, &p.Left)
	codec.Int(c, &p.AtMs)
}

// Failed reports whether the member was asked, and gave no good piece.
func (p *Possession) Failed() bool { return !p.Passed && !p.Unmet }

// Overlooked reports whether the member could have been asked, and was not.
func (p *Possession) Overlooked() bool { return p.Unmet && !p.Asked && !p.Left }

// refusalMs is derived: three of BitTorrent's rounds of unchoking, which is one optimistic unchoke.
const refusalMs = 30_000

// refutes reports whether a possession audit met its member, and was sent junk or was refused. One that was
// broken off, or got its piece from another peer, before the member could answer shows nothing.
func refutes(t *evidence.Trial) bool {
	return t.Kind == model.AuditPossession && t.Verified == 0 && (t.Failed > 0 || t.Reached && t.Received == 0 && t.WantedMs >= refusalMs)
}

// notePossessionAtLevel2 reports whether a trial refutes that its member holds the data.
func (s *State) notePossessionAtLevel2(t *evidence.Trial) (refuted bool) {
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

// NotePossessions follows, from level 3, the unproved members that downloaded for free, have left or
// were asked for a piece. It returns those that have now sent one.
func (s *State) NotePossessions(in *evidence.Inputs, free, left []model.MemberID, unproved func(model.MemberID) bool) (passed []model.MemberID) {
	await := func(members []model.MemberID, mark func(*Possession)) {
		members = slices.DeleteFunc(members, func(member model.MemberID) bool { return member == 0 || !unproved(member) })
		s.Possessions = bymember.Insert(s.Possessions, slices.Clone(members))
		for _, member := range members {
			if p := bymember.Find(s.Possessions, member); p.AtMs == 0 || p.Unmet {
				p.Unmet, p.AtMs = true, in.Window.ToMs
				mark(p)
			}
		}
	}
	asked := slices.Clone(in.Asked)
	for i := range in.Trials {
		if t := &in.Trials[i]; t.Kind == model.AuditPossession {
			asked = append(asked, t.Member)
		}
	}
	await(free, func(*Possession) {})
	await(left, func(p *Possession) { p.Left = true })
	await(asked, func(p *Possession) { p.Asked = true })
	note := func(member model.MemberID, host model.HostID, good bool) {
		if p := bymember.Find(s.Possessions, member); p != nil && !p.Passed && !in.Policy.Revokes(host) {
			p.Host, p.Passed, p.Unmet, p.AtMs = host, good, false, in.Window.ToMs
			if good {
				passed = append(passed, member)
			}
		}
	}
	for i := range in.Observations {
		if e := &in.Observations[i]; e.TakeBytes > 0 && e.Verified > 0 {
			note(e.Member, e.Host, true)
		}
	}
	for i := range in.Trials {
		if t := &in.Trials[i]; t.Verified > 0 || refutes(t) {
			note(t.Member, t.Host, t.Verified > 0)
		}
	}
	return passed
}

// DoubtFailures converts the results of level 2, which took an audit that never met its member for a failed one.
func (s *State) DoubtFailures() {
	for i := range s.Possessions {
		s.Possessions[i].Unmet, s.Possessions[i].Asked = !s.Possessions[i].Passed, true
	}
}

// Sample counts the members that were asked for their first piece.
type Sample struct{ Passed, Unproved int }

// Sample returns the swarm's.
func (s *State) Sample() (sample Sample) {
	for i := range s.Possessions {
		switch p := &s.Possessions[i]; {
		case !p.Asked:
		case p.Passed:
			sample.Passed++
		default:
			sample.Unproved++
		}
	}
	return sample
}
