package endtoend_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/webhook"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestAWebhookLosesNothingWithItsSender(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const members = 20
	arrived, answered, killed := make(chan webhook.Event, 1000), make(chan webhook.Event, 1000), make(chan struct{})
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event webhook.Event
		if json.NewDecoder(r.Body).Decode(&event) != nil {
			return // its sender was killed
		}
		select {
		case <-killed:
			answered <- event
		default:
			arrived <- event
			<-t.Context().Done()
		}
	}))
	t.Cleanup(receiver.Close)
	next := func(events chan webhook.Event) (event webhook.Event) {
		select {
		case event = <-events:
		case <-time.After(timeout):
			t.Fatal("no event came")
		}
		return event
	}
	cluster := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &cluster.Description)
	s.register(members)
	run(t, "webhook", "add", "staff", "--url", receiver.URL, "--api", s.Nodes[0].APIURL, "--token", s.Token)
	for id := range model.MemberID(members) {
		_, err := api.Pardon.Call(t.Context(), s.api, &api.Decision{MemberRef: api.MemberRef{ID: id + 1}, Reason: "r"})
		must(t, err)
	}
	unanswered, leader := next(arrived), 0
	eventually(t, func() error {
		status, err := api.GetCluster.Call(t.Context(), s.api, &api.None{})
		i := slices.IndexFunc(status.Status.Groups, func(g overview.GroupStatus) bool { return g.Name == fsm.Directory.String() && g.Leader != 0 })
		if i < 0 {
			return fmt.Errorf("the directory has no leader: %w", err)
		}
		leader = int(status.Status.Groups[i].Leader)
		return nil
	})
	cluster.KillNode(leader - 1)
	close(killed)

	ids, pardoned := map[string]bool{}, model.MemberID(0)
	for told := false; !told || pardoned < members; {
		event := next(answered)
		if event.Event == "member_pardoned" && !ids[event.ID] {
			if pardoned++; event.Member != pardoned {
				t.Fatalf("got %+v in place of member %d's", event, pardoned)
			}
		}
		ids[event.ID] = true
		told = told || event.Event == "repair_needed" && strings.Contains(event.Text, fmt.Sprint("Node ", leader))
	}
	if !ids[unanswered.ID] {
		t.Errorf("%+v did not come again", unanswered)
	}
}

func TestTheOperatorsTokenRotatesWithoutAGap(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Cluster: quick})
	issued, err := api.RotateOperatorToken.Call(t.Context(), newSite(t, &c.Description).api, &api.Rotation{})
	must(t, err)
	check := func(oldGets int) {
		for _, node := range c.Nodes {
			answers(t, node, issued.Token, http.StatusOK)
			answers(t, node, c.Token, oldGets)
		}
	}
	for i, node := range c.Nodes {
		check(http.StatusOK)
		c.KillNode(i)
		must(t, os.WriteFile(filepath.Join(filepath.Dir(node.LogFile), "token"), []byte(issued.Token), 0o600))
		must(t, c.StartNode(i))
	}
	check(http.StatusOK)
	run(t, "access", "end-rotation", "--api", c.Nodes[0].APIURL, "--token", issued.Token)
	check(http.StatusUnauthorized)
}
