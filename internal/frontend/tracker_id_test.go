package frontend

import (
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAnEchoedTrackerIDCarriesTheRunningTotals(t *testing.T) {
	f := start(t)
	inReply := regexp.MustCompile(`10:tracker id\d+:([\w-]+)e$`)
	echoed := "not+one+of+ours"
	for _, step := range []struct {
		counters string
		total    int64
	}{{"uploaded=0&event=started", 0}, {"uploaded=50&event=stopped", 50}, {"uploaded=0&event=started", 50}, {"uploaded=50&event=stopped", 100}} {
		body := f.expect(strings.Replace(announce, "uploaded=0", step.counters, 1)+"&trackerid="+echoed, 200, "10:tracker id")
		echoed = inReply.FindStringSubmatch(body)[1]
		if total := f.uploaded(hashA); total != step.total {
			t.Errorf("after %s the total is %d, want %d", step.counters, total, step.total)
		}
	}
}

// uploaded empties the outbox of a torrent's shard, and sums all that it has ever counted.
func (f *fixture) uploaded(hash string) int64 {
	group := f.server.layout.TorrentGroup(model.InfoHash([]byte(hash)))
	for cursors := new(torrent.Cursors); ; {
		deliveries, err := torrent.Cut.Call(f.fakeCluster, group, cursors)
		if err != nil {
			f.Fatal(err)
		}
		if len(deliveries) == 0 {
			return f.delivered[group.Index()]
		}
		for _, d := range deliveries {
			*cursors = append(*cursors, outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq})
			for _, usage := range d.Batch.Usage {
				f.delivered[group.Index()] += usage.Uploaded
			}
		}
	}
}
