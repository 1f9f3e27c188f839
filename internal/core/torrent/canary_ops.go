package torrent

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The operations on canaries. Each command is idempotent.
var (
	// OfferCanaryPorts replaces a machine's ports.
	OfferCanaryPorts = fsm.Command(185, (*Shard).offerCanaryPorts).Since(model.Level4)
	// RecordSightings ignores those of a torrent without canaries. A malformed one refuses them all.
	RecordSightings = fsm.Command(186, (*Shard).recordSightings).Since(model.Level4)
	// DecideHiddenDownloads orders a charge of some open cases, or dismisses them.
	DecideHiddenDownloads = fsm.Command(187, (*Shard).decideHiddenDownloads).Since(model.Level4)
	// SuspectGhosts replaces the members that get canaries even as idle seeders.
	SuspectGhosts = fsm.Command(188, (*Shard).suspectGhosts).Since(model.Level4)
	// CanaryTorrents lists the torrents for which a machine's canaries may be called.
	CanaryTorrents = fsm.Query(185, (*Shard).canaryTorrents).Since(model.Level4)
	// HiddenDownloads lists a member's cases, or everyone's for member zero, up to the HiddenDownloadsMax largest.
	HiddenDownloads = fsm.Query(186, (*Shard).hiddenDownloads).Since(model.Level4)
)

// HiddenDownloadsMax bounds one shard's reply.
const HiddenDownloadsMax = 16_384

type (
	// CanarySightings is RecordSightings' request.
	CanarySightings = codec.List[model.Sighting, *model.Sighting]
	// Suspects is SuspectGhosts' request.
	Suspects = codec.List[model.MemberID, *model.MemberID]
	// HiddenDownloadList is HiddenDownloads' reply.
	HiddenDownloadList = codec.List[canary.Case, *canary.Case]
)

func (s *Shard) offerCanaryPorts(_ fsm.Stamp, ports *model.CanaryPorts) (codec.Empty, error) {
	if err := ports.Check(); err != nil {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
	}
	s.canaryFleet.Offer(ports, s.clock.NowMs)
	return codec.Empty{}, nil
}

func (s *Shard) suspectGhosts(_ fsm.Stamp, members *Suspects) (codec.Empty, error) {
	s.canaryFleet.Suspect(*members)
	return codec.Empty{}, nil
}

func (s *Shard) recordSightings(_ fsm.Stamp, sightings *CanarySightings) (codec.Empty, error) {
	for i := range *sightings {
		if err := (*sightings)[i].Check(); err != nil {
			return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
		}
	}
	if err := checkOwners(s, *sightings, func(s *model.Sighting) model.InfoHash { return s.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, sighting := range *sightings {
		if sw := s.changing(sighting.InfoHash); sw != nil && sw.hasCanaries {
			sw.buffer.Canaries.Sight(sighting, s.moment())
			s.indexCanaries(sw)
		}
	}
	return codec.Empty{}, nil
}

// HiddenDecision is DecideHiddenDownloads' request.
type HiddenDecision struct {
	Member   model.MemberID
	Torrents []model.InfoHash
	Charge   bool
	// From feature level 5, a decision has its Ticket, and a charge has each torrent's canary.Decision.UpTo.
	Ticket fsm.Ticket
	UpTo   []int64
	// PercentsMax has the same of canary.Decision.PercentMax.
	PercentsMax []model.Percent
}

// Code implements codec.Value.
func (d *HiddenDecision) Code(c *codec.Coder) {
	d.Member.Code(c)
	codec.Slice(c, &d.Torrents)
	codec.Bool(c, &d.Charge)
	if codec.Tail(c, d.Ticket != 0) {
		d.Ticket.Code(c)
		codec.SliceOf(c, &d.UpTo, codec.Int[int64])
		codec.SliceOf(c, &d.PercentsMax, codec.Uint[model.Percent])
	}
}

func (s *Shard) decideHiddenDownloads(_ fsm.Stamp, d *HiddenDecision) (codec.Empty, error) {
	if err := checkOwners(s, d.Torrents, func(hash *model.InfoHash) model.InfoHash { return *hash }); err != nil {
		return codec.Empty{}, err
	}
	if d.Ticket != 0 && !s.policy.Follows(model.ChargesByStaff) {
		return codec.Empty{}, fsm.ErrUnavailable // the shard follows the directory within moments
	}
	for i, hash := range d.Torrents {
		sw := s.changing(hash)
		if sw == nil || !sw.hasCanaries {
			continue
		}
		decision := canary.Decision{Ticket: d.Ticket, Charge: d.Charge, UpTo: math.MaxInt64}
		if i < len(d.UpTo) {
			decision.UpTo = max(0, d.UpTo[i])
		}
		if i < len(d.PercentsMax) {
			decision.PercentMax = d.PercentsMax[i]
		}
		if sw.buffer.Canaries.Decide(d.Member, decision, s.moment()); d.Charge {
			s.sweepCanaries(sw)
		}
	}
	return codec.Empty{}, nil
}

// CanaryTorrentsRequest is CanaryTorrents' request.
type CanaryTorrentsRequest struct {
	Host model.HostID
	// SinceMs leaves out the canaries that have been idle since before it.
	SinceMs int64
}

// Code implements codec.Value.
func (r *CanaryTorrentsRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Host)
	codec.Int(c, &r.SinceMs)
}

// CanaryTorrentList is CanaryTorrents' reply.
type CanaryTorrentList struct {
	Shapes map[model.InfoHash]model.Shape
	NowMs  int64
}

// Code implements codec.Value.
func (l *CanaryTorrentList) Code(c *codec.Coder) {
	codec.MapFunc(c, &l.Shapes, model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, func(c *codec.Coder, shape *model.Shape) {
		codec.Int(c, &shape.Size)
		codec.Int(c, &shape.PieceLength)
	})
	codec.Int(c, &l.NowMs)
}

func (s *Shard) canaryTorrents(r *CanaryTorrentsRequest) (CanaryTorrentList, error) {
	list := CanaryTorrentList{Shapes: map[model.InfoHash]model.Shape{}, NowMs: s.clock.NowMs}
	sinceMs := max(r.SinceMs, s.moment().AnsweredSinceMs())
	for hash, activeAtMs := range s.canaryIndex {
		if activeAtMs < sinceMs {
			continue
		}
		if shape, expects := s.swarm(hash).buffer.Canaries.Expects(r.Host, sinceMs); expects {
			list.Shapes[hash] = shape
		}
	}
	return list, nil
}

func (s *Shard) hiddenDownloads(member *model.MemberID) (cases HiddenDownloadList, _ error) {
	for hash := range s.canaryIndex {
		cases = s.swarm(hash).buffer.Canaries.AppendCases(cases, hash, *member, s.moment())
	}
	slices.SortFunc(cases, func(a, b canary.Case) int {
		return cmp.Or(cmp.Compare(b.Open, a.Open), cmp.Compare(b.Charged, a.Charged), cmp.Compare(a.Member, b.Member), a.InfoHash.Compare(b.InfoHash))
	})
	return cases[:min(len(cases), HiddenDownloadsMax)], nil
}
