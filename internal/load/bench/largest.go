package bench

import "math/rand/v2"

// The largest site that Lanternhold is built for. A real one is listed with 20 million peers on 3.7 million torrents.
const (
	largestPeers, largestTorrents, largestMembers = 25_000_000, 5_000_000, 50_000
	// peersPerMemberMin keeps a small share of that site from having members without a peer.
	peersPerMemberMin = 10
)

// shape says how a community's peers are spread.
type shape struct {
	// memberSkew and swarmSkew are the Zipf exponents of peers by member, and by torrent.
	memberSkew, swarmSkew float64
	// idlePercent of the peers are seeders that are spread evenly over the torrents instead.
	idlePercent int
}

var (
	// In usualShape the heaviest member holds thousands of torrents.
	usualShape = shape{memberSkew: 0.6, swarmSkew: 0.85}
	// In largestShape it holds one peer in 125, and most swarms are three to six idle seeders.
	largestShape = shape{memberSkew: 0.643, swarmSkew: 0.6, idlePercent: 80}
)

func (o *Options) shape() shape {
	if o.LargestSite > 0 {
		return largestShape
	}
	return usualShape
}

// sized returns the options with the numbers that LargestSite stands for.
func (o Options) sized() *Options {
	if o.LargestSite > 0 {
		o.Peers, o.Torrents = int(o.LargestSite*largestPeers), int(o.LargestSite*largestTorrents)
		o.Members = min(int(max(1, o.LargestSite)*largestMembers), o.Peers/peersPerMemberMin)
	}
	return &o
}

// drawTorrent returns the torrent of one peer.
func (s shape) drawTorrent(random *rand.Rand, torrents int) (torrent int, idle bool) {
	if s.idlePercent > 0 && random.IntN(100) < s.idlePercent {
		return random.IntN(torrents), true
	}
	return zipf(random, torrents, s.swarmSkew), false
}
