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
)

// chargeList returns a member's debt with the announce a. Whichever record was charged last holds it.
func (f *frame) chargeList(sw *swarm, a *model.Announce) uint16 {
	var debt int64
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		if sinceMs := f.clock.NowMs - p.heardAtMs; sinceMs < f.policy.IntervalMs {
			debt = max(debt, int64(p.activity.listDebt)-sinceMs*listsPerInterval*debtPerList/f.policy.AnnounceIntervalMs())
		}
	}
	if a.Event != model.EventStopped {
		debt += debtPerList
	}
	return uint16(min(debt, (listsAtOnce+1)*debtPerList))
}

// rationed reports whether an announce with that debt gets the short list. A storm's lists
// are of a member's own neighbours anyway, and an audited member's may hold the witness to dial.
func (sw *swarm) rationed(member model.MemberID, listDebt uint16) bool {
	return listDebt > listsAtOnce*debtPerList && sw.listed() > rationedFrom && sw.storm == nil &&
		(!sw.watched || !sw.buffer.UnderAudit(member))
}
