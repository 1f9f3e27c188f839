package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member's records are bounded. An announce walks all of its member's records in the swarm, so
// those are few, and the rest go to the cold log (retire.go). Once the quota is scarce, ended records
// are forgotten instead (forgotten.go). A client is refused only if live ones have used up all of it.

// SpareRecordsMax bounds, over all torrents, the peer ids that one member has a record of
// besides its first on each. The shards share it equally. In the cold log that is about 25 MB.
const SpareRecordsMax = 400_000

// These are chosen, above what honest clients need.
const (
	// UnlistedPerMemberMax is how many records a swarm holds for a member beyond its listed peers.
	UnlistedPerMemberMax = 64
)

// quota says how much of SpareRecordsMax a member has left.
type quota uint8

const (
	ample quota = iota
	// scarce is the last quarter. It is kept for further live clients.
	scarce
	spent
)

// busyRecords is the most of a member's share that others' records in the cold log can take.
func (s *Shard) busyRecords() int { return s.quotaShare() / 8 }

// addRecord appends an unlisted record to a swarm, and returns its index.
func (s *Shard) addRecord(sw *swarm, p *peer) int32 {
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

// RecordsPerMemberMax bounds the records of one member in one swarm, whatever the policy.
const RecordsPerMemberMax = 4096

func (s *Shard) quotaOf(member model.MemberID) quota {
	share := s.quotaShare()
	switch used := s.spares[member] + s.retired.Charged(uint64(member), s.busyRecords()); {
	case used >= share:
		return spent
	case used >= share-share/4:
		return scarce
	}
	return ample
}

// recordsMax is how many of a member's records fill its share of a swarm.
func (f *frame) recordsMax() int {
	if f.policy.PeersPerMember == 0 {
		return RecordsPerMemberMax
	}
	return int(min(f.policy.PeersPerMember+UnlistedPerMemberMax, RecordsPerMemberMax))
}

var errTooManyClients = fsm.Refuse(fsm.Forbidden, "this account runs too many clients at once")

// enrol returns a record for the unknown client that sends a.
func (s *Shard) enrol(sw *swarm, a *model.Announce) (int32, error) {
	self, err := s.place(sw, a, false)
	if err == nil && sw.mayHaveForgotten(a) {
		s.beginInDoubt(sw, sw.edit(self))
	}
	return self, err
}

// place returns an empty, unlisted record with a's peer id. It takes the place of an earlier life of the same client,
// so that restarts do not grow a swarm. recalled says that the client has a record in the cold log.
func (s *Shard) place(sw *swarm, a *model.Announce, recalled bool) (int32, error) {
	records, quota := sw.recordsOf(a.Member), s.quotaOf(a.Member)
	full := records >= s.recordsMax()
	i := int32(noPeer)
	if !recalled && !sw.mayHaveForgotten(a) { // or a may be a replay, at the endpoint of a live client
		i = s.earlierLife(sw, a, quota)
	}
	if i == noPeer && (full || quota != ample) {
		i = s.leastNeeded(sw, a.Member, full || quota == spent)
	}
	switch exhausted := quota == spent && records > 0 && !recalled; {
	case i == noPeer && (full || exhausted):
		return noPeer, errTooManyClients
	case i == noPeer:
		return s.addRecord(sw, &peer{member: a.Member, id: a.PeerID, role: roleGone, heardAtMs: s.clock.NowMs}), nil
	}
	s.vacate(sw, i)
	p := sw.edit(i)
	*p = peer{member: a.Member, id: a.PeerID, role: roleGone, heardAtMs: s.clock.NowMs, older: p.older, address: p.address, flags: p.flags & flagWide}
	return i, nil
}

// earlierLife returns the member's record at a's endpoint, if a's client may take its place, or noPeer.
func (s *Shard) earlierLife(sw *swarm, a *model.Announce, quota quota) int32 {
	var k account
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		// One that has come back before may be a second client that names the same port.
		p := &sw.peers[i]
		if p.flags&flagRecalled != 0 || !sw.listensAt(p, a.Addr) {
			continue
		}
		if p.listed() && (a.CountOnly || s.overtaken(a)) {
			continue // a has no authority over a peer that was admitted since
		}
		s.load(p, &k)
		// The last report of an interrupted download may still come, and bears on a's snatch.
		interrupted := (k.download.fetched || s.fetchesTheRest(a, &k)) && a.Left == 0
		retires := quota == ample && !interrupted && !s.awaitsTick(&k) && s.mayRetire(p, &k)
		if retires || quota != ample && a.Event == model.EventStarted {
			return i
		}
	}
	return noPeer
}

// leastNeeded returns the member's unlisted record that is best spared, or noPeer. Unless it is forced it leaves those
// that another has replaced, since a replay can do that to a live client, and so can a second client behind one NAT.
func (s *Shard) leastNeeded(sw *swarm, member model.MemberID, forced bool) int32 {
	const ended, replacedInDoubt, replaced = 0, 1, 2
	best, bestRank := int32(noPeer), 0
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		p, rank := &sw.peers[i], ended
		switch {
		case p.listed(), p.flags&flagReplaced != 0 && !forced:
			continue
		case p.flags&flagReplaced == 0:
		case s.isInDoubt(p):
			rank = replacedInDoubt
		default:
			rank = replaced
		}
		if best == noPeer || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(p.heardAtMs, sw.peers[best].heardAtMs)) <= 0 {
			best, bestRank = i, rank
		}
	}
	return best
}

// vacate retires or forgets the client of a record.
func (s *Shard) vacate(sw *swarm, i int32) {
	if sw.peers[i].listed() {
		s.unlist(sw, i)
	}
	var k account
	p := sw.edit(i)
	if s.load(p, &k); s.mayRetire(p, &k) {
		s.retire(sw, p)
	} else {
		s.forget(sw, p, &k)
	}
	s.counters.release(p)
	sw.setEndpoints(p, endpoints{})
}
