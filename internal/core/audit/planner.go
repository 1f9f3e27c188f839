// Package audit decides where witnesses go.
//
// Each round reads the suspects from the ledger, the witness machines from the
// directory and the swarms from the torrent shards, and spends what the budget
// allows: on staff's orders, on suspects, on members drawn at random and on
// fresh torrents. The planner keeps nothing between rounds, so a new leader
// carries on where the old one stopped.
//
// Where an audit goes is settled before its treatment is drawn. That is what
// lets the judge bet on the draw.
package audit

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	roundsPerInterval = 4
	// suspectsPerShard is how many members of one member shard a round considers.
	suspectsPerShard = 128
	// drawnPerShard is how many peers of one torrent shard a round can audit at random.
	drawnPerShard = 32
	// freshIntervals is how long a swarm counts as fresh.
	freshIntervals = 48
)

// PeriodMs is how often a Planner must run to spend its budget as intended.
func PeriodMs(policy *model.Policy) int64 { return policy.IntervalMs / roundsPerInterval }

// Planner assigns witnesses. One runs at a time, on the directory's leader; a
// second would only spend the budget sooner.
type Planner struct {
	Caller machine.Caller
	Layout machine.Layout
	// Random makes the draws. Members must not be able to predict it, so outside
	// a simulation it is a ChaCha8 with a secret seed.
	Random *rand.Rand
}

// Run plans one round, and returns the assignments that the shards recorded. A
// shard that does not answer is left out, and its error is returned with them.
func (p *Planner) Run(nowMs int64) ([]model.Assignment, error) {
	plan, err := directory.Planning.Call(p.Caller, machine.Directory, &codec.Empty{})
	if err != nil {
		return nil, err
	}
	r := &round{random: p.Random, nowMs: nowMs, policy: &plan.Policy}
	for i := range plan.Machines {
		if m := &plan.Machines[i]; m.Live(r.policy, nowMs) {
			r.crew = append(r.crew, &worker{WitnessMachine: m})
		}
	}
	if len(r.crew) == 0 {
		return nil, nil
	}
	r.orders = slices.DeleteFunc(plan.Orders, func(o directory.Order) bool { return o.ToMs <= nowMs })
	missed := errors.Join(p.findSuspects(r), p.survey(r))
	if err := p.lookUpTorrents(r); err != nil {
		return nil, err
	}
	r.place()
	recorded, err := p.record(r.assignments)
	return recorded, errors.Join(missed, err)
}

func (p *Planner) findSuspects(r *round) error {
	for _, order := range r.orders {
		if order.Member != 0 {
			r.suspects = append(r.suspects, &suspect{member: order.Member, suspicion: certain, ordered: true})
		}
	}
	ordered := r.suspects
	var missed error
	for _, group := range p.Layout.MemberGroups() {
		accounts, err := ledger.Suspects.Call(p.Caller, group, &ledger.SuspectsRequest{Limit: suspectsPerShard})
		missed = errors.Join(missed, err)
		for i := range accounts {
			a := &accounts[i]
			if !slices.ContainsFunc(ordered, func(s *suspect) bool { return s.member == a.Member }) {
				r.suspects = append(r.suspects, &suspect{member: a.Member, suspicion: suspicionOf(a)})
			}
		}
	}
	return missed
}

func (p *Planner) survey(r *round) error {
	request := torrent.SurveyRequest{Draw: drawnPerShard, FreshSinceMs: r.freshSinceMs()}
	byMember := make(map[model.MemberID]*suspect, len(r.suspects))
	for _, s := range r.suspects {
		request.Suspects, byMember[s.member] = append(request.Suspects, s.member), s
	}
	var missed error
	for _, group := range p.Layout.TorrentGroups() {
		request.Seed, request.Ordered = p.Random.Uint64(), nil
		for _, order := range r.orders {
			if order.Member == 0 && p.Layout.TorrentGroup(order.InfoHash) == group {
				request.Ordered = append(request.Ordered, order.InfoHash)
			}
		}
		reply, err := torrent.Survey.Call(p.Caller, group, &request)
		missed = errors.Join(missed, err)
		r.account(&reply)
		r.drawn, r.crowds = append(r.drawn, reply.Drawn...), append(r.crowds, reply.Crowds...)
		for _, prospect := range reply.Suspects {
			byMember[prospect.Member].prospects = append(byMember[prospect.Member].prospects, prospect)
		}
	}
	return missed
}

// lookUpTorrents finds those of the round's torrents whose pieces a witness can check.
func (p *Planner) lookUpTorrents(r *round) error {
	var hashes directory.Hashes
	for _, s := range r.suspects {
		for i := range s.prospects {
			hashes = append(hashes, s.prospects[i].InfoHash)
		}
	}
	for i := range r.drawn {
		hashes = append(hashes, r.drawn[i].InfoHash)
	}
	for i := range r.crowds {
		hashes = append(hashes, r.crowds[i].InfoHash)
	}
	slices.SortFunc(hashes, model.InfoHash.Compare)
	torrents, err := directory.LookupTorrents.Call(p.Caller, machine.Directory, new(slices.Compact(hashes)))
	r.torrents = make(map[model.InfoHash]*directory.Torrent, len(torrents))
	for i := range torrents {
		if t := &torrents[i]; t.HasPieces() && t.Size > 0 && t.PieceLength > 0 {
			r.torrents[t.InfoHash] = t
		}
	}
	return err
}

func (p *Planner) record(assignments []model.Assignment) ([]model.Assignment, error) {
	byShard := make([]torrent.Assignments, p.Layout.TorrentShards)
	for _, a := range assignments {
		i := p.Layout.TorrentGroup(a.InfoHash).Index()
		byShard[i] = append(byShard[i], a)
	}
	var recorded []model.Assignment
	var missed error
	for i, group := range p.Layout.TorrentGroups() {
		if len(byShard[i]) == 0 {
			continue
		}
		held, err := torrent.Assign.Call(p.Caller, group, &byShard[i])
		missed = cmp.Or(missed, err)
		slices.Sort(held)
		for _, a := range byShard[i] {
			if _, ok := slices.BinarySearch(held, a.ID); ok {
				recorded = append(recorded, a)
			}
		}
	}
	return recorded, missed
}
