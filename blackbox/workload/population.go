package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
)

const (
	torrentBytes = 10 << 30
	importLines  = 50_000
	// probes is how many torrents are announced to at even steps. They are
	// many more than the shards, so a stalled shard shows as a gap in one.
	probes = 64
)

// seeder is idle seeder number i. Swarm sizes follow Zipf, and a few members hold thousands of torrents.
func (w *Workload) seeder(i int) client.Announce {
	draw := rand.New(rand.NewPCG(uint64(i), 0))
	const flatHead = 10 // keeps the largest swarm near a hundredth of all peers
	torrent := flatHead*math.Pow(float64(w.Torrents+flatHead)/flatHead, draw.Float64()) - flatHead
	if i < probes {
		torrent = float64(i)
	}
	member := 1 + float64(w.Members)*math.Pow(draw.Float64(), 2)
	return client.Announce{Member: int32(member), Torrent: int32(torrent), Peer: int64(i), Port: 1024 + i%60_000}
}

func (w *Workload) stormTorrent() int32 { return int32(w.Torrents + snatchedTorrents) }

func memberLine(lines []byte, member int32) []byte {
	return fmt.Appendf(lines, `{"type":"member","id":%d,"passkey":%q}`+"\n", member, client.Passkey(member))
}

func torrentLine(lines []byte, torrent int32) []byte {
	return fmt.Appendf(lines, `{"type":"torrent","info_hash":%q,"size":%d,"piece_length":%d}`+"\n",
		client.Hex(client.InfoHash(torrent)), torrentBytes, 1<<20)
}

func (w *Workload) seederLine(lines []byte, i int32) []byte {
	a := w.seeder(int(i))
	return fmt.Appendf(lines,
		`{"type":"peer","member":%d,"info_hash":%q,"peer_id":%q,"ip":"198.18.%d.%d","port":%d,"uploaded":0,"downloaded":0,"left":0}`+"\n",
		a.Member, client.Hex(client.InfoHash(a.Torrent)), client.Hex(client.PeerID(a.Peer)), i>>8&255, i&255, a.Port)
}

func (w *Workload) importLines(lines []byte) bool {
	_, ok := w.call(client.Call{Token: w.Token, Path: "/v1/import", Body: lines})
	return ok
}

// importRange imports the lines numbered from first to last.
func (w *Workload) importRange(first, last int32, line func([]byte, int32) []byte) bool {
	for first <= last {
		var lines []byte
		for end := min(last, first+importLines-1); first <= end; first++ {
			lines = line(lines, first)
		}
		if !w.importLines(lines) {
			return false
		}
	}
	return true
}

// populate imports the crowd, and after it the cheats and the torrents whose snatches are counted, and that of the storm.
func (w *Workload) populate() bool {
	w.record.Probes = probes
	w.lastMember.Store(int32(w.Members + cheats))
	w.lastTorrent.Store(int32(w.Torrents + snatchedTorrents))
	w.lastPeer.Store(int64(w.Peers - 1))
	return w.importRange(1, w.lastMember.Load(), memberLine) &&
		w.importRange(0, w.lastTorrent.Load(), torrentLine) &&
		w.importRange(0, int32(w.Peers-1), w.seederLine)
}

func (w *Workload) readPolicy() bool {
	var policy struct {
		WindowMs   int64 `json:"window_ms"`
		IntervalMs int64 `json:"interval_ms"`
	}
	_, ok := w.call(client.Call{Token: w.Token, Path: "/v1/policy", Reply: &policy})
	w.record.Window = time.Duration(policy.WindowMs) * time.Millisecond
	w.record.Interval = time.Duration(policy.IntervalMs) * time.Millisecond
	return ok
}
