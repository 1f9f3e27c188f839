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

// uploaded sums all that the shard of a torrent has counted. It confirms no batch.
func (f *fixture) uploaded(hash string) (total int64) {
	group := f.server.layout.TorrentGroup(model.InfoHash([]byte(hash)))
	if _, err := torrent.HoldOutbox.Call(f.fakeCluster, group, &torrent.Lease{ID: 1, ForMs: 60_000}); err != nil {
		f.Fatal(err)
	}
	for cursors := new(torrent.Cursors); ; {
		deliveries, err := torrent.Cut.Call(f.fakeCluster, group, cursors)
		if err != nil {
			f.Fatal(err)
		}
		if len(deliveries) == 0 {
			return total
		}
		for _, d := range deliveries {
			*cursors = append(*cursors, outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq})
			for _, usage := range d.Batch.Usage {
				total += usage.Uploaded
			}
		}
	}
}
