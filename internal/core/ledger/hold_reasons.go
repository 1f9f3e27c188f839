package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Under model.HoldReasons a hold says why and when it was made, and the shard remembers the latest changes of all holds.
// Both serve only statements and the choice of what staff release. No verdict or price depends on them, so replay keeps neither.

// TinyClaimBytes is more than a closed audit can raise a claim by: its largest request, inflated a hundredfold.
const TinyClaimBytes = 2 << 20

// holdReason is zero for a hold from before that rule.
type holdReason struct {
	code holdreason.Code
	// tiny is set if the claim may have been no more than a closed audit.
	tiny bool
	// unproved is set if it waited for the proof of a free download, and uncounted if it rests on downloads that back no more.
	unproved, uncounted bool
}

func (h *hold) codeReason(c *codec.Coder) {
	if codec.Uint(c, &h.reason.code); h.reason.code >= holdreason.Count {
		c.FailTooNew("a hold has the reason %d", h.reason.code)
	}
	codec.Flags(c, &h.reason.tiny, &h.reason.unproved, &h.reason.uncounted)
	codec.Near(c, &h.heldAtMs, h.windowMs)
}

// absorbReason comes before the bytes are added. The larger hold's code stays, unless that is tiny.
func (h *hold) absorbReason(other *hold) {
	if !other.reason.tiny && (h.reason.tiny || other.bytes > h.bytes) {
		h.reason.code = other.reason.code
	}
	h.reason.tiny = h.reason.tiny && other.reason.tiny && h.bytes+other.bytes < TinyClaimBytes
	h.reason.unproved, h.reason.uncounted = h.reason.unproved || other.reason.unproved, h.reason.uncounted || other.reason.uncounted
	h.heldAtMs = max(h.heldAtMs, other.heldAtMs)
}

// HeldBytes is what a member has held on one torrent for one reason, or a change of that.
type HeldBytes struct {
	InfoHash model.InfoHash
	Reason   holdreason.Code
	Bytes    int64
}

// Code implements codec.Value.
func (b *HeldBytes) Code(c *codec.Coder) {
	b.InfoHash.Code(c)
	if codec.Uint(c, &b.Reason); b.Reason >= holdreason.Count {
		c.FailTooNew("held bytes have the reason %d", b.Reason)
	}
	codec.Int(c, &b.Bytes)
}

// holdWatch follows one step's move. Its methods do nothing on nil.
type holdWatch struct {
	// own is the change by reason on the finding's torrent, where holds can also merge.
	own     [holdreason.Count]int64
	changes []HeldBytes
}

func (w *holdWatch) addOwn(m *move, sign int64) {
	for _, i := range m.held.of(m.f.InfoHash) {
		if h := &m.held.list[i]; !h.reason.tiny {
			w.own[h.reason.code] += sign * h.bytes
		}
	}
}

// opened comes before anything has moved.
func (w *holdWatch) opened(m *move) {
	if w != nil {
		w.addOwn(m, -1)
	}
}

// explain gives the hold of a step's own claim its reason.
func (h *hold) explain(step *Step) {
	v, f := &step.Outcome.Verdict, &step.Finding
	h.heldAtMs, h.reason = step.AtMs, holdReason{
		code: holdreason.Of(v.Hold), tiny: f.Claimed < TinyClaimBytes,
		unproved:  v.Hold == evidence.HoldUnproved || f.Hold == evidence.HoldUnproved,
		uncounted: holdreason.Of(v.Hold) == holdreason.DownloadsNotCounted || holdreason.Of(f.Hold) == holdreason.DownloadsNotCounted,
	}
	switch {
	case step.Kind == StepSalvaged:
		h.reason.code = holdreason.TrackerOutage
	case v.AtBar || v.Convicted: // the code is for when the stop has ended, and the backed bytes are paid
		h.reason.code = holdreason.Of(f.Hold)
	}
}

// closing comes once everything has.
func (w *holdWatch) closing(m *move) {
	if w == nil {
		return
	}
	w.addOwn(m, 1)
	for code, bytes := range w.own {
		if bytes != 0 {
			w.changes = append(w.changes, HeldBytes{m.f.InfoHash, holdreason.Code(code), bytes})
		}
	}
	for _, parts := range [...]holdList{m.credited, m.forfeited} {
		for i := range parts {
			if part := &parts[i]; part.hash != m.f.InfoHash && !part.reason.tiny {
				w.changes = append(w.changes, HeldBytes{part.hash, part.reason.code, -part.bytes})
			}
		}
	}
}

// watchHolds returns nil below model.HoldReasons.
func (s *Shard) watchHolds() *holdWatch {
	if !s.policy().Follows(model.HoldReasons) {
		return nil
	}
	s.watch = holdWatch{changes: s.watch.changes[:0]}
	return &s.watch
}

// heldLately has the changes that statements do not show yet, by the start of the window that made them.
type heldLately map[int64]changesByMember

type changesByMember = map[model.MemberID][]HeldBytes

func (l *heldLately) Code(c *codec.Coder) {
	codec.Map(c, (*map[int64]changesByMember)(l), codec.Int[int64], func(c *codec.Coder, changes *changesByMember) {
		codec.Map(c, changes, codec.Uint[model.MemberID], codec.Slice[HeldBytes])
	})
}

// noteWatched remembers what a watched step has changed. One without a finding goes with the latest window that can be due.
func (s *Shard) noteWatched(w *holdWatch, member model.MemberID, step *Step) {
	if w == nil || len(w.changes) == 0 {
		return
	}
	policy, windowMs := s.policy(), step.Finding.WindowStartMs
	if step.Kind != StepFinding {
		windowMs = step.AtMs - policy.DueAfterMs() - policy.WindowMs
	}
	windowMs -= windowMs % policy.WindowMs
	// One more window is kept, for a reader whose clock is a little behind.
	keptFromMs := shownBeforeMs(policy, step.AtMs) - policy.WindowMs
	for oldMs := range s.heldLately {
		if oldMs < keptFromMs {
			delete(s.heldLately, oldMs)
		}
	}
	if windowMs < keptFromMs {
		return
	}
	if s.heldLately == nil {
		s.heldLately = heldLately{}
	}
	if s.heldLately[windowMs] == nil {
		s.heldLately[windowMs] = changesByMember{}
	}
	s.heldLately[windowMs][member] = append(s.heldLately[windowMs][member], w.changes...)
}

// since returns a member's changes by the windows from one on, in no order.
func (l heldLately) since(member model.MemberID, fromMs int64) []HeldBytes {
	var windows [][]HeldBytes
	for windowMs, changes := range l {
		if windowMs >= fromMs {
			windows = append(windows, changes[member])
		}
	}
	return slices.Concat(windows...)
}
