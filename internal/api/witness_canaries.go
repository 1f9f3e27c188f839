package api

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// sightingsMax bounds one request.
const sightingsMax = 1000

func wantsCanaries(policy *model.Policy) bool {
	return policy.Follows(model.Canaries) && policy.WitnessBudget() > 0
}

func (s *Service) needCanaries() error {
	if policy := s.Directory.Policy(); !policy.Follows(model.Canaries) {
		return fsm.Refuse(fsm.Conflict, "this needs feature level 4; upgrade every node first")
	}
	return nil
}

type canaryOffer struct {
	Endpoints []netip.AddrPort `json:"endpoints" help:"Up to 256. None withdraws the machine's canaries."`
}

var offerCanaries = operation("witness.canaries.offer", "PUT /v1/witness/canaries", ScopeWitness,
	"Offer the endpoints at which this machine answers as a canary. Repeat it twice an interval, and at least once a minute.",
	func(c call, r *canaryOffer) (Done, error) {
		ports := model.CanaryPorts{Host: c.who.host, Endpoints: r.Endpoints, Seed: rand.Uint64()}
		host, err := c.Directory.Host(c.who.host)
		if err := cmp.Or(err, c.needCanaries()); err != nil {
			return done(err)
		}
		// Thousands of members will dial these, so a machine must not name a third party.
		if slices.ContainsFunc(r.Endpoints, func(e netip.AddrPort) bool { return !slices.Contains(host.Addrs(), e.Addr()) }) {
			return done(invalid("endpoints", "must be at the addresses with which this machine asks for tasks"))
		}
		_, err = askPromptShards(c.Service, torrent.OfferCanaryPorts, &ports)
		return done(err)
	})

type canaryTorrentsRequest struct {
	SinceMs uint64 `query:"since" help:"The next of an earlier reply, to get only what is new."`
}

type canaryTorrentsReply struct {
	Torrents map[model.InfoHash]model.Shape `json:"torrents"`
	NextMs   int64                          `json:"next" help:"It equals since if a shard did not answer."`
}

var canaryTorrents = operation("witness.canaries.torrents", "GET /v1/witness/canaries", ScopeWitness,
	"The torrents for which this machine's canaries may be called.",
	func(c call, r *canaryTorrentsRequest) (canaryTorrentsReply, error) {
		reply := canaryTorrentsReply{Torrents: map[model.InfoHash]model.Shape{}, NextMs: int64(min(r.SinceMs, math.MaxInt64))}
		if err := c.needCanaries(); err != nil {
			return reply, err
		}
		request := torrent.CanaryTorrentsRequest{Host: c.who.host, SinceMs: reply.NextMs}
		lists, err := askPromptShards(c.Service, torrent.CanaryTorrents, &request)
		throughMs := int64(math.MaxInt64)
		for _, list := range lists {
			maps.Copy(reply.Torrents, list.Shapes)
			throughMs = min(throughMs, list.NowMs)
		}
		if len(lists) == len(c.Layout().TorrentGroups()) {
			reply.NextMs = throughMs
		}
		return reply, err
	})

type sightingsRequest struct {
	Sightings []model.Sighting `json:"sightings" help:"Up to 1,000."`
}

type sightingsReply struct {
	Again []model.InfoHash `json:"again" help:"The torrents whose shard did not answer. Send their sightings again."`
}

var recordSightings = operation("witness.sightings", "POST /v1/witness/sightings", ScopeWitness,
	"Record what callers have shown this machine's canaries. Durable and idempotent. A bad sighting changes nothing.",
	func(c call, r *sightingsRequest) (reply sightingsReply, _ error) {
		if err := c.needCanaries(); err != nil {
			return reply, err
		}
		if len(r.Sightings) > sightingsMax {
			return reply, invalid("sightings", "may have at most %d entries", sightingsMax)
		}
		byShard := fanout.ByGroup[model.Sighting]{}
		for i, sighting := range r.Sightings {
			if err := sighting.Check(); err != nil {
				return reply, invalid("sightings", "item %d: %v", i, err)
			}
			sighting.Host = c.who.host
			byShard.Add(c.Layout().TorrentGroup(sighting.InfoHash), sighting)
		}
		again, err := fanout.Each(slices.Sorted(maps.Keys(byShard)), func(shard fsm.Group) (again []model.InfoHash, _ error) {
			_, err := torrent.RecordSightings.Call(c.Cluster, shard, new(torrent.CanarySightings(byShard[shard])))
			if !errors.Is(err, fsm.ErrUnavailable) {
				return nil, err
			}
			for _, sighting := range byShard[shard] {
				again = append(again, sighting.InfoHash)
			}
			return again, nil
		})
		return sightingsReply{slices.Concat(again...)}, err
	})
