package api

import (
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Retention says which windows have expired.
type Retention struct {
	KeptFromMs []int64 `json:"kept_from" help:"For each torrent shard, the time before which windows may have been deleted."`
}

// RecordedRetention lets a replay tell a window that has expired from one that is lost.
var RecordedRetention = operation("recorded.retention", "GET /v1/recorded/retention", ScopeReview,
	"How far back each torrent shard keeps its windows, for lanternhold replay.",
	func(c call, _ *None) (Retention, error) {
		times, err := fanout.Each(c.Layout.TorrentGroups(), c.keptFromMs)
		return Retention{times}, err
	})

// keptFromMs returns the time before which a shard may have deleted windows. Below
// feature level 3 a shard cannot be asked, and the policy in force stands in.
func (s *Service) keptFromMs(shard fsm.Group) (int64, error) {
	policy := s.Directory.Policy()
	switch {
	case policy.Follows(model.ServedTime):
		kept, err := torrent.ReadRetention.Call(s.Cluster, shard, new(codec.Empty))
		return kept.KeptFromMs, err
	case policy.InputsKeptMs == 0:
		return 0, nil
	}
	return s.NowMs() - policy.InputsKeptMs, nil
}
