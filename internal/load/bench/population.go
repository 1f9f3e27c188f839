package bench

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The shape of the community.
const (
	// leecherPercent of the peers download, apart from a shape's idle ones.
	leecherPercent = 10
	// idleMixDivisor makes leechers and pauses so much rarer in the idle mix.
	idleMixDivisor = 5
	torrentBytes   = 10 << 30
	pieceBytes     = 1 << 20
)

// peer is one client on one torrent. It holds no pointer, so that millions of
// them cost the collector nothing.
type peer struct {
	member, torrent      uint32
	uploaded, downloaded int64  // as last sent
	pastUp, pastDown     int64  // in the runs before its last restart
	served               int32  // pieces that witnesses took from it and it has yet to claim; atomic
	reboots              uint32 // of its host; atomic
	leecher              bool
	started              bool // its first announce is acknowledged
	unacknowledged       bool // its last announce carried bytes that are not
	busy                 bool // an announce is in flight
	stopped              bool // its last announce was a stopped
	id                   trackerID
	watched              bool // a witness reports on it
}

// population is this generator's part of the community. Parts share torrents, and
// each has members of its own, so each can check its totals alone.
type population struct {
	options *Options
	// peers holds the residents and then, from stormFrom on, the storm's peers.
	peers     []peer
	stormFrom int
	restarts  uint64 // of every client, so far
	// A continued population was loaded by an earlier benchmark, which also added its witnessHosts.
	continued    bool
	witnessHosts int
	// Claims come out of each swarm's debt, so the totals balance and every member is honest.
	debts   []debt
	longIDs sync.Map // by index of peer
	// sharedAddr is the address from which nodes hear all members, unless each has its own.
	sharedAddr netip.Addr
}

// debt is the pieces that a swarm's leecher has received and nobody has claimed yet.
// It holds that member's id in its high half, since no member can upload to itself.
type debt struct{ atomic.Uint64 }

// trade takes the pieces that another member owes, and adds those that member received.
func (d *debt) trade(member uint32, received int64) (sent int64) {
	for {
		old := d.Load()
		next, owed := uint64(member)<<32|uint64(received), uint64(uint32(old))
		sent = int64(owed)
		if uint32(old>>32) == member {
			next, sent = next+owed, 0
		}
		if sent+received == 0 || d.CompareAndSwap(old, next) {
			return sent
		}
	}
}

func newPopulation(o *Options) *population {
	random := rand.New(rand.NewPCG(o.Seed, uint64(o.Part)))
	p := &population{options: o, debts: make([]debt, o.Torrents+1)}
	residents, members := o.Peers/o.Parts, p.memberCount()
	p.peers = make([]peer, 0, residents+o.StormPeers/o.Parts)
	held, shape := make([]uint32, members), o.shape()
	for range residents {
		held[zipf(random, members, shape.memberSkew)]++
	}
	// lastHolder keeps a member from joining one swarm twice, a few redraws apart.
	lastHolder := make([]uint32, o.Torrents)
	for member, count := range held {
		id := uint32(p.memberID(member))
		for range count {
			torrent, idle := shape.drawTorrent(random, o.Torrents)
			for redraws := 0; lastHolder[torrent] == id && redraws < 8; redraws++ {
				torrent, idle = shape.drawTorrent(random, o.Torrents)
			}
			lastHolder[torrent] = id
			p.peers = append(p.peers, peer{member: id, torrent: uint32(torrent), leecher: !idle && random.IntN(100*o.mixDivisor()) < leecherPercent})
		}
	}
	random.Shuffle(len(p.peers), func(i, j int) { p.peers[i], p.peers[j] = p.peers[j], p.peers[i] })
	p.stormFrom = len(p.peers)
	p.addStorm()
	return p
}

// addStorm adds those of the storm's peers that the population lacks.
func (p *population) addStorm() {
	for i := len(p.peers) - p.stormFrom; i < p.options.StormPeers/p.options.Parts; i++ {
		p.peers = append(p.peers, peer{member: uint32(p.memberID(i % p.memberCount())), torrent: p.stormTorrent(), leecher: true})
	}
}

