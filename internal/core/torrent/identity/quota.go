package identity

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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
	// searchedBytesMax is how much of their accounts an announce decodes in search of one whose place it may take.
	// That is some dozens of usual ones. If it finds none, it gets a further record.
	searchedBytesMax = 4 << 10
)

// Quota says how much of SpareRecordsMax a member has left.
type Quota uint8

// The levels of a Quota.
const (
	Ample Quota = iota
	// Scarce is the last quarter. It is kept for further live clients.
	Scarce
	Spent
)

// BusyRecords is the most of a member's share that others' records in the cold log can take.
func (s *Registry) BusyRecords() int { return s.QuotaShare() / 8 }

// AddRecord appends an unlisted record to a swarm, and returns its index.
func (s *Registry) AddRecord(sw *swarms.Swarm, p *swarms.Peer) int32 {
	i := sw.Add(p)
	if sw.At(i).Older != swarms.NoPeer {
		s.Spares[p.Member]++
	}
	return i
}

// countSpares adds each of a swarm's spare records to its member's count, sign times.
func (s *Registry) countSpares(sw *swarms.Swarm, sign int) {
	for member := range sw.Spares() {
		if s.Spares[member] += sign; s.Spares[member] == 0 {
			delete(s.Spares, member)
		}
	}
}

// RecordsPerMemberMax bounds the records of one member in one swarm, whatever the policy.
const RecordsPerMemberMax = 4096

func (s *Registry) quotaOf(member model.MemberID) Quota {
	share := s.QuotaShare()
	switch used := s.Spares[member] + s.Retired.Charged(uint64(member), s.BusyRecords()); {
	case used >= share:
		return Spent
	case used >= share-share/4:
		return Scarce
	}
	return Ample
}

// recordsMax is how many of a member's records fill its share of a swarm.
func (s *Registry) recordsMax() int {
	if s.Policy.PeersPerMember == 0 {
		return RecordsPerMemberMax
	}
	return int(min(s.Policy.PeersPerMember+UnlistedPerMemberMax, RecordsPerMemberMax))
}

var errTooManyClients = fsm.Refuse(fsm.Forbidden, "this account runs too many clients at once")

// enrol returns a record for the unknown client that sends a.
func (s *Registry) enrol(sw *swarms.Swarm, a *model.Announce) (int32, error) {
	self, err := s.Place(sw, a, false)
	if err == nil && mayHaveForgotten(sw, a) {
		s.beginInDoubt(sw, sw.Edit(self))
	}
	return self, err
}

// Place returns an empty, unlisted record with a's peer id. It takes the place of an earlier life of the same client,
// so that restarts do not grow a swarm. recalled says that the client has a record in the cold log.
func (s *Registry) Place(sw *swarms.Swarm, a *model.Announce, recalled bool) (int32, error) {
	records, quota := sw.RecordsOf(a.Member), s.quotaOf(a.Member)
	full := records >= s.recordsMax()
	i := int32(swarms.NoPeer)
	if !recalled && !mayHaveForgotten(sw, a) { // or a may be a replay, at the endpoint of a live client
		i = s.earlierLife(sw, a, quota)
	}
	if i == swarms.NoPeer && (full || quota != Ample) {
		i = s.leastNeeded(sw, a.Member, full || quota == Spent)
	}
	switch exhausted := quota == Spent && records > 0 && !recalled; {
	case i == swarms.NoPeer && (full || exhausted):
		return swarms.NoPeer, errTooManyClients
	case i == swarms.NoPeer:
		return s.AddRecord(sw, &swarms.Peer{Member: a.Member, ID: a.PeerID, Role: swarms.RoleGone, HeardAtMs: s.Clock.NowMs}), nil
	}
	s.vacate(sw, i)
	sw.Reuse(i, &swarms.Peer{Member: a.Member, ID: a.PeerID, Role: swarms.RoleGone, HeardAtMs: s.Clock.NowMs})
	return i, nil
}

