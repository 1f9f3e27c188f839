package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// The record of a running client that echoes may be forgotten. It then leaves a second tag, of the counters that it has paid.
// If the client returns with the tracker id of just those, no later byte has been counted, and its rise counts at its next echo.

func paidTag(identity uint64, counter proof.Pair) uint64 {
	return model.Mix(identity + model.Mix(uint64(counter.Up)+model.Mix(uint64(counter.Down))))
}

// appendPaidTag adds that of k, which is about to be forgotten, to the tag of its identity.
func (s *Registry) appendPaidTag(tags []uint64, k *account.Account) []uint64 {
	last := k.Latest()
	if echoes, _ := k.Counter.Returns(); !echoes || last.Stopped || k.Heritage.Present || !s.Policy.Follows(model.ForgottenClientsGoOn) {
		return tags
	}
	return append(tags, paidTag(tags[0], proof.Pair{Up: last.Uploaded, Down: last.Downloaded}))
}

// noteReturn takes each request of a client that is in doubt. Only the last of those can be answered by its next echo.
func (s *Registry) noteReturn(sw *swarms.Swarm, k *account.Account, a *model.Announce) {
	atMs, paid := proof.Peek(&a.Echo)
	f, said := sw.Forgotten[a.Member], proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	if k.FirstRise = (account.FirstRise{}); atMs != 0 && account.ExcessOf(paid, said) == (proof.Pair{}) && f.Holds(paidTag(identityTag(&a.PeerID, k.Key), paid)) {
		s.teller.DeferRise(k, a, account.ExcessOf(said, paid), min(atMs, s.Clock.NowMs))
	}
}
