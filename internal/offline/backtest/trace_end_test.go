package backtest_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

const halfHourMs = 30 * 60_000

// oneClient is the trace of a client that announces every half hour.
type oneClient struct {
	strings.Builder
	atMs int64
}

func newOneClient() *oneClient {
	c := &oneClient{atMs: 1_700_000_000_000}
	fmt.Fprintf(c, `{"type":"member","id":1,"passkey":"%032d"}`+"\n"+`{"type":"torrent","info_hash":"%040[1]d","size":1000000000,"piece_length":1048576}`+"\n", 1)
	return c
}

func (c *oneClient) announce(event string, uploaded, downloaded, left int64) {
	if c.atMs += halfHourMs; event != "" {
		event = `"event":"` + event + `",`
	}
	fmt.Fprintf(c, `{"type":"announce","at":%d,"member":1,"info_hash":"%040d","peer_id":"%040[2]d","key":"k","ip":"192.0.2.1","port":6881,%s"uploaded":%d,"downloaded":%d,"left":%d}`+"\n",
		c.atMs, 1, event, uploaded, downloaded, left)
}

func TestAReportEndsWithItsTrace(t *testing.T) {
	c := newOneClient()
	c.announce("started", 0, 0, 0)
	c.announce("", 1000, 0, 0)
	_, r, err := backtest.RunAndReport(t.Context(), strings.NewReader(c.String()), backtest.Options{WindowMs: halfHourMs, IntervalMs: halfHourMs}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if last := r.Timeline[len(r.Timeline)-1]; r.ToMs != c.atMs || last.AtMs != c.atMs || last.Judged != 1000 {
		t.Errorf("the trace ends at %d, the report at %d, and its line with %+v", c.atMs, r.ToMs, last)
	}
}

func TestKnownBugASeedersRunThatRepeatsTheLastRunsDownloadIsLost(t *testing.T) {
	const size, first, second = 1_000_000_000, 300_000_000, 244_000_000
	c := newOneClient()
	c.announce("started", 0, 0, size)
	c.announce("stopped", first, size, 0)
	c.announce("started", 0, 0, 0)
	for i := range int64(41) {
		c.announce("", i*second/40, size, 0)
	}
	results, err := backtest.Run(t.Context(), strings.NewReader(c.String()), backtest.Options{WindowMs: halfHourMs, IntervalMs: halfHourMs})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, results[0].Claimed, knownbug.Bound[int64]{Right: first + second, Worst: first}, "%d of %d bytes count", results[0].Claimed, first+second)
}
