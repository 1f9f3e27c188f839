package torrent_test

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

type announceCase struct {
	Name      string
	Announces []struct {
		AtSec int64 `json:"at_s"`
		IP    netip.Addr
		Query string
	}
	Uploaded, Downloaded int64
}

// The cases follow captures of stock clients. Each must be exact, also when the
// log repeats every announce and the shard restarts in between, and whether or not the client follows
// redirects. In the cases about replays a repeated query is a copy, whose reply nobody reads.
func TestAnnounceCases(t *testing.T) {
	file, err := os.ReadFile("../../../testdata/announce-cases.jsonl")
	if err != nil || len(file) == 0 {
		t.Fatal("no cases:", err)
	}
	for line := range bytes.Lines(file) {
		var c announceCase
		if err := json.Unmarshal(line, &c); err != nil {
			t.Fatal(err)
		}
		t.Run(c.Name, func(t *testing.T) {
			for way := range 4 {
				rough, follows := way&1 != 0, way&2 != 0
				if uploaded, downloaded := c.run(t, rough, follows); uploaded != c.Uploaded || downloaded != c.Downloaded {
					t.Errorf("rough=%t, follows=%t: counted %d and %d, want %d and %d", rough, follows, uploaded, downloaded, c.Uploaded, c.Downloaded)
				}
			}
		})
	}
}

func (c *announceCase) run(t *testing.T, rough, follows bool) (uploaded, downloaded int64) {
	r, seen := newRig(t, 1800_000), map[string]bool{}
	for _, request := range c.Announces {
		r.pass(epochMs + 1000*request.AtSec - r.nowMs)
		var a model.Announce
		if _, err := query.Announce([]byte(request.Query), request.IP, &a); err != nil {
			continue
		}
		a.Member, a.Terms = 1, terms
		copied := seen[request.Query] && strings.Contains(c.Name, "replayed")
		if reply := r.mustAnnounce(&a); follows && !copied && !reply.Ticket.Empty() {
			again := a
			again.Ticket = reply.Ticket
			r.mustAnnounce(&again)
		}
		if seen[request.Query] = true; rough {
			r.restart()
			r.mustAnnounce(&a)
		}
	}
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			uploaded, downloaded = uploaded+usage.Uploaded, downloaded+usage.Downloaded
		}
	}
	return uploaded, downloaded
}
