package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// waitAudited lets intervals pass in which witnesses are at work and reach nobody, and some clients announce.
func (s site) waitAudited(intervals int, announces ...model.Announce) {
	for range intervals {
		auditable := &torrent.AuditableTorrents{With: torrent.Hashes{hash}}
		if _, err := torrent.NoteWitnesses.Call(s.Service.Cluster, s.Engine.Layout().TorrentGroup(hash), auditable); err != nil {
			s.Fatal(err)
		}
		s.wait(1)
		for _, a := range announces {
			s.announce(a)
		}
	}
}

func TestAHoldGivesItsPresentReason(t *testing.T) {
	for name, c := range map[string]struct {
		downPercent        int
		announces, reports bool
		want               string
	}{
		"the leecher stays silent":        {0, false, false, "have not all been reported yet"},
		"a free download is reported":     {0, false, true, "wholly or partly free"},
		"a half-free one is":              {50, false, true, "wholly or partly free"},
		"it is reported for a later time": {100, true, true, "for a later time"},
	} {
		s := start(t)
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"down_percent":%d}`, c.downPercent), 200, "")
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		clients := []model.Announce{{Member: 1, Uploaded: torrentBytes}}
		if c.announces {
			clients = append(clients, model.Announce{Member: 2, Left: torrentBytes})
		}
		s.waitAudited(8, clients...)
		if c.reports {
			clients = append(clients[:1], model.Announce{Member: 2, Downloaded: torrentBytes})
		}
		s.waitAudited(20, clients...)
		holds := call(s, api.Holds, api.HoldListing{MemberRef: api.MemberRef{ID: 1}}).Holds
		if len(holds) != 1 || holds[0].Recovering == 0 || !strings.Contains(holds[0].Reason, c.want) {
			t.Errorf("%s: %+v", name, holds)
		}
	}
}

func TestAHoldThatItsSwarmHasForgottenWaitsForNoDownload(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.wait(1)
	s.announce(model.Announce{Member: 1, Event: model.EventStopped, Uploaded: torrentBytes})
	s.wait(40 * intervalsPerDay)
	if holds := call(s, api.Holds, api.HoldListing{MemberRef: api.MemberRef{ID: 1}}).Holds; len(holds) != 1 || !strings.Contains(holds[0].Reason, "no longer waits") {
		t.Errorf("the holds are %+v", holds)
	}
}
