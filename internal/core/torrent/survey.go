package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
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

func (s *Shard) survey(request *SurveyRequest) (SurveyReply, error) {
	if request.StormsOnly {
		return s.surveyStorms(request)
	}
	hosts, err := s.witnessHosts(nil)
	random := draws(request.Seed)
	reply := SurveyReply{
		SpendReply: SpendReply{s.traffic.Spend, hosts}, Loads: s.hostLoads(),
		Drawn: s.drawCandidates(request.Draw, &random), Crowds: s.crowds(request),
	}
	// The walk starts anywhere, so that the bounds cut off other swarms each time.
	q := s.sweepQueue
	for i, first := 0, random.below(q.len()); i < q.len(); i++ {
		r := q.row(q.first + rowNumber((first+i)%q.len()))
		if !r.unpacked {
			if r.surveyed && len(reply.Free) < surveyFreeMax {
				random.below(1 << 30) // as a replica does that has not packed it
			}
			continue
		}
		sw := s.unpacked[r.hash]
		if sw.buffer == nil || s.isIdle(sw) { // another replica may have packed it, and must draw the same
			continue
		}
		if len(reply.Promising) < surveyPromisingMax {
			reply.Promising = slices.AppendSeq(reply.Promising, sw.buffer.Promising())
		}
		if sw.storm != nil {
			s.surveyStorm(sw, request.Witnesses, &reply)
		}
		if s.policy.Follows(model.ProofOfPossession) && len(reply.NeedProof) < surveyFreeMax && (sw.storm != nil || sw.buffer.HasFreeDownloads()) {
			reply.NeedProof = append(reply.NeedProof, sw.hash)
		}
		if len(reply.Free) < surveyFreeMax {
			reply.Free = append(reply.Free, s.freeDownloaders(sw, random.below(1<<30))...)
		}
	}
	return reply, err
}

// AuditableTorrents says of some torrents whether they have the file by which witnesses check pieces.
type AuditableTorrents struct{ With, Without []model.InfoHash }

// Code implements codec.Value.
func (t *AuditableTorrents) Code(c *codec.Coder) {
	codec.Slice(c, &t.With)
	codec.Slice(c, &t.Without)
}

