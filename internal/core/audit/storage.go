package audit

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// drawsMax bounds the draws of one round. Derived: 400,000 members need 2,100, and as many again may be waiting.
const drawsMax = 8192

// storageRound is one run of the planner for storage audits.
type storageRound struct {
	*round
	due []ledger.DueDraws // by member shard
	// seeders has the due draws' that are listed, in the torrent shards that have answered.
	seeders  map[torrent.Seeder]*torrent.Candidate
	answered map[fsm.Group]bool
	// behind is set once a draw has to wait for the budget or for a witness.
	behind bool
}

// RunStorage sends witnesses to the draws of storage audits that are due, and returns the assignments that
// the shards have taken. It must run every PeriodMs. The member shards make the draws; see package storage.
func (p *Planner) RunStorage(nowMs int64) ([]model.Assignment, error) {
	base, err := p.newRound(nowMs)
	if err != nil || !base.policy.Follows(model.StorageAudits) {
		return nil, err
	}
	r := &storageRound{round: base, seeders: map[torrent.Seeder]*torrent.Candidate{}, answered: map[fsm.Group]bool{}}
	r.hosts = slices.DeleteFunc(r.hosts, func(h *host) bool { return !h.Runs(model.AuditStorage) || r.policy.WitnessBudget() == 0 })
	missed := r.readDueDraws()
	plans := make([]ledger.DrawPlan, len(r.due))
	if slices.ContainsFunc(r.due, func(due ledger.DueDraws) bool { return len(due.Draws) > 0 }) {
		missed = errors.Join(missed, r.findSeeders())
		if err := r.lookUpTorrents(); err != nil {
			return nil, err
		}
		r.planInTurn(plans)
	}
	missed = errors.Join(missed, r.record(plans))
	sent, err := r.send()
	if err == nil { // or else it is not known which were declined
		err = r.takeBackDeclined(sent)
	}
	return sent, errors.Join(missed, err)
}

func (r *storageRound) readDueDraws() error {
	request := ledger.DueDrawsRequest{NowMs: r.nowMs}
	if len(r.hosts) > 0 {
		request.Limit = min(max(1, drawsMax/r.Layout.MemberShards), 2*pageItems)
	}
	groups := r.Layout.MemberGroups()
	due, failures := fsm.AskEach(r.Together, groups, func(group fsm.Group) (ledger.DueDraws, error) {
		return ledger.ReadDueDraws.Call(r.Caller, group, new(request))
	})
	for i, group := range groups {
		r.answered[group], r.spentBytes = failures[i] == nil, model.Add(r.spentBytes, due[i].SpentBytes)
	}
	r.due = due
	return errors.Join(failures...)
}

func (r *storageRound) findSeeders() error {
	wanted := map[fsm.Group]torrent.Seeders{}
	for i := range r.due {
		for _, d := range r.due[i].Draws {
			group := r.Layout.TorrentGroup(d.InfoHash)
			wanted[group], r.needProof = append(wanted[group], torrent.Seeder{Member: d.Member, InfoHash: d.InfoHash}), append(r.needProof, d.InfoHash)
		}
	}
	groups := r.Layout.TorrentGroups()
	replies, failures := fsm.AskEach(r.Together, groups, func(group fsm.Group) (shardSeeders, error) { return r.askShard(group, wanted[group]) })
	spentBytes := r.spentBytes // the shards' sums are those of the other audits' budget
	for i, group := range groups {
		r.answered[group] = failures[i] == nil
		r.account(&torrent.SurveyReply{SpendReply: replies[i].spend})
		for k := range replies[i].found {
			c := &replies[i].found[k]
			r.seeders[torrent.Seeder{Member: c.Member, InfoHash: c.InfoHash}] = c
		}
	}
	r.spentBytes = spentBytes
	return errors.Join(failures...)
}

// shardSeeders is what one torrent shard has answered.
type shardSeeders struct {
	spend torrent.SpendReply
	found []torrent.Candidate
}

func (r *storageRound) askShard(group fsm.Group, wanted torrent.Seeders) (reply shardSeeders, err error) {
	if reply.spend, err = torrent.ReadSpend.Call(r.Caller, group, &torrent.SpendRequest{}); err != nil {
		return shardSeeders{}, err
	}
	for page := range slices.Chunk(wanted, pageItems) {
		found, err := torrent.FindSeeders.Call(r.Caller, group, &page)
		if err != nil {
			return reply, err
		}
		reply.found = append(reply.found, found...)
	}
	return reply, nil
}

// planInTurn takes one draw of each member shard at a time, so that a short budget is shared among them.
func (r *storageRound) planInTurn(plans []ledger.DrawPlan) {
	shards := r.Random.Perm(len(r.due))
	for i := 0; len(shards) > 0; i++ {
		shards = slices.DeleteFunc(shards, func(shard int) bool { return i == len(r.due[shard].Draws) })
		for _, shard := range shards {
			if try, planned := r.plan(&r.due[shard].Draws[i]); planned {
				plans[shard].Tries = append(plans[shard].Tries, try)
			}
		}
	}
}

