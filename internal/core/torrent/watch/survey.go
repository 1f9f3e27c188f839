package watch

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The bounds of one Survey. The largest crowds are kept.
const (
	surveyDrawnMax     = 256
	surveyCrowdsMax    = 256
	surveyPromisingMax = 4096
	surveyFreeMax      = 1024
	// freePerSwarmMax bounds the downloaders of one swarm, so that a storm leaves room for others.
	freePerSwarmMax = 32
)

// Survey implements the operation of that name.
func (s *Watch) Survey(request *SurveyRequest) (SurveyReply, error) {
	if request.StormsOnly {
		return s.surveyStorms(request)
	}
	hosts, err := s.WitnessHosts(nil)
	random := peerlist.Draws(request.Seed)
	reply := SurveyReply{
		SpendReply: SpendReply{s.traffic.Spend, hosts}, Loads: s.hostLoads(),
		Drawn: s.drawCandidates(request.Draw, &random), Crowds: s.crowds(request),
	}
	recorded := s.Policy.Follows(model.ProofRecords)
	// The walk starts anywhere, so that the bounds cut off other swarms each time.
	s.swarms.VisitBusy(random.Below(s.swarms.Len()), func(sw *swarms.Swarm) {
		if sw == nil {
			if !recorded && len(reply.Free) < surveyFreeMax {
				random.Below(1 << 30) // as a replica does that has not packed it
			}
			return
		}
		if len(reply.Promising) < surveyPromisingMax {
			reply.Promising = slices.AppendSeq(reply.Promising, sw.Buffer.Promising())
		}
		if sw.Storm != nil {
			s.surveyStorm(sw, request.Witnesses, &reply)
		}
		if s.Policy.Follows(model.ProofOfPossession) && len(reply.NeedProof) < surveyFreeMax && (sw.Storm != nil || sw.Buffer.HasFreeDownloads()) {
			reply.NeedProof = append(reply.NeedProof, sw.Hash)
		}
		if recorded && len(reply.Debtors) < surveyFreeMax {
			s.surveyDebts(sw, request.Seed, &reply)
		}
		if !recorded && len(reply.Free) < surveyFreeMax {
			reply.Free = append(reply.Free, s.freeDownloaders(sw, random.Below(1<<30))...)
		}
	})
	return reply, err
}

// AuditableTorrents says of some torrents whether they have the file by which witnesses check pieces.
type AuditableTorrents struct {
	With, Without []model.InfoHash
	// Lacks has, from level 7, the families in which no witness machine of the fleet has an address.
	Lacks Families
	// Unaskable is what the round's survey of this shard said.
	Unaskable []Unaskable
}

// Code implements codec.Value.
func (t *AuditableTorrents) Code(c *codec.Coder) {
	codec.Slice(c, &t.With)
	codec.Slice(c, &t.Without)
	if codec.Tail(c, t.Lacks != Families{} || len(t.Unaskable) > 0) {
		t.Lacks.Code(c)
		codec.Slice(c, &t.Unaskable)
	}
}

// NoteWitnesses implements the operation of that name.
func (s *Watch) NoteWitnesses(_ fsm.Stamp, torrents *AuditableTorrents) (codec.Empty, error) {
	s.hosts.awayMs, s.hosts.atWorkMs, s.hosts.lacks = s.hosts.lastAwayMs(s.Frame), s.Clock.NowMs, torrents.Lacks
	if len(torrents.With)+len(torrents.Without) > 0 {
		s.hosts.assignedAtMs = s.Clock.NowMs
	}
	for i, hash := range slices.Concat(torrents.With, torrents.Without) {
		if sw := s.swarms.Changing(hash); sw != nil && sw.Buffer != nil {
			sw.Buffer.NoteAuditable(i < len(torrents.With))
		}
	}
	for _, u := range torrents.Unaskable {
		if sw := s.swarms.Changing(u.InfoHash); sw != nil && sw.Buffer != nil {
			sw.Buffer.NoteUnaskable(u.Members, u.AtMs, &s.Policy)
		}
	}
	return codec.Empty{}, nil
}

