package torrent

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// dialMax bounds the endpoints in one task.
const dialMax = 50

func checkAssignment(a *model.Assignment, nowMs int64, policy *model.Policy) error {
	kinds := []model.AuditKind{model.AuditWatch, model.AuditClosed, model.AuditServing, model.AuditPossession}
	if policy.Follows(model.ClosedAudits) {
		kinds = append(kinds, model.AuditTrial, model.AuditIsolation, model.AuditProbe)
	}
	switch {
	case a.ID == 0:
		return fsm.Refuse(fsm.Invalid, "id must be positive")
	case !slices.Contains(kinds, a.Kind):
		return fsm.Refuse(fsm.Invalid, "kind must be one of %v", kinds)
	case (a.Member == 0) != (a.Kind == model.AuditWatch || a.IsTour() && policy.Follows(model.ProofOfPossession)):
		return fsm.Refuse(fsm.Invalid, "member must be set, unless kind is watch")
	case a.Kind == model.AuditIsolation && a.ToMs <= nowMs+model.DayMs*7:
		return nil
	case a.Witness == "" || len(a.Witness) > model.WitnessNameBytesMax:
		return fsm.Refuse(fsm.Invalid, "witness must be a name of 1 to %d bytes", model.WitnessNameBytesMax)
	case a.ToMs > nowMs+7*model.DayMs:
		return fsm.Refuse(fsm.Invalid, "to must be within a week")
	case a.Kind == model.AuditTrial:
		return checkTrial(a)
	case a.Kind == model.AuditClosed && (a.ShownPercent == 0 || a.ShownPercent > 100):
		return fsm.Refuse(fsm.Invalid, "shown_percent must be from 1 to 100")
	case a.Kind != model.AuditClosed && !a.Shown:
		return fsm.Refuse(fsm.Invalid, "shown must be true, unless kind is closed")
	case a.Kind != model.AuditClosed && a.Isolated:
		return fsm.Refuse(fsm.Invalid, "enclosed must be false, unless kind is closed")
	case a.TakeBytes < 0:
		return fsm.Refuse(fsm.Invalid, "take_bytes must not be negative")
	}
	return nil
}

func (s *Shard) assign(_ fsm.Stamp, assignments *Assignments) (AssignmentIDs, error) {
	for i := range *assignments {
		if err := checkAssignment(&(*assignments)[i], s.clock.NowMs, &s.policy); err != nil {
			return nil, err
		}
	}
	var held AssignmentIDs
	for i := range *assignments {
		a := &(*assignments)[i]
		if assign := s.sessionless(a.Kind); assign != nil {
			if stands := assign(a); stands {
				held = append(held, a.ID)
			}
			continue
		}
		sw := s.swarmOf(a.InfoHash)
		if !s.openBuffer(sw).Holds(a.ID) {
			if s.refusesHost(sw, a.Host) || !sw.buffer.Assign(a, s.scene(sw, a.Member), &s.clock, &s.policy) {
				continue
			}
			s.noteAssigned(a.Host)
			sw.noteStormAudit(a)
			s.watch(sw)
			if a.Kind == model.AuditWatch {
				sw.watches++
			}
		}
		held = append(held, a.ID)
	}
	return held, nil
}

// sessionless returns how to record an audit that opens no witness session, or nil.
func (s *Shard) sessionless(kind model.AuditKind) func(*model.Assignment) bool {
	if kind == model.AuditTrial {
		return s.assignTrial
	}
	if kind == model.AuditIsolation {
		return s.assignDrawn
	}
	return nil
}

func (s *Shard) scene(sw *swarm, member model.MemberID) *window.Scene {
	scene := &window.Scene{AnnouncedAtMs: s.clock.NowMs, LeechedAtMs: sw.leechedAtMs}
	if member == 0 {
		return scene
	}
	for p := range sw.listedPeers(member) {
		scene.AnnouncedAtMs = min(scene.AnnouncedAtMs, p.currentAtMs())
	}
	if sw.storm != nil {
		s.stormScene(sw, member, scene)
		return scene
	}
	for _, i := range sw.lists[roleLeecher] {
		if len(scene.Leechers) > window.IsolatedLeechersMax {
			break
		}
		if other := sw.peers[i].member; other != member {
			scene.Leechers = append(scene.Leechers, other)
		}
	}
	return scene
}

func (s *Shard) tasks(request *TasksRequest) (TaskList, error) {
	tasks := s.trialTasks(request.Host)
	for _, sw := range s.watched {
		for a := range sw.buffer.Tasks(s.clock.NowMs) {
			if a.Host == request.Host {
				tasks = append(tasks, model.Task{Assignment: *a, Dial: s.endpointsFor(sw, a)})
			}
		}
	}
	slices.SortFunc(tasks, func(a, b model.Task) int { return cmp.Compare(a.ID, b.ID) })
	return tasks, nil
}

// endpointsFor returns a task's endpoints. A member that shares one is invited to call from anywhere, and so is one that has sent
// no piece, in every second audit. The others keep strangers out. A shared address is listed once more with port zero,
// which tells a witness that invites not to dial it, since the neighbour may answer.
func (s *Shard) endpointsFor(sw *swarm, a *model.Assignment) []netip.AddrPort {
	addrs := sw.dial(a, s.clock.NowMs)
	if !s.policy.Follows(model.ProofOfPossession) || a.Member == 0 || a.Kind != model.AuditServing && a.Kind != model.AuditPossession {
		return addrs
	}
	invited := sw.buffer.Invites(a.Member)
	for i, addr := range addrs {
		if s.sharedByAnother(sw, a.Member, addrs[i:i+1]) {
			addrs, invited = append(addrs, netip.AddrPortFrom(addr.Addr(), 0)), true
		}
	}
	if p := sw.latestPeer(a.Member); invited && p != nil {
		for _, addr := range sw.appendAddrs(nil, p) {
			addrs = append(addrs, model.Anywhere(addr.Addr()))
		}
	}
	return addrs
}

// dial returns the audited members' endpoints or, for a watch, a peer list.
func (sw *swarm) dial(a *model.Assignment, nowMs int64) []netip.AddrPort {
	if a.IsTour() {
		return sw.tourStops(a)
	}
	var addrs []netip.AddrPort
	if a.Member != 0 {
		for p := range sw.listedPeers(a.Member) {
			addrs = sw.appendAddrs(addrs, p)
		}
	} else {
		var t scratch
		random := draws(a.Seed + uint64(nowMs))
		t.pick(sw, &peer{role: roleGone}, dialMax, &random)
		for _, i := range t.picks {
			if !sw.buffer.OnTrial(sw.peers[i].member) {
				addrs = sw.appendAddrs(addrs, &sw.peers[i])
			}
		}
	}
	addrs = slices.DeleteFunc(addrs, func(addr netip.AddrPort) bool { return addr.Port() == 0 })
	return addrs[:min(len(addrs), dialMax)]
}
