package peerlist

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A member that announces again and again would be shown a new sample each time, and so collect
// a large swarm's addresses. Each announce therefore adds to the member's debt on that torrent,
// which drains with time. While it is over the allowance, the member gets a short list that
// stays the same for an interval. The announce is acknowledged and counted as ever.

const (
	// listsAtOnce is derived: two clients that start and finish, each over both address families.
	listsAtOnce = 8
	// listsPerInterval is derived: aria2 announces six times in a default interval, over both families.
	listsPerInterval = 16
	// rationedFrom is the usual length of a list. A smaller swarm is known after one.
	rationedFrom = 50
	// rationedPeers is chosen. It is enough to join a swarm by.
	rationedPeers = 10

	debtPerList = 256
	// returnsMask is the lowest bits of a stored debt. They count the record's redirects that have yet to be followed.
	returnsMask = 3
)

// ChargeList returns a member's debt with the announce a. Whichever record was charged last holds it.
func (s *Lister) ChargeList(sw *swarms.Swarm, a *model.Announce) uint16 {
	return charged(s.listDebtOf(sw, a.Member, returnsMask), a)
}

func charged(debt uint16, a *model.Announce) uint16 {
	if a.Event != model.EventStopped {
		debt += debtPerList
	}
	return min(debt, (listsAtOnce+1)*debtPerList)
}

// listDebtOf returns a member's present debt, of which some stored bits are no part. sw may be nil.
func (s *Lister) listDebtOf(sw *swarms.Swarm, member model.MemberID, otherBits uint16) uint16 {
	if sw == nil {
		return 0
	}
	var debt int64
	for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		stored := p.Activity.ListDebt &^ otherBits
		if sinceMs := s.Clock.NowMs - p.HeardAtMs; sinceMs < s.Policy.IntervalMs {
			debt = max(debt, int64(stored)-sinceMs*listsPerInterval*debtPerList/s.Policy.AnnounceIntervalMs())
		}
	}
	return uint16(debt)
}

// Charge is what a record is to hold after an announce.
type Charge struct {
	debt, returns uint16
	// past says that the announce does not renew its record.
	past bool
}

// ListChargeOf counts a redirect and one request that follows it as one announce.
func (s *Lister) ListChargeOf(sw *swarms.Swarm, self int32, debt uint16, t *account.Tally) Charge {
	p, isPast := sw.At(self), t.Tense >= account.Past
	switch returns := p.Activity.ListDebt & returnsMask; {
	case t.Ask:
		return Charge{debt, min(returns+1, returnsMask), isPast}
	case t.Returned && returns > 0:
		return Charge{s.listDebtOf(sw, p.Member, returnsMask), returns - 1, isPast}
	default:
		return Charge{debt, returns, isPast}
	}
}

// SettleList stores a charge once its announce is recorded. A debt drains from when its record was
// last heard, and for an interval at most. An announce that cannot be charged gets the short list.
func (s *Lister) SettleList(ack *Ack, charge Charge) {
	sinceMs := s.Clock.NowMs - ack.Swarm.At(ack.Self).HeardAtMs
	if sinceMs != 0 && (!charge.past || sinceMs >= min(s.Policy.IntervalMs, s.Policy.AnnounceIntervalMs())/2) {
		ack.ListDebt = (listsAtOnce + 1) * debtPerList
		return
	}
	ack.ListDebt = (charge.debt + returnsMask) &^ returnsMask
	drained := uint16(sinceMs*listsPerInterval*debtPerList/s.Policy.AnnounceIntervalMs()+returnsMask) &^ returnsMask
	ack.Swarm.Edit(ack.Self).Activity.ListDebt = (ack.ListDebt + drained) | charge.returns
}

// rationed reports whether an announce with that debt gets the short list. A storm's lists
// are of a member's own neighbours anyway, and an audited member's may hold the witness to dial.
func rationed(sw *swarms.Swarm, member model.MemberID, listDebt uint16) bool {
	return listDebt > listsAtOnce*debtPerList && sw.ListedCount() > rationedFrom && sw.Storm == nil &&
		(!sw.Watched || !sw.Buffer.UnderAudit(member))
}

// pickShort is pick for the short list. Each place in it has a key that lasts for an interval. So the member
// cannot move the list by the number that it asks for, by its role, or by adding peers of its own.
func (t *scratch) pickShort(sw *swarms.Swarm, p *swarms.Peer, want int, keys Draws) {
	leechers, seeders := sw.List(swarms.RoleLeecher), sw.List(swarms.RoleSeeder)
	if p.Role == swarms.RoleSeeder {
		if seeders = nil; isolates(sw, p.Member) {
			leechers = nil
		}
		want = ration(sw, p.Member, want, len(leechers)+len(t.witnesses), new(keys))
	}
	t.picks = t.picks[:0]
	// Leechers and seeders take turns, and each could fill the list.
	for turn := 0; turn < 2*rationedPeers && len(t.picks) < want; turn++ {
		list, size := leechers, len(leechers)+len(t.witnesses)
		if turn%2 == 1 {
			list, size = seeders, len(seeders)
		}
		if size <= turn/2 {
			continue
		}
		// A run of places from one that moves only to a newcomer.
		n := (jumpHash(Draws(model.Mix(uint64(keys)+uint64(turn%2))), size) + turn/2) % size
		if n >= len(list) {
			t.picks = append(t.picks, witnessPick(n-len(list)))
		} else if member := sw.At(list[n]).Member; member != p.Member && !isolates(sw, member) {
			t.picks = append(t.picks, sw.Contact(list[n]))
		}
	}
}

// jumpHash is the jump consistent hash of Lamping and Veach: as size grows, a key keeps its place or moves to the new one.
func jumpHash(key Draws, size int) (place int) {
	const scale = 1 << 30
	for next := int64(0); next < int64(size); next = (next + 1) * scale / int64(key.Below(scale)+1) {
		place = int(next)
	}
	return place
}
