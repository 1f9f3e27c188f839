package endtoend_test

import (
	"errors"
	"net/http"
	"regexp"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

var snapshotsTaken = regexp.MustCompile(`(?m)^lanternhold.*snapshots_taken.* \d+$`)

func TestANodeThatStartsAloneKnowsTheNewestMetricsToken(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 2})
	s := newSite(t, &cluster.Description)
	s.register(2, id20(1))
	scrape := func(token string) (snapshots string, _ error) {
		c, err := client.New([]string{cluster.Nodes[0].APIURL}, token)
		must(t, err)
		defer c.Close()
		metrics, err := c.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
		return string(snapshotsTaken.Find(metrics)), err
	}
	before, err := scrape(cluster.Token)
	must(t, err)
	issued, err := api.PutToken.Call(t.Context(), s.api, &api.SiteToken{NameRef: api.NameRef{Name: "prometheus"}, Scopes: []string{"metrics"}})
	must(t, err)
	eventually(t, func() error {
		now, err := scrape(issued.Token)
		if err == nil && now == before {
			err = errors.New("no snapshot has the token")
		}
		return err
	})
	s.trade(0, "started") // each of two nodes has then synced all that came before
	cluster.KillNode(1)
	cluster.KillNode(0)
	must(t, cluster.StartNode(0))
	eventually(t, func() error { _, err := scrape(issued.Token); return err })
}
