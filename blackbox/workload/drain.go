package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// claimedLag is how long an acknowledged announce may take to show in its member's totals.
	claimedLag = 5 * time.Second
	drainPause = 500 * time.Millisecond
)

// drain reads every member's totals and whole history, once its verdicts cover its claims.
func (w *Workload) drain() {
	sleep(w.ctx, claimedLag)
	var last atomic.Int32
	var readers sync.WaitGroup
	for range w.workers() {
		readers.Go(func() {
			for member := last.Add(1); member <= w.lastMember.Load(); member = last.Add(1) {
				w.drainMember(member)
			}
		})
	}
	readers.Wait()
}

func (w *Workload) drainMember(member int32) {
	var totals record.Totals
	_, ok := w.insist(func(node int) (attempt record.Attempt) {
		totals, attempt = w.readTotals(node, member, record.Final)
		return attempt
	})
	for after, judged := 0, int64(0); ok; {
		var verdicts []record.Verdict
		_, ok = w.insist(func(node int) (attempt record.Attempt) {
			verdicts, attempt = w.readVerdicts(node, member, after)
			return attempt
		})
		for _, verdict := range verdicts {
			after, judged = after+1, judged+verdict.Claimed
		}
		if len(verdicts) == 0 && (judged >= totals.Claimed || !sleep(w.ctx, drainPause)) {
			break
		}
	}
	if totals.Claimed > 0 {
		w.readStatement(member)
	}
	if w.Site != nil {
		w.readSite(member)
	}
}

// replay runs the product's own replay through every node at once.
func (w *Workload) replay() {
	w.record.Replays = make([]record.Replay, len(w.Nodes))
	var replays sync.WaitGroup
	for i, node := range w.Nodes {
		replays.Go(func() {
			result := &w.record.Replays[i]
			command := exec.Command(w.Binary, "replay", "--all", "--json", "--api", "http://"+node.API)
			command.Env = append(os.Environ(), "LANTERNHOLD_TOKEN="+w.Token)
			var complaints bytes.Buffer
			command.Stderr = &complaints
			result.From = record.Now()
			output, err := command.Output()
			result.To = record.Now()
			if parseErr := json.Unmarshal(output, result); err != nil || parseErr != nil {
				result.Error = fmt.Sprintf("%v: %.500s %.500s", err, output, complaints.Bytes())
			}
		})
	}
	replays.Wait()
}
