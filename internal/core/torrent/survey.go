package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The bounds of one Survey. A member's freshest torrents and the largest crowds
// are kept.
const (
	surveyProspectsPerMember = 16
	surveyDrawnMax           = 256
	surveyCrowdsMax          = 256
)

// SurveyRequest is Survey's request.
type SurveyRequest struct {
	Suspects []model.MemberID
	// Draw is how many peers to draw at random, by Seed.
	Draw int
	Seed uint64
	// Crowds are the swarms with leechers that began after FreshSinceMs, and Ordered.
	FreshSinceMs int64
	Ordered      []model.InfoHash
}

// Code implements codec.Value.
func (r *SurveyRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Suspects)
	codec.Int(c, &r.Draw)
	codec.Uint(c, &r.Seed)
	codec.Int(c, &r.FreshSinceMs)
	codec.Slice(c, &r.Ordered)
}

// SurveyReply is what the audit planner learns from one shard.
type SurveyReply struct {
	Spend    Spend
	Machines MachinesWork
	Suspects []Prospect
	Drawn    []Prospect
	Crowds   []Crowd
}

// Code implements codec.Value.
func (r *SurveyReply) Code(c *codec.Coder) {
	r.Spend.Code(c)
	r.Machines.Code(c)
	codec.Slice(c, &r.Suspects)
	codec.Slice(c, &r.Drawn)
	codec.Slice(c, &r.Crowds)
}

// Prospect is a member's presence in a swarm, as a place for an audit.
type Prospect struct {
	Member     model.MemberID
	InfoHash   model.InfoHash
	SwarmAtMs  int64 // when the swarm began
	HeardAtMs  int64
	RoseAtMs   int64 // when its counters last changed
	Uploaded   int64
	Downloaded int64
	Complete   bool
	// Contested is set when the member has someone other than an auditor to upload to.
	Contested bool
	Audited   bool
	Enclosed  bool
	// Swarm is the size of the swarm, without witnesses.
	Swarm model.Counts
	window.Outcomes
}

// Code implements codec.Value.
func (p *Prospect) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.InfoHash.Code(c)
	for _, n := range []*int64{&p.SwarmAtMs, &p.HeardAtMs, &p.RoseAtMs, &p.Uploaded, &p.Downloaded} {
		codec.Int(c, n)
	}
	codec.Bool(c, &p.Complete)
	codec.Bool(c, &p.Contested)
	codec.Bool(c, &p.Audited)
	codec.Bool(c, &p.Enclosed)
	p.Swarm.Code(c)
	p.Outcomes.Code(c)
}

// Crowd is a swarm that a witness could watch.
type Crowd struct {
	InfoHash model.InfoHash
	// Leechers and Watches count those that ever came, and Watchers those that are there.
	Leechers int64
	Watches  int64
	Watchers int64
}

// Code implements codec.Value.
func (cr *Crowd) Code(c *codec.Coder) {
	cr.InfoHash.Code(c)
	codec.Int(c, &cr.Leechers)
	codec.Int(c, &cr.Watches)
	codec.Int(c, &cr.Watchers)
}

func (s *Shard) survey(request *SurveyRequest) (SurveyReply, error) {
	machines, err := s.witnessMachines(nil)
	reply := SurveyReply{Spend: s.traffic.Spend, Machines: machines, Suspects: s.prospectsOf(request.Suspects), Drawn: s.drawProspects(request)}
	for _, sw := range s.sweepQueue {
		if sw.firstAtMs > request.FreshSinceMs && len(sw.lists[roleLeecher]) > 0 && !slices.Contains(request.Ordered, sw.hash) {
			reply.Crowds = append(reply.Crowds, sw.crowd())
		}
	}
	slices.SortStableFunc(reply.Crowds, func(a, b Crowd) int { return cmp.Compare(b.Leechers, a.Leechers) })
	reply.Crowds = reply.Crowds[:min(len(reply.Crowds), surveyCrowdsMax)]
	for _, hash := range request.Ordered {
		crowd := Crowd{InfoHash: hash}
		if sw := s.swarms[hash]; sw != nil {
			crowd = sw.crowd()
		}
		reply.Crowds = append(reply.Crowds, crowd)
	}
	return reply, err
}

func (sw *swarm) crowd() Crowd {
	crowd := Crowd{InfoHash: sw.hash, Leechers: sw.newLeechers, Watches: sw.watches}
	if sw.watched {
		for a, toTake := range sw.book.Assignments() {
			if a.Kind == model.AuditWatch && toTake > 0 {
				crowd.Watchers++
			}
		}
	}
	return crowd
}

// prospectsOf finds the members' swarms. No index leads from a member to them,
// since it would cost every peer memory; one pass serves all the members.
func (s *Shard) prospectsOf(members []model.MemberID) []Prospect {
	if len(members) == 0 {
		return nil
	}
	found := make(map[model.MemberID][]Prospect, len(members))
	for _, member := range members {
		found[member] = nil
	}
	look := func(sw *swarm, member model.MemberID) {
		if prospect, ok := s.prospect(sw, member); ok {
			found[member] = append(found[member], prospect)
		}
	}
	for _, sw := range s.sweepQueue {
		if len(sw.peers) > len(members) {
			for _, member := range members {
				look(sw, member)
			}
			continue
		}
		for i := range sw.peers {
			member := sw.peers[i].member
			if _, wanted := found[member]; wanted && sw.newestOf(member) == int32(i) {
				look(sw, member)
			}
		}
	}
	var all []Prospect
	for _, member := range members {
		slices.SortStableFunc(found[member], func(a, b Prospect) int { return cmp.Compare(b.SwarmAtMs, a.SwarmAtMs) })
		all = append(all, found[member][:min(len(found[member]), surveyProspectsPerMember)]...)
	}
	return all
}

// drawProspects favours the peers of small swarms, which is where closed audits fit.
func (s *Shard) drawProspects(request *SurveyRequest) []Prospect {
	var drawn []Prospect
	random := draws(request.Seed)
	for range min(request.Draw, surveyDrawnMax, len(s.sweepQueue)) {
		sw := s.sweepQueue[random.below(len(s.sweepQueue))]
		if seeders := sw.lists[roleSeeder]; len(seeders) > 0 {
			if prospect, ok := s.prospect(sw, sw.peers[seeders[random.below(len(seeders))]].member); ok {
				drawn = append(drawn, prospect)
			}
		}
	}
	return drawn
}

func (s *Shard) prospect(sw *swarm, member model.MemberID) (Prospect, bool) {
	var latest *peer
	for p := range sw.listedPeers(member) {
		if latest == nil || p.heardAtMs > latest.heardAtMs {
			latest = p
		}
	}
	if latest == nil || member == 0 || latest.heardAtMs < s.clock.Ago(window.ListedMs(&s.policy)) {
		return Prospect{}, false
	}
	counted := s.counted(latest)
	uploaded, downloaded := counted.Marks()
	book := cmp.Or(sw.book, &window.Book{})
	return Prospect{
		Member: member, InfoHash: sw.hash, SwarmAtMs: sw.firstAtMs, HeardAtMs: latest.heardAtMs, RoseAtMs: counted.ChangedAtMs(),
		Uploaded: uploaded, Downloaded: downloaded, Complete: counted.Left() == 0,
		Swarm: sw.counts(), Contested: book.Contested(member, s.scene(sw, member)),
		Audited: book.Audited(member), Enclosed: book.Encloses(member), Outcomes: book.Outcomes(member),
	}, true
}
