package torrent

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func checkTrial(a *model.Assignment) error {
	switch {
	case a.Number == 0:
		return fsm.Refuse(fsm.Invalid, "number must be positive")
	case a.TakeBytes < model.TrialBytesMin || a.TakeBytes > model.TrialBytesMax || bits.OnesCount64(uint64(a.TakeBytes)) != 1:
		return fsm.Refuse(fsm.Invalid, "take_bytes must be a power of two from %d to %d", model.TrialBytesMin, model.TrialBytesMax)
	}
	return nil
}

func checkTrialReport(report *model.TrialReport) error {
	switch {
	case report.Final != (len(report.Ports) == 0):
		return fsm.Refuse(fsm.Invalid, "a trial report is either final or has ports")
	case len(report.Ports) > model.TrialPortsMax:
		return fsm.Refuse(fsm.Invalid, "ports may have at most %d endpoints", model.TrialPortsMax)
	case slices.ContainsFunc(report.Ports, func(port netip.AddrPort) bool { return !port.IsValid() || port.Port() == 0 }):
		return fsm.Refuse(fsm.Invalid, "ports must each have an IP address and a port")
	case report.Connections < 0 || report.ConnectedAtMs < 0:
		return fsm.Refuse(fsm.Invalid, "connections and connected_at must not be negative")
	}
	return nil
}

// assignTrial records a closed audit, and reports whether it stands.
func (s *Shard) assignTrial(a *model.Assignment) bool {
	sw := s.swarmOf(a.InfoHash)
	var seeder window.TrialPeer
	if p := s.auditedPeer(sw, a.Member); p != nil && p.role == roleSeeder && !s.refusesHost(sw, a.Host) && !s.openBuffer(sw).Toured(a.Member) {
		seeder = trialPeer{shard: s, swarm: sw, peer: p}
	}
	stands, added := s.openBuffer(sw).AssignTrial(a, seeder, s.scene(sw, a.Member), &s.clock, &s.policy)
	if added {
		s.hosts.noteAssigned(&s.frame, a.Host)
		s.trials = append(s.trials, listedTrial{OpenTrial: window.OpenTrial{Member: a.Member, ID: a.ID, Host: a.Host}, swarm: sw})
		sw.noteStormAudit(a)
	}
	if added && a.Isolated {
		s.watch(sw)
	}
	s.reschedule(sw)
	return stands
}

// listedTrial is an entry of the shard's list of trials, which spares ticks and witnesses'
// polls a visit to thousands of swarms. An entry may outlast its trial until the next look at it.
type listedTrial struct {
	window.OpenTrial
	swarm *swarm
	// dueAtMs is when feature level 2 looks at the trial next. It is in no snapshot, and a change
	// of policy outdates it, so later levels look at every tick.
	dueAtMs int64
}

// listTrials lists a restored swarm's.
func (s *Shard) listTrials(sw *swarm) {
	if sw.buffer == nil {
		return
	}
	for open := range sw.buffer.OpenTrials() {
		s.trials = append(s.trials, listedTrial{OpenTrial: open, swarm: sw})
	}
}

func (f *frame) trialDueAtMs(t *listedTrial) (atMs int64, stillOpen bool) {
	return cmp.Or(t.swarm.buffer, &noBuffer).TrialDueAtMs(t.OpenTrial, &f.policy)
}

// closeLateTrials also reports whether any trial is still open.
func (s *Shard) closeLateTrials() (anyOpen bool) {
	var late []listedTrial
	kept := s.trials[:0]
	for _, t := range s.trials {
		open := true
		if t.dueAtMs <= s.clock.NowMs || s.policy.Follows(model.DialledTrials) {
			t.dueAtMs, open = s.trialDueAtMs(&t)
			// Most are closed long before they are late.
			t.dueAtMs = min(t.dueAtMs, s.clock.NowMs+s.policy.TrialIntervalMs()/4)
		}
		if open {
			kept = append(kept, t)
		}
		if open && t.dueAtMs <= s.clock.NowMs {
			late = append(late, t)
		}
	}
	clear(s.trials[len(kept):])
	s.trials = kept
	// The list's order differs after a restore, and a swarm's results must not.
	slices.SortFunc(late, func(a, b listedTrial) int { return cmp.Compare(a.Member, b.Member) })
	for _, t := range late {
		t.swarm.preserve()
		if unreported := t.swarm.buffer.CloseLateTrial(t.Member, &s.clock, &s.policy); unreported {
			s.noteSilent(t.Host)
		}
		s.reschedule(t.swarm)
	}
	for i := len(s.trials) - 1; i >= 0 && !anyOpen; i-- {
		_, anyOpen = s.trialDueAtMs(&s.trials[i])
	}
	return anyOpen
}

