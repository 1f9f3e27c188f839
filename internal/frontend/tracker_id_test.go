package frontend

import (
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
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
		if id := model.ParseTrackerID([]byte(echoed)); id.TotalUp != step.total || id.Offered {
			t.Errorf("after %s the id is %+v, want a total of %d", step.counters, id, step.total)
		}
	}
}
