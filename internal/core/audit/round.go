package audit

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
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
	// randomPercent of it goes, evenly over time, to members drawn at random.
	randomPercent = 5
	// savedPercentMax of it must be unspent for a job of no priority to be done.
	// The higher a job's priority, the less. So what is spent on idle curiosity
	// never leaves a suspect waiting.
	savedPercentMax = 60
)

const (
	// coveragePercent of a fresh swarm's leechers are witnesses.
	coveragePercent = 1
	// routinePriority is that of watches and random audits.
	routinePriority = certain * 7 / 10
	// assignmentsMax bounds one round. The rest wait for the next.
	assignmentsMax = 4096
)

// round is one run of the planner.
type round struct {
	random   *rand.Rand
	nowMs    int64
	policy   *model.Policy
	orders   []directory.Order
	crew     []*worker
	suspects []*suspect
	drawn    []torrent.Prospect
	crowds   []torrent.Crowd
	torrents map[model.InfoHash]*directory.Torrent

	memberBytes int64
	spentBytes  int64 // taken lately, or promised
	jobs        []job
	assignments []model.Assignment
	posted      map[posting]bool
}

func (r *round) freshSinceMs() int64 { return r.nowMs - freshIntervals*r.policy.IntervalMs }

func (r *round) account(survey *torrent.SurveyReply) {
	r.memberBytes = model.Add(r.memberBytes, survey.Spend.MemberBytes)
	r.spentBytes = model.Add(r.spentBytes, survey.Spend.WitnessBytes)
	for _, work := range survey.Machines {
		r.spentBytes = model.Add(r.spentBytes, work.ReservedBytes)
		if i := slices.IndexFunc(r.crew, func(w *worker) bool { return w.ID == work.Machine }); i >= 0 {
			r.crew[i].reservedBytes = model.Add(r.crew[i].reservedBytes, work.ReservedBytes)
			r.crew[i].stays += work.OpenStays
		}
	}
}

// BudgetBytes returns what witnesses may take while members download memberBytes.
func BudgetBytes(memberBytes int64) int64 {
	return max(budgetFloorBytes, model.Scale(memberBytes, budgetPerMille, 1000))
}

func (r *round) budgetBytes() int64 { return BudgetBytes(r.memberBytes) }

// place proposes jobs, and assigns those that the budget allows, best first.
// Staff's orders are exempt from the budget.
func (r *round) place() {
	for _, s := range r.suspects {
		r.proposeAudits(s)
	}
	r.proposeRandomAudits()
	for i := range r.crowds {
		r.proposeWatches(&r.crowds[i])
	}

	shuffle(r.random, r.jobs)
	slices.SortStableFunc(r.jobs, func(a, b job) int { return cmp.Compare(b.priority, a.priority) })
	r.posted = map[posting]bool{}
	for i := range r.jobs {
		j := &r.jobs[i]
		keptBytes := model.Scale(r.budgetBytes(), savedPercentMax*int64(certain-j.priority), 100*int64(certain))
		if j.ordered || j.priority > 0 && j.expectedBytes() <= r.budgetBytes()-keptBytes-r.spentBytes {
			r.assign(j)
		}
	}
}

// proposeRandomAudits spends one round's part of their share. The last job, which
// that only partly covers, is proposed with that probability.
func (r *round) proposeRandomAudits() {
	shareBytes := model.Scale(r.budgetBytes(), randomPercent, 100*torrent.SpendIntervals*roundsPerInterval)
	shuffle(r.random, r.drawn)
	for i := 0; i < len(r.drawn) && shareBytes > 0; i++ {
		if j, ok := r.auditJob(&r.drawn[i], probe); ok {
			if j.priority = routinePriority; r.random.Uint64N(uint64(j.expectedBytes())+1) < uint64(shareBytes) {
				r.jobs = append(r.jobs, j)
			}
			shareBytes -= j.expectedBytes()
		}
	}
}

// proposeWatches sends a witness after every hundredth leecher. The count starts
// at a place that follows from the hash, so small swarms get their share too.
func (r *round) proposeWatches(crowd *torrent.Crowd) {
	j, ok := r.watchJob(crowd.InfoHash)
	start := int64(model.Mix(binary.LittleEndian.Uint64(crowd.InfoHash[:])) % 100)
	wanted := (start+crowd.Leechers*coveragePercent)/100 - crowd.Watches
	j.priority = routinePriority
	for _, order := range r.orders {
		if order.Member == 0 && order.InfoHash == crowd.InfoHash {
			wanted, j.priority, j.ordered = order.Witnesses-crowd.Watchers, certain, true
		}
	}
	for ; ok && wanted > 0; wanted-- {
		r.jobs = append(r.jobs, j)
	}
}

func shuffle[T any](random *rand.Rand, items []T) {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}
