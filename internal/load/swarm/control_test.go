package swarm

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

func TestTheComparisonLeavesOutOnlyTheNamedSeconds(t *testing.T) {
	start, one, all := time.Unix(1000, 0), newRecord(), newRecord()
	for second, took := range []time.Duration{9_200 * time.Microsecond, time.Minute, time.Minute, 55 * time.Millisecond, 1234 * time.Millisecond} {
		one.Announces.add(start.Add(time.Duration(second)*time.Second), took)
		one.Control.add(start.Add(time.Duration(second)*time.Second), 5*time.Millisecond)
	}
	dir := t.TempDir()
	if err := one.Write(dir, 0); err != nil {
		t.Fatal(err)
	}
	if err := all.add(dir + "/machine-0"); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := all.WriteAgainstControl(&text, start.Add(time.Second), 2*time.Second, true); err != nil {
		t.Fatal(err)
	}
	const want = "00:16:40 5 1300 60000 5 5 5 40.00% in all 3 55 1300 3 5 5 66.67%"
	if got := strings.Join(strings.Fields(text.String()), " "); !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want it to end in %q", got, want)
	}
}

func TestCheckReachNamesEachNodeThatIsDownOrLacksATorrent(t *testing.T) {
	plan := &Plan{Members: []*Member{{ID: 1}}, Torrents: []*Content{{Seed: 1, Size: 100}}}
	serve := func(body string) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		t.Cleanup(server.Close)
		return server
	}
	knows, lacks := serve("d5:filesd20:"+string(plan.Torrents[0].Torrent().InfoHash[:])+"deee"), serve("d5:filesdee")
	free, err := freeport.Addrs("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	down := "http://" + free[0]
	venue := Venue{Machines: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), AnnounceURLs: []string{knows.URL}}
	if err := CheckReach(t.Context(), plan, venue); err != nil {
		t.Error(err)
	}
	venue.AnnounceURLs = append(venue.AnnounceURLs, lacks.URL, down)
	err = CheckReach(t.Context(), plan, venue)
	if err == nil || !strings.Contains(err.Error(), lacks.URL+": torrent") || !strings.Contains(err.Error(), down+": ") {
		t.Errorf("got %v", err)
	}
}