// GoneUnasked lists the free downloaders that have left without showing a piece. The scorer
// treats them like those whom an audit has not met.
func (s *Watch) GoneUnasked(sw *swarms.Swarm) (members []model.MemberID) {
	for member := range sw.Buffer.FreeDownloaders(0, &s.Policy) {
		if sw.LatestPeer(member) == nil {
			members = append(members, member)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// HostLoads is ReadHostLoads' reply.
type HostLoads map[model.HostID]HostLoad

// Code implements codec.Value.
func (l *HostLoads) Code(c *codec.Coder) {
	codec.Map(c, (*map[model.HostID]HostLoad)(l), codec.Uint[model.HostID], func(c *codec.Coder, load *HostLoad) { load.Code(c) })
}

// ReadHostLoads implements the operation of that name.
func (s *Watch) ReadHostLoads(*codec.Empty) (HostLoads, error) { return s.hostLoads(), nil }

func (s *Watch) hostLoads() map[model.HostID]HostLoad {
	loads := map[model.HostID]HostLoad{}
	for _, h := range s.hosts.conduct {
		halvings := max(0, s.Clock.NowMs-h.halvedAtMs) / window.ArrearsMs(&s.Policy)
		loads[h.host] = HostLoad{Assigned: h.opened >> halvings, Silent: h.silent >> halvings}
	}
	for i := range s.trials {
		if _, open := s.trialDueAtMs(&s.trials[i]); open {
			load := loads[s.trials[i].Host]
			load.Trials++
			loads[s.trials[i].Host] = load
		}
	}
	return loads
}

func (s *Watch) crowds(request *SurveyRequest) []Crowd {
	var crowds []Crowd
	add := func(sw *swarms.Swarm) {
		ordered := slices.ContainsFunc(request.Ordered, func(o Order) bool { return o.InfoHash == sw.Hash })
		if sw.FirstAtMs > request.FreshSinceMs && sw.Storm == nil && !ordered {
			crowds = append(crowds, Crowd{InfoHash: sw.Hash, Leechers: sw.NewLeechers})
		}
	}
	s.swarms.VisitLeeched(add)
	slices.SortStableFunc(crowds, func(a, b Crowd) int { return cmp.Compare(b.Leechers, a.Leechers) })
	crowds = crowds[:min(len(crowds), surveyCrowdsMax)]
	for i := range crowds {
		crowds[i] = crowdOf(s.swarms.Find(crowds[i].InfoHash), s.Clock.NowMs)
	}
	for _, order := range request.Ordered {
		crowd := Crowd{InfoHash: order.InfoHash}
		if sw := s.swarms.Find(order.InfoHash); sw != nil {
			crowd = crowdOf(sw, order.SinceMs)
		}
		crowds = append(crowds, crowd)
	}
	return crowds
}

func crowdOf(sw *swarms.Swarm, sinceMs int64) Crowd {
	crowd := Crowd{InfoHash: sw.Hash, Leechers: sw.NewLeechers, Watches: sw.Watches}
	if sw.Buffer != nil {
		crowd.Watchers, crowd.TakenBytes = sw.Buffer.Watches(sinceMs)
	}
	return crowd
}

func (s *Watch) freeDownloaders(sw *swarms.Swarm, start int) (free []Candidate) {
	for member := range sw.Buffer.FreeDownloaders(start, &s.Policy) {
		if slices.ContainsFunc(free, func(c Candidate) bool { return c.Member == member }) {
			continue
		}
		if candidate, ok := s.candidate(sw, member); ok && !candidate.Audited {
			free = append(free, candidate)
		}
		if len(free) == freePerSwarmMax {
			break
		}
	}
	return free
}

// FindCandidates finds the members' swarms. No index leads from a member to them,
// since it would cost every peer memory; one pass serves all the members.
func (s *Watch) FindCandidates(request *CandidatesRequest) func() Candidates {
	wanted := make(map[model.MemberID]bool, len(request.Members))
	var sieve swarms.TagSet // spares most records the lookup
	for _, member := range request.Members {
		wanted[member] = true
		sieve.Add(swarms.Tag(member))
	}
	var found Candidates
	look := func(sw *swarms.Swarm, member model.MemberID) {
		if candidate, ok := s.candidate(sw, member); ok {
			found = append(found, candidate)
		}
	}
	for sw := range s.swarms.With(request.Members...) {
		if sw.Len() > 4*len(request.Members) {
			for member := range slices.Values(request.Members) {
				look(sw, member)
			}
			continue
		}
		for i := range sw.End() {
			if member := sw.At(i).Member; sieve.Has(swarms.Tag(member)) && wanted[member] && sw.NewestOf(member) == i {
				look(sw, member)
			}
		}
	}
	return func() Candidates {
		slices.SortStableFunc(found, func(a, b Candidate) int {
			return cmp.Or(cmp.Compare(a.Member, b.Member), CompareCandidates(&a, &b, request.FreshSinceMs))
		})
		var best Candidates
		for i := range found {
			if i < request.Limit || found[i-max(0, request.Limit)].Member != found[i].Member {
				best = append(best, found[i])
			}
		}
		return best
	}
}

// CompareCandidates orders one member's candidates, the most telling first. Lying pays best
// on fresh torrents, and some cheats lie nowhere else. Those under audit come first of all,
// so that a limit never hides them from the planner's count.
func CompareCandidates(a, b *Candidate, freshSinceMs int64) int {
	rank := func(c *Candidate) (rank int) {
		for _, good := range [...]bool{
			c.Audited, c.Trials.Promising(), !c.Trials.Conclusive() || c.Audits.Idle == 0, c.Seeds && !c.Contested,
			c.SwarmAtMs > freshSinceMs, c.Uploaded > 2*model.TrialBytesMax,
		} {
			rank *= 2
			if good {
				rank++
			}
		}
		return rank
	}
	return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(b.RoseAtMs, a.RoseAtMs))
}

// drawCandidates favours the peers of small swarms, which are the likeliest to be idle.
func (s *Watch) drawCandidates(count int, random *peerlist.Draws) []Candidate {
	var drawn []Candidate
	for range min(count, surveyDrawnMax, s.swarms.Len()) {
		sw := s.swarms.Nth(random.Below(s.swarms.Len()))
		if seeders := sw.List(swarms.RoleSeeder); len(seeders) > 0 {
			if candidate, ok := s.candidate(sw, sw.At(seeders[random.Below(len(seeders))]).Member); ok {
				drawn = append(drawn, candidate)
			}
		}
	}
	return drawn
}

func (s *Watch) candidate(sw *swarms.Swarm, member model.MemberID) (Candidate, bool) {
	if member == 0 {
		return Candidate{}, false
	}
	audited := s.auditedPeer(sw, member)
	if audited == nil || !s.isHeard(audited) {
		return Candidate{}, false
	}
	counted := s.swarms.Counted(audited)
	uploaded, _ := counted.Marks()
	buffer := cmp.Or(sw.Buffer, &noBuffer)
	return Candidate{
		Member: member, InfoHash: sw.Hash, Addrs: sw.AppendAddrs(nil, audited),
		SwarmAtMs: sw.FirstAtMs, HeardAtMs: audited.HeardAtMs, RoseAtMs: counted.ChangedAtMs(),
		Uploaded: uploaded, Left: counted.Left(), Seeds: audited.Role == swarms.RoleSeeder,
		Swarm: sw.Counts(), Contested: buffer.Contested(member, s.scene(sw, member)),
		Audited: buffer.Audited(member) || buffer.OnTrial(member) || buffer.Draws(member), Isolated: buffer.Isolates(member),
		Watched: buffer.Watched() || sw.Watched && buffer.Toured(member), InStorm: sw.Storm != nil, AfterStorm: s.pastStorms.isRecent(s.Frame, sw.Hash),
		Trials: buffer.TrialHistory(member), Audits: buffer.AuditHistory(member), ProofLapsed: buffer.ProofLapsed(member),
		Canaries: canaryMachines(sw, member),
	}, true
}

// noBuffer is only ever read.
var noBuffer window.Buffer
