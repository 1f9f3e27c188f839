package v1

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// noteGapSwarm counts a crowded swarm with a large gap once for each member in it,
// and weighs how often each has been in one.
func (w *window) noteGapSwarm(entries []entry, gap *periodBalance) {
	const crowdMin = 6
	if len(entries) < crowdMin {
		return
	}
	if gap.Bytes-gap.Excuse-float64(2*gap.Timing) < gap.Received/2 {
		for i := 0; i < len(entries) && gap.closing; i++ {
			entries[i].finding.BeliefUpdate.CleanSwarm = entries[i].Joined && !entries[i].Repeat && gap.Bytes < gap.Received/4
		}
		return
	}
	var attendance blame.Attendance
	for i := range entries {
		attendance.Add(blame.MemberBelief(w.prior(entries[i].Member).MemberBelief))
	}
	weigh := attendance.Discriminant()
	for i := range entries {
		e := &entries[i]
		if e.Repeat || e.forgiven {
			continue
		}
		e.finding.BeliefUpdate.GapSwarm = e.finding.BeliefUpdate.GapSwarm || gap.closing
		if weigh != nil {
			if regular := weigh(&e.memberBelief); max(regular-e.memberBelief.Regular, e.memberBelief.Regular-regular) > exact.One/2 {
				e.finding.BeliefUpdate.Regular = regular | 1 // never zero
			}
		}
	}
}

// link tells each member that is blamed for the gap of a few others that are.
// All are told of the same few, chosen by a hash, so a ring's links repeat from
// swarm to swarm. Fakers, who turn up in any busy swarm, are linked only to fakers.
func link(entries []entry, claims []blame.Claim, fakers bool) {
	const partnersMax = 3
	var blamed []*entry
	for i := range entries {
		if level := &claims[i].Posterior; level[blame.Honest] < 0.25 && level[blame.Faker] > 0.5 == fakers {
			blamed = append(blamed, &entries[i])
		}
	}
	slices.SortFunc(blamed, func(a, b *entry) int { return cmp.Compare(model.Mix(uint64(a.Member)), model.Mix(uint64(b.Member))) })
	for _, e := range blamed {
		if e.Linked || e.Repeat || len(e.finding.Partners) > 0 {
			continue
		}
		e.Linked, e.finding.Partners = true, []model.MemberID{e.Member}
		for _, partner := range blamed[:min(partnersMax, len(blamed))] {
			if partner != e {
				e.finding.Partners = append(e.finding.Partners, partner.Member)
			}
		}
	}
}
