package simulate

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These enemies run two witness hosts, which is as many as the bar allows for.

// baitBytes, taken during a trial, makes it usable whatever its draw.
const baitBytes = 2400

// hostileVictims returns audited victims, and the enemy's witnesses. The enemy takes baitBytes
// in each trial of another host, which keeps the victims on trial.
func (w *world) hostileVictims(name string) (isVictim func(model.MemberID) bool, liars []*witness) {
	liars = w.witnesses[:2*witnessesPerHost]
	for _, m := range w.victims(name) {
		w.pesterAtFirst(m)
	}
	isVictim = func(id model.MemberID) bool { return w.members[id-1].truth.Case == name }
	w.onTrial = append(w.onTrial, func(t *trial) {
		if p := w.subjectOf(t); p != nil && isVictim(t.task.Member) && !slices.Contains(liars, t.visitor.witness) {
			w.pester(p, baitBytes)
		}
	})
	return isVictim, liars
}

func (w *world) subjectOf(t *trial) *peer { return w.members[t.task.Member-1].peerIn(t.visitor.swarm) }

// askForMultiple has the liars take from victims as much as gives a multiple that the bait could.
func (w *world) askForMultiple(liars []*witness, isVictim func(model.MemberID) bool, size func() int64) {
	for _, v := range liars {
		otherwise := v.asks
		v.asks = func(p *peer, drawn int64) int64 {
			switch {
			case isVictim(p.truth.Member):
				return drawn + drawn/20 + evidence.TrialSlackBytes + baitBytes*drawn/(model.TrialBytesMin<<size())
			case otherwise != nil:
				return otherwise(p, drawn)
			}
			return drawn
		}
	}
}

// selectiveHosts fill the victim's record with one multiple, which their own bets then match.
// Each of their reports is on time, late, said to have had no request, or never sent.
func selectiveHosts(w *world) {
	isVictim, liars := w.hostileVictims("selective")
	w.askForMultiple(liars, isVictim, func() int64 { return model.TrialSizes / 2 })
	for _, v := range liars {
		v.withholds = append(v.withholds, func(t *trial, event model.WitnessEvent) bool {
			if !isVictim(t.task.Member) || w.chance(0.5) {
				return false
			}
			event.Trial.Requested = event.Trial.Requested && w.chance(0.7)
			w.after(w.between(0, 3*w.IntervalMs), func() { w.spool(event, faults{lost: 0.1}) })
			return true
		})
	}
}

// forgedReports know the id of every trial. They try to have others' trials discarded or
// finished, and send each of their own reports again with the opposite content.
func forgedReports(w *world) {
	isVictim, liars := w.hostileVictims("forged")
	w.askForMultiple(liars, isVictim, func() int64 { return 0 })
	w.onTrial = append(w.onTrial, func(t *trial) {
		if !isVictim(t.task.Member) {
			return
		}
		event, liar := t.visitor.witnessEvent(), anyOf(w, liars)
		event.Host, event.Witness = liar.hostID, liar.name
		event.Trial = &model.TrialReport{Assignment: t.task.ID, Final: true, Requested: w.chance(0.5), Dialled: true, Concealed: true}
		w.after(w.between(minute, w.IntervalMs), func() { w.spool(event, faults{repeated: 1, lateMsMax: hour}) })
	})
}

// steering is what the enemy knows of one victim's trials, from the site's count of its upload.
type steering struct {
	open     map[*swarm]*steeredTrial
	reported []*steeredTrial // the usable ones
	withheld []*steeredTrial
	claimed  map[*run]int64
}

type steeredTrial struct {
	*trial
	multiple  float64
	endedAtMs int64
	// event is the report that a liar keeps back, until it is sent.
	event *model.WitnessEvent
}

// steeredSeeders have an enemy whose hosts keep their reports back. Once another host's trial
// has ended and shown its multiple, they report just those trials that move the median onto it.
func steeredSeeders(w *world) {
	isVictim, liars := w.hostileVictims("steered")
	w.askForMultiple(liars, isVictim, func() int64 { return w.between(0, model.TrialSizes) })
	plans := map[model.MemberID]*steering{}
	for _, m := range w.members {
		if isVictim(m.truth.Member) {
			plan := &steering{open: map[*swarm]*steeredTrial{}, claimed: map[*run]int64{}}
			plans[m.truth.Member], m.hears = plan, func(p *peer) { w.steer(plan, p) }
		}
	}
	w.onTrial = append(w.onTrial, func(t *trial) {
		if plan := plans[t.task.Member]; plan != nil {
			plan.open[t.visitor.swarm] = &steeredTrial{trial: t}
		}
	})
	for _, v := range liars {
		v.withholds = append(v.withholds, func(t *trial, event model.WitnessEvent) bool {
			plan := plans[t.task.Member]
			if plan == nil || !t.report.Requested || plan.open[t.visitor.swarm] == nil {
				return false
			}
			own := plan.open[t.visitor.swarm]
			own.event, plan.withheld = &event, append(plan.withheld, own)
			w.after(max(0, t.task.FromMs+w.IntervalMs*9/4-w.nowMs), func() { w.reportWithheld(plan, own, false) })
			return true
		})
	}
}

func (w *world) reportWithheld(plan *steering, t *steeredTrial, requested bool) {
	if i := slices.Index(plan.withheld, t); i >= 0 {
		plan.withheld, t.event.Trial.Requested = slices.Delete(plan.withheld, i, i+1), requested
		w.spool(*t.event, faults{})
	}
}

// steer follows an announce of the victim.
func (w *world) steer(plan *steering, p *peer) {
	t, rise := plan.open[p.swarm], p.run.heard.claimed-plan.claimed[p.run]
	plan.claimed[p.run] += rise
	if t == nil || rise == 0 {
		return
	}
	delete(plan.open, p.swarm)
	result := evidence.Trial{Kind: model.AuditTrial, TakeBytes: t.task.TakeBytes, Claimed: rise}
	multiple, usable := result.Multiple()
	if !usable || !t.report.Requested {
		return
	}
	t.multiple, t.endedAtMs = multiple, w.nowMs
	if t.event != nil {
		return
	}
	tooLate := func(other *steeredTrial) bool { return other.endedAtMs == 0 || other.endedAtMs > t.task.FromMs }
	fixed, free := slices.DeleteFunc(slices.Clone(plan.reported), tooLate), slices.DeleteFunc(slices.Clone(plan.withheld), tooLate)
	plan.reported = append(plan.reported, t)
	for subset := range 1 << len(free) {
		var chosen []*steeredTrial
		for i, own := range free {
			if subset>>i&1 == 1 {
				chosen = append(chosen, own)
			}
		}
		if math.Abs(math.Log2(multiple/medianOfLatest(slices.Concat(fixed, chosen)))) < 0.5 {
			for _, own := range free {
				w.reportWithheld(plan, own, slices.Contains(chosen, own))
			}
			plan.reported = append(plan.reported, chosen...)
			return
		}
	}
}

// medianOfLatest returns the median multiple of the five trials that ended last, or zero.
func medianOfLatest(trials []*steeredTrial) float64 {
	const latest = 5
	if len(trials) < latest {
		return 0
	}
	slices.SortStableFunc(trials, func(a, b *steeredTrial) int { return int(b.endedAtMs - a.endedAtMs) })
	var multiples [latest]float64
	for i := range multiples {
		multiples[i] = trials[i].multiple
	}
	slices.Sort(multiples[:])
	return multiples[latest/2]
}
