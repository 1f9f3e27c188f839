package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unseenShare is chosen: this share of honest claims is of members that keep serving leechers whom the tracker cannot see.
const unseenShare = 0.005

// claimScore returns the score that a verdict states. The checks take each swarm's unseen leechers for a new accident,
// so they grow ever surer of a member that always has some. Its claims are as likely as an inflater's, which bounds the
// likelihood ratio at 1/unseenShare. That is for a member that has shown the data, until audits show it to inflate.
func (s *scorer) claimScore(a *assessment, i int, impossible bool) evidence.ClaimScore {
	e, score := &a.entries[i], a.Results[i].Score()
	if !s.in.Policy.Follows(model.BoundedConfidence) || score <= 0 || impossible || !e.sendsGoodData() || e.prior.Inflates || e.prior.Convicted {
		return score
	}
	honest := unseenShare + float64((1-unseenShare)*exact.Exp(-exact.Fixed(score).Float()))
	return evidence.ClaimScore(exact.Fix(-exact.Log(honest)))
}
