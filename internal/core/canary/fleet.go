package canary

import (
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// OfferEveryMs is how often a machine must offer its ports, given the announce interval.
func OfferEveryMs(intervalMs int64) int64 { return min(intervalMs/2, 60_000) }

// offersMissed is after how many a machine's ports are no longer handed out.
const offersMissed = 3

// Fleet is the ports of the machines that have lately offered some. Its zero value is empty.
type Fleet struct {
	pools    []pool // in order of host, IPv4 first
	secret   uint64
	suspects []model.MemberID // in rising order
	// spareFreeAtMs is when all spare canaries will be available again.
	spareFreeAtMs int64
}

// pool is one machine's endpoints in one address family. It is never empty.
type pool struct {
	host        model.HostID
	endpoints   []netip.AddrPort
	offeredAtMs int64
}

func (p *pool) Code(c *codec.Coder) {
	codec.Uint(c, &p.host)
	if codec.SliceOf(c, &p.endpoints, codec.AddrPort); len(p.endpoints) == 0 {
		c.Fail("a pool of canaries is empty")
	}
	codec.Int(c, &p.offeredAtMs)
}

// Code implements codec.Value.
func (f *Fleet) Code(c *codec.Coder) {
	codec.Slice(c, &f.pools)
	codec.Uint(c, &f.secret)
	codec.Slice(c, &f.suspects)
	codec.Int(c, &f.spareFreeAtMs)
}

// SuspectsMax bounds the members that get canaries even as idle seeders.
const SuspectsMax = 16_384

// Suspect replaces those members.
func (f *Fleet) Suspect(members []model.MemberID) {
	if !f.Empty() {
		f.suspects = slices.Sorted(slices.Values(members[:min(len(members), SuspectsMax)]))
	}
}

// Suspects reports whether a member is one of them.
func (f *Fleet) Suspects(member model.MemberID) bool {
	_, found := slices.BinarySearch(f.suspects, member)
	return found
}

// A seeder with no download on record may be a ghost, even where nobody admits to leeching. Such seeders share
// sparesPerInterval pairs of canaries in each shard, in torrents of at least spareSizeMin. Both are chosen.
const sparesPerInterval, spareSizeMin = 64, 256 << 20

// HasSpare reports whether one of those is available for a torrent of a size.
func (f *Fleet) HasSpare(size int64, at Moment) bool {
	return size >= spareSizeMin && f.spareFreeAtMs < at.NowMs+at.Policy.IntervalMs
}

// TakeSpare uses it.
func (f *Fleet) TakeSpare(at Moment) {
	f.spareFreeAtMs = max(f.spareFreeAtMs, at.NowMs) + max(1, at.Policy.IntervalMs/sparesPerInterval)
}

// Empty reports whether no machine has ports.
func (f *Fleet) Empty() bool { return len(f.pools) == 0 }

// Offer replaces a machine's ports.
func (f *Fleet) Offer(ports *model.CanaryPorts, nowMs int64) {
	f.drop(func(p pool) bool { return p.host == ports.Host })
	for _, ipv4 := range []bool{true, false} {
		endpoints := slices.DeleteFunc(slices.Clone(ports.Endpoints), func(e netip.AddrPort) bool { return e.Addr().Is4() != ipv4 })
		if len(endpoints) > 0 {
			f.pools, f.secret = append(f.pools, pool{ports.Host, endpoints, nowMs}), model.Mix(f.secret^ports.Seed)
		}
	}
	slices.SortStableFunc(f.pools, func(a, b pool) int { return cmp.Compare(a.host, b.host) })
}

// Expire drops the machines that are silent or revoked.
func (f *Fleet) Expire(at Moment) {
	sinceMs := at.Clock.Ago(offersMissed * OfferEveryMs(at.Policy.IntervalMs))
	f.drop(func(p pool) bool { return p.offeredAtMs < sinceMs || at.Policy.Revokes(p.host) })
}

func (f *Fleet) drop(selects func(pool) bool) {
	if f.pools = slices.DeleteFunc(f.pools, selects); f.Empty() {
		*f = Fleet{} // as a snapshot would restore it
	}
}

// post is one canary.
type post struct {
	host     model.HostID
	endpoint netip.AddrPort
}

// draw returns canaries of two machines that reaches approves, if there are two.
func (f *Fleet) draw(seed uint64, reaches func(netip.Addr) bool) (pair [2]post, ok bool) {
	random, candidates := model.Mix(f.secret^seed), uint64(0)
	below := func(n uint64) uint64 {
		random = model.Mix(random + f.secret + 1)
		return random % n
	}
	var chosen [2]*pool
	for i := range f.pools {
		p := &f.pools[i]
		if !reaches(p.endpoints[0].Addr()) {
			continue
		}
		slot := candidates // reservoir sampling
		if candidates++; slot >= 2 {
			slot = below(candidates)
		}
		if slot < 2 {
			chosen[slot] = p
		}
	}
	if candidates < 2 {
		return pair, false
	}
	for i, p := range chosen {
		pair[i] = post{p.host, p.endpoints[below(uint64(len(p.endpoints)))]}
	}
	return pair, true
}

// Moment is a shard's time and rules.
type Moment struct {
	NowMs  int64
	Policy *model.Policy
	// Clock counts served time, so that nobody seems silent for an outage.
	Clock interface{ Ago(servedMs int64) int64 }
}

// AnsweredSinceMs returns the time before which an idle canary no longer takes calls.
func (m Moment) AnsweredSinceMs() int64 { return m.intervalsAgo(openIntervals) }

func (m Moment) byStaff() bool { return m.Policy.Follows(model.ChargesByStaff) }

func (m Moment) intervalsAgo(intervals int64) int64 {
	return m.Clock.Ago(intervals * m.Policy.IntervalMs)
}

// ClientName goes with a PeerID.
const ClientName = "qBittorrent/4.5.2"

// PeerID returns the id under which a canary is listed and answers. Some clients hang up if the two differ.
func PeerID(hash model.InfoHash, endpoint netip.AddrPort) (id model.PeerID) {
	const prefix, alphabet = "-qB4520-", "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	sum := sha256.Sum256(endpoint.AppendTo(hash[:]))
	for i := copy(id[:], prefix); i < len(id); i++ {
		id[i] = alphabet[int(sum[i])%len(alphabet)]
	}
	return id
}
