package api

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

const trafficMinutesDefault, trafficRowsMax = 10, 20

// TrafficRequest chooses the period of a Traffic.
type TrafficRequest struct {
	Minutes uint16 `query:"minutes" help:"How many minutes before the present one, up to 60. The default is 10."`
}

// TrafficRow is the requests of one address, or of one member.
type TrafficRow struct {
	Address  string         `json:"address" help:"An IPv4 address, or an IPv6 network of 64 bits. For a member it is one of its latest."`
	Member   model.MemberID `json:"member,omitempty" help:"For an address it is the one that sent most, if any did. It is absent if most passkeys were nobody's."`
	Name     string         `json:"name,omitempty"`
	Several  bool           `json:"several,omitempty" help:"Whether the address had more than one sender, or the member more than one address."`
	Requests int64          `json:"requests" help:"It is an estimate on a node with over 500 a second."`
	Cause    string         `json:"cause,omitempty" help:"That of one of the latest refusals."`
	Banned   bool           `json:"address_banned,omitempty"`
}

// Traffic is who has sent the announce ports the most requests, and who was refused most.
type Traffic struct {
	FromMs           int64        `json:"from"`
	Requests         int64        `json:"requests" help:"Announces, scrapes and all else that the nodes have answered since from."`
	Refused          int64        `json:"refused" help:"Those that were malformed, refused or over their member's rate."`
	Partial          bool         `json:"partial,omitempty" help:"Whether a node did not answer, so that its requests are missing."`
	BusiestAddresses []TrafficRow `json:"busiest_addresses" help:"Up to 20, as in the next three."`
	BusiestMembers   []TrafficRow `json:"busiest_members"`
	RefusedAddresses []TrafficRow `json:"refused_addresses"`
	RefusedMembers   []TrafficRow `json:"refused_members"`
}

// GetTraffic adds up what every node has counted.
var GetTraffic = operation("peers.traffic", "GET /v1/traffic", ScopePeers,
	"The busiest and the most refused addresses and members of the last minutes. A node forgets its part when it restarts.",
	func(c call, r *TrafficRequest) (Traffic, error) {
		if r.Minutes > traffic.MinutesMax {
			return Traffic{}, invalid("minutes", "must be from 1 to %d", traffic.MinutesMax)
		}
		if err := c.needRule(model.TracedRequests); err != nil {
			return Traffic{}, err
		}
		const minuteMs = 60_000
		minutes := traffic.Minutes(cmp.Or(r.Minutes, trafficMinutesDefault))
		answers, complete := c.AskTraffic(codec.Encode(&minutes))
		report, err := traffic.Merge(answers, trafficRowsMax)
		c.markShared(&report)
		return Traffic{
			(c.NowMs()/minuteMs - int64(minutes)) * minuteMs, report.All.Requests, report.Refused.Requests, !complete,
			c.trafficRows(report.All.Addresses), c.trafficRows(report.All.Members), c.trafficRows(report.Refused.Addresses), c.trafficRows(report.Refused.Members),
		}, err
	}, in(rowsRoom))

// floodShare is chosen: an address with one request in so many stands out.
const floodShare = 10

// markShared looks for other members' live peers at the address that stands out in each ranking. Its flood has thinned
// the sample, which then misses them, and it is the one that staff will ban.
func (s *Service) markShared(report *traffic.Report) {
	found := map[netip.Prefix][]torrent.Peer{}
	for _, ranking := range [...]*traffic.Ranking{&report.All, &report.Refused} {
		if len(ranking.Addresses) == 0 || ranking.Addresses[0].Several || ranking.Addresses[0].Count < ranking.Requests/floodShare {
			continue
		}
		top := &ranking.Addresses[0]
		if _, searched := found[top.Range]; !searched {
			// A shard that does not answer leaves the sample's word.
			shards, _, _ := fanout.Serving(s.Layout.TorrentGroups(), func(shard fsm.Group) (peerSample, error) {
				return s.searchShard(shard, torrent.PeerSearch{Range: top.Range})
			})
			found[top.Range] = nil
			for _, shard := range fanout.Present(shards) {
				found[top.Range] = append(found[top.Range], shard.peers...)
			}
		}
		top.Several = slices.ContainsFunc(found[top.Range], func(p torrent.Peer) bool { return p.Member != top.Member })
	}
}

func (s *Service) trafficRows(counted []traffic.Row) (rows []TrafficRow) {
	for _, row := range counted {
		address := row.Range.String()
		if row.Range.IsSingleIP() {
			address = row.Range.Addr().String()
		}
		if !s.isErased(row.Member) {
			banned := s.Directory.CheckAddress(row.Range.Addr()) != nil
			rows = append(rows, TrafficRow{address, row.Member, s.Directory.MemberName(row.Member), row.Several, row.Count, row.Cause.String(), banned})
		}
	}
	return rows
}

func (s *Service) isErased(id model.MemberID) bool {
	member, _ := s.Directory.Member(id) // an unknown one is not
	return member.Erased
}

// RefusedSender is a member's latest announce from an address that was not acknowledged.
type RefusedSender struct {
	Member model.MemberID `json:"member"`
	Announce
}

// findRefused adds the members whose announces from a range were not acknowledged, which may be no live peers.
func (s *Service) findRefused(addresses netip.Prefix, found *FoundPeers) error {
	if !addresses.IsValid() || !new(s.Directory.Policy()).Follows(model.TracedRequests) {
		return nil
	}
	answers, complete := s.AskSenders(codec.Encode(&announcelog.Search{Range: addresses}))
	var all announcelog.Senders
	for _, answer := range answers {
		var senders announcelog.Senders
		if err := codec.Decode(answer, &senders); err != nil {
			return err
		}
		all = append(all, senders...)
	}
	all = announcelog.LatestSenders(all)
	found.More, found.Partial = found.More || len(all) > announcelog.SendersMax, !complete
	for _, sender := range all[:min(len(all), announcelog.SendersMax)] {
		if !s.isErased(sender.Member) {
			found.Refused = append(found.Refused, RefusedSender{sender.Member, announceOf(&sender.Entry)})
		}
	}
	return nil
}
