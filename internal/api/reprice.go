package api

import (
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Reprice corrects every member for a period's mistaken multipliers.
var Reprice = operation("reprice", "POST /v1/reprice", ScopeAdmin,
	"Correct all members as if the multipliers that were both set and replaced within a period had never been set. A repeat corrects only what is left.",
	func(c call, r *reprice.RepricingRequest) (reprice.Repriced, error) {
		if err := c.needRule(model.OperatorsTools); err != nil {
			return reprice.Repriced{}, err
		}
		return c.repricer().Run(r, c.act)
	}, slow)

func (c call) repricer() *reprice.Cluster {
	return &reprice.Cluster{
		Caller: c.Cluster, Directory: c.Directory, Layout: c.Layout, NowMs: c.NowMs, Logger: c.Logger, WalkHistory: c.walk,
		AdmitReads: func() error { return c.enter(bulkRoom) },
		RecordedClaims: func(hash model.InfoHash, startMs int64) ([]evidence.Claim, error) {
			return c.recordedClaims(windowKey{hash, startMs})
		},
	}
}

// finishRepricings corrects what has come or been paid since staff's orders.
func (s *Service) finishRepricings() error {
	reader := s.newCall(&Principal{Name: "repricing"})
	defer reader.leave()
	finish := reader.repricer().Finisher()
	_, _, err := fromServing(s.Layout.MemberGroups(), func(shard fsm.Group) (None, error) { return None{}, finish(shard) })
	return err
}
