package torrent

// A member's records are bounded, and nobody is refused for it. An announce walks all of its
// member's records in the swarm, so those are few, and the rest go to the cold log (retire.go).
// Once the quota is scarce a new peer id takes over an old record instead. That record keeps
// its history, so no replay counts twice.

// SpareRecordsMax bounds, over all torrents, the peer ids that one member has a record of
// besides its first on each. The shards share it equally. In the cold log that is about 25 MB.
const SpareRecordsMax = 400_000

// These are chosen, above what honest clients need.
const (
	// UnlistedPerMemberMax is how many records a swarm holds for a member beyond its listed peers.
	UnlistedPerMemberMax = 64
	// reassignedMax bounds the records of a member that each of its new peer ids is looked for in.
	reassignedMax = 4
)

// quota says how much of SpareRecordsMax a member has left.
type quota uint8

const (
	ample quota = iota
	// scarce is the last quarter. It is kept for further live clients, which would put each
	// other out of the lists if they took turns with one record.
	scarce
	spent
)

// busyRecords is the most of a member's share that others' records in the cold log can take.
func (s *Shard) busyRecords() int { return SpareRecordsMax / s.layout.TorrentShards / 8 }

// addRecord appends an unlisted record to a swarm, and returns its index.
func (s *Shard) addRecord(sw *swarm, p *peer) int32 {
	if n := len(sw.peers); n == cap(sw.peers) && n < packedItemsMax {
		s.packing.loose++
	}
	i := sw.add(p)
	if sw.peers[i].older != noPeer {
		s.spares[p.member]++
	}
	return i
}

// countSpares adds each of a swarm's spare records to its member's count, sign times.
func (s *Shard) countSpares(sw *swarm, sign int) {
	for i := range sw.peers {
		if p := &sw.peers[i]; p.older != noPeer {
			s.spares[p.member] += sign
			if s.spares[p.member] == 0 {
				delete(s.spares, p.member)
			}
		}
	}
}

// RecordsPerMemberMax bounds the records of one member in one swarm at feature level 1.
const RecordsPerMemberMax = 4096
