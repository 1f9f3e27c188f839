package torrent

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/sharing"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// No index leads from an address or a peer id to its peers, since it would cost every peer memory.
// These read all records instead, a page at a time. A peer that is live throughout is on some page, and may be on two.
var (
	// FindPeers pages through the live peers with an address or a peer id.
	FindPeers = fsm.Query(70, (*Shard).findPeers).Since(model.Level4)
	// ListSightings pages through where each live peer is.
	ListSightings = fsm.Query(71, (*Shard).listSightings).Since(model.Level4)
)

// These bound the records of a page to about two milliseconds, for which the shard's announces wait.
const (
	searchedRecordsMax = 16384
	sightedRecordsMax  = 4096
)

// FoundPeersMax bounds a page of FindPeers.
const FoundPeersMax = 1000

// PeerSearch selects the peers in a range, if that is valid, whose ids begin with some bytes.
type PeerSearch struct {
	Range    netip.Prefix
	IDPrefix []byte
	From     swarms.ScanCursor
}

// Code implements codec.Value.
func (r *PeerSearch) Code(c *codec.Coder) {
	model.CodeRange(c, &r.Range)
	codec.Bytes(c, &r.IDPrefix)
	r.From.Code(c)
}

// FoundPeers is FindPeers' reply.
type FoundPeers struct {
	Peers []identity.Peer
	Next  *swarms.ScanCursor // nil after the last page
}

// Code implements codec.Value.
func (p *FoundPeers) Code(c *codec.Coder) {
	codec.Slice(c, &p.Peers)
	codec.Optional(c, &p.Next)
	codeUserAgents(c, p.Peers)
}

// codeUserAgents ends a message that holds peers.
func codeUserAgents(c *codec.Coder, peers []identity.Peer) {
	if codec.Tail(c, slices.ContainsFunc(peers, func(p identity.Peer) bool { return p.UserAgent != "" })) {
		for i := range peers {
			codec.String(c, &peers[i].UserAgent)
		}
	}
}

func (s *Shard) findPeers(r *PeerSearch) (page FoundPeers, _ error) {
	var buffer [2]netip.AddrPort
	inRange := func(endpoint netip.AddrPort) bool { return r.Range.Contains(endpoint.Addr()) }
	page.Next = s.swarms.Scan(&r.From, searchedRecordsMax, func(sw *swarms.Swarm, i int32) bool {
		p := sw.Glance(i)
		if bytes.HasPrefix(p.ID[:], r.IDPrefix) && (!r.Range.IsValid() || slices.ContainsFunc(sw.AppendAddrs(buffer[:0], p), inRange)) {
			page.Peers = append(page.Peers, s.registry.DescribeLive(sw, sw.At(i)))
		}
		return len(page.Peers) < FoundPeersMax
	})
	return page, nil
}

// Sightings is ListSightings' reply.
type Sightings struct {
	Sightings []sharing.Sighting
	Next      *swarms.ScanCursor // nil after the last page
}

// Code implements codec.Value.
func (p *Sightings) Code(c *codec.Coder) {
	codec.Slice(c, &p.Sightings)
	codec.Optional(c, &p.Next)
}

func (s *Shard) listSightings(from *swarms.ScanCursor) (page Sightings, _ error) {
	var buffer [2]netip.AddrPort
	page.Sightings = make([]sharing.Sighting, 0, min(s.registry.ListedPeers, sightedRecordsMax))
	page.Next = s.swarms.Scan(from, sightedRecordsMax, func(sw *swarms.Swarm, i int32) bool {
		p := sw.Glance(i)
		for _, endpoint := range sw.AppendAddrs(buffer[:0], p) {
			page.Sightings = append(page.Sightings, sharing.Sight(p.Member, endpoint, &p.ID, s.rank(sw, p)))
		}
		return true
	})
	return page, nil
}

// rank numbers a member's running peers in a swarm, from one. It is zero for one that may have crashed.
func (s *Shard) rank(sw *swarms.Swarm, p *swarms.Peer) (rank uint8) {
	const recordsMax = 32 // which is ample for sharing.NetworksMin
	if !s.seemsToRun(p) {
		return 0
	}
	for i, read := p.Older, 0; i != swarms.NoPeer && read < recordsMax; i, read = sw.At(i).Older, read+1 {
		if s.seemsToRun(sw.At(i)) {
			rank++
		}
	}
	return rank + 1
}

// seemsToRun leaves out the listings that a client leaves behind when it keeps crashing. Fewer than
// sharing.NetworksMin runs of half an interval fit into the life of a listing.
func (s *Shard) seemsToRun(p *swarms.Peer) bool {
	const justHeardMs = 60_000
	runMs := p.HeardAtMs - 1000*int64(p.Activity.StartedAtSec)
	return p.Listed() && (runMs >= s.frame.Policy.IntervalMs/2 || p.HeardAtMs >= s.frame.Clock.NowMs-justHeardMs)
}
