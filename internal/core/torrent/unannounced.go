package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// billUnannounced takes bytes that have counted with no announce through the stages that an announce's would pass.
// They lie between from and k's count, and those without an offer get terms.
func (s *Shard) billUnannounced(sw *swarm, p *peer, k *account, from proof.Pair, terms multipliers) bill {
	to := k.paid()
	if !s.policy.Follows(model.WaitsEnd) {
		return k.terms.bill(from, to, terms, false)
	}
	from = sumOf(from, k.elsewhere.take(excessOf(to, from)))
	// No announce says whether the site has rules to repeat, so a download across a restore always waits for that answer.
	b := k.terms.bill(from, to, terms, true)
	if downloaded := excessOf(to, from).Down; sw.hasCanaries && downloaded > 0 {
		b.leaveOut(sw.buffer.Canaries.HearCounted(&model.Announce{Member: p.member, PeerID: p.id}, downloaded, s.moment()))
	}
	return b
}
