package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// twoShards adds a member whose shard is not that of member 1.
func (s site) twoShards() (other model.MemberID, itsShard fsm.Group) {
	other = 3
	for backtest.Layout.MemberGroup(other) == backtest.Layout.MemberGroup(1) {
		other++
	}
	s.want("POST /v1/import", memberLine(int(other)), 200, "")
	return other, backtest.Layout.MemberGroup(other)
}

func TestTheFeedGoesOnWithoutOneShardAndSkipsNothing(t *testing.T) {
	s := start(t)
	other, shard := s.twoShards()
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.ClaimUnbacked(t, 1, 1)
	s.ClaimUnbacked(t, other, 1)
	s.wait(1)
	s.Down.Store(&shard)
	during := call(s, api.Feed, api.FeedRequest{})
	asked := time.Now()
	call(s, api.Feed, api.FeedRequest{After: during.Next})
	if waited := time.Since(asked); waited < 500*time.Millisecond {
		t.Errorf("a reader that asks again at once would spin: the page came in %v", waited)
	}
	if !during.Delayed || !during.More || len(during.Members) != 1 || during.Members[0].Member != 1 {
		t.Errorf("during the outage: %+v", during)
	}
	s.want("GET /v1/stats", "", 503, "")
	s.Down.Store(nil)
	after := call(s, api.Feed, api.FeedRequest{After: during.Next})
	if after.Delayed || len(after.Members) != 1 || after.Members[0].Member != other {
		t.Errorf("after it: %+v", after)
	}
	if all := call(s, api.Feed, api.FeedRequest{}); len(during.Transfers)+len(after.Transfers) != len(all.Transfers) {
		t.Errorf("of the transfers %+v came %+v and %+v", all.Transfers, during.Transfers, after.Transfers)
	}
}

func TestPeerChangesEndNobodyWhileAShardIsDown(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.Down.Store(new(backtest.Layout.TorrentGroup(hash)))
	during := call(s, api.PeerChanges, api.PeerChangesRequest{})
	s.Down.Store(nil)
	after := call(s, api.PeerChanges, api.PeerChangesRequest{After: during.Next})
	if !during.Delayed || !during.More || during.LiveSinceMs != 0 || after.Delayed || len(after.Peers) != 1 {
		t.Errorf("got %+v, and then %+v", during, after)
	}
}

func TestStaffAndAutomaticBansGoOnWithoutOneShard(t *testing.T) {
	s := start(t)
	other, shard := s.twoShards()
	s.want("POST /v1/witness-machines", `{"name":"w"}`, 200, "")
	s.ClaimUnbacked(t, other, 10)
	s.want(fmt.Sprintf("POST /v1/members/%d/ban", other), `{"reason":"r","on_judgment":true}`, 200, "")
	s.Inflate(t, 1, true)
	s.want("PATCH /v1/policy", `{"automatic_bans":true}`, 200, "")
	s.Down.Store(&shard)
	s.want("GET /v1/cases", "", 200, `{"delayed":true,"open":1`)
	s.want("GET /v1/cases/1", "", 200, `"convicted"`)
	s.want(fmt.Sprintf("GET /v1/cases/%d", other), "", 503, "")
	s.want("GET /v1/witness-machines", "", 200, `"delayed":true`)
	s.round()
	if !s.refused(api.MemberRef{ID: 1}) || !s.refused(api.MemberRef{ID: other}) {
		t.Errorf("the bans are %+v", s.Engine.Directory().Standings())
	}
	s.want("POST /v1/witness-machines/1/revocation", `{"reason":"r"}`, 503, "")
	s.want("GET /v1/witness-machines/1/revocation", "", 200, `"delayed":true,"machine":1,"name":"w","already_revoked":false`)
}

func TestAShardThatIsDownStillCountsTowardsASpike(t *testing.T) {
	s := start(t)
	other, shard := s.twoShards()
	s.want("PATCH /v1/policy", `{"spike_convictions":2}`, 200, "")
	s.Inflate(t, other, true)
	s.round()
	s.want("PATCH /v1/policy", `{"automatic_bans":true}`, 200, "")
	s.Down.Store(&shard)
	s.Inflate(t, 1, true)
	s.round()
	if !s.Engine.Directory().Policy().ConvictionsPaused || s.refused(api.MemberRef{ID: 1}) {
		t.Errorf("the second conviction passed the limit unnoticed")
	}
}

// hanging is a cluster in which one group fails as a real one does, after seconds.
type hanging struct {
	api.Cluster
	group fsm.Group
}

func (c hanging) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == c.group {
		time.Sleep(4 * time.Second)
		return nil, fsm.ErrUnavailable
	}
	return c.Cluster.Query(group, query)
}

func TestOnlyTheFirstPageWaitsOutAShardThatIsDown(t *testing.T) {
	s := start(t)
	synctest.Test(t, func(t *testing.T) {
		config := s.Service.Config
		config.Cluster = hanging{config.Cluster, backtest.Layout.MemberGroup(1)}
		node, began := handlerOf(api.New(config)), time.Now()
		for range 11 {
			if got := (write{route: "GET /v1/feed"}).sendTo(node); got.status != 200 {
				t.Fatal(got)
			}
		}
		if took := time.Since(began); took > 8*time.Second {
			t.Errorf("11 pages took %v of simulated time", took)
		}
		time.Sleep(time.Minute) // for the queries that nobody waits for
	})
}

func TestARevocationLiftsOnlyTheBansThatItSaysItDoes(t *testing.T) {
	for _, onJudgment := range []bool{false, true} {
		s, member := start(t), api.MemberRef{ID: 1}
		for range 4 {
			call(s, api.AddHost, api.NewHost{Name: "w"})
		}
		call(s, api.PauseConvictions, api.Pause{Paused: true})
		s.Inflate(t, 1, true)
		ban := api.BanDecision{Decision: api.Decision{MemberRef: member, Reason: "r"}, OnJudgment: onJudgment}
		if onJudgment {
			call(s, api.Ban, ban)
		}
		call(s, api.PauseConvictions, api.Pause{})
		s.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: hash, Claimed: 1 << 30, Weighted: 1 << 30, Backed: 1 << 29})
		if !onJudgment {
			call(s, api.Ban, ban)
		}
		var said api.Revocation
		for id := model.HostID(1); said.ConvictionsUndone == 0; id++ {
			said = call(s, api.RevokeHost, api.HostRevocation{HostRef: api.HostRef{ID: id}, Reason: "r"})
			s.VoidRevoked(t)
		}
		s.round()
		logged := slices.ContainsFunc(call(s, api.AuditLog, api.LogListing{}).Entries, func(e api.LogEntry) bool { return strings.Contains(e.Detail, "ban is lifted") })
		if lifted := !s.refused(member); lifted == onJudgment || (said.BansLifted == 1) != lifted || logged != lifted {
			t.Errorf("on judgment %v: lifted is %v and logged %v, after %+v", onJudgment, lifted, logged, said)
		}
		hold, totals := call(s, api.Holds, api.HoldListing{MemberRef: member}).Holds, call(s, api.GetMember, member)
		var compensated int64
		for _, row := range hold {
			compensated += row.Compensated
		}
		if totals.Compensated == 0 || compensated != totals.Compensated {
			t.Errorf("of %d compensated bytes the torrents show %d", totals.Compensated, compensated)
		}
	}
}