// earlierLife returns the member's record at a's endpoint, if a's client may take its place, or NoPeer.
func (s *Registry) earlierLife(sw *swarms.Swarm, a *model.Announce, quota Quota) int32 {
	if quota != Ample && a.Event != model.EventStarted {
		return swarms.NoPeer
	}
	var k account.Account
	searched, bounded := 0, s.Policy.Follows(model.BoundedWalks)
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer && (searched < searchedBytesMax || !bounded); i = sw.At(i).Older {
		// One that has come back before may be a second client that names the same port.
		p := sw.At(i)
		if p.Flags&swarms.FlagRecalled != 0 || !sw.ListensAt(p, a.Addr) {
			continue
		}
		if p.Listed() && (a.CountOnly || s.Overtaken(a)) {
			continue // a has no authority over a peer that was admitted since
		}
		if quota != Ample {
			return i
		}
		s.swarms.LoadAccount(p, &k)
		searched += s.swarms.AccountBytes(p)
		// The last report of an interrupted download may still come, and bears on a's snatch.
		interrupted := (k.Download.Fetched || s.teller.FetchesTheRest(a, &k)) && a.Left == 0
		if !interrupted && s.mayRetire(p) && !s.teller.AwaitsTick(&k) {
			return i
		}
	}
	return swarms.NoPeer
}

// leastNeeded returns the member's unlisted record that is best spared, or NoPeer. Unless it is forced it leaves those
// that another has replaced, since a replay can do that to a live client, and so can a second client behind one NAT.
func (s *Registry) leastNeeded(sw *swarms.Swarm, member model.MemberID, forced bool) int32 {
	const ended, replacedInDoubt, replaced = 0, 1, 2
	best, bestRank := int32(swarms.NoPeer), 0
	for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
		p, rank := sw.At(i), ended
		switch {
		case p.Listed(), p.Flags&swarms.FlagReplaced != 0 && !forced:
			continue
		case p.Flags&swarms.FlagReplaced == 0:
		case s.swarms.IsInDoubt(p):
			rank = replacedInDoubt
		default:
			rank = replaced
		}
		if best == swarms.NoPeer || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(p.HeardAtMs, sw.At(best).HeardAtMs)) <= 0 {
			best, bestRank = i, rank
		}
	}
	return best
}

// vacate retires or forgets the client of a record.
func (s *Registry) vacate(sw *swarms.Swarm, i int32) {
	if sw.At(i).Listed() {
		s.Unlist(sw, i)
	}
	p := sw.Edit(i)
	if s.mayRetire(p) {
		s.Retire(sw, p)
	} else {
		var k account.Account
		s.swarms.LoadAccount(p, &k)
		s.forget(sw, p, &k)
	}
	s.swarms.Counters.Release(p)
	sw.SetEndpoints(p, swarms.Endpoints{})
}

// CountRecords adds a swarm's to the shard's counts.
func (s *Registry) CountRecords(sw *swarms.Swarm) {
	s.ListedPeers += sw.ListedCount()
	s.countSpares(sw, +1)
	for _, i := range sw.List(swarms.RoleLeecher) {
		if member := sw.MemberAt(i); sw.LeecherOf(member) == i {
			s.countDownload(member, +1)
		}
	}
}

// undividedQuota says among how many shards a member's records were shared before a split. The keys of
// the cold log hide their torrents, so both halves keep all of it, and that share until it has expired.
type undividedQuota struct {
	shards int
	atMs   int64
}

// KeepQuota comes before the layout changes.
func (s *Registry) KeepQuota() {
	if !s.keepsUndividedQuota() {
		s.undivided.shards = s.Layout.Modulus()
	}
	s.undivided.atMs = s.Clock.NowMs
}

func (s *Registry) keepsUndividedQuota() bool {
	return s.undivided.shards > 0 && s.undivided.atMs >= s.Clock.Ago(s.Policy.HorizonMs())
}

// QuotaShare returns this shard's part of SpareRecordsMax.
func (s *Registry) QuotaShare() int {
	if s.keepsUndividedQuota() {
		return SpareRecordsMax / s.undivided.shards
	}
	return SpareRecordsMax / s.Layout.Modulus()
}

// DropPeers forgets the unlisted records that drop selects.
func (s *Registry) DropPeers(sw *swarms.Swarm, drop func(*swarms.Peer) bool) {
	s.countSpares(sw, -1)
	defer s.countSpares(sw, +1)
	sw.Compact(drop, s.swarms.Counters.Release)
}
