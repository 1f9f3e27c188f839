package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The record of a running client that echoes may be forgotten. It then leaves a second tag, of the counters that it has paid.
// If the client returns with the tracker id of just those, no later byte has been counted, and its rise counts at its next echo.

func paidTag(identity uint64, counter proof.Pair) uint64 {
	return model.Mix(identity + model.Mix(uint64(counter.Up)+model.Mix(uint64(counter.Down))))
}

// appendPaidTag adds that of k, which is about to be forgotten, to the tag of its identity.
func (f *frame) appendPaidTag(tags []uint64, k *account) []uint64 {
	last := k.latest()
	if echoes, _ := k.counter.Returns(); !echoes || last.Stopped || k.heritage.present || !f.policy.Follows(model.ForgottenClientsGoOn) {
		return tags
	}
	return append(tags, paidTag(tags[0], proof.Pair{Up: last.Uploaded, Down: last.Downloaded}))
}

// noteReturn takes each request of a client that is in doubt. Only the last of those can be answered by its next echo.
func (s *Shard) noteReturn(sw *swarm, k *account, a *model.Announce) {
	atMs, paid := proof.Peek(&a.Echo)
	f, said := sw.forgotten[a.Member], proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	if k.firstRise = (firstRise{}); atMs != 0 && excessOf(paid, said) == (proof.Pair{}) && f.holds(paidTag(identityTag(&a.PeerID, k.key), paid)) {
		s.deferRise(k, a, excessOf(said, paid), min(atMs, s.clock.NowMs))
	}
}

// answersReturn reports whether a brings back the reply to the request that noteReturn has kept.
func (k *account) answersReturn(a *model.Announce) bool {
	_, answered := proof.Peek(new(cmp.Or(a.Ticket, a.Echo)))
	return answered == k.firstRise.base.counter
}
