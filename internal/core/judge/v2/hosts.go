package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// hostsToAgree is derived: one lying host must neither prove possession nor refute it.
	hostsToAgree = 2
	// hostsRemembered is derived: enough still agree after one of them is revoked.
	hostsRemembered = hostsToAgree + 1
	// unansweredMin is derived: a busy client leaves a third of its audits unanswered, and a busy swarm gets two.
	unansweredMin = 2
	// observationWindows is chosen: an observation lasts a week of default windows.
	observationWindows = 7 * 48
	// denialsMax bounds the record below feature level 4. From there only the number of hosts does.
	denialsMax = 128
)

// hosts holds what witness hosts have observed of the member. Every observation names
// its host, so that revoking one removes exactly its effects.
type hosts struct {
	// verified had a piece that passed its hash check, and failed one that did not.
	verified, failed observers
	// refuted got nothing good in a possession audit, since the last verified piece.
	refuted observers
	// passed ran a closed audit in which the member claimed no more than it was asked for.
	passed observers
	// everVerified keeps verified's hosts after their observations have expired.
	everVerified observers
	// unanswered asked for a piece in vain, and may name one host unansweredMin times. It is kept
	// from level 3, while the member is not known to send good data.
	unanswered observers
	denials    []denial
}

// denial is held bytes that a host was assigned to take, and says that it did not get.
type denial struct {
	host  model.HostID
	bytes int64
}

// observers lists the latest few hosts that observed one thing, oldest first.
type observers []observation

type observation struct {
	host model.HostID
	// window is the number of the window in which it did, or zero where that does not matter.
	window int64
}

// unansweredWindow marks the observations of unanswered, which are coded after those of everVerified.
const unansweredWindow = -1

func (h *hosts) lists() [6]*observers {
	return [...]*observers{&h.verified, &h.failed, &h.refuted, &h.passed, &h.everVerified, &h.unanswered}
}

func (h *hosts) Code(c *codec.Coder) {
	last := append(slices.Clip(h.everVerified), h.unanswered...)
	for _, list := range [...]*observers{&h.verified, &h.failed, &h.refuted, &h.passed, &last} {
		list.code(c)
	}
	if c.Decoding() {
		h.everVerified, h.unanswered = last, last
		h.everVerified.remove(func(seen observation) bool { return seen.window == unansweredWindow })
		h.unanswered.remove(func(seen observation) bool { return seen.window != unansweredWindow })
	}
	codec.SliceOf(c, &h.denials, func(c *codec.Coder, v *denial) {
		codec.Uint(c, &v.host)
		codec.Int(c, &v.bytes)
	})
}

func (o *observers) code(c *codec.Coder) {
	codec.SliceOf(c, (*[]observation)(o), func(c *codec.Coder, v *observation) {
		codec.Uint(c, &v.host)
		codec.Int(c, &v.window)
	})
}

// remove drops the observations that match, and reports whether there were any.
func (o *observers) remove(matches func(observation) bool) bool {
	if !slices.ContainsFunc(*o, matches) {
		return false
	}
	if *o = slices.DeleteFunc(slices.Clone(*o), matches); len(*o) == 0 {
		*o = nil
	}
	return true
}

func (o *observers) add(host model.HostID, window int64) {
	o.remove(func(seen observation) bool { return seen.host == host })
	o.push(observation{host, window})
}

// push is add for a list that may name a host more than once.
func (o *observers) push(seen observation) {
	*o = append(slices.Clip((*o)[max(0, len(*o)+1-hostsRemembered):]), seen)
}

func (o observers) has(host model.HostID) bool {
	return slices.ContainsFunc(o, func(seen observation) bool { return seen.host == host })
}

func (o observers) anyBut(host model.HostID) bool {
	return slices.ContainsFunc(o, func(seen observation) bool { return seen.host != host })
}

