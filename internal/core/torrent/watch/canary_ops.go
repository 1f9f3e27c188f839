package watch

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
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

// OfferCanaryPorts implements the operation of that name.
func (s *Watch) OfferCanaryPorts(_ fsm.Stamp, ports *model.CanaryPorts) (codec.Empty, error) {
	if err := ports.Check(); err != nil {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
	}
	s.canaryFleet.Offer(ports, s.Clock.NowMs)
	return codec.Empty{}, nil
}

// SuspectGhosts implements the operation of that name.
func (s *Watch) SuspectGhosts(_ fsm.Stamp, members *Suspects) (codec.Empty, error) {
	s.canaryFleet.Suspect(*members)
	return codec.Empty{}, nil
}

// RecordSightings implements the operation of that name.
func (s *Watch) RecordSightings(_ fsm.Stamp, sightings *CanarySightings) (codec.Empty, error) {
	for i := range *sightings {
		if err := (*sightings)[i].Check(); err != nil {
			return codec.Empty{}, fsm.Refuse(fsm.Invalid, "%v", err)
		}
	}
	if err := frame.CheckOwners(s.Frame, *sightings, func(s *model.Sighting) model.InfoHash { return s.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, sighting := range *sightings {
		if sw := s.swarms.Changing(sighting.InfoHash); sw != nil && sw.HasCanaries {
			sw.Buffer.Canaries.Sight(sighting, s.Moment())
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

// DecideHiddenDownloads implements the operation of that name.
func (s *Watch) DecideHiddenDownloads(_ fsm.Stamp, d *HiddenDecision) (codec.Empty, error) {
	if err := frame.CheckOwners(s.Frame, d.Torrents, func(hash *model.InfoHash) model.InfoHash { return *hash }); err != nil {
		return codec.Empty{}, err
	}
	if d.Ticket != 0 && !s.Policy.Follows(model.ChargesByStaff) {
		return codec.Empty{}, fsm.ErrUnavailable // the shard follows the directory within moments
	}
	for i, hash := range d.Torrents {
		sw := s.swarms.Changing(hash)
		if sw == nil || !sw.HasCanaries {
			continue
		}
		decision := canary.Decision{Ticket: d.Ticket, Charge: d.Charge, UpTo: math.MaxInt64}
		if i < len(d.UpTo) {
			decision.UpTo = max(0, d.UpTo[i])
		}
		if i < len(d.PercentsMax) {
			decision.PercentMax = d.PercentsMax[i]
		}
		if sw.Buffer.Canaries.Decide(d.Member, decision, s.Moment()); d.Charge {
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

// CanaryTorrents implements the operation of that name.
func (s *Watch) CanaryTorrents(r *CanaryTorrentsRequest) (CanaryTorrentList, error) {
	list := CanaryTorrentList{Shapes: map[model.InfoHash]model.Shape{}, NowMs: s.Clock.NowMs}
	sinceMs := max(r.SinceMs, s.Moment().AnsweredSinceMs())
	for hash, activeAtMs := range s.canaryIndex {
		if activeAtMs < sinceMs {
			continue
		}
		if shape, expects := s.swarms.Find(hash).Buffer.Canaries.Expects(r.Host, sinceMs); expects {
			list.Shapes[hash] = shape
		}
	}
	return list, nil
}

// HiddenDownloads implements the operation of that name.
func (s *Watch) HiddenDownloads(member *model.MemberID) (cases HiddenDownloadList, _ error) {
	for hash := range s.canaryIndex {
		cases = s.swarms.Find(hash).Buffer.Canaries.AppendCases(cases, hash, *member, s.Moment())
	}
	slices.SortFunc(cases, func(a, b canary.Case) int {
		return cmp.Or(cmp.Compare(b.Open, a.Open), cmp.Compare(b.Charged, a.Charged), cmp.Compare(a.Member, b.Member), a.InfoHash.Compare(b.InfoHash))
	})
	return cases[:min(len(cases), HiddenDownloadsMax)], nil
}
