package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func checkAssignment(a *model.Assignment, nowMs int64, policy *model.Policy) error {
	kinds := []model.AuditKind{model.AuditWatch, model.AuditClosed, model.AuditServing, model.AuditPossession}
	if policy.Follows(model.ClosedAudits) {
		kinds = append(kinds, model.AuditTrial, model.AuditIsolation, model.AuditProbe)
	}
	if policy.Follows(model.StorageAudits) {
		kinds = append(kinds, model.AuditStorage)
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
	if err := checkOwners(s, *assignments, func(a *model.Assignment) model.InfoHash { return a.InfoHash }); err != nil {
		return nil, err
	}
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
		if sw.buffer == nil && a.Kind == model.AuditStorage {
			s.openBuffer(sw).OpenForStorage()
		}
		if !s.openBuffer(sw).Holds(a.ID) {
			if s.refusesHost(sw, a.Host) || !sw.buffer.Assign(a, s.scene(sw, a.Member), &s.clock, &s.policy) {
				continue
			}
			s.hosts.noteAssigned(&s.frame, a.Host)
			sw.noteStormAudit(a)
			s.noteHolding(sw, a.Member)
			if asks := a.Kind == model.AuditServing || a.Kind == model.AuditPossession; asks && a.Member != 0 && s.policy.Follows(model.DrawnPieces) {
				sw.buffer.NoteAsked(s.heldBytes(sw, a.Member), sw.size)
			}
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

func (f *frame) scene(sw *swarm, member model.MemberID) *window.Scene {
	scene := &window.Scene{AnnouncedAtMs: f.clock.NowMs, LeechedAtMs: sw.leechedAtMs}
	if member == 0 {
		return scene
	}
	for p := range sw.listedPeers(member) {
		scene.AnnouncedAtMs = min(scene.AnnouncedAtMs, p.currentAtMs())
	}
	if sw.storm != nil {
		f.stormScene(sw, member, scene)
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