func (o *Options) mixDivisor() int {
	if o.Mix == "idle" {
		return idleMixDivisor
	}
	return 1
}

// zipf draws a rank in [0, n) by inverting the continuous power law. The standard
// library's sampler needs an exponent above 1.
func zipf(random *rand.Rand, n int, skew float64) int {
	low, high := math.Pow(0.5, 1-skew), math.Pow(float64(n)+0.5, 1-skew)
	rank := math.Pow(low+random.Float64()*(high-low), 1/(1-skew))
	return min(max(int(rank-0.5), 0), n-1)
}

func (p *population) memberCount() int { return p.options.Members / p.options.Parts }

func (p *population) memberID(index int) model.MemberID {
	return model.MemberID(index*p.options.Parts + p.options.Part + 1)
}

// memberIndex is the inverse of memberID.
func (p *population) memberIndex(id uint32) int { return int(id-1) / p.options.Parts }

func (p *population) stormTorrent() uint32 { return uint32(p.options.Torrents) }

// name derives 20 bytes from the seed, so that no identifier needs storing.
func (p *population) name(kind, number uint64) (name [20]byte) {
	x := model.Mix(model.Mix(p.options.Seed<<2|kind) + number)
	binary.BigEndian.PutUint64(name[:], x)
	binary.BigEndian.PutUint64(name[8:], model.Mix(x))
	binary.BigEndian.PutUint32(name[16:], uint32(model.Mix(^x)))
	return name
}

func (p *population) passkey(member model.MemberID) (key model.Passkey) {
	name := p.name(0, uint64(member))
	hex.Encode(key[:], name[:len(key)/2])
	return key
}

func (p *population) infoHash(torrent uint32) model.InfoHash { return p.name(1, uint64(torrent)) }

func (p *population) peerID(index int) (id model.PeerID) {
	launch := p.restarts + uint64(atomic.LoadUint32(&p.peers[index].reboots))
	name := p.name(2, launch<<40+uint64(index*p.options.Parts+p.options.Part))
	hex.Encode(id[copy(id[:], "-qB4520-"):], name[:6])
	return id
}

// loopbackEndpoint gives each member an address of its own in 127/8.
func (p *population) loopbackEndpoint(index int) netip.AddrPort {
	var addr [4]byte
	binary.BigEndian.PutUint32(addr[:], 127<<24+1<<16+p.peers[index].member%(250<<16))
	return netip.AddrPortFrom(netip.AddrFrom4(addr), uint16(1024+index%60000))
}

// endpoint returns the one at which the tracker lists a watched peer.
func (p *population) endpoint(index int) netip.AddrPort {
	own := p.loopbackEndpoint(index)
	return netip.AddrPortFrom(cmp.Or(p.sharedAddr, own.Addr()), own.Port())
}

// restart gives every client a new peer id and key. All their bytes must be acknowledged.
func (p *population) restart() {
	p.restarts++
	for i := range p.peers {
		p.peers[i].beginRun()
		p.peers[i].id.length = 0
	}
}

// advance moves a peer's counters on to its next announce.
func (p *population) advance(index int, random *rand.Rand) {
	e := &p.peers[index]
	if e.stopped {
		if !e.unacknowledged { // or it repeats the stopped
			e.beginRun()
		}
		return
	}
	served := int64(atomic.SwapInt32(&e.served, 0))
	if !e.started { // an unknown peer's counters would be taken as its base
		return
	}
	var received int64
	if e.leecher {
		received = min(1+random.Int64N(16), (torrentBytes-e.pastDown-e.downloaded)/pieceBytes-1)
	}
	sent := served + p.debts[e.torrent].trade(e.member, received)
	e.uploaded, e.downloaded = e.uploaded+sent*pieceBytes, e.downloaded+received*pieceBytes
	e.unacknowledged = e.unacknowledged || sent+received > 0
	p.mayPause(e, random)
}
