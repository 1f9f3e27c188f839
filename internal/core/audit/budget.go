package audit

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The budget, over the memory of a torrent.Spend.
const (
	// budgetPerMille of what members download may go to witnesses. It is a little
	// under 1%, because a witness drains what it has requested before it leaves.
	budgetPerMille = 9
	// budgetFloorBytes lets a small or idle community be audited all the same.
	budgetFloorBytes = 2 << 30
	// roundsPerBudget is how many rounds it takes to spend the budget at an even pace.
	roundsPerBudget = torrent.SpendIntervals * roundsPerInterval
	// overdrawnPercent of the budget is more than the planner's own choices can spend.
	overdrawnPercent = 125
	// jobsMax bounds one round. The rest wait for the next.
	jobsMax = 8192
	// routineJobsMax is where those of members with nothing held stop. Each leaves a session in
	// memory for the horizon, and this allows about 100,000 a day.
	routineJobsMax = 512
)

// purpose says what a job is for. Jobs are done in this order.
type purpose uint8

const (
	byOrder purpose = iota
	forPossession
	forProbe
	forCoverage
	atRandom
	forHeldBytes
	// forArrears is a free download whose piece the budget or the fleet did not allow in time.
	forArrears
	forRoutine
)

// ceilingPercent is how much of the budget may be spent for a purpose to get more. The first
// few bound their own appetite. The last three would take all, so they leave those some room.
func (p purpose) ceilingPercent() int64 {
	return [...]int64{byOrder: 0, forPossession: 100, forProbe: 90, forCoverage: 100, atRandom: 100, forHeldBytes: 95, forArrears: 90, forRoutine: 85}[p]
}

// BudgetBytes returns what witnesses may take while members download memberBytes.
func BudgetBytes(memberBytes int64) int64 {
	return max(budgetFloorBytes, model.Scale(memberBytes, budgetPerMille, 1000))
}

type budget struct {
	memberBytes int64
	spentBytes  int64 // taken lately, or promised
}

func (b *budget) bytes() int64 { return BudgetBytes(b.memberBytes) }

func (r *round) account(survey *torrent.SurveyReply) {
	r.memberBytes = model.Add(r.memberBytes, survey.Spend.MemberBytes)
	r.spentBytes = model.Add(r.spentBytes, survey.Spend.WitnessBytes)
	for _, work := range survey.Hosts {
		r.spentBytes = model.Add(r.spentBytes, work.ReservedBytes)
		if i := slices.IndexFunc(r.hosts, func(h *host) bool { return h.ID == work.Host }); i >= 0 {
			r.hosts[i].reservedBytes = model.Add(r.hosts[i].reservedBytes, work.ReservedBytes)
			r.hosts[i].sessions += work.OpenSessions
		}
	}
	for _, h := range r.hosts {
		load := survey.Loads[h.ID]
		h.trials, h.assigned, h.silent = h.trials+load.Trials, h.assigned+load.Assigned, h.silent+load.Silent
	}
}

// assignJobs assigns the jobs that the budget allows, those with the most at stake for each
// byte first. Staff's orders are exempt from it.
func (r *round) assignJobs() {
	shuffle(r.Random, r.jobs)
	slices.SortStableFunc(r.jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.purpose, b.purpose), cmp.Compare(b.stakeBytes/b.takeBytes, a.stakeBytes/a.takeBytes))
	})
	// What orders, or a host that lies, have overdrawn must not starve the other audits.
	// Those then go on at half of the even pace.
	var pace paced
	if r.spentBytes > model.Scale(r.bytes(), overdrawnPercent, 100) || len(r.orders) > 0 {
		pace.bytes = r.bytes() / roundsPerBudget / 2
	}
	assigned := 0
	for i := 0; i < len(r.jobs) && assigned < jobsMax; i++ {
		j := &r.jobs[i]
		if j.purpose == forRoutine && assigned >= routineJobsMax {
			break
		}
		allowed := j.purpose == byOrder || model.Add(r.spentBytes, j.takeBytes/2) <= model.Scale(r.bytes(), j.purpose.ceilingPercent(), 100)
		if !allowed && r.spentBytes >= model.Scale(r.bytes(), forHeldBytes.ceilingPercent(), 100) {
			allowed = pace.spend(j.takeBytes, r)
		}
		if !allowed {
			continue
		}
		if done := r.assign(j); done {
			assigned++
		}
	}
}

// paced is what one round may spend on a purpose.
type paced struct{ bytes int64 }

// spend takes a job's bytes. The last job, which is only partly covered, is allowed with that probability.
func (p *paced) spend(bytes int64, r *round) bool {
	allowed := p.bytes > 0 && r.Random.Int64N(bytes) < p.bytes
	p.bytes = max(0, p.bytes-bytes)
	return allowed
}
