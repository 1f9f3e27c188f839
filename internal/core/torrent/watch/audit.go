package watch

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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

// Assign implements the operation of that name.
func (s *Watch) Assign(_ fsm.Stamp, assignments *Assignments) (AssignmentIDs, error) {
	if err := frame.CheckOwners(s.Frame, *assignments, func(a *model.Assignment) model.InfoHash { return a.InfoHash }); err != nil {
		return nil, err
	}
	for i := range *assignments {
		if err := checkAssignment(&(*assignments)[i], s.Clock.NowMs, &s.Policy); err != nil {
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
		sw := s.swarms.FindOrAdd(a.InfoHash)
		if sw.Buffer == nil && a.Kind == model.AuditStorage {
			sw.OpenBuffer().OpenForStorage()
		}
		if !sw.OpenBuffer().Holds(a.ID) {
			if s.refusesHost(sw, a.Host) || !sw.Buffer.Assign(a, s.scene(sw, a.Member), &s.Clock, &s.Policy) {
				continue
			}
			s.hosts.noteAssigned(s.Frame, a.Host)
			noteStormAudit(sw, a)
			s.noteHolding(sw, a.Member)
			if asks := a.Kind == model.AuditServing || a.Kind == model.AuditPossession; asks && a.Member != 0 && s.Policy.Follows(model.DrawnPieces) {
				sw.Buffer.NoteAsked(s.heldBytes(sw, a.Member), sw.Size)
			}
			s.watch(sw)
			if a.Kind == model.AuditWatch {
				sw.Watches++
			}
		}
		held = append(held, a.ID)
	}
	return held, nil
}

// sessionless returns how to record an audit that opens no witness session, or nil.
func (s *Watch) sessionless(kind model.AuditKind) func(*model.Assignment) bool {
	if kind == model.AuditTrial {
		return s.assignTrial
	}
	if kind == model.AuditIsolation {
		return s.assignDrawn
	}
	return nil
}

func (s *Watch) scene(sw *swarms.Swarm, member model.MemberID) *window.Scene {
	scene := &window.Scene{AnnouncedAtMs: s.Clock.NowMs, LeechedAtMs: sw.LeechedAtMs}
	if member == 0 {
		return scene
	}
	for p := range sw.ListedPeers(member) {
		scene.AnnouncedAtMs = min(scene.AnnouncedAtMs, p.CurrentAtMs())
	}
	if sw.Storm != nil {
		s.stormScene(sw, member, scene)
		return scene
	}
	for _, i := range sw.List(swarms.RoleLeecher) {
		if len(scene.Leechers) > window.IsolatedLeechersMax {
			break
		}
		if other := sw.At(i).Member; other != member {
			scene.Leechers = append(scene.Leechers, other)
		}
	}
	return scene
}
