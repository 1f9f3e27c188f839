package watch

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The quotas of one witness host in one shard, from feature level 2.
const (
	// OpenSessionsMax bounds its open sessions. All of a site's 800 witnesses fit twice.
	OpenSessionsMax = 2048
	// unassignedMax bounds the sessions that it has lately opened with no assignment.
	unassignedMax = 8192
	// silentMin is how many of its sessions must lately have been given up before it is
	// refused for that, which also takes more than half of all that it opened.
	silentMin = 64
)

// hostBook is what a shard knows of the witnesses beyond any one swarm.
type hostBook struct {
	conduct      []hostConduct // in order of id; no entry is ever dropped
	assignedAtMs int64         // when the shard last took an assignment
	// From level 3, atWorkMs is the time of the last NoteWitnesses, and awayMs that of the last after a pause.
	atWorkMs, awayMs int64
	// lacks is what the last NoteWitnesses said.
	lacks Families
}

// hostConduct is what a shard remembers of one witness host's sessions. The counts
// halve once in each window.ArrearsMs.
type hostConduct struct {
	host                       model.HostID
	opened, unassigned, silent int64
	halvedAtMs                 int64
	// refusedAtMs is when it was last refused a session, or zero.
	refusedAtMs int64
}

func (h *hostConduct) Code(c *codec.Coder) {
	codec.Uint(c, &h.host)
	for _, n := range [...]*int64{&h.opened, &h.unassigned, &h.silent, &h.halvedAtMs, &h.refusedAtMs} {
		codec.Int(c, n)
	}
}

// conductOf returns a host's entry, with its counts brought up to date.
func (b *hostBook) conductOf(f *frame.Frame, host model.HostID) *hostConduct {
	i, found := slices.BinarySearchFunc(b.conduct, host, func(h hostConduct, id model.HostID) int { return cmp.Compare(h.host, id) })
	if !found {
		b.conduct = slices.Insert(b.conduct, i, hostConduct{host: host, halvedAtMs: f.Clock.NowMs})
	}
	h, periodMs := &b.conduct[i], window.ArrearsMs(&f.Policy)
	halvings := max(0, f.Clock.NowMs-h.halvedAtMs) / periodMs
	h.opened, h.unassigned, h.silent = h.opened>>halvings, h.unassigned>>halvings, h.silent>>halvings
	h.halvedAtMs += halvings * periodMs
	return h
}

// noteSilent counts a session that was given up.
func (s *Watch) noteSilent(host model.HostID) {
	s.traffic.countSilent(host)
	if s.Policy.Follows(model.MachineConduct) {
		s.hosts.conductOf(s.Frame, host).silent++
	}
}

// refusesHost reports whether a host keeps owing reports, to this swarm or to the
// shard, and so gets no new session. It notes the refusal for staff.
func (s *Watch) refusesHost(sw *swarms.Swarm, host model.HostID) bool {
	if !s.Policy.Follows(model.MachineConduct) {
		return false
	}
	h := s.hosts.conductOf(s.Frame, host)
	mostlySilent := h.silent >= silentMin && 2*h.silent > h.opened
	owing := mostlySilent || sw.Buffer != nil && sw.Buffer.InArrears(host, s.Clock.NowMs, &s.Policy)
	if owing {
		h.refusedAtMs = s.Clock.NowMs
	}
	return owing || s.Policy.Revokes(host)
}

// noteAssigned counts an assignment that the shard took.
func (b *hostBook) noteAssigned(f *frame.Frame, host model.HostID) {
	if f.Policy.Follows(model.MachineConduct) {
		b.conductOf(f, host).opened++
		b.assignedAtMs = f.Clock.NowMs
	}
}

// audited reports whether the shard has lately taken an assignment.
func (b *hostBook) audited(f *frame.Frame) bool {
	return b.assignedAtMs != 0 && b.assignedAtMs >= f.Clock.Ago(window.ArrearsMs(&f.Policy))
}

// openSessions counts each host's open sessions during one command. It walks them
// only when first asked.
type openSessions map[model.HostID]int

// admitUnassigned counts a new session that nobody assigned, or refuses it.
func (s *Watch) admitUnassigned(sw *swarms.Swarm, host model.HostID, open openSessions) error {
	if s.refusesHost(sw, host) {
		return fsm.Refuse(fsm.Conflict, "this machine keeps owing reports, so it is refused new stays for now")
	}
	if len(open) == 0 {
		open[host] = 0
		for _, watched := range s.watched {
			for owner := range watched.Buffer.OpenSessions() {
				open[owner]++
			}
		}
	}
	h := s.hosts.conductOf(s.Frame, host)
	if open[host] >= OpenSessionsMax || h.unassigned >= unassignedMax {
		h.refusedAtMs = s.Clock.NowMs
		return fsm.Refuse(fsm.Conflict, "this machine has too many stays that nobody assigned; a shard allows %d open and %d lately",
			OpenSessionsMax, unassignedMax)
	}
	open[host]++
	h.opened++
	h.unassigned++
	return nil
}

// HostIDs is RefusedHosts' reply.
type HostIDs []model.HostID

// Code implements codec.Value.
func (ids *HostIDs) Code(c *codec.Coder) {
	codec.SliceOf(c, (*[]model.HostID)(ids), codec.Uint[model.HostID])
}

// RefusedHosts implements the operation of that name.
func (s *Watch) RefusedHosts(_ *codec.Empty) (refused HostIDs, _ error) {
	for _, h := range s.hosts.conduct {
		if h.refusedAtMs != 0 && h.refusedAtMs >= s.Clock.NowMs-window.ArrearsMs(&s.Policy) {
			refused = append(refused, h.host)
		}
	}
	return refused, nil
}

// lastAwayMs returns when the witnesses or their planner were last out of work, or zero.
func (b *hostBook) lastAwayMs(f *frame.Frame) int64 {
	const missedMsMin = 5000 // chosen: a shorter pause is a failover
	if b.atWorkMs != 0 && f.Clock.NowMs-b.atWorkMs > max(2*f.Policy.IntervalMs, missedMsMin) {
		return f.Clock.NowMs
	}
	return b.awayMs
}
