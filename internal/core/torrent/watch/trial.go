package watch

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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
func (s *Watch) assignTrial(a *model.Assignment) bool {
	sw := s.swarms.FindOrAdd(a.InfoHash)
	var seeder window.TrialPeer
	if p := s.auditedPeer(sw, a.Member); p != nil && p.Role == swarms.RoleSeeder && !s.refusesHost(sw, a.Host) && !sw.OpenBuffer().Toured(a.Member) {
		seeder = trialPeer{shard: s, swarm: sw, peer: p}
	}
	stands, added := sw.OpenBuffer().AssignTrial(a, seeder, s.scene(sw, a.Member), &s.Clock, &s.Policy)
	if added {
		s.hosts.noteAssigned(s.Frame, a.Host)
		s.trials = append(s.trials, listedTrial{OpenTrial: window.OpenTrial{Member: a.Member, ID: a.ID, Host: a.Host}, swarm: sw})
		noteStormAudit(sw, a)
	}
	if added && a.Isolated {
		s.watch(sw)
	}
	s.swarms.Reschedule(sw)
	return stands
}

// listedTrial is an entry of the shard's list of trials, which spares ticks and witnesses'
// polls a visit to thousands of swarms. An entry may outlast its trial until the next look at it.
type listedTrial struct {
	window.OpenTrial
	swarm *swarms.Swarm
	// dueAtMs is when feature level 2 looks at the trial next. It is in no snapshot, and a change of policy outdates it.
	dueAtMs int64
	// From level 3 it cannot be late before quietUntilMs, as long as the policy has this revision.
	quietUntilMs int64
	revision     uint64
}

// listTrials lists a restored swarm's.
func (s *Watch) listTrials(sw *swarms.Swarm) {
	if sw.Buffer == nil {
		return
	}
	for open := range sw.Buffer.OpenTrials() {
		s.trials = append(s.trials, listedTrial{OpenTrial: open, swarm: sw})
	}
}

func (s *Watch) trialDueAtMs(t *listedTrial) (atMs int64, stillOpen bool) {
	return cmp.Or(t.swarm.Buffer, &noBuffer).TrialDueAtMs(t.OpenTrial, &s.Policy)
}

// closeLateTrials also reports whether any trial is still open.
func (s *Watch) closeLateTrials() (anyOpen bool) {
	var late []listedTrial
	kept := s.trials[:0]
	for _, t := range s.trials {
		if s.Clock.NowMs < t.quietUntilMs && t.revision == s.Policy.Revision {
			kept = append(kept, t)
			continue
		}
		open := true
		if t.dueAtMs <= s.Clock.NowMs || s.Policy.Follows(model.DialledTrials) {
			t.dueAtMs, open = s.trialDueAtMs(&t)
			// Most are closed long before they are late.
			t.dueAtMs = min(t.dueAtMs, s.Clock.NowMs+s.Policy.TrialIntervalMs()/4)
		}
		if open && s.Policy.Follows(model.DialledTrials) {
			t.quietUntilMs, t.revision = min(t.dueAtMs, t.swarm.Buffer.TrialSoonestDueMs(t.OpenTrial, &s.Policy)), s.Policy.Revision
		}
		if open {
			kept = append(kept, t)
		}
		if open && t.dueAtMs <= s.Clock.NowMs {
			late = append(late, t)
		}
	}
	clear(s.trials[len(kept):])
	s.trials = kept
	// The list's order differs after a restore, and a swarm's results must not.
	slices.SortFunc(late, func(a, b listedTrial) int { return cmp.Compare(a.Member, b.Member) })
	for _, t := range late {
		t.swarm.Preserve()
		if unreported := t.swarm.Buffer.CloseLateTrial(t.Member, &s.Clock, &s.Policy); unreported {
			s.noteSilent(t.Host)
		}
		s.swarms.Reschedule(t.swarm)
	}
	for i := len(s.trials) - 1; i >= 0 && !anyOpen; i-- {
		_, anyOpen = s.trialDueAtMs(&s.trials[i])
	}
	return anyOpen
}

// trialTasks returns those of a witness host.
func (s *Watch) trialTasks(host model.HostID) (tasks TaskList) {
	for i := range s.trials {
		if t := &s.trials[i]; t.Host == host && t.swarm.Buffer != nil {
			if task, running := t.swarm.Buffer.TrialTask(t.OpenTrial, &s.Policy); running {
				tasks = append(tasks, task)
			}
		}
	}
	return tasks
}