// NoteWitnesses tells a shard, in each of the planner's rounds, that witnesses are at work, and which of its
// torrents they can audit. A shard with such a torrent then counts as audited, even if none was assigned to it.
var NoteWitnesses = fsm.Command(160, func(s *Shard, _ fsm.Stamp, torrents *AuditableTorrents) (codec.Empty, error) {
	s.hosts.awayMs, s.hosts.atWorkMs = s.hosts.lastAwayMs(&s.frame), s.clock.NowMs
	if len(torrents.With)+len(torrents.Without) > 0 {
		s.hosts.assignedAtMs = s.clock.NowMs
	}
	for i, hash := range slices.Concat(torrents.With, torrents.Without) {
		if sw := s.changing(hash); sw != nil && sw.buffer != nil {
			sw.buffer.NoteAuditable(i < len(torrents.With))
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level3)

// goneUnasked lists the free downloaders that have left without showing a piece. The scorer
// treats them like those whom an audit has not met.
func (f *frame) goneUnasked(sw *swarm) (members []model.MemberID) {
	for member := range sw.buffer.FreeDownloaders(0, &f.policy) {
		if sw.latestPeer(member) == nil {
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

// ReadHostLoads reads a survey's Loads alone, with no walk over the swarms.
var ReadHostLoads = fsm.Query(96, func(s *Shard, _ *codec.Empty) (HostLoads, error) { return s.hostLoads(), nil }).Since(model.Level4)

func (s *Shard) hostLoads() map[model.HostID]HostLoad {
	loads := map[model.HostID]HostLoad{}
	for _, h := range s.hosts.conduct {
		halvings := max(0, s.clock.NowMs-h.halvedAtMs) / window.ArrearsMs(&s.policy)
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

func (s *Shard) crowds(request *SurveyRequest) []Crowd {
	var crowds []Crowd
	add := func(sw *swarm) {
		ordered := slices.ContainsFunc(request.Ordered, func(o WatchOrder) bool { return o.InfoHash == sw.hash })
		if sw.firstAtMs > request.FreshSinceMs && sw.storm == nil && !ordered {
			crowds = append(crowds, Crowd{InfoHash: sw.hash, Leechers: sw.newLeechers})
		}
	}
	for _, r := range s.sweepQueue.all() {
		if !r.unpacked && r.leechers > 0 {
			head := s.sweepQueue.peek(r)
			add(&head)
		} else if r.unpacked && len(s.unpacked[r.hash].lists[roleLeecher]) > 0 {
			add(s.unpacked[r.hash])
		}
	}
	slices.SortStableFunc(crowds, func(a, b Crowd) int { return cmp.Compare(b.Leechers, a.Leechers) })
	crowds = crowds[:min(len(crowds), surveyCrowdsMax)]
	for i := range crowds {
		crowds[i] = s.swarm(crowds[i].InfoHash).crowd(s.clock.NowMs)
	}
	for _, order := range request.Ordered {
		crowd := Crowd{InfoHash: order.InfoHash}
		if sw := s.swarm(order.InfoHash); sw != nil {
			crowd = sw.crowd(order.SinceMs)
		}
		crowds = append(crowds, crowd)
	}
	return crowds
}

func (sw *swarm) crowd(sinceMs int64) Crowd {
	crowd := Crowd{InfoHash: sw.hash, Leechers: sw.newLeechers, Watches: sw.watches}
	if sw.buffer != nil {
		crowd.Watchers, crowd.TakenBytes = sw.buffer.Watches(sinceMs)
	}
	return crowd
}

func (s *Shard) freeDownloaders(sw *swarm, start int) (free []Candidate) {
	for member := range sw.buffer.FreeDownloaders(start, &s.policy) {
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

// findCandidates finds the members' swarms. No index leads from a member to them,
// since it would cost every peer memory; one pass serves all the members.
func (s *Shard) findCandidates(request *CandidatesRequest) func() Candidates {
	wanted := make(map[model.MemberID]bool, len(request.Members))
	var sieve tagSet // spares most records the lookup
	for _, member := range request.Members {
		wanted[member] = true
		sieve.add(tag(member))
	}
	var found Candidates
	look := func(sw *swarm, member model.MemberID) {
		if candidate, ok := s.candidate(sw, member); ok {
			found = append(found, candidate)
		}
	}
	for sw := range s.swarmsWith(request.Members...) {
		if len(sw.peers) > 4*len(request.Members) {
			for member := range slices.Values(request.Members) {
				look(sw, member)
			}
			continue
		}
		for i := range sw.peers {
			if member := sw.peers[i].member; sieve.has(tag(member)) && wanted[member] && sw.newestOf(member) == int32(i) {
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
func (s *Shard) drawCandidates(count int, random *draws) []Candidate {
	var drawn []Candidate
	for range min(count, surveyDrawnMax, s.sweepQueue.len()) {
		sw := s.swarmAt(s.sweepQueue.first + rowNumber(random.below(s.sweepQueue.len())))
		if seeders := sw.lists[roleSeeder]; len(seeders) > 0 {
			if candidate, ok := s.candidate(sw, sw.peers[seeders[random.below(len(seeders))]].member); ok {
				drawn = append(drawn, candidate)
			}
		}
	}
	return drawn
}

// latestPeer returns the member's listed peer that was heard last, or nil.
func (sw *swarm) latestPeer(member model.MemberID) (latest *peer) {
	for p := range sw.listedPeers(member) {
		if latest == nil || p.heardAtMs > latest.heardAtMs {
			latest = p
		}
	}
	return latest
}

func (s *Shard) candidate(sw *swarm, member model.MemberID) (Candidate, bool) {
	if member == 0 {
		return Candidate{}, false
	}
	audited := s.auditedPeer(sw, member)
	if audited == nil || audited.heardAtMs < s.clock.Ago(window.ListedMs(&s.policy)) {
		return Candidate{}, false
	}
	counted := s.counted(audited)
	uploaded, _ := counted.Marks()
	buffer := cmp.Or(sw.buffer, &noBuffer)
	return Candidate{
		Member: member, InfoHash: sw.hash, Addrs: sw.appendAddrs(nil, audited),
		SwarmAtMs: sw.firstAtMs, HeardAtMs: audited.heardAtMs, RoseAtMs: counted.ChangedAtMs(),
		Uploaded: uploaded, Left: counted.Left(), Seeds: audited.role == roleSeeder,
		Swarm: sw.counts(), Contested: buffer.Contested(member, s.scene(sw, member)),
		Audited: buffer.Audited(member) || buffer.OnTrial(member) || buffer.Draws(member), Isolated: buffer.Isolates(member),
		Watched: buffer.Watched() || sw.watched && buffer.Toured(member), InStorm: sw.storm != nil, AfterStorm: s.pastStorms.isRecent(&s.frame, sw.hash),
		Trials: buffer.TrialHistory(member), Audits: buffer.AuditHistory(member), ProofLapsed: buffer.ProofLapsed(member),
		Canaries: sw.canaryMachines(member),
	}, true
}

// noBuffer is only ever read.
var noBuffer window.Buffer

// tag is the low bits of a member's id.
type tag uint16

type tagSet [1 << 16 / 64]uint64

func (s *tagSet) add(t tag)      { s[t/64] |= 1 << (t % 64) }
func (s *tagSet) has(t tag) bool { return s[t/64]&(1<<(t%64)) != 0 }