// plan leaves a draw due if only the cluster stands in its way.
func (r *storageRound) plan(d *ledger.OpenDraw) (try ledger.PlannedTry, planned bool) {
	try = ledger.PlannedTry{ID: d.ID, DueAtMs: d.DueAtMs}
	file, seeder := r.torrents[d.InfoHash], r.seeders[torrent.Seeder{Member: d.Member, InfoHash: d.InfoHash}]
	audited := witnessInSwarm{infoHash: d.InfoHash, member: d.Member}
	switch {
	case !r.answered[r.Layout.TorrentGroup(d.InfoHash)], r.assigned[audited]:
		return try, false
	case file == nil:
		try.Obstacle = storage.NoFile
	case seeder == nil:
		try.Obstacle = storage.NotSeeding
	case seeder.Audited || seeder.InStorm:
		try.Obstacle = storage.Busy
	case !slices.ContainsFunc(r.hosts, func(h *host) bool { return h.runs(model.AuditStorage, seeder.Addrs) }):
		try.Obstacle = storage.NoWitness
	}
	if try.Obstacle != "" {
		return try, true
	}
	h, endpoint := r.storageWitness(d, seeder)
	if h == nil || r.spentBytes >= r.policy.StorageBudgetBytes(r.memberBytes) {
		r.behind = true
		return try, false
	}
	a := r.newAssignment(model.AuditStorage, d.InfoHash, d.Member, h, endpoint)
	a.ToMs = max(r.nowMs, seeder.HeardAtMs+r.policy.LongestIntervalMs()) + storage.PatienceMs(r.policy.AnnounceIntervalMs())
	a.Number, a.Seed, a.Partial, a.TakeBytes = d.ID, d.Seed, d.Partial, wholePieces(file, 1)
	r.assigned[audited], r.assigned[witnessInSwarm{infoHash: d.InfoHash, host: h.ID, witness: endpoint.Name}] = true, true
	h.sessions, h.reservedBytes = h.sessions+1, model.Add(h.reservedBytes, a.TakeBytes)
	r.assignments, r.spentBytes = append(r.assignments, a), model.Add(r.spentBytes, a.TakeBytes)
	try.DrawTry, try.UntilMs = ledger.DrawTry{Assignment: a.ID, Host: h.ID, TakeBytes: a.TakeBytes}, a.ToMs
	return try, true
}

// storageWitness gives a member's tries to the hosts in turn, since a client is slow to call an address that it
// knows, and so that no one host can fail a draw by silence. It leaves half of each host's sessions to other audits.
func (r *storageRound) storageWitness(d *ledger.OpenDraw, seeder *torrent.Candidate) (*host, model.Endpoint) {
	turn := (model.Mix(uint64(d.Member))>>1 + d.N + uint64(d.Silences+d.Resumes)) % uint64(len(r.hosts))
	if unreported := slices.IndexFunc(r.hosts, func(h *host) bool { return h.ID == d.Host }); unreported >= 0 {
		turn = uint64(unreported + 1)
	}
	hosts := slices.Concat(r.hosts[turn:], r.hosts[:turn])
	if d.Silences%2 == 0 && d.Host == 0 {
		shown := seeder.Shown()
		slices.SortStableFunc(hosts, func(a, b *host) int { return a.shownIn(shown) - b.shownIn(shown) })
	}
	for _, h := range hosts {
		hasRoom := h.withinQuota(r.policy) && 2*h.sessions < sessionsPerWitnessMax*int64(len(h.Witnesses))
		if !hasRoom || !h.runs(model.AuditStorage, seeder.Addrs) {
			continue
		}
		for k, first := 0, r.Random.IntN(len(h.Witnesses)); k < len(h.Witnesses); k++ {
			if endpoint := h.Witnesses[(first+k)%len(h.Witnesses)]; !r.assigned[witnessInSwarm{infoHash: d.InfoHash, host: h.ID, witness: endpoint.Name}] {
				return h, endpoint
			}
		}
	}
	return nil, model.Endpoint{}
}

// record tells the member shards, and drops the assignments of those that do not answer.
func (r *storageRound) record(plans []ledger.DrawPlan) error {
	var groups []fsm.Group
	for i, group := range r.Layout.MemberGroups() {
		if !r.answered[group] || len(r.hosts) == 0 && r.due[i].Begun {
			continue
		}
		plan := &plans[i]
		plan.Key, plan.Witnessed, plan.Behind = [2]uint64{r.Random.Uint64(), r.Random.Uint64() | 1}, len(r.hosts) > 0, r.behind || r.due[i].More
		groups = append(groups, group)
	}
	_, failures := fsm.AskEach(r.Together, groups, func(group fsm.Group) (struct{}, error) {
		_, err := ledger.PlanDraws.Call(r.Caller, group, &plans[group.Index()])
		return struct{}{}, err
	})
	for i, group := range groups {
		if failures[i] != nil {
			r.assignments = slices.DeleteFunc(r.assignments, func(a model.Assignment) bool { return r.Layout.MemberGroup(a.Member) == group })
		}
	}
	return errors.Join(failures...)
}

func (r *storageRound) takeBackDeclined(sent []model.Assignment) error {
	taken := map[uint64]bool{}
	for i := range sent {
		taken[sent[i].ID] = true
	}
	return r.Together.Each(r.Layout.MemberGroups(), func(group fsm.Group) error {
		var declined ledger.DrawReports
		for _, a := range r.assignments {
			if !taken[a.ID] && r.Layout.MemberGroup(a.Member) == group {
				declined.Reports = append(declined.Reports, storage.Report{Member: a.Member, Draw: a.Number, Assignment: a.ID, Result: storage.Busy})
			}
		}
		if len(declined.Reports) == 0 {
			return nil
		}
		_, err := ledger.ReportDraws.Call(r.Caller, group, &declined)
		return err
	})
}
