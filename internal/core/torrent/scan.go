package torrent

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/sharing"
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

// ScanCursor is a place in the sweep queue. The zero value is its front.
//
// Swarms leave that queue only at the front and join it only at the back, and a swarm's records are read from
// the last to the first, towards which alone they move. So nothing slips behind a reader.
type ScanCursor struct {
	// position is where the swarm was, and hash and sweptAtMs tell whether it has kept its turn.
	position  int
	hash      model.InfoHash
	sweptAtMs int64
	unread    int // of its records, or zero for all
}

// Code implements codec.Value.
func (k *ScanCursor) Code(c *codec.Coder) {
	codec.Int(c, &k.position)
	k.hash.Code(c)
	codec.Int(c, &k.sweptAtMs)
	codec.Int(c, &k.unread)
}

// resume returns the front of the queue if the cursor's swarm has left it, since all before it have too.
func (s *swarmStore) resume(k *ScanCursor) (position, unread int) {
	for i := min(k.position, s.sweepQueue.len()-1); i >= 0; i-- {
		if n := s.sweepQueue.first + rowNumber(i); s.sweepQueue.row(n).hash == k.hash && s.swarmAt(n).sweptAtMs == k.sweptAtMs {
			return i, k.unread
		}
	}
	return 0, 0
}

// scan visits listed peers until it has read so many records or visit returns false. It returns nil after the last.
func (s *swarmStore) scan(from *ScanCursor, records int, visit func(*swarm, *peer) bool) *ScanCursor {
	for i, unread := s.resume(from); i < s.sweepQueue.len(); i++ {
		s.settle(0)
		sw := s.swarmAt(s.sweepQueue.first + rowNumber(i))
		if unread <= 0 || unread > len(sw.peers) {
			unread = len(sw.peers)
		}
		for records--; unread > 0 && records > 0; unread, records = unread-1, records-1 {
			if p := &sw.peers[unread-1]; p.listed() && !visit(sw, p) {
				records = 1
			}
		}
		if unread > 0 || records < 0 {
			return &ScanCursor{i, sw.hash, sw.sweptAtMs, unread}
		}
	}
	return nil
}

// PeerSearch selects the peers in a range, if that is valid, whose ids begin with some bytes.
type PeerSearch struct {
	Range    netip.Prefix
	IDPrefix []byte
	From     ScanCursor
}

// Code implements codec.Value.
func (r *PeerSearch) Code(c *codec.Coder) {
	model.CodeRange(c, &r.Range)
	codec.Bytes(c, &r.IDPrefix)
	r.From.Code(c)
}

// FoundPeers is FindPeers' reply.
type FoundPeers struct {
	Peers []Peer
	Next  *ScanCursor // nil after the last page
}

// Code implements codec.Value.
func (p *FoundPeers) Code(c *codec.Coder) {
	codec.Slice(c, &p.Peers)
	codec.Optional(c, &p.Next)
	codeUserAgents(c, p.Peers)
}

// codeUserAgents ends a message that holds peers.
func codeUserAgents(c *codec.Coder, peers []Peer) {
	if codec.Tail(c, slices.ContainsFunc(peers, func(p Peer) bool { return p.UserAgent != "" })) {
		for i := range peers {
			codec.String(c, &peers[i].UserAgent)
		}
	}
}

// describeLive is describe with the addresses and, once every node can read it, the user agent.
func (s *Shard) describeLive(sw *swarm, p *peer) Peer {
	described := s.describe(sw, p)
	described.Addrs = sw.appendAddrs(nil, p)
	if s.policy.Follows(model.PeerSearch) {
		described.UserAgent = s.agents.text(p.activity.agent)
	}
	return described
}

func (s *Shard) findPeers(r *PeerSearch) (page FoundPeers, _ error) {
	var buffer [2]netip.AddrPort
	inRange := func(endpoint netip.AddrPort) bool { return r.Range.Contains(endpoint.Addr()) }
	page.Next = s.scan(&r.From, searchedRecordsMax, func(sw *swarm, p *peer) bool {
		if bytes.HasPrefix(p.id[:], r.IDPrefix) && (!r.Range.IsValid() || slices.ContainsFunc(sw.appendAddrs(buffer[:0], p), inRange)) {
			page.Peers = append(page.Peers, s.describeLive(sw, p))
		}
		return len(page.Peers) < FoundPeersMax
	})
	return page, nil
}

// Sightings is ListSightings' reply.
type Sightings struct {
	Sightings []sharing.Sighting
	Next      *ScanCursor // nil after the last page
}

// Code implements codec.Value.
func (p *Sightings) Code(c *codec.Coder) {
	codec.Slice(c, &p.Sightings)
	codec.Optional(c, &p.Next)
}

func (s *Shard) listSightings(from *ScanCursor) (page Sightings, _ error) {
	var buffer [2]netip.AddrPort
	page.Sightings = make([]sharing.Sighting, 0, min(s.listedPeers, sightedRecordsMax))
	page.Next = s.scan(from, sightedRecordsMax, func(sw *swarm, p *peer) bool {
		for _, endpoint := range sw.appendAddrs(buffer[:0], p) {
			page.Sightings = append(page.Sightings, sharing.Sight(p.member, endpoint, &p.id, s.rank(sw, p)))
		}
		return true
	})
	return page, nil
}

// rank numbers a member's running peers in a swarm, from one. It is zero for one that may have crashed.
func (f *frame) rank(sw *swarm, p *peer) (rank uint8) {
	const recordsMax = 32 // which is ample for sharing.NetworksMin
	if !f.seemsToRun(p) {
		return 0
	}
	for i, read := p.older, 0; i != noPeer && read < recordsMax; i, read = sw.peers[i].older, read+1 {
		if f.seemsToRun(&sw.peers[i]) {
			rank++
		}
	}
	return rank + 1
}

// seemsToRun leaves out the listings that a client leaves behind when it keeps crashing. Fewer than
// sharing.NetworksMin runs of half an interval fit into the life of a listing.
func (f *frame) seemsToRun(p *peer) bool {
	const justHeardMs = 60_000
	runMs := p.heardAtMs - 1000*int64(p.activity.startedAtSec)
	return p.listed() && (runMs >= f.policy.IntervalMs/2 || p.heardAtMs >= f.clock.NowMs-justHeardMs)
}
