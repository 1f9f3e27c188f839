package watch

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// SurveyRequest is Survey's request.
type SurveyRequest struct {
	// Draw is how many peers to draw at random, by Seed.
	Draw int
	Seed uint64
	// Crowds are the swarms with leechers that began after FreshSinceMs, and Ordered.
	FreshSinceMs int64
	Ordered      []Order
	// Witnesses is how many there are, which bounds the probes of one storm.
	Witnesses int
	// StormsOnly, from level 3, asks only for what tours and probes need.
	StormsOnly bool
}

// Code implements codec.Value.
func (r *SurveyRequest) Code(c *codec.Coder) {
	codec.Int(c, &r.Draw)
	codec.Uint(c, &r.Seed)
	codec.Int(c, &r.FreshSinceMs)
	codec.Slice(c, &r.Ordered)
	codec.Int(c, &r.Witnesses)
	if codec.Tail(c, r.StormsOnly) {
		codec.Bool(c, &r.StormsOnly)
	}
}

// Order names a torrent that staff have had watched since a time.
type Order struct {
	InfoHash model.InfoHash
	SinceMs  int64
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Coder) {
	o.InfoHash.Code(c)
	codec.Int(c, &o.SinceMs)
}

// SurveyReply is what the audit planner learns from one shard, before it asks for any member.
type SurveyReply struct {
	SpendReply
	Loads map[model.HostID]HostLoad
	// Promising lists members whose trials in some swarm lately had a usable excess. Their
	// own shard hears of that only when the window is final.
	Promising []model.MemberID
	// Drawn holds seeders drawn at random, and Free members whose recent downloads cost them
	// nothing, or that first seed a storm, and that have not shown that they hold the data.
	Drawn, Free []Candidate
	Crowds      []Crowd
	// Unprobed and Untried hold the members of storms that await a probe, and a closed audit.
	Unprobed []Candidate
	Untried  []model.MemberID
	// NeedProof lists, from level 3, the storms and the swarms with free downloads, whose credit may wait for pieces.
	NeedProof []model.InfoHash
	// Storms is from that level too.
	Storms []Storm
	// Debtors holds, from level 7, the members whose records call for a piece. Free then has only the first seeders of storms.
	Debtors []Debtor
	// Unaskable holds those that it would name too, if a witness could be sent to them.
	Unaskable []Unaskable
}

// Code implements codec.Value.
func (r *SurveyReply) Code(c *codec.Coder) {
	r.SpendReply.Code(c)
	(*HostLoads)(&r.Loads).Code(c)
	codec.Slice(c, &r.Promising)
	codec.Slice(c, &r.Drawn)
	codec.Slice(c, &r.Free)
	codec.Slice(c, &r.Crowds)
	codec.Slice(c, &r.Unprobed)
	codec.Slice(c, &r.Untried)
	if codec.Tail(c, len(r.NeedProof)+len(r.Debtors)+len(r.Unaskable) > 0) {
		codec.Slice(c, &r.NeedProof)
		codec.Slice(c, &r.Storms)
	}
	if codec.Tail(c, len(r.Debtors)+len(r.Unaskable) > 0) {
		codec.Slice(c, &r.Debtors)
		codec.Slice(c, &r.Unaskable)
	}
}

// Storm is what the planner needs to know of one to share its witnesses between tours and probes.
type Storm struct {
	InfoHash model.InfoHash
	// Calm is set once probes have begun.
	Calm bool
	// Tours counts those under way, and Unplaced the members that owe a piece, or soon will, and fit on none of them.
	Tours, Unplaced int64
	// Busy lists the witnesses that can take no other task there.
	Busy []window.WitnessName
}

// Code implements codec.Value.
func (s *Storm) Code(c *codec.Coder) {
	s.InfoHash.Code(c)
	codec.Bool(c, &s.Calm)
	codec.Int(c, &s.Tours)
	codec.Int(c, &s.Unplaced)
	codec.Slice(c, &s.Busy)
}

// HostLoad counts a witness host's open trials, the tasks that it was lately assigned, and
// those of them that it never reported.
type HostLoad struct{ Trials, Assigned, Silent int64 }

// Code implements codec.Value.
func (l *HostLoad) Code(c *codec.Coder) {
	codec.Int(c, &l.Trials)
	codec.Int(c, &l.Assigned)
	codec.Int(c, &l.Silent)
}

// CandidatesRequest is FindCandidates' request.
type CandidatesRequest struct {
	Members []model.MemberID
	// Limit bounds the candidates of one member.
	Limit        int
	FreshSinceMs int64
}

// Code implements codec.Value.
func (r *CandidatesRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Members)
	codec.Int(c, &r.Limit)
	codec.Int(c, &r.FreshSinceMs)
}

// Candidates is FindCandidates' reply.
type Candidates = codec.List[Candidate, *Candidate]

// Candidate is a member's presence in a swarm, as a position for an audit.
type Candidate struct {
	Member    model.MemberID
	InfoHash  model.InfoHash
	Addrs     []netip.AddrPort
	SwarmAtMs int64 // when the swarm began
	HeardAtMs int64
	RoseAtMs  int64 // when its counters last changed
	Uploaded  int64
	Left      int64
	// Seeds is set if it wants nothing more.
	Seeds bool
	// Contested is set when the member has someone other than an auditor to upload to.
	Contested bool
	Audited   bool
	Isolated  bool
	Watched   bool
	// InStorm is set while the swarm has fixed neighbours.
	InStorm bool
	// AfterStorm is set from level 4 while a storm's surplus may wait for a piece of this torrent.
	AfterStorm bool
	// ProofLapsed is set from level 4 if it has announced far more than its last piece here proved.
	ProofLapsed bool
	// Swarm is the size of the swarm, without witnesses.
	Swarm  model.Counts
	Trials window.TrialHistory
	Audits window.AuditHistory
	// Canaries has, from level 4, the addresses of the machines that the member was told as canaries.
	Canaries []netip.Addr
}

// Code implements codec.Value.
func (p *Candidate) Code(c *codec.Coder) {
	p.codeMember(c)
	p.InfoHash.Code(c)
	codec.SliceOf(c, &p.Addrs, codec.AddrPort)
	for _, n := range [...]*int64{&p.SwarmAtMs, &p.HeardAtMs, &p.RoseAtMs, &p.Uploaded, &p.Left} {
		codec.Int(c, n)
	}
	codec.Flags(c, &p.Seeds, &p.Contested, &p.Audited, &p.Isolated, &p.Watched, &p.InStorm, &p.AfterStorm, &p.ProofLapsed)
	p.Swarm.Code(c)
	p.Trials.Code(c)
	p.Audits.Code(c)
}

// Crowd is a swarm that a witness could watch.
type Crowd struct {
	InfoHash model.InfoHash
	// Leechers and Watches count those that ever came, and Watchers those that are there.
	Leechers int64
	Watches  int64
	Watchers int64
	// TakenBytes is what watchers have taken since the order, if there is one, or still may.
	TakenBytes int64
}

// Code implements codec.Value.
func (cr *Crowd) Code(c *codec.Coder) {
	cr.InfoHash.Code(c)
	for _, n := range [...]*int64{&cr.Leechers, &cr.Watches, &cr.Watchers, &cr.TakenBytes} {
		codec.Int(c, n)
	}
}
