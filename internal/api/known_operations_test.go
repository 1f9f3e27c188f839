package api_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A removal after the cut would not reach this node, so the test need not make one.
func TestKnownBugACutOffNodeShowsARemovedScraperItsMetrics(t *testing.T) {
	s := start(t)
	token := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "prometheus"}, Scopes: []string{"metrics"}}).Token
	s.CutOff.Store(true)
	status, _ := s.send(token, "GET /metrics", "")
	knownbug.ExpectUnsized(t, status != http.StatusOK, "a token that the node cannot confirm gets status %d", status)
}

func TestKnownBugAReaderThatIsFarBehindMissesAPeersEnd(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	cursor := call(s, api.PeerChanges, api.PeerChangesRequest{}).Next
	s.wait(1)
	s.announce(model.Announce{Member: 1, Event: model.EventStopped})
	for range 5 {
		s.wait(intervalsPerDay)
		s.announce(model.Announce{Member: 2})
	}
	page := call(s, api.PeerChanges, api.PeerChangesRequest{After: cursor})
	ended := slices.ContainsFunc(page.Peers, func(p api.PeerChange) bool { return p.Member == 1 && !p.Active })
	knownbug.ExpectUnsized(t, ended, "the page has %d peers, and gap is %v", len(page.Peers), page.Gap)
}

func TestKnownBugSeedingTimeLags(t *testing.T) {
	s := start(t)
	var most int64
	for intervals := range int64(3 * intervalsPerDay) {
		s.announce(model.Announce{Member: 1})
		s.wait(1)
		most = max(most, intervals-call(s, api.GetMember, api.MemberRef{ID: 1}).SeededMs/apitest.IntervalMs)
	}
	knownbug.Expect(t, most, knownbug.Bound[int64]{Right: 1, Worst: intervalsPerDay}, "seeded_ms is up to %d intervals behind", most)
}

// The planner read its plan before the drain, and stalled for longer than a lease.
func TestKnownBugAStalledPlannerGivesADrainedMachineATask(t *testing.T) {
	s := start(t)
	call(s, api.AddHost, api.NewHost{Name: "w"})
	planned := model.Assignment{
		ID: 1, Kind: model.AuditServing, InfoHash: hash, Member: 1, Host: 1, Witness: "w", Shown: true,
		Period: model.Period{FromMs: s.Engine.NowMs(), ToMs: s.Engine.NowMs() + 2*apitest.IntervalMs},
	}
	s.want("PATCH /v1/witness-machines/1", `{"mode":"drain"}`, 200, "")
	s.wait(1)
	s.want("GET /v1/witness-machines", "", 200, `"drained"`)
	held, err := torrent.Assign.Call(s.Service.Cluster, s.Engine.Layout().TorrentGroup(hash), &torrent.Assignments{planned})
	knownbug.ExpectUnsized(t, len(held) == 0, "the shard holds the tasks %v, with the error %v", held, err)
}
