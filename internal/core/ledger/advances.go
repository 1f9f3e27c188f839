package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// The judge knows only the sum of a member's excuses. A swarm can excuse bytes that have long left the holds, and withdraw and
// renew an excuse, so that sum can pass what is really excused. Under model.AdvancesNeedExcusedHolds the holds bound it.

// boundAdvance has a finding judged again if the allowance has paid more of the earlier claims than can be excused.
func (h *holds) boundAdvance(before, after *judge.Record, step *Step, judged func()) {
	mayHaveAdvanced := after.Advanced()+min(max(0, step.Finding.Released), before.Advanced()) > before.Advanced()
	if step.Outcome.Later.Credited == 0 || !mayHaveAdvanced {
		return
	}
	most := h.excusable(before, step)
	if step.Outcome.Later.Credited <= most {
		return
	}
	unbounded, outcome, record := step.Cover, step.Outcome, *after
	bounded := ruling.Cover{Pooled: true}
	if unbounded != nil {
		bounded = *unbounded
	}
	bounded.Bounded, bounded.AdvanceMax = true, most
	step.Cover, *after = &bounded, *before
	if judged(); step.Outcome == outcome { // it was late backing that paid them
		step.Cover, *after = unbounded, record
	}
}

// excusable returns the most that can be excused of the held bytes, once the step's finding has been taken.
func (h *holds) excusable(before *judge.Record, step *Step) int64 {
	f, credited := &step.Finding, step.Outcome.Credit.Credited
	room, excused := f.Claimed-credited, int64(0)
	for own := range h.heldOf(f.InfoHash) {
		room, excused = room+own.bytes-own.excused, excused+own.excused
	}
	// As in classify, the excuse of an advance that is repaid, or made for the finding's own claim, is for no held byte.
	change := f.Excused - max(0, credited-f.Backed)
	if step.Cover != nil {
		change += step.Cover.Advanced
	}
	if step.Outcome.Verdict.Hold == evidence.HoldFree {
		change = max(change, 0) + f.Claimed - credited
	}
	held, _ := h.books()
	bytes := held.sums[excusedBytes] + max(-excused, min(change, room)) + max(0, before.JudgedHeld()-held.bytes())
	if h.departed != nil && h.departed.pooledToMs > 0 {
		for i := range held.all() { // those of earlier levels may lack their marks
			if old := &held.list[i]; old.windowMs < h.departed.pooledToMs {
				bytes += old.bytes - old.excused
			}
		}
	}
	return bytes
}
