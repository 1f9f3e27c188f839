package torrent

import "github.com/lanternhold/lanternhold/internal/core/model"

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

// chargeList returns a member's debt with the announce a. Whichever record was charged last holds it.
func (f *frame) chargeList(sw *swarm, a *model.Announce) uint16 {
	debt := f.listDebtOf(sw, a.Member)
	if a.Event != model.EventStopped {
		debt += debtPerList
	}
	return min(debt, (listsAtOnce+1)*debtPerList)
}

func (f *frame) listDebtOf(sw *swarm, member model.MemberID) uint16 {
	var debt int64
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		stored := p.activity.listDebt
		if f.policy.Follows(model.SettledLists) {
			stored &^= returnsMask
		}
		if sinceMs := f.clock.NowMs - p.heardAtMs; sinceMs < f.policy.IntervalMs {
			debt = max(debt, int64(stored)-sinceMs*listsPerInterval*debtPerList/f.policy.AnnounceIntervalMs())
		}
	}
	return uint16(debt)
}

// listCharge is what a record is to hold after an announce.
type listCharge struct {
	debt, returns uint16
	// past says that the announce does not renew its record.
	past bool
}

// listChargeOf counts a redirect and one request that follows it as one announce.
func (f *frame) listChargeOf(who *sender, t *tally) listCharge {
	p, isPast := &who.swarm.peers[who.self], t.tense >= past
	switch returns := p.activity.listDebt & returnsMask; {
	case t.Ask:
		return listCharge{who.listDebt, min(returns+1, returnsMask), isPast}
	case t.Returned && returns > 0:
		return listCharge{f.listDebtOf(who.swarm, p.member), returns - 1, isPast}
	default:
		return listCharge{who.listDebt, returns, isPast}
	}
}

// settleList stores a charge once its announce is recorded. A debt drains from when its record was
// last heard, and for an interval at most. An announce that cannot be charged gets the short list.
func (f *frame) settleList(ack *acknowledgement, charge listCharge) {
	sinceMs := f.clock.NowMs - ack.swarm.peers[ack.self].heardAtMs
	if sinceMs != 0 && (!charge.past || sinceMs >= min(f.policy.IntervalMs, f.policy.AnnounceIntervalMs())/2) {
		ack.listDebt = (listsAtOnce + 1) * debtPerList
		return
	}
	ack.listDebt = (charge.debt + returnsMask) &^ returnsMask
	drained := uint16(sinceMs*listsPerInterval*debtPerList/f.policy.AnnounceIntervalMs()+returnsMask) &^ returnsMask
	ack.swarm.edit(ack.self).activity.listDebt = (ack.listDebt + drained) | charge.returns
}

// rationed reports whether an announce with that debt gets the short list. A storm's lists
// are of a member's own neighbours anyway, and an audited member's may hold the witness to dial.
func (sw *swarm) rationed(member model.MemberID, listDebt uint16) bool {
	return listDebt > listsAtOnce*debtPerList && sw.listed() > rationedFrom && sw.storm == nil &&
		(!sw.watched || !sw.buffer.UnderAudit(member))
}

// pickShort is pick for the short list. Each place in it has a key that lasts for an interval. So the member
// cannot move the list by the number that it asks for, by its role, or by adding peers of its own.
func (t *scratch) pickShort(sw *swarm, p *peer, want int, keys draws) {
	leechers, seeders := sw.lists[roleLeecher], sw.lists[roleSeeder]
	if p.role == roleSeeder {
		if seeders = nil; sw.isolates(p.member) {
			leechers = nil
		}
		want = sw.ration(p.member, want, len(leechers)+len(t.witnesses), new(keys))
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
		n := (jumpHash(draws(model.Mix(uint64(keys)+uint64(turn%2))), size) + turn/2) % size
		if n >= len(list) {
			t.picks = append(t.picks, ^int32(n-len(list)))
		} else if member := sw.peers[list[n]].member; member != p.member && !sw.isolates(member) {
			t.picks = append(t.picks, list[n])
		}
	}
}

// jumpHash is the jump consistent hash of Lamping and Veach: as size grows, a key keeps its place or moves to the new one.
func jumpHash(key draws, size int) (place int) {
	const scale = 1 << 30
	for next := int64(0); next < int64(size); next = (next + 1) * scale / int64(key.below(scale)+1) {
		place = int(next)
	}
	return place
}