func (h *hosts) observe(f *evidence.Finding, policy *model.Policy) {
	window := f.WindowStartMs / max(1, policy.WindowMs)
	for _, list := range [...]*observers{&h.verified, &h.failed, &h.refuted} {
		list.remove(func(seen observation) bool { return window-seen.window > observationWindows })
	}
	for i := range f.Hosts {
		seen := &f.Hosts[i]
		if policy.Revokes(seen.Host) {
			continue
		}
		if seen.Verified > 0 {
			h.verified.add(seen.Host, window)
			h.everVerified.add(seen.Host, 0)
			h.refuted = nil
		} else if seen.Refuted {
			h.refuted.add(seen.Host, window)
		}
		if seen.Failed > 0 {
			h.failed.add(seen.Host, window)
		}
	}
	for i := range f.Trials {
		switch trial := &f.Trials[i]; {
		case policy.Revokes(trial.Host):
		case trial.Passed():
			h.passed.add(trial.Host, 0)
		case trial.Unanswered() && policy.Follows(model.ProofOfPossession) && (len(h.unanswered) < unansweredMin || !h.unanswered.has(trial.Host)):
			h.unanswered.push(observation{trial.Host, unansweredWindow})
		}
	}
	if h.sendsGoodData() {
		h.unanswered = nil
	}
}

// deny notes a finding's denials, none of which can pass the bytes that are unbacked.
func (h *hosts) deny(f *evidence.Finding, unbacked int64, policy *model.Policy) {
	if unbacked == 0 {
		h.denials = nil
		return
	}
	for _, seen := range f.Hosts {
		i := slices.IndexFunc(h.denials, func(d denial) bool { return d.host == seen.Host })
		switch {
		case seen.Denied <= 0:
		case i >= 0:
			h.denials = slices.Clone(h.denials)
			h.denials[i].bytes = min(unbacked, model.Add(h.denials[i].bytes, seen.Denied))
		case len(h.denials) < denialsMax || policy.Follows(model.EveryDenial):
			h.denials = append(slices.Clip(h.denials), denial{seen.Host, min(unbacked, seen.Denied)})
		}
	}
}

// void removes all that a host observed, and returns the bytes that it denied.
func (h *hosts) void(host model.HostID) (denied int64, observed bool) {
	for _, list := range h.lists() {
		removed := list.remove(func(seen observation) bool { return seen.host == host })
		observed = observed || removed
	}
	i := slices.IndexFunc(h.denials, func(d denial) bool { return d.host == host })
	if i < 0 {
		return 0, observed
	}
	denied = h.denials[i].bytes
	h.denials = slices.Delete(slices.Clone(h.denials), i, i+1)
	return denied, true
}

// sendsGoodData reports whether the member has sent a good piece, and lately no bad one.
func (h *hosts) sendsGoodData() bool { return len(h.everVerified) > 0 && len(h.failed) == 0 }

// served reports whether the member has passed an audit of any kind.
func (h *hosts) served() bool { return len(h.everVerified)+len(h.passed) > 0 }

// shunsWitnesses reports whether more than one host has asked the member for a piece in vain.
func (h *hosts) shunsWitnesses() bool {
	return len(h.unanswered) > 0 && h.unanswered.anyBut(h.unanswered[0].host)
}

func (h *hosts) fill(prior *evidence.Prior) {
	prior.EverVerified, prior.FailedPiece, prior.Unanswered = len(h.everVerified) > 0, len(h.failed) > 0, len(h.unanswered) >= unansweredMin
	switch {
	case len(h.refuted) >= hostsToAgree:
		prior.Possession = evidence.PossessionRefuted
	case len(h.verified) >= hostsToAgree:
		prior.Possession = evidence.PossessionProved
	}
}

// Tally counts a finding's observations for their hosts. Call it before Apply.
//
// A host is contrary if it denies the bytes of a member that has a record or serves other
// hosts, or if it alone has data from a member that other hosts found to hold none.
func (r *Record) Tally(t *ruling.Tallies, f *evidence.Finding) {
	for _, seen := range f.Hosts {
		serves := r.Standing == ruling.Good && (r.hasRecord() || r.hosts.everVerified.anyBut(seen.Host))
		empty := len(r.hosts.refuted) >= hostsToAgree
		if !serves && !empty || seen.Unreported && seen.Verified == 0 {
			continue
		}
		tally := ruling.Tally{Host: seen.Host, Samples: 1}
		if empty && seen.Verified > 0 || !empty && seen.Verified == 0 && seen.Denied > 0 {
			tally.Contrary = 1
		}
		t.Merge(ruling.Tallies{tally})
	}
}