func (s *Watch) reportTrial(event *model.WitnessEvent) {
	sw := s.swarms.Changing(event.InfoHash)
	if sw == nil || sw.Buffer == nil {
		return
	}
	for i, port := range event.Trial.Ports {
		event.Trial.Ports[i] = swarms.Unmapped(port)
	}
	event.Trial.Concealed = event.Trial.Concealed && s.Policy.Follows(model.OwnersEvidence)
	sw.Buffer.ReportTrial(event, &s.Clock, &s.Policy)
	s.swarms.Reschedule(sw)
}

// Hear follows an announce in the swarm's audits, and returns what a trial adds to its reply. t spares it reading the account, and may be nil.
func (s *Watch) Hear(sw *swarms.Swarm, self int32, a *model.Announce, heard window.Heard, t *account.Tally) (reply window.TrialReply) {
	heard.Stopped = a.Event == model.EventStopped
	if sw.Storm != nil || !s.Importing { // half an import says nothing of a swarm's shape
		s.followStorm(sw, self, &heard, t)
	}
	if sw.Watched {
		sw.Buffer.Hear(heard, s.Clock.NowMs)
		s.noteHolding(sw, a.Member)
	}
	if sw.Buffer != nil {
		s.hearDrawn(sw, self, a, heard)
		sw.Buffer.NoteProgress(a.Member, sw.Size-a.Left)
	}
	if heard.Stopped && sw.Buffer != nil && s.Policy.Follows(model.ProofRecords) && s.Audited() {
		sw.Buffer.NoteStop(a.Member, s.Clock.NowMs, &s.Policy)
	}
	if sw.Buffer == nil || !sw.Buffer.Tries(a.Member, s.Clock.NowMs) {
		return reply
	}
	p, addr := sw.At(self), swarms.Unmapped(a.Addr)
	if p.HeardAtMs < s.Clock.NowMs-s.Policy.TrialIntervalMs() { // a trial that opens from then may be due sooner than it was
		for i := range s.trials {
			s.trials[i].quietUntilMs = 0
		}
	}
	reply = sw.Buffer.HearTrial(&window.TrialAnnounce{
		Heard: heard, Addr: addr, URL: a.URL, Seeds: p.Role == swarms.RoleSeeder, OldPasskey: a.OldPasskey,
		InStorm: sw.Storm != nil, Peer: trialPeer{s, sw, p, addr},
	}, &s.Clock, &s.Policy)
	s.swarms.Reschedule(sw)
	return reply
}

// trialPeer implements window.TrialPeer.
type trialPeer struct {
	shard     *Watch
	swarm     *swarms.Swarm
	peer      *swarms.Peer
	announced netip.AddrPort // if it is announcing now
}

func (t trialPeer) HeardAtMs() int64 { return t.peer.HeardAtMs }

func (t trialPeer) Tag() uint64 { return swarms.TagOf(t.peer) }

func (t trialPeer) IsAt(endpoints []netip.AddrPort) bool {
	return slices.ContainsFunc(t.swarm.AppendAddrs([]netip.AddrPort{t.announced}, t.peer), func(own netip.AddrPort) bool {
		return slices.Contains(endpoints, own)
	})
}

func (t trialPeer) Endpoints(choice window.PeerChoice) []netip.AddrPort {
	if t.shard.Policy.Follows(model.DialledTrials) && !t.shard.isTried(t.swarm, t.peer, choice) {
		return nil
	}
	endpoints := t.swarm.AppendAddrs(nil, t.peer)
	if slices.Index(endpoints, t.announced) > 0 {
		slices.Reverse(endpoints)
	}
	return endpoints
}

func (t trialPeer) Shares(endpoints []netip.AddrPort) bool {
	return t.shard.sharedByAnother(t.swarm, t.peer.Member, endpoints)
}

// sharedByAnother reports whether another member has lately announced from one of a member's endpoints.
func (s *Watch) sharedByAnother(sw *swarms.Swarm, member model.MemberID, endpoints []netip.AddrPort) bool {
	sinceMs := s.Clock.Ago(2 * window.ListedMs(&s.Policy))
	var others [2]netip.AddrPort
	for p := range sw.RecordsNear(endpoints) {
		if p.Member == member || p.HeardAtMs < sinceMs {
			continue
		}
		for _, other := range sw.AppendAddrs(others[:0], p) {
			if slices.Contains(endpoints, other) {
				return true
			}
		}
	}
	return false
}

func (t trialPeer) Contested(sinceMs int64) bool {
	scene := t.shard.scene(t.swarm, t.peer.Member)
	scene.AnnouncedAtMs = sinceMs
	return t.swarm.Buffer.Contested(t.peer.Member, scene)
}

func (t trialPeer) FounderLeeched(sinceMs int64) bool {
	return t.swarm.Storm != nil && t.swarm.Storm.FounderLeeched(t.peer.Member, sinceMs, t.shard.Clock.NowMs)
}
