package api_test

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/replay"
)

func TestAReplayCountsExpiredWindowsAsNoDifference(t *testing.T) {
	for _, founding := range []func(windowMs, intervalMs int64) model.Policy{model.SecondLevelPolicy, model.ThirdLevelPolicy, model.DefaultPolicy} {
		community, _ := apitest.StartAfterUnder(t, founding, "ordinary", simulate.MembersMin, 4*apitest.IntervalMs)
		s := site{community, t}
		replays := func() (all, members api.Replay) {
			run := replay.Run{Client: s.Client}
			if err := run.All(s.Context()); err != nil {
				t.Fatal(err)
			}
			for id := range model.MemberID(20) {
				one := call(s, api.ReplayMember, api.MemberRef{ID: id + 1})
				members.Windows, members.Verdicts = members.Windows+one.Windows, members.Verdicts+one.Verdicts
				members.Expired, members.Differences = members.Expired+one.Expired, members.Differences+one.Differences
			}
			return run.Report(), members
		}
		if _, err := s.Engine.Finish(); err != nil {
			t.Fatal(err)
		}
		err := s.Service.RaiseLevel(model.LevelMax)
		for _, shard := range backtest.Layout.TorrentGroups() {
			err = errors.Join(err, pipeline.SetPolicy(s.Engine.Caller(), shard, new(s.Engine.Directory().Policy())))
		}
		if err != nil {
			t.Fatal(err)
		}
		all, members := replays()
		if members.Windows == 0 || all.Expired+members.Expired > 0 {
			t.Fatalf("at first the replays give %+v and %+v", all, members)
		}

		call(s, api.ChangePolicy, api.PolicyChange{InputsKeptMs: new(int64(model.DayMs))})
		err = s.Engine.Advance(s.Engine.NowMs() + 3*model.DayMs)
		for _, shard := range backtest.Layout.TorrentGroups() {
			err = errors.Join(err, pipeline.SetPolicy(s.Engine.Caller(), shard, new(s.Engine.Directory().Policy())))
			for range 100 { // each deletes one day, and the last releases came weeks after the claims
				_, tickErr := torrent.Tick.Call(s.Engine.Caller(), shard, &torrent.TickRequest{})
				err = errors.Join(err, tickErr)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		// A window without findings expires uncounted.
		allLater, membersLater := replays()
		if got := allLater; got.Windows+got.Differences > 0 || got.Expired == 0 || got.Expired > all.Windows || got.Verdicts != all.Verdicts {
			t.Errorf("the whole replay gave %+v, and then %+v", all, got)
		}
		if got := membersLater; got.Windows+got.Differences > 0 || got.Expired != members.Windows || got.Verdicts != members.Verdicts {
			t.Errorf("the members' replays gave %+v, and then %+v", members, got)
		}
	}
}