// trialTasks returns those of a witness host.
func (s *Shard) trialTasks(host model.HostID) (tasks TaskList) {
	for i := range s.trials {
		if t := &s.trials[i]; t.Host == host && t.swarm.buffer != nil {
			if task, running := t.swarm.buffer.TrialTask(t.OpenTrial, &s.policy); running {
				tasks = append(tasks, task)
			}
		}
	}
	return tasks
}

func (s *Shard) reportTrial(event *model.WitnessEvent) {
	sw := s.changing(event.InfoHash)
	if sw == nil || sw.buffer == nil {
		return
	}
	for i, port := range event.Trial.Ports {
		event.Trial.Ports[i] = unmapped(port)
	}
	event.Trial.Concealed = event.Trial.Concealed && s.policy.Follows(model.OwnersEvidence)
	sw.buffer.ReportTrial(event, &s.clock, &s.policy)
	s.reschedule(sw)
}

// hear follows an announce in the swarm's audits, and returns what a trial adds to its reply.
func (s *Shard) hear(sw *swarm, self int32, a *model.Announce, heard window.Heard) (reply window.TrialReply) {
	heard.Stopped = a.Event == model.EventStopped
	if sw.storm != nil || !s.importing { // half an import says nothing of a swarm's shape
		s.followStorm(sw, self, &heard)
	}
	if sw.watched {
		sw.buffer.Hear(heard, s.clock.NowMs)
		s.noteHolding(sw, a.Member)
	}
	if sw.buffer != nil {
		s.hearDrawn(sw, self, a, heard)
		sw.buffer.NoteProgress(a.Member, sw.size-a.Left)
	}
	if sw.buffer == nil || !sw.buffer.Tries(a.Member, s.clock.NowMs) {
		return reply
	}
	p, addr := &sw.peers[self], unmapped(a.Addr)
	reply = sw.buffer.HearTrial(&window.TrialAnnounce{
		Heard: heard, Addr: addr, URL: a.URL, Seeds: p.role == roleSeeder, OldPasskey: a.OldPasskey,
		InStorm: sw.storm != nil, Peer: trialPeer{s, sw, p, addr},
	}, &s.clock, &s.policy)
	s.reschedule(sw)
	return reply
}

func unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// trialPeer implements window.TrialPeer.
type trialPeer struct {
	shard     *Shard
	swarm     *swarm
	peer      *peer
	announced netip.AddrPort // if it is announcing now
}

func (t trialPeer) HeardAtMs() int64 { return t.peer.heardAtMs }

func (t trialPeer) Tag() uint64 { return tagOf(t.peer) }

func (t trialPeer) IsAt(endpoints []netip.AddrPort) bool {
	return slices.ContainsFunc(t.swarm.appendAddrs([]netip.AddrPort{t.announced}, t.peer), func(own netip.AddrPort) bool {
		return slices.Contains(endpoints, own)
	})
}

func (t trialPeer) Endpoints(choice window.PeerChoice) []netip.AddrPort {
	if t.shard.policy.Follows(model.DialledTrials) && !t.shard.isTried(t.swarm, t.peer, choice) {
		return nil
	}
	endpoints := t.swarm.appendAddrs(nil, t.peer)
	if slices.Index(endpoints, t.announced) > 0 {
		slices.Reverse(endpoints)
	}
	return endpoints
}

func (t trialPeer) Shares(endpoints []netip.AddrPort) bool {
	return t.shard.sharedByAnother(t.swarm, t.peer.member, endpoints)
}

// sharedByAnother reports whether another member has lately announced from one of a member's endpoints.
func (f *frame) sharedByAnother(sw *swarm, member model.MemberID, endpoints []netip.AddrPort) bool {
	sinceMs := f.clock.Ago(2 * window.ListedMs(&f.policy))
	var others [2]netip.AddrPort
	for p := range sw.recordsNear(endpoints) {
		if p.member == member || p.heardAtMs < sinceMs {
			continue
		}
		for _, other := range sw.appendAddrs(others[:0], p) {
			if slices.Contains(endpoints, other) {
				return true
			}
		}
	}
	return false
}

func (t trialPeer) Contested(sinceMs int64) bool {
	scene := t.shard.scene(t.swarm, t.peer.member)
	scene.AnnouncedAtMs = sinceMs
	return t.swarm.buffer.Contested(t.peer.member, scene)
}

func (t trialPeer) FounderLeeched(sinceMs int64) bool {
	return t.swarm.storm != nil && t.swarm.storm.FounderLeeched(t.peer.member, sinceMs, t.shard.clock.NowMs)
}

// nameTrialPort puts a witness's one-time port first in the peer list, where a client
// that dials only a few finds it. Its peer id is made up from the port.
func (t *scratch) nameTrialPort(port netip.AddrPort, withIDs bool) {
	if port.IsValid() {
		var id model.PeerID
		binary.BigEndian.PutUint64(id[12:], model.Mix(uint64(port.Port())))
		var e endpoints
		e.hear(port, 0, 0)
		t.add(&e, &id, withIDs)
	}
}
